package org.rouse.gateway.scheduler;

import java.util.List;
import org.rouse.gateway.scheduler.Job.Rank;

/**
 * Clears a busy cell's channels for a {@code safety} transaction. Going first is not enough there, since the work that
 * fills each gap draws answers, and those queue ahead of the next safety frame.
 */
final class RightOfWay {
    /** On an emptier channel this costs the others more than it gains. */
    private static final double ABOVE_LOAD = 0.55;
    /** Work that is this old only goes second. So nobody starves, and the backlog after a failover is not held up. */
    private static final long LATE_US = 450_000;
    /** A cell does not wait for a device that may well be dead. */
    private static final int TRIES = 12;

    private RightOfWay() {}

    /** Takes out the jobs that must wait. */
    static void enforce(List<Job> jobs, double load, long nowUs) {
        if (load > ABOVE_LOAD && jobs.stream().anyMatch(RightOfWay::hasIt)) {
            jobs.removeIf(job ->
                    (job.rank() == Rank.NORMAL || job.rank() == Rank.COMFORT) && nowUs - job.sinceUs() < LATE_US);
        }
    }

    private static boolean hasIt(Job job) {
        Contact contact = job.contact();
        return job.rank() == Rank.SAFETY
                && contact.habits.servesSafety()
                && contact.peer.hearsCalls()
                && contact.peer.silence().tries() < TRIES;
    }
}
