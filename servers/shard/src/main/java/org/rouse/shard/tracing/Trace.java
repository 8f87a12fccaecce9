package org.rouse.shard.tracing;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Totals;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.WaitRow;
import org.rouse.platform.Loop;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.Tallied;
import org.rouse.shard.state.BagMap;
import org.rouse.shard.state.BagNumbers;
import org.rouse.shard.state.RunningTally;
import org.rouse.shard.state.ShardState;

/**
 * Notes each step of each device's part. It is on the path of every firing, so a step costs a look-up or two and a
 * reading of the clock, and nothing is formatted until somebody asks. It sets no timer, and logs only its tallies.
 */
public final class Trace {
    static final int MOST_PARTS = 8_192;
    static final int MOST_PARTS_OF_ONE = 1_024;
    /** A reading that was logged longer than this before a match first fired did not set it off: a timer or another bag did. */
    private static final long MATCHED_WITHIN_US = 50_000;

    private static final DeviceUsage UNUSED = new DeviceUsage();

    private final String building;
    private final Loop loop;
    private final ShardState state;
    private final long startedUs;
    private final Map<TxnId, Timeline> timelines = new LinkedHashMap<>();
    private final BagMap<DeviceUsage> usages = new BagMap<>();
    private final Map<String, Attempts> attempts = new HashMap<>();
    private final WaitHistograms waits = new WaitHistograms();
    private final UnloggedTallies unlogged;
    /** The commits that have stages still to run in this building. */
    private final Map<TxnId, FiringWait> staged = new HashMap<>();

    private int parts;

    /** How a rule's firings have ended, and when the last did. */
    public record Attempts(long committed, long aborted, long decidedUs) {}

    public Trace(String building, Loop loop, ShardState state) {
        this.state = state;
        this.building = building;
        this.loop = loop;
        startedUs = loop.nowUs();
        unlogged = new UnloggedTallies(startedUs);
    }

    public long ageUs() {
        return loop.nowUs() - startedUs;
    }

    /** Asking a part again leaves its first time as it is. */
    public void called(TxnId txn, String device, long number) {
        DeviceUsage usage = usages.computeIfAbsent(device, any -> new DeviceUsage());
        if (usage.open(number) != null) {
            return;
        }
        willCount(device, usage);
        usage.count++;
        if (!txn.getHome().equals(building)) {
            usage.charge("transactions of " + txn.getHome(), 1);
        }
        Timeline timeline = timeline(txn);
        if (timeline.parts.size() < MOST_PARTS_OF_ONE) {
            Timeline.Part part = new Timeline.Part(timeline, device, usage, number);
            part.calledUs = loop.wallUs();
            parts += timeline.parts.isEmpty() ? 0 : 1;
            timeline.parts.add(part);
            timeline.unfinished++;
            usage.opened(part);
            forgetOldest();
        }
    }

    public void voted(String device, long number, boolean inReport) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.votedUs = loop.wallUs();
            part.votedInReport = inReport;
        }
    }

    public void toldToCommit(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null && part.toldUs == 0) {
            part.toldUs = loop.wallUs();
        }
    }

    public void released(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.released = true;
            part.toldUs = loop.wallUs();
            finish(part);
        }
    }

    /** The acknowledgement itself may have been held back for seconds, so the gateway says when the outcome got there. */
    public void acted(String device, long number, long deliveredAfterUs) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.actedUs = loop.wallUs();
            part.deliveredUs = part.toldUs == 0 ? part.actedUs : Math.min(part.actedUs, part.toldUs + deliveredAfterUs);
            FiringWait wait = staged.isEmpty() ? null : staged.get(part.timeline.firstStage());
            if (wait != null) {
                wait.add(part);
            }
            finish(part);
        }
    }

    public void sampled(String device, long tupleId, long takenWallUs) {
        DeviceUsage usage = usages.computeIfAbsent(device, any -> new DeviceUsage());
        willCount(device, usage);
        usage.sampled(new DeviceUsage.SampleTimes(tupleId, takenWallUs, loop.wallUs()));
        usage.changed(loop.nowUs());
    }

    /** What the device shows has changed with no sample: an event has expired, or an actuator stands elsewhere. */
    public void changed(String device) {
        usages.computeIfAbsent(device, any -> new DeviceUsage()).changed(loop.nowUs());
    }

    /** At the home, before any device is told. {@code sinceWallUs} is when its match first fired, or its client asked. */
    public void decided(Decision decision, long sinceWallUs, boolean reachedDevices) {
        boolean committed = decision.getOutcome() == Outcome.COMMITTED;
        if (decision.hasRule()) {
            Attempts before = attempts(decision.getRule());
            attempts.put(
                    decision.getRule(),
                    new Attempts(
                            before.committed + (committed ? 1 : 0),
                            before.aborted + (committed ? 0 : 1),
                            decision.getProposedUs()));
        }
        Timeline timeline = reachedDevices ? timeline(decision.getTxn()) : timelines.get(decision.getTxn());
        if (!committed && timeline != null && !decision.hasRule()) {
            waits.aborted(loop.wallUs());
        }
        if (timeline != null) {
            timeline.decided(decision);
            timeline.setOffUs = decision.hasRule() ? setOffUs(decision, sinceWallUs) : sinceWallUs;
            String cause = payer(decision);
            for (Timeline.Part part : timeline.parts) {
                willCount(part.device, part.usage);
                part.usage.charge(cause, 1);
            }
            if (committed && !decision.hasFollows() && hasStagesLeft(decision.getTxn())) {
                timeline.isStaged = true;
                staged.put(decision.getTxn(), timeline.waitSoFar(decision));
            }
            endIfConfirmed(timeline);
            forgetOldest();
        } else if (committed && decision.hasRule()) {
            done(new FiringWait(decision.getRule(), sinceWallUs, decision.getProposedUs()));
        }
    }

    /** Hears of every decision, also those that no transaction of this leader made: refusals, and aborts by a failover. */
    public void logged(Decision decision) {
        if (decision.getOutcome() != Outcome.COMMITTED) {
            waits.countAbort(decision.getReason());
            if (decision.hasRule()) {
                waits.aborted(loop.wallUs());
            }
        } else if (decision.hasFollows()) {
            FiringWait wait = staged.get(decision.getFollows().getTxn());
            if (wait != null) {
                wait.lastActUs = Math.max(wait.lastActUs, decision.getProposedUs());
            }
        }
    }

    /** A commit of which some part was never applied has waited until that was given up. */
    public void stagesChanged(TxnId txn) {
        FiringWait wait = staged.get(txn);
        if (wait != null && !hasStagesLeft(txn)) {
            staged.remove(txn);
            Settled unapplied = state.unapplied().of(txn);
            if (unapplied.getDroppedCount() + unapplied.getSupersededCount() > 0) {
                wait.lastActUs = loop.wallUs();
            }
            done(wait);
        }
    }

    /** Hands the log a few tallies, if they are due, and says whether more are. */
    public boolean logTallies(Consumer<Fact.Builder> log) {
        Tallied.Builder some = unlogged.take(loop.nowUs());
        if (some != null) {
            log.accept(Fact.newBuilder().setTallied(some));
        }
        return unlogged.isHandingOver();
    }

    /** The time that {@link #spending} and {@link #addWaits} cover. */
    public long talliedUs() {
        return state.figures().countedUs() + loop.nowUs() - unlogged.sinceUs;
    }

    public RunningTally spending(String device) {
        RunningTally sum = new RunningTally();
        state.figures().addDevice(device, sum);
        sum.add(usage(device).tally().build());
        return sum;
    }

    public void addWaits(String rule, RunningTally sum) {
        state.figures().addRule(rule, sum);
        RunningTally recent = unlogged.rules.get(rule);
        if (recent != null) {
            sum.add(recent.tally().build());
        }
    }

    public void renumber(BagNumbers numbers) {
        usages.renumber(numbers);
    }

    /** Forgets the devices and rules that the site no longer has. */
    public void keepOnly(Set<String> devices, Set<String> rules) {
        attempts.keySet().retainAll(rules);
        usages.entrySet()
                .removeIf(usage ->
                        !devices.contains(usage.getKey()) && !usage.getValue().hasOpenParts());
    }

    public Collection<Timeline> timelines() {
        return Collections.unmodifiableCollection(timelines.values());
    }

    public List<WaitRow> waits() {
        return waits.rows();
    }

    public Totals totals() {
        return waits.totals();
    }

    public DeviceUsage usage(String device) {
        return usages.getOrDefault(device, UNUSED);
    }

    public Attempts attempts(String rule) {
        return attempts.getOrDefault(rule, new Attempts(0, 0, 0));
    }

    private boolean hasStagesLeft(TxnId txn) {
        return state.staged().transactions().contains(txn);
    }

    private void willCount(String device, DeviceUsage usage) {
        if (usage.count + usage.samples == 0) {
            unlogged.devices.put(device, usage);
        }
    }

    private void done(FiringWait wait) {
        waits.done(loop.wallUs(), wait.waitUs());
        if (!wait.rule.isEmpty()) {
            RunningTally tally = unlogged.rules.computeIfAbsent(wait.rule, any -> new RunningTally());
            tally.count++;
            tally.waitedUs += wait.waitUs();
            tally.worstUs = Math.max(tally.worstUs, wait.waitUs());
            if (wait.slowestUs > 0) {
                tally.charge(wait.slowest, wait.slowestUs);
            }
        }
    }

    /** The stages after {@code then} are charged to whatever started the first, if that is known here. */
    private String payer(Decision decision) {
        if (decision.hasFollows()) {
            Timeline first = timelines.get(decision.getFollows().getTxn());
            return first == null || first.decision == null ? "later stages" : payer(first.decision);
        }
        return decision.hasRule() ? decision.getRule() : "clients";
    }

    private Timeline.@Nullable Part open(String device, long number) {
        return usage(device).open(number);
    }

    private Timeline timeline(TxnId txn) {
        return timelines.computeIfAbsent(txn, first -> {
            parts++;
            return new Timeline(first);
        });
    }

    /** When the newest sample was taken among the events that it took and the readings that began its match. */
    private long setOffUs(Decision decision, long sinceWallUs) {
        long newestUs = Long.MIN_VALUE;
        for (Op op : decision.getOpsList()) {
            DeviceUsage.SampleTimes sample = op.getEntry().getId() < 0
                    ? usage(op.getBag()).sample(op.getEntry().getId())
                    : null;
            if (sample != null
                    && sample.loggedUs <= sinceWallUs
                    && (op.getVerb() == Verb.GET || sinceWallUs - sample.loggedUs <= MATCHED_WITHIN_US)) {
                newestUs = Math.max(newestUs, sample.takenUs);
            }
        }
        return newestUs == Long.MIN_VALUE ? sinceWallUs : newestUs;
    }

    private void finish(Timeline.Part part) {
        part.usage.closed(part);
        part.timeline.unfinished--;
        endIfConfirmed(part.timeline);
    }

    private void endIfConfirmed(Timeline timeline) {
        Decision decision = timeline.decision;
        if (timeline.unfinished > 0 || !timeline.isCommitted()) {
            return;
        }
        timeline.doneUs = timeline.parts.isEmpty() || timeline.callsOtherBuildings ? 0 : loop.wallUs();
        // A later stage is not a firing of its own.
        if (decision != null && !decision.hasFollows() && !timeline.isStaged) {
            done(timeline.waitSoFar(decision));
        }
    }

    private void forgetOldest() {
        while (parts > MOST_PARTS) {
            Iterator<Timeline> oldest = timelines.values().iterator();
            parts -= oldest.next().weight();
            oldest.remove();
        }
    }
}
