package org.rouse.device.link;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.battery.EnergyAccount;
import org.rouse.device.commit.Notice;
import org.rouse.device.commit.Start;
import org.rouse.device.commit.Verdict;
import org.rouse.device.commit.Voter;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

/** Puts the gateway's prepares and outcomes to the {@link Voter}, and says what comes of them. */
final class VoteHandler {
    /** Finished numbers cost memory, so a run this long above the floor becomes the floor. */
    private static final int FLOOR_FOLLOWS_BY = 16;

    private final Memory memory;
    private final Voter voter;
    private final Outbox outbox;
    private final RetransmitTimer retransmitTimer;
    private final RequestedListening requestedListening;
    private final EnergyAccount energyAccount;
    private final PreparePredictor preparePredictor;
    private final RepeatedAcks repeatedAcks;
    private final StageStarts starts;

    /** When the commits that have yet to be applied want their acknowledgements. */
    private final Map<Long, Downlink.Ack> acks = new TreeMap<>();

    private boolean hasNewCommit;

    VoteHandler(
            Memory memory,
            Voter voter,
            Outbox outbox,
            RetransmitTimer retransmitTimer,
            RequestedListening requestedListening,
            EnergyAccount energyAccount,
            PreparePredictor preparePredictor,
            RepeatedAcks repeatedAcks,
            StageStarts starts) {
        this.starts = starts;
        this.memory = memory;
        this.voter = voter;
        this.outbox = outbox;
        this.retransmitTimer = retransmitTimer;
        this.requestedListening = requestedListening;
        this.energyAccount = energyAccount;
        this.preparePredictor = preparePredictor;
        this.repeatedAcks = repeatedAcks;
    }

    void prepare(Downlink.Prepare prepare) {
        raiseFloor(prepare.floor());
        if (!energyAccount.mayAnswer()) {
            return;
        }
        Hints hints = prepare.hints();
        Verdict verdict =
                voter.prepare(prepare.number(), prepare.ask(), prepare.ops(), energyAccount.admits(hints.safety()));
        if (verdict instanceof Verdict.Locked) {
            preparePredictor.prepared(prepare.ops());
        }
        if (verdict instanceof Verdict.Declined declined) {
            long sample = memory.backlog().newest();
            outbox.say(new Uplink.Vote(prepare.number(), declined.answer(), prepare.ask(), sample), hints.copies());
            if (declined.answer() == Answer.RETRY) {
                requestedListening.expect(2 * Brief.AFTER_CALL_MS * Uptime.MS);
            }
        } else if (!(verdict instanceof Verdict.Over)) {
            energyAccount.servedAPart();
            if (!(verdict instanceof Verdict.Repeated && outbox.isSaying(prepare.number()))) {
                outbox.vote(prepare.number(), hints.copies());
            }
            retransmitTimer.voted(hints);
        }
    }

    void offer(Reading reading) {
        long number = memory.nextNumber();
        if (energyAccount.admits(false)) {
            voter.offer(reading);
        }
        if (memory.lock(number) != null) {
            retransmitTimer.offered();
        }
    }

    /** Takes a wake call for the prepare that is likely to follow it. True if it has voted. */
    boolean answerCall(Brief brief, long nowMs) {
        Lock lock = energyAccount.admits(false)
                ? preparePredictor.guess(nowMs).flatMap(voter::ready).orElse(null)
                : null;
        if (lock != null) {
            outbox.waitForTurn(brief.turnMs() * Uptime.MS);
            outbox.vote(lock.number(), brief.voteCopies());
            retransmitTimer.voted(Hints.PLAIN);
        }
        return lock != null;
    }

    /** False if the part was never locked here. */
    boolean commit(Downlink.Commit commit) {
        long number = commit.number();
        Downlink.StageAge age = commit.age();
        if (age == null) {
            return commit(commit, null);
        }
        if (memory.isOver(number) && memory.began(number) == null) {
            // Earlier firmware applied it, or a snapshot did.
            outbox.say(new Uplink.Began(number, 0, false, false), 1);
            return true;
        }
        if (!age.shared() || !voter.awaitsTimedCommit(number)) {
            return commit(commit, starts.forReport(age));
        }
        Optional<Start> start = starts.forHolds(number, age);
        if (start.isEmpty()) {
            retransmitTimer.ask(number);
        }
        return start.isEmpty() || commit(commit, start.get());
    }

    private boolean commit(Downlink.Commit commit, @Nullable Start start) {
        Lock lock = memory.lock(commit.number());
        if (!voter.commit(commit.number(), commit.value(), start)) {
            return false;
        }
        if (lock != null) {
            energyAccount.servedAPart();
            if (lock.ops().stream().anyMatch(Op.GetEvent.class::isInstance)) {
                energyAccount.eventTaken();
            }
        }
        acks.put(commit.number(), commit.ack());
        hasNewCommit = true;
        passOnNotices();
        return true;
    }

    void release(long number) {
        if (memory.lock(number) != null) {
            energyAccount.servedAPart();
        }
        voter.release(number);
        passOnNotices();
    }

    void raiseFloor(long floor) {
        outbox.forgetAcksBelow(floor);
        repeatedAcks.forgetBelow(floor);
        voter.raiseFloor(floor);
        passOnNotices();
    }

    /** Asks at once for the outcomes that a commit in this frame has to wait for. */
    void frameEnds() {
        if (hasNewCommit) {
            voter.awaited().forEach(lock -> retransmitTimer.ask(lock.number()));
        }
        hasNewCommit = false;
        if (memory.isOver(memory.floor() + FLOOR_FOLLOWS_BY)) {
            voter.raiseFloor(Math.min(outbox.overThrough() + 1, memory.highestOwnFloor()));
        }
    }

    void passOnNotices() {
        for (Notice notice : voter.takeNotices()) {
            if (notice instanceof Notice.Applied applied) {
                outbox.acknowledge(applied.number(), acks.getOrDefault(applied.number(), Downlink.Ack.NOW));
                repeatedAcks.applied(applied.number());
            } else {
                retransmitTimer.speakUp();
            }
        }
        if (!acks.isEmpty()) {
            acks.keySet().removeIf(number -> memory.lock(number) == null);
        }
    }
}
