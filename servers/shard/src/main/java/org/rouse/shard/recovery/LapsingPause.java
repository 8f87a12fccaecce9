package org.rouse.shard.recovery;

import org.rouse.messages.proto.Pause;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Epoch;

/**
 * The pause of a restore that has changed nothing here yet. Whoever runs the restore may die or be cut off, and a paused building runs no
 * {@code safety} rule, so the building goes on by itself.
 *
 * <pre>
 * awaiting the restore --it says that a load is owed--> bound --it takes that back--> abandoned
 * awaiting the restore --time is up--> abandoned --devices compared, or time is up--> resumed
 * </pre>
 *
 * <p>A restore changes the site only once every building is bound, and a building that has resumed refuses to be. So resuming early
 * can only make the restore fail whole.
 */
final class LapsingPause {
    /** A restore waits 5 s for the other buildings' pauses, and 10 s for the catalog. */
    private static final long AWAITING_US = 15_000_000;
    /** A device keeps its lasting events only if it has been compared. */
    private static final long COMPARING_US = 5_000_000;

    private final LeaderContext context;
    private long abandonedUs;

    enum Step {
        WAIT,
        COMPARE,
        RESUME
    }

    LapsingPause(LeaderContext context) {
        this.context = context;
        abandonedUs = context.steadyUs() + AWAITING_US;
    }

    Step next(boolean isCompared) {
        Epoch epoch = context.state().epoch();
        Pause pause = epoch.pause();
        long nowUs = context.steadyUs();
        if (pause == null || !pause.getLapses()) {
            return Step.WAIT;
        }
        context.ticker().briskIf(true);
        if (epoch.isHalfRestored()) {
            abandonedUs = nowUs;
            return Step.WAIT;
        }
        if (nowUs < abandonedUs) {
            return Step.WAIT;
        }
        return isCompared || nowUs - abandonedUs >= COMPARING_US ? Step.RESUME : Step.COMPARE;
    }
}
