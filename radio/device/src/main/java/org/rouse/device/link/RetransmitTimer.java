package org.rouse.device.link;

import static org.rouse.device.Uptime.MINUTE;
import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;
import static org.rouse.device.Uptime.SECOND;

import java.util.List;
import org.rouse.device.Board;
import org.rouse.device.battery.EnergyAccount;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.wire.Brief;
import org.rouse.wire.Hints;
import org.rouse.wire.Uplink;

/**
 * Decides when a device with unfinished business, which is an unlogged sample or a lock, listens and repeats itself.
 *
 * <pre>
 * any --a new sample--> REPORTING --a wake call, or "logged"--> WAITING       any --a vote--> WAITING
 * REPORTING or WAITING --its tries are used, or its frame had to queue for long--> QUIET
 * WAITING --told that the outcome is far off--> QUIET, for longer;   any --nothing is unfinished--> IDLE
 * </pre>
 *
 * <p>A quiet device repeats itself every few seconds, more rarely the longer its frames queue, and does not listen: its
 * gateway calls it when there is something to say. So neither an outage nor a full channel is made worse by devices that
 * wait. It never stops, since only its shard's word drops a sample or ends a lock.
 */
final class RetransmitTimer {
    private enum State {
        IDLE,
        REPORTING,
        WAITING,
        QUIET
    }

    private static final int QUICK_REPORTS = 12;

    /** So many reports after the quick ones go in as many copies as the first, and at least two. */
    private static final int INSISTENT_REPORTS = 5;

    /** A gateway that cannot read a short frame, being new, is sent the long one from this try on. */
    private static final int SHORT_TRIES = 3;

    /** Calls for a lost vote stop once it is heard, so this many are more likely for the outcome. */
    private static final int CALLS_OF_AN_OUTCOME = 3;

    /** One of a crowd sleeps on its vote, and takes a later call than this for that of its outcome. */
    private static final int REPEATS_FOR_LISTENS = 2;

    /** Over so many hops, more copies would take the channel from everybody else. */
    private static final int DEEP_HOPS = 4;

    private static final long QUIET_LOCKED_US = 1_500 * MS;
    private static final long QUIET_REPORTING_US = 3 * SECOND;
    private static final long HURRIES_EVERY_US = 20 * SECOND;
    private static final long ASKS_AFTER_CALL_US = 700 * MS;
    private static final long COSTLY_SPACING_US = 2 * SECOND;
    private static final long RESTING_US = 8 * SECOND;

    /** Its gateway has most likely given up on a lock this old. Past the bound on locks, it is more likely gone. */
    private static final long OLD_LOCK_US = 12 * SECOND;

    private static final int OLD_LOCK_COPIES = 3;
    private static final long LOCK_BOUND_US = 30 * SECOND;

    /** The outcome of a lock this old may be with a gateway that is slow to follow its own call, so the device waits longer for it. */
    private static final long LATE_LOCK_US = 2 * SECOND;

    private static final long LATE_CALLED_US = 500 * MS;

    /** A quiet device sends only its oldest samples. */
    private static final int QUIET_SAMPLES = 8;

    private final Board board;
    private final Memory memory;
    private final Outbox outbox;
    private final EnergyAccount energyAccount;
    private final Briefing briefing;
    private final ChannelWaits waits = new ChannelWaits();

    private State state = State.IDLE;
    private int tries;
    private long sinceUs;
    private long retryUs = NEVER;
    private long listenFromUs;
    private long listenUntilUs;

    /** The end of the listening after a quiet device's last repeat, which nobody asked of it. */
    private long ownListeningUntilUs;

    /** Its oldest lock, and when that became so. */
    private long oldestLock;

    private long oldestLockUs;

    private long restsAfterUs;
    private int callsSinceVote;
    private long spokeUs = Long.MIN_VALUE / 2;
    private long calledUs = Long.MIN_VALUE / 2;

    /** The next frame is the first of its business, so nothing can come for a while after it. */
    private boolean naps;

    /** It speaks of its own accord, and not because it was asked. */
    private boolean unprompted;

    /** When its first frame left, and when it is to listen for its offer's outcome. */
    private long firstSpokeUs;

    private long meetUs;

    /** The newest sample from before this boot, and the newest that has gone out. */
    private long cut;

    private long reported;
    private long hurriedUs = Long.MIN_VALUE / 8;
    private long reportedUs = Long.MIN_VALUE / 2;

    RetransmitTimer(Board board, Memory memory, Outbox outbox, EnergyAccount energyAccount, Briefing briefing) {
        this.board = board;
        this.memory = memory;
        this.outbox = outbox;
        this.energyAccount = energyAccount;
        this.briefing = briefing;
        cut = memory.backlog().newest();
    }

    /** For a new incarnation. */
    void reset() {
        cut = 0;
        reported = 0;
        state = State.IDLE;
        listenUntilUs = 0;
    }

    /** Whether a new sample would be reported promptly, to a gateway that answers. */
    boolean isPrompt() {
        return (state != State.QUIET || !hasSamples())
                && !energyAccount.samplesCostTooMuch()
                && briefing.spacingUs() == 0;
    }

    /** The reading that has just been numbered has been offered. */
    void offered() {
        if (state == State.IDLE) {
            meetUs = board.uptimeUs() + brief().meetMs() * MS - Board.WAKING_US;
        }
    }

    /** A vote for a lock has just been put in the outbox. */
    void voted(Hints hints) {
        enter(state == State.REPORTING ? State.REPORTING : State.WAITING);
        restsAfterUs = hints.restsAfterMs() * MS;
        callsSinceVote = 0;
        meetUs = 0;
    }

    /** Says all that is unfinished now, and starts afresh. */
    void speakUp() {
        if (hasSamples() || hasLocks()) {
            enter(hasSamples() ? State.REPORTING : State.WAITING);
            meetUs = 0;
            sayAll(1);
        }
    }

    /** A commit waits for this lock's outcome. */
    void ask(long number) {
        outbox.vote(number, 1);
        voted(Hints.PLAIN);
    }

    /** Its votes ride on the answer to a ping. */
    void pinged() {
        memory.locks().forEach(lock -> outbox.vote(lock.number(), 1));
    }

    /** The gateway has its votes. */
    void rest() {
        if (hasLocks() && !hasSamples() && isCallable()) {
            state = State.QUIET;
            listenUntilUs = 0;
            retryUs = board.uptimeUs() + jittered(RESTING_US);
        }
    }

    /** The gateway has its votes, and must wait this long for another device's. */
    void nap(long us) {
        if (hasLocks() && !hasSamples() && !withdraws()) {
            meetUs = board.uptimeUs() + Math.min(us, QUIET_LOCKED_US) - Board.WAKING_US;
            awaitOutcome();
        }
    }

    /** The backlog has shrunk. */
    void logged() {
        if (hasSamples() && !(state == State.QUIET && savesOnReports())) {
            enter(State.REPORTING);
            retryUs = outbox.isBusy() ? NEVER : board.uptimeUs() + brief().receiptMs() * MS;
            listenUntilUs = Math.max(listenUntilUs, Math.min(retryUs, board.uptimeUs() + SECOND));
        } else if (state != State.WAITING && hasLocks() && !hasSamples()) {
            awaitOutcome();
        }
    }

    /** Whether a call now is most likely the one that brings "logged". Each report that it has slept on accounts for one. */
    boolean awaitsCallForReport() {
        return state == State.QUIET && hasSamples() && !hasLocks() && calledUs < spokeUs;
    }

    /** True if the call was about its unfinished business. */
    boolean called() {
        long nowUs = board.uptimeUs();
        calledUs = nowUs;
        if (state == State.REPORTING && memory.hasOffer()) {
            boolean follows = nowUs - firstSpokeUs > (brief().callMs() + brief().napMs() / 2) * MS - MS;
            if (follows && !withdraws()) {
                awaitOutcome();
            }
            return true;
        }
        callsSinceVote++;
        if (!hasLocks() || outbox.isBusy()) {
            return hasLocks();
        }
        if (brief().repeatsAtCalls()
                && !memory.hasOffer()
                && restsAfterUs == 0
                && (brief().asks() > 0 || nowUs - spokeUs < brief().listenMs() * MS * REPEATS_FOR_LISTENS)
                && nowUs - spokeUs > brief().guardMs() * MS + queuesUs() * 4 / 3) {
            enter(State.WAITING);
            outbox.waitForTurn(brief().turnMs() * MS);
            sayAll(brief().voteCopies());
        }
        listenFromUs = nowUs;
        long leastUs = nowUs - oldestLockUs >= LATE_LOCK_US ? LATE_CALLED_US : 0;
        listenUntilUs = Math.max(listenUntilUs, nowUs + Math.max(leastUs, brief().calledMs() * MS));
        retryUs = retryUs == NEVER ? NEVER : nowUs + Math.min(listenUntilUs - nowUs, ASKS_AFTER_CALL_US);
        return true;
    }

    /** After the turn's own work. */
    void tick() {
        long oldest = memory.lowestLockNumber();
        oldestLockUs = oldest == oldestLock ? oldestLockUs : board.uptimeUs();
        oldestLock = oldest;
        if (!hasSamples() && !hasLocks()) {
            state = State.IDLE;
            retryUs = NEVER;
            listenUntilUs = 0;
            meetUs = 0;
            restsAfterUs = 0;
        } else if (newsUs() <= board.uptimeUs()) {
            reportNews();
        } else if (state == State.IDLE && !hasSamples()) {
            // Its lock is from before a power cut.
            speakUp();
        } else if (retryUs <= board.uptimeUs() && !outbox.isBusy()) {
            repeat();
        } else {
            keepATimer();
        }
        if (state == State.REPORTING && givesWay()) {
            stopReporting();
        }
    }

    /** A withdrawal is never held back. */
    private boolean givesWay() {
        return briefing.spacingUs() > 0 && !withdraws();
    }

    private boolean withdraws() {
        for (Lock lock : memory.locks()) {
            if (lock.withdrawn()) {
                return true;
            }
        }
        return false;
    }

    /** Its samples ride on the frames that it is asked for, or wait for its next turn. */
    private void stopReporting() {
        state = hasLocks() ? State.WAITING : State.QUIET;
        if (!outbox.isBusy() && hasLocks()) {
            listenForOutcome();
        } else if (!outbox.isBusy()) {
            retryUs = spokeUs + jittered(briefing.spacingUs());
        }
    }

    /** Whether it has a lock or an unlogged sample, which only its own repeats are sure to end. */
    boolean hasBusiness() {
        return hasSamples() || hasLocks();
    }

    /** However it came to wait, it must speak again: its report or its outcome may be lost. */
    private void keepATimer() {
        if (retryUs == NEVER && state != State.IDLE && !outbox.isBusy()) {
            retryUs = board.uptimeUs() + jittered(QUIET_LOCKED_US);
        }
    }

    /** Sends what the outbox has, with the samples that ride on it. */
    void speak(long nowMs) {
        List<Uplink.Sample> samples = memory.backlog().report(memory.backlog().logged(), cut, nowMs);
        if (state == State.QUIET && samples.size() > QUIET_SAMPLES) {
            samples = samples.subList(0, QUIET_SAMPLES);
        }
        boolean asleep =
                state == State.QUIET && isCallable() && listenUntilUs < board.uptimeUs() + RadioLink.AFTER_CALL_US;
        outbox.flush(
                samples.stream().map(this::withNameplate).toList(),
                new Uplink.Manner(asleep, !briefing.isBriefed()),
                tries < SHORT_TRIES,
                queued -> spoke(asleep, queued));
    }

    boolean listens() {
        return listenFromUs <= board.uptimeUs() && board.uptimeUs() < listenUntilUs;
    }

    /** Whether it listens for a transaction, which the battery account pays for. What an outage makes it repeat is none. */
    boolean listensForOutcome() {
        return listens()
                && hasLocks()
                && listenUntilUs != ownListeningUntilUs
                && !onlyRepeatsReports()
                && energyAccount.mayListen();
    }

    /** Its reports have gone unanswered, and it would listen just the same if it had no lock. */
    private boolean onlyRepeatsReports() {
        return state == State.REPORTING
                && board.uptimeUs() - oldestLockUs >= SECOND
                && (tries > 0 || memory.locks().stream().allMatch(lock -> lock.basis() instanceof Lock.Offered));
    }

    /** Whether it sleeps until it meets its outcome, and has no use for a call. */
    boolean wantsNoCall() {
        return state == State.WAITING && board.uptimeUs() < meetUs;
    }

    long nextUs() {
        long nowUs = board.uptimeUs();
        long listeningUs = nowUs >= listenUntilUs ? NEVER : nowUs < listenFromUs ? listenFromUs : listenUntilUs;
        return Math.min(listeningUs, Math.min(newsUs(), outbox.isBusy() ? NEVER : retryUs));
    }

    private void reportNews() {
        Backlog backlog = memory.backlog();
        boolean staysQuiet = state == State.QUIET && (reported > backlog.logged() || backlog.hasOnlyAHeartbeat());
        if (!staysQuiet) {
            enter(savesOnReports() && !hasLocks() ? State.QUIET : State.REPORTING);
        } else if (mayHurry() && !backlog.hasOnlyAHeartbeat()) {
            hurriedUs = board.uptimeUs();
        }
        reported = newestReportable();
        reportedUs = board.uptimeUs();
        boolean plain = staysQuiet || givesWay() || energyAccount.samplesCostTooMuch() || backlog.hasOnlyAHeartbeat();
        unprompted = true;
        outbox.speak(plain ? 1 : brief().reportCopies());
    }

    private void repeat() {
        tries++;
        int most = state == State.REPORTING || withdraws() ? QUICK_REPORTS : brief().asks();
        if (tries > (memory.backlog().hasOnlyAHeartbeat() ? 2 : most) || waits.isCongested()) {
            hurriedUs =
                    state == State.REPORTING && tries < SHORT_TRIES && !waits.isJammed() ? board.uptimeUs() : hurriedUs;
            state = State.QUIET;
        }
        sayAll(copiesOfRepeat());
    }

    /** Collisions can swallow every quick report, and single frames over a far path may then fail for many seconds. */
    private int copiesOfRepeat() {
        if (state == State.QUIET && !isCallable() && board.uptimeUs() - sinceUs > MINUTE) {
            return 2;
        }
        boolean insists = tries > QUICK_REPORTS
                && tries <= QUICK_REPORTS + INSISTENT_REPORTS
                && !waits.isCongested()
                && hasSamples()
                && !memory.backlog().hasOnlyAHeartbeat();
        if (insists) {
            return Math.max(2, brief().reportCopies());
        }
        if (state == State.REPORTING
                && memory.hasOffer()
                && brief().hops()
                        < DEEP_HOPS) { // Only a poor path loses report after report, and the match may not last.
            return Math.min(brief().hops(), Math.min((tries + 1) / 2, Brief.MOST_COPIES - 1));
        }
        return pressesForOutcome() ? Math.max(OLD_LOCK_COPIES, brief().reportCopies()) : 1;
    }

    /** Few locks grow old, so these add little to a channel on which everybody else backs off. */
    private boolean pressesForOutcome() {
        long ageUs = board.uptimeUs() - oldestLockUs;
        return hasLocks() && ageUs >= OLD_LOCK_US && ageUs < LOCK_BOUND_US && !waits.isCongested();
    }

    private void spoke(boolean asleep, long queued) {
        long nowUs = board.uptimeUs();
        spokeUs = nowUs;
        if (state == State.QUIET && hasSamples() && waits.endsRush(queued)) {
            // The rush is over, so an answer that does not come soon was lost.
            hurriedUs = nowUs;
        }
        waits.waited(queued, tries == 0);
        firstSpokeUs = Math.min(firstSpokeUs, nowUs);
        long fromUs = Math.max(meetUs, naps ? nowUs + brief().napMs() * MS : nowUs);
        listenFromUs = naps || meetUs > nowUs ? fromUs : Math.min(listenFromUs, nowUs);
        naps = false;
        if (state == State.QUIET) {
            long listensUs = asleep || !unprompted ? 0 : Brief.NONE.receiptMs() * MS + queuesUs();
            ownListeningUntilUs = nowUs + listensUs;
            listenUntilUs = Math.max(listenUntilUs, ownListeningUntilUs);
            retryUs = nowUs + Math.max(listensUs, jittered(quietUs()));
        } else if (state == State.REPORTING || withdraws()) {
            long waitUs =
                    brief().receiptMs() * MS + Math.max(0L, tries - 1L) * brief().napMs() * MS + queuesUs() * 5 / 4;
            retryUs = nowUs + (tries < 2 ? waitUs : jittered(waitUs + MS * tries * tries));
            listenUntilUs = retryUs + Board.WAKING_US;
        } else if (outbox.hasCopiesLeft()) {
            listenUntilUs = nowUs + brief().listenMs() * MS;
        } else if (restsAfterUs > 0 && isCallable()) {
            rest();
            listenUntilUs = nowUs + restsAfterUs;
        } else if (state == State.WAITING) {
            listenForOutcome();
        }
        unprompted &= outbox.hasCopiesLeft();
        keepATimer();
    }

    private void awaitOutcome() {
        state = State.WAITING;
        tries = 0;
        outbox.dropCopies();
        listenForOutcome();
    }

    private void listenForOutcome() {
        long nowUs = board.uptimeUs();
        listenFromUs = Math.max(listenFromUs, meetUs);
        boolean affords = energyAccount.mayListen();
        int listenMs = callsSinceVote >= CALLS_OF_AN_OUTCOME ? brief().calledMs() : brief().listenMs();
        listenUntilUs = Math.max(nowUs, meetUs) + (affords ? listenMs : Brief.NONE.receiptMs()) * MS + queuesUs();
        retryUs = listenUntilUs;
        if (!affords || (brief().asks() == 0 && isCallable())) {
            state = State.QUIET;
            retryUs += jittered(affords ? RESTING_US : QUIET_LOCKED_US);
        }
    }

    private void enter(State next) {
        naps = state == State.IDLE;
        sinceUs = board.uptimeUs();
        firstSpokeUs = NEVER / 2;
        state = next;
        tries = 0;
        retryUs = NEVER;
    }

    private void sayAll(int copies) {
        retryUs = NEVER;
        unprompted = true;
        outbox.speak(copies);
        memory.locks().forEach(lock -> outbox.vote(lock.number(), copies));
    }

    /** When a sample that has not gone out yet is due. */
    private long newsUs() {
        if (!hasSamples() || newestReportable() <= reported) {
            return NEVER;
        }
        if (savesOnReports()) {
            return reportedUs + COSTLY_SPACING_US;
        }
        if (givesWay()) {
            return spokeUs + briefing.spacingUs();
        }
        boolean unanswered = state == State.QUIET && reported > memory.backlog().logged();
        return reportedUs + (unanswered && !mayHurry() ? SECOND : brief().spacingMs() * MS + 2 * queuesUs());
    }

    private long newestReportable() {
        Backlog backlog = memory.backlog();
        if (backlog.newest() - backlog.logged() == 1) {
            return backlog.newest();
        }
        List<Uplink.Sample> report = backlog.report(backlog.logged(), cut, 0);
        return report.get(report.size() - 1).number();
    }

    /** It grows with the wait, so a short outage costs little time and a long one little charge. */
    private long quietUs() {
        long waitedUs = board.uptimeUs() - sinceUs;
        long mostUs = hasLocks() ? QUIET_LOCKED_US : QUIET_REPORTING_US;
        if (!hasLocks() && memory.backlog().hasOnlyAHeartbeat() && waitedUs > 2 * MINUTE) {
            // Nobody waits for a heartbeat, and during an outage every device has one.
            return MINUTE * (isCallable() ? 1 : 3);
        }
        if (savesOnReports() && !hasLocks()) {
            return 2 * COSTLY_SPACING_US;
        }
        if (givesWay() && !hasLocks()) {
            return briefing.spacingUs();
        }
        mostUs *= !isCallable() && waitedUs > MINUTE ? 5 : 1;
        long usualUs = pressesForOutcome() ? QUIET_LOCKED_US : waits.pauseUs(300 * MS + waitedUs * 2 / 3, mostUs);
        return Math.min(usualUs, 40 * MS + (board.uptimeUs() - hurriedUs) * 2 / 3 + queuesUs());
    }

    /** Now and then a quiet device's new sample is repeated soon, in case its gateway is only busy. */
    private boolean mayHurry() {
        return board.uptimeUs() - hurriedUs > HURRIES_EVERY_US;
    }

    private long queuesUs() {
        return waits.answerUs(brief().hops());
    }

    private long jittered(long us) {
        return us * 3 / 4 + Math.floorMod(board.random(), us / 2 + 1);
    }

    /** A boot tells the shard what the device is installed with. Flash need not keep that. */
    private Uplink.Sample withNameplate(Uplink.Sample sample) {
        return sample.kind() != Uplink.Sample.Kind.BOOT
                ? sample
                : new Uplink.Sample(
                        sample.number(),
                        sample.kind(),
                        0,
                        board.provisioning().nameplate().toValue(),
                        sample.beforeCut(),
                        sample.ms());
    }

    /**
     * Rare reports may leave a restless point behind by a frame's worth, but no other point, vote or {@code safety} rule may queue
     * behind that. A full frame gets no cheaper by waiting, and the backlog would overflow. Only chatter, which would empty the battery, is left to.
     */
    private boolean savesOnReports() {
        Backlog backlog = memory.backlog();
        return energyAccount.samplesCostTooMuch()
                && !briefing.isUrgent()
                && (backlog.newest() - backlog.logged() <= QUIET_SAMPLES
                        || (backlog.isOfOnePoint()
                                && !hasLocks()
                                && (newestReportable() == backlog.newest() || backlog.chatters())));
    }

    private boolean isCallable() {
        return board.provisioning().onDemand() && energyAccount.mayListen();
    }

    private boolean hasSamples() {
        return memory.backlog().newest() > memory.backlog().logged();
    }

    private boolean hasLocks() {
        return !memory.locks().isEmpty();
    }

    private Brief brief() {
        return briefing.brief();
    }
}
