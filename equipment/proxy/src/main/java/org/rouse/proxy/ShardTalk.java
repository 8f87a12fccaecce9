package org.rouse.proxy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.rouse.device.Uptime;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.Sampler;
import org.rouse.gateway.cell.MessageTranslator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Vote;
import org.rouse.wire.Uplink;

/**
 * What a wired device tells its shard. Nothing leaves before the changes behind it are on disk, and samples go before
 * votes. Any word counts there as a sign of life, so until the equipment has answered, and while it is silent,
 * nothing is said but "silent".
 */
final class ShardTalk {
    private static final long REPEAT_US = Uptime.SECOND;
    private static final long TELL_POLLED_US = 5 * Uptime.SECOND;
    private static final long NOT_SOUGHT = Long.MAX_VALUE;

    private final WiredBoard board;
    private final Memory memory;
    private final Journal journal;
    private final Sampler sampler;
    private final Driver driver;
    private final SampleLanes lanes;
    private final Consumer<GatewayItem.Builder> shard;
    private final Set<Long> toVote = new TreeSet<>();
    private final Map<Long, Waited> waits = new HashMap<>();
    private final List<Vote.Builder> declined = new ArrayList<>();
    private final List<GatewayItem.Builder> toAcknowledge = new ArrayList<>();

    /** The samples up to this one were taken before this process began. */
    private long cut;

    /** The samples that are each the first after a time unread, and that the log may lack. */
    private final TreeSet<Long> afterGaps = new TreeSet<>();

    /** By the number of a sample that the log may lack: how long before its date it was made. */
    private final TreeMap<Long, Integer> earlierMs = new TreeMap<>();

    /** Whether brief holds have outlasted this process's start. */
    boolean holdsGoOn;

    private long reported;
    private long loggedAtRepeat;
    private long repeatUs;
    private long tellPolledUs;
    /** Whether a request has ended in this turn. */
    private boolean justSurveyed;

    private long soughtAfterRequest = NOT_SOUGHT;
    private boolean probed;
    private boolean toldSilent;
    private boolean answered;

    private record Waited(int ask, int ms) {}

    ShardTalk(
            WiredBoard board,
            Memory memory,
            Journal journal,
            Sampler sampler,
            Driver driver,
            SampleLanes lanes,
            Consumer<GatewayItem.Builder> shard) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        this.sampler = sampler;
        this.driver = driver;
        this.lanes = lanes;
        this.shard = shard;
        cut = memory.backlog().newest();
    }

    void startOver() {
        waits.clear();
        repeatUs = 0;
        reported = 0;
        toldSilent &= !driver.isSilent();
        sought(true);
    }

    void forget() {
        cut = 0;
        lanes.forget();
        reported = 0;
        holdsGoOn = false;
        afterGaps.clear();
        earlierMs.clear();
        repeatUs = 0;
        toVote.clear();
        declined.clear();
        toAcknowledge.clear();
    }

    /** The shard wants to know how the next request ends. */
    void sought(boolean byProbe) {
        soughtAfterRequest = Math.min(soughtAfterRequest, driver.requestsBegun());
        driver.lookAt(List.of(), driver.requestsBegun());
        probed |= byProbe;
    }

    /** After each request, before its readings are numbered. The first sample after a time unread says that there was one. */
    void surveyed(boolean endsBlindTime) {
        if (memory.isBlank()) {
            return;
        }
        justSurveyed = true;
        afterGaps.headSet(memory.backlog().logged(), true).clear();
        long next = memory.backlog().newest() + 1;
        if (driver.isSilent() || endsBlindTime) {
            afterGaps.add(next);
        }
        if (driver.answers() && afterGaps.contains(next)) {
            sampler.repeatCondition();
        }
    }

    /** Of the samples after the one with this number. */
    void madeEarlier(long after, long byMs) {
        earlierMs.headMap(memory.backlog().logged(), true).clear();
        for (long number = after + 1; byMs > 0 && number <= memory.backlog().newest(); number++) {
            earlierMs.put(number, (int) Math.min(byMs, Integer.MAX_VALUE));
        }
    }

    void vote(long number) {
        toVote.add(number);
    }

    /** The readings were taken at least {@code waitedMs} after the prepare came, so a wait for the line ages no vote. */
    void vote(Prepare prepare, long waitedMs) {
        waits.put(prepare.getNumber(), new Waited(prepare.getAsk(), (int) Math.min(waitedMs, Integer.MAX_VALUE)));
        vote(prepare.getNumber());
    }

    void decline(Prepare prepare, Uplink.Answer answer) {
        declined.add(vote(
                prepare.getNumber(),
                Vote.Answer.valueOf(answer.name()),
                prepare.getAsk(),
                memory.backlog().newest()));
    }

    void acknowledge(GatewayItem.Builder applied) {
        toAcknowledge.add(applied.setIncarnation(memory.incarnation()));
    }

    /** It cannot wait for the disk, which is why it is said. */
    void sayDiskHangs() {
        shard.accept(item().setSilent(true));
        toldSilent = true;
    }

    void speak(long nonce) {
        List<GatewayItem.Builder> items = new ArrayList<>();
        if (driver.answers() && board.uptimeUs() >= repeatUs) {
            repeatUs = board.uptimeUs() + REPEAT_US;
            // While the log is catching up, nothing has been lost.
            reported = memory.backlog().logged() == loggedAtRepeat ? 0 : reported;
            loggedAtRepeat = memory.backlog().logged();
            memory.locks().forEach(lock -> toVote.add(lock.number()));
            if (memory.isBlank()) {
                items.add(item().setJoin(nonce).setNameplate(nameplate()));
            }
        }
        answered |= driver.answers();
        if (answered && !driver.isSilent()) {
            addSamples(items);
            addVotes(items);
            items.addAll(toAcknowledge);
            toAcknowledge.clear();
        }
        addReach(items);
        addPolled(items);
        if (!items.isEmpty()) {
            journal.afterWrites(() -> items.forEach(shard));
        }
    }

    /** No vote or acknowledgement may pass a sample, or wait for the pace. */
    private void addSamples(List<GatewayItem.Builder> items) {
        boolean mustGo = !toVote.isEmpty() || !declined.isEmpty() || !toAcknowledge.isEmpty();
        while (Math.max(reported, memory.backlog().logged()) < memory.backlog().newest()) {
            long lastForSafety = lanes.lastForSafety();
            for (Sample sample : MessageTranslator.samples(memory.backlog().report(reported, cut, sampler.nowMs()))) {
                if (!lanes.send(sample, lastForSafety, mustGo)) {
                    return;
                }
                Sample.Builder told = sample.toBuilder()
                        .setFollowsGap(afterGaps.contains(sample.getNumber()))
                        .setMadeEarlierMs(earlierMs.getOrDefault(sample.getNumber(), 0));
                items.add(item().setSample(
                                sample.getKind() == Sample.Kind.BOOT
                                        ? told.setValue(nameplate()).setHoldsGoOn(holdsGoOn)
                                        : told));
                reported = sample.getNumber();
            }
        }
    }

    private void addVotes(List<GatewayItem.Builder> items) {
        for (long number : toVote) {
            Lock lock = memory.lock(number);
            if (lock != null && lock.basis() instanceof Lock.Asked asked) {
                Vote.Answer answer = lock.withdrawn() ? Vote.Answer.WITHDRAWN : Vote.Answer.OK;
                Waited waited = waits.remove(number);
                items.add(item().setVote(vote(number, answer, asked.ask(), lock.sample())
                        .setWaitedMs((waited != null && waited.ask == asked.ask()) ? waited.ms : 0)));
            }
        }
        declined.forEach(vote -> items.add(item().setVote(vote)));
        waits.clear();
        toVote.clear();
        declined.clear();
    }

    private void addReach(List<GatewayItem.Builder> items) {
        boolean due = soughtAfterRequest < driver.requestsEnded() && (driver.isSilent() || driver.answers());
        if (driver.isSilent() && (due || !toldSilent)) {
            items.add(item().setSilent(true));
            toldSilent = true;
        } else if (driver.answers() && (toldSilent || (due && probed))) {
            items.add(item().setReachableMs(0));
            toldSilent = false;
        }
        if (due) {
            soughtAfterRequest = NOT_SOUGHT;
            probed = false;
        }
    }

    private void addPolled(List<GatewayItem.Builder> items) {
        if (justSurveyed
                && driver.answers()
                && board.uptimeUs() >= tellPolledUs
                && memory.backlog().logged() == memory.backlog().newest()) {
            tellPolledUs = board.uptimeUs() + TELL_POLLED_US;
            items.add(item().setReachableMs(0).setPolled(true));
        }
        justSurveyed = false;
    }

    private ValueData nameplate() {
        return Protos.data(board.provisioning().nameplate().toValue());
    }

    private GatewayItem.Builder item() {
        return GatewayItem.newBuilder().setIncarnation(memory.incarnation());
    }

    private static Vote.Builder vote(long number, Vote.Answer answer, int ask, long sample) {
        return Vote.newBuilder().setNumber(number).setAnswer(answer).setAsk(ask).setSample(sample);
    }
}
