package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.List;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.scheduler.Job.Kind;
import org.rouse.gateway.scheduler.Job.Rank;
import org.rouse.platform.Loop;

/**
 * Runs the data channel, one frame at a time. The channel is first come first served, so the queue is kept here, where
 * it can be ordered and merged, and a frame that draws answers waits until the channel is nearly clear for them.
 */
final class Framer {
    /** A device less likely than this to be listening is left for the next call. */
    private static final double LISTENS = 0.14;

    private static final long ASK_WITHIN_US = 2_000;
    private static final long SAFETY_WITHIN_US = 10_000;
    /** A repeat that is nearly due joins a frame that goes now, which keeps a room's devices in step. */
    private static final long RIDE_EARLY_US = 5_000;
    /**
     * A sensor that has set a rule off takes the call to its room for an answer, so its "logged" waits for a frame that
     * goes anyway. It does not in a cell whose load is below this many times the chance that the sensor misses a call.
     */
    private static final double HOLD_LOAD = 0.25;

    private static final long HOLD_US = 100_000;
    /** A sensor that still repeats its report after this long has missed the calls. */
    private static final long MISSED_CALLS_US = 50_000;

    private final Loop loop;
    private final Air air;
    private final Backlog backlog;
    private final Caller caller;
    private final Runnable done;
    private boolean sending;

    Framer(Loop loop, Air air, Backlog backlog, Caller caller, Runnable done) {
        this.loop = loop;
        this.air = air;
        this.backlog = backlog;
        this.caller = caller;
        this.done = done;
    }

    /** Sends a frame if one is worth sending. The jobs are in order. Returns when to look again. */
    long send(List<Job> jobs, long nowUs) {
        if (sending || jobs.isEmpty()) {
            return Contact.NEVER;
        }
        Round round = new Round(
                air.newFrame(),
                backlog,
                (int) jobs.stream().filter(job -> job.kind() == Kind.ASK).count(),
                nowUs);
        List<Job> waiting = new ArrayList<>();
        long againUs = Contact.NEVER;
        for (Job job : jobs) {
            long readyUs = readyUs(job, nowUs);
            if (readyUs <= nowUs && round.hasRoomFor(job)) {
                round.add(job);
            } else {
                waiting.add(job);
                againUs = Math.min(againUs, readyUs);
            }
        }
        if (round.isEmpty()) {
            return againUs;
        }
        for (Job job : waiting) {
            if (rides(job, round, nowUs)) {
                round.add(job);
            }
        }
        caller.takeBystanders().forEach(round::dismiss);
        sending = true;
        round.send(air, left -> {
            sending = false;
            round.sent(loop.nowUs(), left);
            done.run();
        });
        return Contact.NEVER;
    }

    private long readyUs(Job job, long nowUs) {
        Contact contact = job.contact();
        if (job.kind() == Kind.EXPECT) {
            return Contact.NEVER;
        }
        if (job.dueUs() > nowUs) {
            return job.dueUs();
        }
        if (job.kind() == Kind.ASK && contact.readyByUs > nowUs) {
            return contact.readyByUs;
        }
        if (contact.listens(job, nowUs) < LISTENS) {
            long wakesUs = contact.wakefulness.wakesUs() - contact.leadUs();
            return wakesUs > nowUs ? wakesUs : Contact.NEVER;
        }
        // An attentive device listens only for moments, which the queue must not make the frame miss.
        long readyUs = contact.listensInSlots(job, nowUs) && job.rank() != Rank.SPARE
                ? nowUs
                : switch (job.rank()) {
                    case FIRST -> nowUs;
                    case SAFETY -> backlog.clearUs() - SAFETY_WITHIN_US;
                    case NORMAL, COMFORT -> backlog.clearUs() - ASK_WITHIN_US;
                    case SPARE -> backlog.clearUs();
                };
        boolean reporter = job.kind() == Kind.REPLY || (job.kind() == Kind.ASK && contact.habits.awaitsLogged(nowUs));
        long heldUntilUs = contact.expectedUs() + HOLD_US;
        return reporter
                        && heldUntilUs > nowUs
                        && contact.reportedUs < contact.expectedUs() + MISSED_CALLS_US
                        && backlog.load(nowUs) > HOLD_LOAD * (1 - contact.delivery())
                ? Math.max(readyUs, heldUntilUs)
                : readyUs;
    }

    private static boolean rides(Job job, Round round, long nowUs) {
        Contact contact = job.contact();
        if (job.kind() == Kind.ERRAND && contact.isSought(nowUs)) {
            return contact.peer.nextListensUs(nowUs) <= nowUs;
        }
        if (job.kind() == Kind.EXPECT || contact.hops() > round.hops() || contact.listens(job, nowUs) < LISTENS) {
            return false;
        }
        if (!job.kind().drawsAnswer()) {
            return true;
        }
        boolean due = Math.max(job.dueUs(), contact.readyByUs) <= nowUs + (job.kind() == Kind.ASK ? RIDE_EARLY_US : 0);
        return due && round.hasRoomFor(job) && (job.rank() != Rank.SPARE || round.reaches(contact));
    }
}
