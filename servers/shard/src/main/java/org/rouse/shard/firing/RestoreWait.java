package org.rouse.shard.firing;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Pause;
import org.rouse.platform.Loop;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.ResumedSensors;
import org.rouse.shard.state.UnknownHealth;

/**
 * Keeps from a rule's timeline what its bags show only because a restore is not over: a store that is half loaded, another building's bags before
 * their own load, an aggregate whose sensors have yet to join, and the lack of a tuple for a device whose health has yet to be judged.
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

    /** The aggregates that keep a fired match waiting. */
    private List<String> waitingFor = List.of();

    /** Those of them whose readings came from a backup. */
    private List<String> restored = List.of();

    private List<String> inDoubt = List.of();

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
        if (awaitsSensors(matches)) {
            return true;
        }
        if (onHealth.isEmpty() && !context.isPaused()) {
            return false;
        }
        if (context.state().epoch().isHalfRestored()) {
            return true;
        }
        Mark mark = context.state().mark(trigger.id);
        boolean hasFired = mark != null && mark.getFired();
        // In a pause, another building's bags may change only because they are being loaded.
        boolean isNews = hasChanged && (!context.isPaused() || context.plan().owns(trigger.changed));
        return awaitsHealth(matches, hasFired, isNews && !Names.isHealth(trigger.changed))
                || (!isNews && awaitsOtherLoads(hasFired && !matches));
    }

    /** The aggregates for whose sake the next commit may be a repeat. */
    List<String> inDoubt() {
        return inDoubt;
    }

    void committed() {
        inDoubt = List.of();
    }

    void stop() {
        if (held != null) {
            held.stopWatching();
        }
        if (patience != null) {
            patience.cancel();
        }
        held = null;
        patience = null;
        isWatched = false;
    }

    /** A match that has fired outlasts the wait, but is in doubt after a restore. So a {@code safety} rule does not wait, and fires again. */
    private boolean awaitsSensors(boolean matches) {
        if (context.plan().derivations().isEmpty()) {
            return false;
        }
        if (trigger.rule.priority() == Priority.SAFETY) {
            followDoubt(matches);
            return false;
        }
        Pause pause = context.state().epoch().pause();
        if (pause != null) {
            return pause.hasLoadedSteadyUs()
                    && !aggregates((device, point) -> true).isEmpty();
        }
        Mark mark = context.state().mark(trigger.id);
        BiPredicate<String, String> isAwaited =
                (device, point) -> ResumedSensors.isAwaited(context.state(), device, point);
        if (!matches && mark != null && mark.getFired()) {
            waitingFor = Stream.concat(
                            waitingFor.stream(),
                            trigger.watched.stream().filter(bag -> lacksAValue(bag) && isOf(bag, isAwaited)))
                    .distinct()
                    .filter(this::lacksAValue)
                    .toList();
            if (!waitingFor.isEmpty()) {
                restored = restored.isEmpty()
                        ? aggregates(
                                isAwaited.and((device, point) -> ResumedSensors.isRestored(context.state(), device)))
                        : restored;
                return true;
            }
        }
        if (matches && !restored.isEmpty()) {
            trigger.firings.failures.mayHaveMissed(trigger.rule, "nobody watched it since the backup", restored, true);
        }
        waitingFor = List.of();
        restored = List.of();
        return false;
    }

    /** A match that stands as soon as its aggregates have values again may be one for which the lost cluster has fired. */
    private void followDoubt(boolean matches) {
        List<String> unheard = trigger.watched.stream()
                .filter(bag -> lacksAValue(bag)
                        && isOf(
                                bag,
                                (device, point) -> ResumedSensors.isRestored(context.state(), device)
                                        && ResumedSensors.isAwaited(context.state(), device, point)))
                .toList();
        Mark mark = context.state().mark(trigger.id);
        if (!unheard.isEmpty()) {
            inDoubt = unheard;
        } else if (matches && inDoubt.isEmpty() && mark != null && mark.getMayPredateRestore()) {
            inDoubt = aggregates((device, point) -> true);
        } else if (!matches && !Lists.any(inDoubt, this::lacksAValue)) {
            inDoubt = List.of();
        }
    }

    /** Those that the rule watches, and that have such a device and point. */
    private List<String> aggregates(BiPredicate<String, String> kind) {
        return trigger.watched.stream().filter(bag -> isOf(bag, kind)).toList();
    }

    private boolean isOf(String bag, BiPredicate<String, String> kind) {
        return context.plan().derivations().get(bag) instanceof Aggregate aggregate
                && Lists.any(aggregate.devices(), device -> kind.test(device, aggregate.point()));
    }

    private boolean lacksAValue(String bag) {
        return context.plan().derivations().get(bag) instanceof Aggregate
                && !Lists.any(
                        context.state().shardBags().entries(bag),
                        entry -> entry.tuple().size() == 1);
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
            owed.watch(() -> WHY);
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
