package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.scheduler.Job.Kind;
import org.rouse.gateway.scheduler.Job.Rank;
import org.rouse.messages.proto.Effort;
import org.rouse.wire.Pacing;

/**
 * Turns what a device is owed into jobs, each with its rank and its time.
 *
 * <p>An outcome is told blindly until it has very probably been heard: one frame serves a whole room, where
 * acknowledgements would take one each. A device that missed them all asks, and the acknowledgement of a commit is
 * polled for only when it has failed to come by itself.
 */
final class Jobs {
    /** An outcome goes first while it is this likely to have been missed, and then while there is room. */
    private static final double MISSED_URGENT = 0.65;

    private static final double MISSED_SPARE = 0.0003;
    private static final double RELEASE_MISSED_URGENT = 0.5;
    private static final double RELEASE_MISSED_SPARE = 0.007;
    /** Below these chances of a miss, a further copy waits a little for a ride. */
    private static final double MISSED_CAN_WAIT = 0.01;

    private static final double RELEASE_CAN_WAIT = 0.16;
    private static final long WAITS_FOR_RIDE_US = 17_000;
    private static final long WAITS_UNTIL_AGE_US = 240_000;
    private static final double LOGGED_MISSED = 0.1;
    private static final long REPORTER_WAITS_US = 20_000;
    private static final long POLL_URGENT_AFTER_US = Pacing.POLL_AFTER_US + 150_000;
    /** A device that has missed this many tries is probably gone, and must not hold up the others. */
    private static final int DOUBTFUL_TRIES = 32;
    /** The slowest firings are those on long paths, so these count as older. */
    private static final long HEAD_START_A_HOP_US = 40_000;
    /** A wide transaction ages this many times more slowly, so that small ones pass it. */
    private static final int WIDE_AGEING = 16;

    /** A hot device with this many parts waiting gains nothing by waiting for more. */
    private static final int FILLS_A_FRAME = 8;

    private Jobs() {}

    /** Adds all that the device is owed, due or not. */
    static void list(Contact contact, double load, long nowUs, List<Job> jobs) {
        Peer peer = contact.peer;
        if (peer.hasReplies()) {
            jobs.add(new Job(contact, Kind.REPLY, null, Rank.FIRST, nowUs, nowUs));
        } else if (repeatsLogged(contact, load, nowUs)) {
            jobs.add(new Job(contact, Kind.REPLY, null, Rank.SPARE, nowUs, nowUs));
        }
        long pacedUs = peer.silence().nextTryUs();
        long turnUs = contact.habits.nextTurnUs(nowUs);
        List<Part> asked = new ArrayList<>(2);
        List<Part> released = new ArrayList<>(0);
        for (Part part : peer.parts()) {
            if (part.stage() == Stage.ASKING && peer.maySend(part)) {
                asked.add(part);
            } else if (part.isOutcome() && !addOutcome(contact, part, nowUs, jobs)) {
                released.add(part);
            }
        }
        addAsks(contact, asked, asked.size() < FILLS_A_FRAME ? turnUs : nowUs, nowUs, jobs);
        released.forEach(peer::released);
        if (contact.isExpected(nowUs) && peer.hearsCalls()) {
            long sinceUs = orderUs(contact, contact.expected(), contact.setOffUs, nowUs);
            Rank rank = rank(contact, contact.expected());
            jobs.add(new Job(contact, Kind.EXPECT, null, rank, sinceUs, Math.max(turnUs, pacedUs)));
        }
        if (peer.hasErrand(nowUs)) {
            long dueUs = reachableUs(contact, Kind.ERRAND, Math.max(contact.errandDueUs, pacedUs), nowUs);
            // A search for a window is always due, so at any higher rank it would shut comfort out.
            boolean searches = !peer.hearsCalls() && !peer.windows().isPhaseKnown();
            Rank rank = searches ? Rank.COMFORT : rank(contact, Effort.getDefaultInstance());
            jobs.add(new Job(contact, Kind.ERRAND, null, rank, nowUs, dueUs));
        }
    }

    /** A "logged" that is missed costs its device another report and another wait, so a quiet cell repeats it blindly. */
    private static boolean repeatsLogged(Contact contact, double load, long nowUs) {
        return contact.loggedMissed < 1
                && contact.loggedMissed > LOGGED_MISSED + load
                && nowUs - contact.reportedUs < REPORTER_WAITS_US
                && !contact.peer.hasUnloggedSamples();
    }

    /** A part may build on those before it, so a device's parts go in order, all with the best rank and age of any. */
    private static void addAsks(Contact contact, List<Part> parts, long turnUs, long nowUs, List<Job> jobs) {
        Rank rank = Rank.SPARE;
        long sinceUs = nowUs;
        for (Part part : parts) {
            rank = Collections.min(List.of(rank, rank(contact, part.effort())));
            sinceUs = Math.min(
                    sinceUs, orderUs(contact, part.effort(), Math.min(part.sinceUs(), contact.setOffUs), nowUs));
        }
        long repeatUs = contact.peer.silence().nextTryUs();
        for (Part part : parts) {
            repeatUs = Math.max(repeatUs, part.dueUs());
            long dueUs = part.tries() > 0
                    ? repeatUs
                    : Math.max(turnUs, contact.peer.silence().nextTryUs());
            jobs.add(new Job(contact, Kind.ASK, part, rank, sinceUs, reachableUs(contact, Kind.ASK, dueUs, nowUs)));
        }
    }

    /** False for a release that has been told often enough. */
    private static boolean addOutcome(Contact contact, Part part, long nowUs, List<Job> jobs) {
        boolean commits = part.stage() == Stage.COMMITTING;
        if (commits && contact.wantsPromptAck(part)) {
            long dueUs = Math.max(part.dueUs(), contact.peer.silence().nextTryUs());
            jobs.add(poll(contact, part, isDoubtful(contact) ? Rank.SPARE : Rank.SAFETY, dueUs, nowUs));
            return true;
        }
        boolean waits = contact.wakefulness.isSure(nowUs, true);
        if (part.missedChance() > (commits ? MISSED_SPARE : RELEASE_MISSED_SPARE)
                && (waits || !part.releasesUnwantedVote())) {
            boolean urgent = part.missedChance() > (commits ? MISSED_URGENT : RELEASE_MISSED_URGENT);
            long dueUs = Math.max(
                    part.dueUs(), waits ? rideUntilUs(contact, part) : contact.habits.worthACallUs(part, nowUs));
            dueUs = reachableUs(contact, Kind.TELL, dueUs, nowUs);
            jobs.add(new Job(contact, Kind.TELL, part, urgent ? Rank.FIRST : Rank.SPARE, part.sinceUs(), dueUs));
            return true;
        }
        boolean ackWillRide = contact.isExpected(nowUs) || contact.isAsked();
        if (commits && !(ackWillRide && nowUs - part.sinceUs() < POLL_URGENT_AFTER_US)) {
            boolean late = nowUs - part.sinceUs() > POLL_URGENT_AFTER_US && !isDoubtful(contact);
            long pacedUs = Math.max(part.dueUs(), contact.peer.silence().nextTryUs());
            long dueUs = Math.max(pacedUs, part.sinceUs() + Pacing.POLL_AFTER_US);
            jobs.add(poll(contact, part, late ? Rank.COMFORT : Rank.SPARE, dueUs, nowUs));
        }
        return commits;
    }

    /** A copy that is probably needless waits for a frame that goes anyway, unless its firing is late already. */
    private static long rideUntilUs(Contact contact, Part part) {
        long untilUs = part.sentUs() + WAITS_FOR_RIDE_US;
        if (part.stage() == Stage.RELEASING) {
            return part.missedChance() < RELEASE_CAN_WAIT ? untilUs : Long.MIN_VALUE;
        }
        return part.missedChance() < MISSED_CAN_WAIT
                ? Math.min(untilUs, contact.setOffUs + WAITS_UNTIL_AGE_US)
                : Long.MIN_VALUE;
    }

    private static Job poll(Contact contact, Part part, Rank rank, long dueUs, long nowUs) {
        long sinceUs = orderUs(contact, part.effort(), part.sinceUs(), nowUs);
        return new Job(contact, Kind.POLL, part, rank, sinceUs, reachableUs(contact, Kind.POLL, dueUs, nowUs));
    }

    private static long orderUs(Contact contact, Effort effort, long sinceUs, long nowUs) {
        long headStartUs = contact.hops() * HEAD_START_A_HOP_US;
        return Habits.isWide(effort) ? nowUs - (nowUs - sinceUs + headStartUs) / WIDE_AGEING : sinceUs - headStartUs;
    }

    private static long reachableUs(Contact contact, Kind kind, long dueUs, long nowUs) {
        if (contact.peer.hearsCalls() || dueUs == Contact.NEVER || contact.awake(kind, nowUs) > 0.5) {
            return dueUs;
        }
        return contact.peer.nextListensUs(Math.max(dueUs, nowUs));
    }

    private static Rank rank(Contact contact, Effort effort) {
        if (isDoubtful(contact)) {
            return Rank.SPARE;
        }
        return switch (effort.getUrgency()) {
            case SAFETY -> Rank.SAFETY;
            case COMFORT -> Rank.COMFORT;
            case NORMAL, UNRECOGNIZED -> Rank.NORMAL;
        };
    }

    private static boolean isDoubtful(Contact contact) {
        return contact.peer.silence().tries() >= DOUBTFUL_TRIES;
    }
}
