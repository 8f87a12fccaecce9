package org.rouse.gateway.scheduler;

import java.util.List;
import org.rouse.gateway.scheduler.Job.Kind;
import org.rouse.gateway.scheduler.Job.Rank;

final class RightOfWay {
    private static final long LASTS_US = Long.getLong("lasts", 0) * 1000;
    private static final long GAP_US = Long.getLong("gap", 250) * 1000;
    private static final long AFTER_US = Long.getLong("after", 0) * 1000;
    private static final double LOAD = Long.getLong("load", 0) / 100.0;
    private static final boolean SPARE = Boolean.getBoolean("spare");

    private long sinceUs;
    private long seenUs = Long.MIN_VALUE / 2;

    void clear(List<Job> jobs, double load, long nowUs) {
        boolean busy = false;
        for (Job job : jobs) {
            busy |= job.rank() == Rank.SAFETY && job.contact().habits.servesSafety();
        }
        if (busy) {
            sinceUs = nowUs - seenUs > GAP_US ? nowUs : sinceUs;
            seenUs = nowUs;
        }
        if (nowUs - seenUs <= AFTER_US && nowUs - sinceUs < LASTS_US && load > LOAD) {
            jobs.removeIf(job -> job.rank() == Rank.NORMAL
                    || job.rank() == Rank.COMFORT
                    || (SPARE && job.rank() == Rank.SPARE && job.kind() == Kind.POLL));
        }
    }
}
