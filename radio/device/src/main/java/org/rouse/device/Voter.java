package org.rouse.device;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.Op;
import org.rouse.wire.Pacing;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

/**
 * The device's side of two-phase commit.
 *
 * <pre>
 * unseen --prepare, and it fits--> locked, "ok"      unseen --prepare, otherwise--> unseen, any other answer
 * locked --commit--> committed --no lower lock writes--> applied, acknowledged
 * unseen or locked --release, or a higher floor--> over;   over --commit--> acknowledged again
 * unseen --a new reading--> offered: locked as if prepared;   offered --prepare--> unseen, and judged afresh
 * unseen --a wake call--> ready: locked for any part that its cover covers
 * ready --a prepare or a commit that it covers--> locked;   ready --another prepare--> unseen, and judged afresh
 * </pre>
 *
 * An ok leaves after its lock is in flash, and an acknowledgement after its part is. No timer ends a lock. "Committed"
 * is in RAM alone, since a commit is repeated until it is acknowledged. A number has one part, so a ready lock that the
 * gateway could take for a vote is never given up.
 */
final class Voter {
    private static final Hints OFFER_HINTS = new Hints(false, 1, Pacing.AFTER_OFFER_MS);

    /** Reports repeat for as long as nobody answers, and listening after each could run into the overdraft. */
    private static final Hints THRIFTY_OFFER_HINTS = new Hints(false, 1, 0);

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final Outbox outbox;
    private final Waiter waiter;
    private final Attention attention;
    private final Account account;
    private final Sampler sampler;
    private final Readiness readiness;
    private final Checker checker;

    /** The commits that have come and are not applied yet. */
    private final Map<Long, Downlink.Commit> committed = new TreeMap<>();

    private boolean hasNewCommit;

    Voter(
            Board board,
            Memory memory,
            Journal journal,
            Outbox outbox,
            Waiter waiter,
            Attention attention,
            Account account,
            Sampler sampler,
            Readiness readiness) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        this.outbox = outbox;
        this.waiter = waiter;
        this.attention = attention;
        this.account = account;
        this.sampler = sampler;
        this.readiness = readiness;
        this.checker = new Checker(memory);
    }

    void prepare(Downlink.Prepare prepare) {
        raiseFloor(prepare.floor());
        if (memory.isOver(prepare.number()) || !account.mayAnswer()) {
            return;
        }
        Cover cover = memory.cover(prepare.number());
        if (cover != null && cover.covers(prepare.ops())) {
            journal.write(new Change.Narrowed(prepare.ops()));
        } else if (memory.isUnasked(prepare.number())) {
            journal.write(new Change.Retracted(prepare.number()));
        }
        Lock lock = memory.lock(prepare.number());
        if (lock != null) {
            if (prepare.ask() > lock.ask()) {
                waiter.vote(memory.recheck(lock, prepare.ask()), prepare.hints());
            } else if (!waiter.isSaying(lock.number())) {
                waiter.vote(lock, prepare.hints());
            }
            return;
        }
        Answer answer = judge(prepare.number(), prepare.ops(), prepare.hints().safety());
        long sample = memory.backlog().newest();
        if (answer == Answer.OK) {
            journal.write(new Change.Locked(prepare.number(), prepare.ask(), sample, prepare.ops()));
            readiness.prepared(prepare.ops());
            waiter.vote(new Lock(prepare.number(), prepare.ops(), prepare.ask(), sample, false), prepare.hints());
            return;
        }
        outbox.say(
                new Uplink.Vote(prepare.number(), answer, prepare.ask(), sample),
                prepare.hints().copies());
        if (answer == Answer.RETRY) {
            outbox.whenSent(() -> attention.expect(prepare.hints().listenMs() * Timing.MS));
        }
    }

    /** Locks what a rule is likely to want of the reading that has just been published, before anyone asks. */
    void offer(Reading reading) {
        long number = memory.nextNumber();
        long sample = memory.backlog().newest();
        long id = DeviceTupleIds.sampled(memory.incarnation(), sample);
        if (memory.bag().of(reading.point()).stream().noneMatch(tuple -> tuple.id() == id)) {
            return;
        }
        List<Op> ops = List.of(
                memory.points().get(reading.point()).role() == Point.Role.EVENT
                        ? new Op.GetEvent(reading.point(), sample)
                        : new Op.Rd(reading.point(), Condition.equalTo(reading.value())));
        if (account.affordsOffers() && judge(number, ops, false) == Answer.OK) {
            journal.write(new Change.Locked(number, 0, sample, ops));
            journal.write(new Change.Offered(number));
        }
    }

    /** Takes a wake call for the prepare that is likely to follow it. */
    void called() {
        long number = memory.nextNumber();
        long sample = memory.backlog().newest();
        readiness
                .guess(sampler.nowMs())
                .filter(ops -> memory.locks().isEmpty()
                        && memory.poolBytes() < Room.POOL_FOR_EVENTS_BYTES
                        && account.affordsOffers()
                        && judge(number, ops, false) == Answer.OK)
                .ifPresent(ops -> {
                    journal.write(new Change.Readied(number, sample, ops));
                    waiter.vote(new Lock(number, ops, 0, sample, false), OFFER_HINTS);
                });
    }

    /** An offer rides on every report of its sample. */
    void offerWith(List<Uplink.Sample> report) {
        for (Lock lock : memory.locks()) {
            if (memory.isOffered(lock.number())
                    && report.stream().anyMatch(sample -> sample.number() == lock.sample())) {
                waiter.vote(lock, account.affordsOffers() ? OFFER_HINTS : THRIFTY_OFFER_HINTS);
            }
        }
    }

    /** False if the part was never locked here, which no honest shard commits. */
    boolean commit(Downlink.Commit commit) {
        if (memory.isOver(commit.number())) {
            outbox.acknowledge(commit.number(), commit.lazy());
            return true;
        }
        Cover cover = memory.cover(commit.number());
        if (memory.lock(commit.number()) == null || (cover != null && !narrow(cover, commit.value()))) {
            return false;
        }
        committed.put(commit.number(), commit);
        hasNewCommit = true;
        applyInOrder();
        return true;
    }

    void release(long number) {
        if (!memory.isOver(number) && (memory.lock(number) != null || memory.hasRoomForNumber())) {
            journal.write(new Change.Released(number));
            applyInOrder();
        }
    }

    void raiseFloor(long floor) {
        if (floor > memory.floor()) {
            journal.note(new Change.Floor(floor));
            outbox.forgetAcksBelow(floor);
            applyInOrder();
        }
    }

    /** Asks at once for the outcomes that a commit in this frame has to wait for. */
    void frameEnds() {
        if (hasNewCommit && !committed.isEmpty()) {
            long highest = committed.keySet().stream().reduce(0L, Math::max);
            for (Lock lock : memory.locks()) {
                if (lock.number() < highest && lock.writes() && !committed.containsKey(lock.number())) {
                    waiter.askNow(lock.number());
                }
            }
        }
        hasNewCommit = false;
    }

    private boolean narrow(Cover cover, @Nullable Value value) {
        List<Op> ops = value == null ? List.of() : List.of(new Op.Put(cover.point(), value));
        if (cover.covers(ops)) {
            journal.write(new Change.Narrowed(ops));
            return true;
        }
        return false;
    }

    private Answer judge(long number, List<Op> ops, boolean safety) {
        if (!account.admits(safety)) {
            return Answer.BUDGET;
        }
        if (!board.isFit()) {
            return Answer.REFUSED;
        }
        if (ops.stream().anyMatch(op -> sampler.isBehindAt(op.point()))) {
            return Answer.RETRY;
        }
        return checker.check(number, ops);
    }

    private void applyInOrder() {
        committed.keySet().removeIf(number -> memory.lock(number) == null);
        if (committed.isEmpty()) {
            return;
        }
        for (Lock lock : List.copyOf(memory.locks())) {
            Downlink.Commit commit = committed.get(lock.number());
            if (commit != null && checker.canApply(lock)) {
                committed.remove(lock.number());
                journal.write(new Change.Applied(lock.number()));
                outbox.acknowledge(lock.number(), commit.lazy());
            } else if (lock.writes()) {
                return;
            }
        }
    }
}
