package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
import org.rouse.wire.Brief;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Frame;
import org.rouse.wire.Uplink;

/**
 * What a joined device has to say. Each copy is made up when its turn comes, from what is still true, and whatever is
 * added while one waits for the channel shares the next.
 */
final class Outbox {
    /** One flash write covers the nonces of this many frames. */
    private static final int COUNTS_RESERVED = 1024;

    /** An acknowledgement above a gap in the numbers rides on this many frames. */
    private static final int ACK_RIDES = 4;

    /** A room's lone acknowledgements are spread over this long. */
    private static final long ROOM_ACKS_US = 360 * MS;

    private static final long ACK_SOON_US = 120 * MS;
    private static final long LONGEST_EXTRA_GAP_US = 30 * MS;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final DeviceLink link;
    private final Transmitter transmitter;
    private final Briefing briefing;
    private final StageStarts starts;

    private final List<Uplink> items = new ArrayList<>(0);
    private final TreeSet<Long> votes = new TreeSet<>();
    private final TreeMap<Long, Integer> acks = new TreeMap<>();
    private @Nullable Supplier<Uplink.Pong> currentPong;
    private boolean tellsOver;
    private boolean acknowledges;
    private int copies;
    private long dueUs = NEVER;
    private long turnUs;
    private long acksDueUs = NEVER;
    private long count;

    Outbox(
            Board board,
            Memory memory,
            Journal journal,
            DeviceLink link,
            Transmitter transmitter,
            Briefing briefing,
            StageStarts starts) {
        this.starts = starts;
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        this.link = link;
        this.transmitter = transmitter;
        this.briefing = briefing;
        count = memory.link().reservedCount();
        // The power may have failed before the last parts were acknowledged.
        tellsOver = memory.isOver(memory.floor());
    }

    /** What is said from now until the turn ends waits this long, and not at all if that is zero. */
    void waitForTurn(long us) {
        turnUs = us;
    }

    void say(Uplink item, int times) {
        items.removeIf(earlier -> item instanceof Uplink.Vote vote
                ? earlier instanceof Uplink.Vote other && other.number() == vote.number()
                : earlier.getClass() == item.getClass());
        if (items.size() < RamBudget.LOCKS) {
            items.add(item);
        }
        speak(times);
    }

    /** A pong's times count from when it leaves, so each copy is made anew. */
    void pong(Supplier<Uplink.Pong> current, int times) {
        currentPong = current;
        say(current.get(), times);
    }

    void vote(long number, int times) {
        items.removeIf(earlier -> earlier instanceof Uplink.Vote other && other.number() == number);
        votes.add(number);
        speak(times);
    }

    /** Whether a copy of this vote has yet to leave. */
    boolean isSaying(long number) {
        return votes.contains(number) && isBusy();
    }

    /** Sends a frame, if only for the samples and acknowledgements that ride on it. */
    void speak(int times) {
        copies = Math.max(copies, times);
        dueUs = Math.min(dueUs, board.uptimeUs() + turnUs);
    }

    /** The copies that have not gone are needless. */
    void dropCopies() {
        if (items.isEmpty() && !acknowledges) {
            finish();
        }
    }

    void acknowledge(long number, Downlink.Ack ack) {
        acks.put(number, ACK_RIDES);
        tellsOver = true;
        if (ack == Downlink.Ack.NOW || acks.size() >= RamBudget.LOCKS) {
            acknowledges = true;
            speak(briefing.brief().voteCopies());
            return;
        }
        long mostUs = ack == Downlink.Ack.SOON ? ACK_SOON_US : briefing.brief().ackMs() * MS;
        // Those that ask for nothing are of a crowd, whose acknowledgements need longer to pass.
        long spreadUs = Math.max(1, briefing.brief().asks() == 0 ? mostUs * 3 / 5 : Math.min(mostUs / 4, ROOM_ACKS_US));
        acksDueUs = Math.min(acksDueUs, board.uptimeUs() + mostUs - Math.floorMod(board.random(), spreadUs));
    }

    void repeatAck(long number) {
        acks.put(number, ACK_RIDES);
        acknowledges = true;
        speak(1);
    }

    /** The log has the acknowledgements below a floor. */
    void forgetAcksBelow(long floor) {
        acks.headMap(floor).clear();
        acksDueUs = acks.isEmpty() ? NEVER : acksDueUs;
    }

    /** Whether a frame is in the radio, or is waiting for its turn. */
    boolean isBusy() {
        return copies > 0 || transmitter.isSending();
    }

    boolean hasCopiesLeft() {
        return copies > 0;
    }

    boolean isDue() {
        return nextUs() <= board.uptimeUs();
    }

    long nextUs() {
        return transmitter.isSending() ? NEVER : Math.min(dueUs, acksDueUs);
    }

    boolean isOutOfCounts() {
        return count > DeviceLink.MAX_COUNT - 2 * COUNTS_RESERVED;
    }

    /** For a new incarnation. */
    void reset() {
        starts.reset();
        count = memory.link().reservedCount();
        acks.clear();
        acksDueUs = NEVER;
        tellsOver = false;
        finish();
    }

    /** The highest number that is over, with all below it. That passes for applied, so it stops short of a part that may not have acted. */
    long overThrough() {
        long through = memory.floor() - 1;
        while (memory.isOver(through + 1) && !memory.isInDoubt(through + 1)) {
            through++;
        }
        return through;
    }

    /** Sends one copy, if anything is left to say. {@code afterwards} runs either way, and is given how long it queued. */
    void flush(List<Uplink.Sample> samples, Uplink.Manner manner, boolean abbreviates, LongConsumer afterwards) {
        if (acksDueUs <= board.uptimeUs()) {
            acknowledges = true;
            copies = Math.max(copies, loneAckCopies());
        }
        List<Uplink> all = gather(samples);
        if (all.isEmpty() && !acknowledges) {
            finish();
            afterwards.accept(0);
            return;
        }
        addAcks(all);
        if (manner.asleep() || manner.unbriefed()) {
            all.add(manner);
        }
        List<Frame> frames = new ArrayList<>(1);
        for (List<Uplink> share : pack(all, manner.asleep() && !votes.isEmpty() ? samples.size() : 0)) {
            starts.sealed(count);
            frames.add(link.seal(memory.incarnation(), count++, share, abbreviates));
        }
        if (count > memory.link().reservedCount()) {
            journal.write(new Change.Reserved(count + COUNTS_RESERVED));
        }
        copies--;
        dueUs = NEVER;
        if (copies <= 0) {
            items.clear();
            acknowledges = false;
        }
        transmitter.send(frames, queuedUs -> {
            if (copies > 0) {
                dueUs = Math.min(dueUs, board.uptimeUs() + gapUs(queuedUs));
            } else {
                finish();
            }
            afterwards.accept(queuedUs);
        });
    }

    /**
     * Leaves out the newest of so many leading samples, if the rest then fits one frame. Two frames in a row can ruin each other at a relay
     * every time, and the first alone does not say that the device must be called for its outcomes.
     */
    private List<List<Uplink>> pack(List<Uplink> all, int samples) {
        List<List<Uplink>> whole = DeviceLink.pack(all, board.payloadLimitBytes());
        for (int kept = samples - 1; whole.size() > 1 && kept > 0; kept--) {
            List<Uplink> fewer = new ArrayList<>(all);
            fewer.subList(kept, samples).clear();
            List<List<Uplink>> shares = DeviceLink.pack(fewer, board.payloadLimitBytes());
            if (shares.size() == 1) {
                return shares;
            }
        }
        return whole;
    }

    /** Over relays a second copy costs far less than the polls that it saves. A crowd's would fill the channel. */
    private int loneAckCopies() {
        Brief brief = briefing.brief();
        return Math.max(brief.voteCopies(), briefing.isBriefed() && brief.hops() > 1 && brief.asks() > 0 ? 2 : 1);
    }

    /** A copy that follows a long wait would only lengthen the queue, and the outcome may yet make it needless. */
    private long gapUs(long queuedUs) {
        return briefing.brief().gapMs() * MS + Math.min(queuedUs * 3 / 2, LONGEST_EXTRA_GAP_US);
    }

    /** An offer rides on every report of its sample, and a withdrawal on every frame. */
    private List<Uplink> gather(List<Uplink.Sample> samples) {
        List<Uplink> all = new ArrayList<>(samples);
        for (Lock lock : memory.locks()) {
            boolean reported = lock.basis() instanceof Lock.Offered
                    && samples.stream().anyMatch(sample -> sample.number() == lock.sample());
            if (reported || lock.withdrawn() || votes.contains(lock.number())) {
                all.add(briefing.vote(lock));
                tellsOver = true;
            }
        }
        for (Uplink item : items) {
            all.add(item instanceof Uplink.Pong && currentPong != null ? currentPong.get() : item);
        }
        return all;
    }

    private void addAcks(List<Uplink> all) {
        long through = overThrough();
        if (tellsOver && through >= 0) {
            all.add(new Uplink.Over(through));
        }
        acksDueUs = NEVER;
        if (acks.isEmpty()) {
            return;
        }
        acks.headMap(through, true).keySet().removeIf(number -> memory.began(number) == null);
        for (long number : acks.keySet()) {
            Change.Began began = memory.began(number);
            all.add(
                    began == null
                            ? new Uplink.Applied(number)
                            : new Uplink.Began(number, began.afterMs(), began.exact(), began.dropped()));
        }
        acks.replaceAll((number, rides) -> rides - 1);
        acks.values().removeIf(rides -> rides == 0);
    }

    private void finish() {
        items.clear();
        votes.clear();
        acknowledges = false;
        copies = 0;
        dueUs = NEVER;
    }
}
