package org.rouse.device.link;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.battery.Account;
import org.rouse.device.commit.Notice;
import org.rouse.device.commit.Verdict;
import org.rouse.device.commit.Voter;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.Pacing;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

/** Puts the gateway's prepares and outcomes to the {@link Voter}, and says what comes of them. */
final class Spokesman {
    private static final Hints OFFER_HINTS = new Hints(false, 1, Pacing.AFTER_OFFER_MS);

    /** Reports repeat for as long as nobody answers, and listening after each could run into the overdraft. */
    private static final Hints THRIFTY_OFFER_HINTS = new Hints(false, 1, 0);

    private final Memory memory;
    private final Voter voter;
    private final Outbox outbox;
    private final Waiter waiter;
    private final Attention attention;
    private final Account account;
    private final Readiness readiness;

    /** The committed parts whose acknowledgements may wait for a frame to ride on. */
    private final Set<Long> lazy = new TreeSet<>();

    private boolean hasNewCommit;

    Spokesman(
            Memory memory,
            Voter voter,
            Outbox outbox,
            Waiter waiter,
            Attention attention,
            Account account,
            Readiness readiness) {
        this.memory = memory;
        this.voter = voter;
        this.outbox = outbox;
        this.waiter = waiter;
        this.attention = attention;
        this.account = account;
        this.readiness = readiness;
    }

    void prepare(Downlink.Prepare prepare) {
        raiseFloor(prepare.floor());
        if (!account.mayAnswer()) {
            return;
        }
        Hints hints = prepare.hints();
        Verdict verdict = voter.prepare(prepare.number(), prepare.ask(), prepare.ops(), account.admits(hints.safety()));
        if (verdict instanceof Verdict.Locked locked) {
            readiness.prepared(prepare.ops());
            waiter.vote(locked.lock(), hints);
        } else if (verdict instanceof Verdict.Rechecked rechecked) {
            waiter.vote(rechecked.lock(), hints);
        } else if (verdict instanceof Verdict.Repeated repeated && !waiter.isSaying(prepare.number())) {
            waiter.vote(repeated.lock(), hints);
        } else if (verdict instanceof Verdict.Declined declined) {
            long sample = memory.backlog().newest();
            outbox.say(new Uplink.Vote(prepare.number(), declined.answer(), prepare.ask(), sample), hints.copies());
            if (declined.answer() == Answer.RETRY) {
                outbox.whenSent(() -> attention.expect(hints.listenMs() * Uptime.MS));
            }
        }
    }

    void offer(Reading reading) {
        if (account.affordsOffers()) {
            voter.offer(reading);
        }
    }

    /** Takes a wake call for the prepare that is likely to follow it. */
    void called(long nowMs) {
        if (account.affordsOffers()) {
            readiness.guess(nowMs).flatMap(voter::ready).ifPresent(lock -> waiter.vote(lock, OFFER_HINTS));
        }
    }

    /** An offer rides on every report of its sample. */
    void offerWith(List<Uplink.Sample> report) {
        for (Lock lock : memory.locks()) {
            if (lock.basis() instanceof Lock.Offered
                    && report.stream().anyMatch(sample -> sample.number() == lock.sample())) {
                waiter.vote(lock, account.affordsOffers() ? OFFER_HINTS : THRIFTY_OFFER_HINTS);
            }
        }
    }

    /** False if the part was never locked here. */
    boolean commit(Downlink.Commit commit) {
        if (!voter.commit(commit.number(), commit.value())) {
            return false;
        }
        if (commit.lazy()) {
            lazy.add(commit.number());
        } else {
            lazy.remove(commit.number());
        }
        hasNewCommit = true;
        passOnNotices();
        return true;
    }

    void release(Downlink.Release release) {
        voter.release(release.number());
        passOnNotices();
        if (release.confirmed() && memory.isOver(release.number()) && account.mayAnswer()) {
            outbox.say(
                    new Uplink.Applied(release.number()), memory.link().path().reportCopies());
        }
    }

    void raiseFloor(long floor) {
        if (floor > memory.floor()) {
            outbox.forgetAcksBelow(floor);
        }
        voter.raiseFloor(floor);
        passOnNotices();
    }

    /** Asks at once for the outcomes that a commit in this frame has to wait for. */
    void frameEnds() {
        if (hasNewCommit) {
            voter.awaited().forEach(lock -> waiter.askNow(lock.number()));
        }
        hasNewCommit = false;
    }

    void passOnNotices() {
        for (Notice notice : voter.takeNotices()) {
            if (notice instanceof Notice.Applied applied) {
                outbox.acknowledge(applied.number(), lazy.contains(applied.number()));
            } else if (notice instanceof Notice.Withdrawn withdrawn) {
                waiter.withdrawn(withdrawn.number());
            }
        }
        lazy.removeIf(number -> memory.lock(number) == null);
    }
}
