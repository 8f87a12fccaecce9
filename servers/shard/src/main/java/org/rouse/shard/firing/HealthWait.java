package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.Unjudged;

/**
 * Where a restore has left a device's health unknown, the lack of its tuple neither begins a match nor ends one that has fired. A match that is
 * so held back is not blocked or missed in silence. But one that was there from the start is most likely none, and is given time to show so.
 */
final class HealthWait {
    private static final long MOST_DEVICES_JOIN_WITHIN_US = 15_000_000;
    private static final String WHY = "a device whose health it reads has yet to be judged since a restore";

    private final Trigger trigger;
    private final Tenure tenure;
    private final List<Line> onHealth;
    private int changesSeen;
    private @Nullable OwedFiring held;
    private Loop.@Nullable Timer patience;
    private boolean isWatched;
    /** When the held match has lasted its time in the room, if its beginning is known. */
    private long dueUs;

    HealthWait(Trigger trigger, Tenure tenure, List<Line> when) {
        this.trigger = trigger;
        this.tenure = tenure;
        onHealth = when.stream()
                .filter(line -> line instanceof Line.Seek seek && Names.isHealth(seek.bag()))
                .toList();
    }

    /** Call it at each review. Whether the rule must stand still. */
    boolean holdsBack() {
        if (onHealth.isEmpty()) {
            return false;
        }
        // In a pause, another building's bags may change only because they are being loaded.
        boolean isNews = changesSeen != trigger.changes
                && !Names.isHealth(trigger.changed)
                && !tenure.state().epoch().isHalfRestored()
                && (!tenure.isPaused() || tenure.plan().owns(trigger.changed));
        changesSeen = trigger.changes;
        List<Line> clouded = onHealth.stream()
                .filter(line -> Unjudged.clouds(tenure.state(), line))
                .toList();
        if (clouded.isEmpty() && held == null) {
            return false;
        }
        Matcher.Solution solution = trigger.match(trigger.gone);
        Mark mark = tenure.state().mark(trigger.id);
        boolean hasFired = mark != null && mark.getFired();
        if (solution != null && clouded.stream().anyMatch(line -> line.is(Line.Verb.NONE))) {
            if (held == null && !hasFired) {
                hold(isNews);
            }
            return true;
        }
        if (held != null
                && solution == null
                && isNews
                && (isWatched || trigger.rule.dwell().isZero() || trigger.happenedUs() >= dueUs)) {
            held.lapse(trigger.changed, WHY + ", and its match ended", false);
        }
        stop();
        return solution == null && hasFired && !clouded.stream().allMatch(line -> line.is(Line.Verb.NONE));
    }

    void stop() {
        if (held != null) {
            held.forget();
        }
        if (patience != null) {
            patience.cancel();
        }
        held = null;
        patience = null;
        isWatched = false;
    }

    private void hold(boolean isNews) {
        OwedFiring owed = new OwedFiring(tenure, trigger.firings.failures, trigger.rule);
        held = owed;
        Runnable watch = () -> {
            isWatched = true;
            owed.watch(() -> WHY);
        };
        long dwellUs = trigger.rule.dwell().toNanos() / 1000;
        dueUs = isNews ? trigger.happenedUs() + dwellUs : Long.MAX_VALUE;
        if (isNews || !tenure.isPaused()) {
            patience = tenure.agenda().after(isNews ? dwellUs : dwellUs + MOST_DEVICES_JOIN_WITHIN_US, watch);
        }
    }
}
