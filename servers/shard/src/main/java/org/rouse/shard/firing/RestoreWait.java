package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Pause;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.UnknownHealth;

/**
 * Keeps from a rule's timeline what its bags show only because a restore is not over: a store that is half loaded, another building's bags before
 * their own load, and the lack of a tuple for a device whose health has yet to be judged.
 * Such a sight neither begins a match nor ends one that has fired.
 *
 * <p>A match that unknown health holds back is not blocked or missed in silence. But one that was there from the start is most likely none, and
 * is given time to show so.
 */
final class RestoreWait {
    /** For so long after all buildings are restored, the copies here may still show what they held before their loads. */
    private static final long OTHERS_LOAD_WITHIN_US = 10_000_000;

    private static final long MOST_DEVICES_JOIN_WITHIN_US = 15_000_000;
    private static final String WHY = "a device whose health it reads has yet to be judged since a restore";

    private final Trigger trigger;
    private final LeaderContext context;
    private final List<Line> onHealth;
    private int changesSeen;
    private @Nullable OwedFiring held;
    private Loop.@Nullable Timer patience;
    private Loop.@Nullable Timer loading;
    private boolean isWatched;
    private boolean awaitsAnAggregate;

    /** When the held match has lasted its time in the room, if its beginning is known. */
    private long dueUs;

    RestoreWait(Trigger trigger, LeaderContext context, List<Line> when) {
        this.trigger = trigger;
        this.context = context;
        onHealth = when.stream()
                .filter(line -> line instanceof Line.Seek seek && Names.isHealth(seek.bag()))
                .toList();
    }

    /** Call it at each review. Whether the rule must stand still. */
    boolean holdsBack(boolean matches) {
        boolean hasChanged = changesSeen != trigger.changes;
        changesSeen = trigger.changes;
        awaitsAnAggregate = trigger.unknownAggregates.holdBack(matches);
        if (awaitsAnAggregate) {
            return true;
        }
        if (onHealth.isEmpty() && !context.isPaused()) {
            return false;
        }
        if (context.state().epoch().isHalfRestored()) {
            return true;
        }
        Mark mark = trigger.logged().mark();
        boolean hasFired = mark != null && mark.getFired();
        // In a pause, another building's bags may change only because they are being loaded.
        boolean isNews = hasChanged && (!context.isPaused() || context.plan().owns(trigger.changed));
        return awaitsHealth(matches, hasFired, isNews && !Names.isHealth(trigger.changed))
                || (!isNews && awaitsOtherLoads(hasFired && !matches));
    }

    /** Why it held the rule back at the last review. */
    String why() {
        return awaitsAnAggregate ? "an aggregate that it reads waits for its sensors" : WHY;
    }

    void stop() {
        if (held != null) {
            held.stopWatching();
            trigger.blockage.clear();
        }
        if (patience != null) {
            patience.cancel();
        }
        held = null;
        patience = null;
        isWatched = false;
    }

    /** A load that is very late must not fire a rule twice, so it ends no match that has fired. */
    private boolean awaitsOtherLoads(boolean endsAFiredMatch) {
        Pause pause = context.state().epoch().pause();
        if (pause == null
                || !pause.hasLoadedSteadyUs()
                || trigger.watched.stream().allMatch(context.plan()::owns)) {
            return false;
        }
        long leftUs = pause.getOthersLoading()
                ? OTHERS_LOAD_WITHIN_US
                : pause.getLoadedSteadyUs() + OTHERS_LOAD_WITHIN_US - context.steadyUs();
        if (leftUs > 0 && loading == null) {
            loading = context.agenda().after(leftUs, () -> {
                loading = null;
                trigger.firings.review(trigger);
            });
        }
        return leftUs > 0 || endsAFiredMatch;
    }

    private boolean awaitsHealth(boolean matches, boolean hasFired, boolean isNews) {
        List<Line> clouded = onHealth.stream()
                .filter(line -> UnknownHealth.clouds(context.state(), line))
                .toList();
        if (matches && clouded.stream().anyMatch(line -> line.is(Line.Verb.NONE))) {
            if (held == null && !hasFired) {
                hold(isNews);
            }
            return true;
        }
        if (held != null && !matches && isNews && (isWatched || trigger.dwellUs() == 0 || happenedUs() >= dueUs)) {
            trigger.firings.failures.mayHaveMissed(trigger.rule, WHY, List.of(), true);
        }
        stop();
        return !matches && hasFired && !clouded.stream().allMatch(line -> line.is(Line.Verb.NONE));
    }

    private void hold(boolean isNews) {
        OwedFiring owed = new OwedFiring(context, trigger.firings.failures, trigger.rule, happenedUs(), List.of());
        held = owed;
        Runnable watch = () -> {
            isWatched = true;
            trigger.blockage.due();
            owed.watch(() -> WHY, trigger.blockage::call);
        };
        long dwellUs = trigger.dwellUs();
        dueUs = isNews ? happenedUs() + dwellUs : Long.MAX_VALUE;
        if (isNews || !context.isPaused()) {
            patience = context.agenda().after(isNews ? dwellUs : dwellUs + MOST_DEVICES_JOIN_WITHIN_US, watch);
        }
    }

    private long happenedUs() {
        return trigger.changedUs != null ? trigger.changedUs : context.steadyUs();
    }
}
