package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.rules.Contest;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Resets;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WindowSearches;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.EventDates;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/**
 * Keeps events in their order across <em>rivals</em>: the rules of one home that take events and have a {@link Contest} in common.
 *
 * <p>An event waits for an older one of its own device that a rival is due to serve. It goes ahead if that rival has no match, may not fire,
 * has been refused, or cannot reach a device that this rule does not need. Its commit then supersedes the older one. So a start that cannot
 * act neither delays a stop nor follows it.
 *
 * <p>It also waits for an older event of another device, but only while nothing stops that event's rule which would not stop this one too.
 * That is never superseded: beds that share a lamp would lose calls.
 */
final class EventOrder {
    /** A rival can stop being due without any change to the device's bag. */
    private static final long LOOK_AGAIN_US = 100_000;

    final Set<Contest> contests;

    private final Trigger trigger;
    private final LeaderContext context;

    /** The rules that wait for this one's next result. */
    private final Set<Trigger> waiters = new LinkedHashSet<>(0);

    private @Nullable Failure failure;

    /** The hold, latch or interlock that last stopped a round. */
    private @Nullable Progress hold;

    private boolean isHoldInSight;

    /** The rival for which the rule last found that it had to wait. */
    private @Nullable Trigger heldBy;

    private Loop.@Nullable Timer looking;

    /** An older event, and its rule. */
    private record Rival(Trigger trigger, Effect.Take event) {}

    /**
     * What last stopped a firing, and where.
     *
     * @param wasAsked false if the firing only waited for that bag, and had asked it for no vote
     */
    private record Failure(@Nullable OwedFiring firing, Reason reason, String bag, boolean wasAsked) {}

    EventOrder(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
        contests =
                Lists.any(trigger.taken, this::mayBeADevice) ? Contest.of(trigger.rule, this::mayBeADevice) : Set.of();
    }

    boolean mayBeADevice(String bag) {
        return context.plan().owns(bag)
                ? context.plan().devices().containsKey(bag)
                : !Names.isBuiltIn(bag)
                        && !context.plan().farStores().contains(bag)
                        && !trigger.firings.home.names().sites().isStoreBag(bag);
    }

    /** Whether a firing with these effects must not begin yet. The rule is then reviewed again. */
    boolean holdsBack(List<Effect> effects) {
        Rival first = awaited(effects, false);
        heldBy = first == null ? null : first.trigger;
        if (first == null) {
            return false;
        }
        first.trigger.order.waiters.add(trigger);
        if (looking == null) {
            looking = context.agenda().after(LOOK_AGAIN_US, () -> {
                looking = null;
                trigger.firings.review(trigger);
            });
        }
        OwedFiring owed = trigger.owed;
        if (owed != null && trigger.foremost() == null) {
            String device = first.event.bag();
            String why = "an older event goes first, for the rule " + first.trigger.rule.name();
            Blockage.Cause theirs = first.trigger.blockage.state.latest();
            trigger.blockage.state.stoppedBy(theirs != null ? theirs : new Blockage.Cause(device, why));
            if (!owed.isOnRecord()
                    && context.steadyUs() - owed.sinceUs
                            >= trigger.rule.deadline().toNanos() / 1000) {
                trigger.firings.failures.abort(trigger.rule, Reason.DEADLINE, device, why);
                owed.explained();
                trigger.history().noteAttempt(owed.matchUs);
            }
        }
        return true;
    }

    /** An older event may have become due since the firing began, or the firing may have bound a later event than it was meant to. */
    boolean mayCommit(@Nullable HomeTransaction firing) {
        List<Effect> takes = firing == null ? null : firing.takes();
        return takes == null || awaited(takes, true) == null;
    }

    void aborted(HomeTransaction firing, Decision decision) {
        if (!firing.wasCancelled()) {
            failure = failureOf(firing, decision.getReason(), decision.getBag());
        }
    }

    void held(Progress why) {
        hold = why;
        isHoldInSight = why.getInterlock().isEmpty() && HeldOutputs.isKept(context, why.getBag());
    }

    /** A firing has been bound or has ended, after the rule's own review has been put on the agenda. */
    void wakeWaiters() {
        waiters.forEach(trigger.firings::review);
        waiters.clear();
    }

    /** Gives up the rivals' events that are older than these, in the same entry as the commit. */
    void committed(List<Effect.Take> events) {
        if (contests.isEmpty() || context.clusterVersion() < Resets.CLUSTER_VERSION) {
            return;
        }
        for (Effect.Take event : events) {
            for (Trigger other : trigger.firings.takersOf(event.bag())) {
                List<Entry> passed = isRival(other) ? passedOver(other, event) : List.of();
                if (!passed.isEmpty()) {
                    supersede(other, event.bag(), passed);
                }
            }
        }
    }

    /** They are hidden from this rule too, which must not serve them after the newer one either. */
    private void supersede(Trigger rival, String device, List<Entry> events) {
        for (Entry event : events) {
            if (trigger.hidden.isWanted(device, event)) {
                trigger.hidden.hide(device, event, false, "");
            }
            rival.hidden.hide(device, event, false, "");
        }
        String why = "a newer event has been served first, by the rule " + trigger.rule.name();
        rival.cancel(why);
        trigger.firings.failures.abort(rival.rule, Reason.SUPERSEDED, device, why);
        if (rival.rule.priority() == Priority.SAFETY) {
            trigger.firings.failures.cannotAct(rival.rule, why);
        }
        trigger.firings.takersOf(device).forEach(trigger.firings::review);
    }

    /** Only a firing that takes several events can close a circle of waits. It does not wait for a rival that waits for it. */
    private @Nullable Rival awaited(List<Effect> effects, boolean commits) {
        List<Effect.Take> events = contests.isEmpty() ? List.of() : MatchTimeline.eventsIn(effects);
        return findOlder(
                events,
                rival -> (commits || !rival.order.isInLineBefore(trigger))
                        && (events.size() == 1 || !rival.order.waitsFor(trigger, new HashSet<>())));
    }

    /** A firing that is bound has its place in the output's line, so one for another device's event may begin behind it. */
    private boolean isInLineBefore(Trigger newer) {
        HomeTransaction firing = trigger.foremost();
        return firing != null && firing.takes() != null && Collections.disjoint(trigger.taken, newer.taken);
    }

    private boolean waitsFor(Trigger waiter, Set<Trigger> asked) {
        return asked.add(trigger)
                && findOlder(nextEvents(), rival -> rival.equals(waiter) || rival.order.waitsFor(waiter, asked))
                        != null;
    }

    /** The first such rival that is due to serve an event older than one of these. */
    private @Nullable Rival findOlder(List<Effect.Take> events, Predicate<Trigger> counts) {
        for (Contest contest : events.isEmpty() ? Set.<Contest>of() : contests) {
            for (Trigger other :
                    mayBeADevice(contest.device()) ? trigger.firings.rivalsIn(contest) : List.<Trigger>of()) {
                for (Effect.Take its : other.equals(trigger) || !other.order.mayFireBefore(trigger)
                        ? List.<Effect.Take>of()
                        : other.order.nextEvents()) {
                    if (Lists.any(events, event -> goesBefore(other, its, event)) && counts.test(other)) {
                        return new Rival(other, its);
                    }
                }
            }
        }
        return null;
    }

    private boolean goesBefore(Trigger rival, Effect.Take its, Effect.Take event) {
        if (its.bag().equals(event.bag())) {
            return isOlder(its.entry(), event) && !rival.order.isStuckFor(trigger);
        }
        EventDates dates = context.state().shardBags().eventDates();
        return dates.likelyUs(its.bag(), its.entry().id())
                        < dates.likelyUs(event.bag(), event.entry().id())
                && rival.order.isOnItsWayFor(trigger, new HashSet<>());
    }

    private List<Effect.Take> nextEvents() {
        Matcher.Solution oldest = trigger.inputs.match();
        return oldest == null ? List.of() : MatchTimeline.eventsIn(oldest.effects());
    }

    /** A rule can outlive a plan that did not say what its far bags are. */
    private boolean isRival(Trigger other) {
        return !other.equals(trigger)
                && contests.stream()
                        .anyMatch(contest -> other.order.contests.contains(contest) && mayBeADevice(contest.device()));
    }

    /** Whether only devices or other transactions keep it from serving a match. Most rivals on other devices have none, and are not searched. */
    private boolean mayFireBefore(Trigger newer) {
        boolean mayHaveAMatch = trigger.due != null || !Collections.disjoint(trigger.taken, newer.taken);
        return (trigger.owed != null || (mayHaveAMatch && trigger.dwellUs() == 0))
                && !trigger.inputs.lackOne()
                && trigger.stops.disabled() == null
                && trigger.logged().restLeftUs(trigger.rule, context.steadyUs()) == 0;
    }

    /** Whether a newer event of the same device, for that rule, supersedes the one that this rule is due to serve. */
    private boolean isStuckFor(Trigger newer) {
        Failure last = lastFailure();
        return last != null
                && (last.reason == Reason.NOK || (last.reason == Reason.UNREACHABLE && !newer.order.needs(last.bag)));
    }

    /** Whether it lacks nothing but time, or what the newer rule lacks too. */
    private boolean isOnItsWayFor(Trigger newer, Set<Trigger> asked) {
        HomeTransaction firing = trigger.foremost();
        Progress hindrance = firing == null ? null : firing.hindrance();
        Failure last = lastFailure();
        if (awaitsItsButtonsJoin()) {
            return true;
        }
        if ((trigger.wasHeld && !isHoldOver())
                || (last != null && !isShared(last.reason, last.bag, newer) && !isOver(last))) {
            return false;
        }
        String sleeper = firing == null ? null : firing.awaitedSleeper();
        if (sleeper != null) {
            return trigger.taken.contains(sleeper) || newer.order.needs(sleeper);
        }
        if (firing != null) {
            return hindrance == null
                    || (hindrance.getHeld() && isHoldOver())
                    || isShared(hindrance.getReason(), hindrance.getBag(), newer)
                    || (hindrance.getReason() == Reason.UNREACHABLE && last != null && isOver(last));
        }
        if (heldBy != null && !heldBy.equals(newer) && heldBy.owed != null) {
            return asked.add(trigger) && heldBy.order.isOnItsWayFor(newer, asked);
        }
        return !trigger.isRationed && trigger.standstill() == null;
    }

    /**
     * A wait for a bag ends when that is back, or a round has got past it. After an outage, each rule has waited for its own button. A device
     * that has failed to vote gets no such credit, since one that answers only probes would hold the newer event up for ever.
     */
    private boolean isOver(Failure last) {
        if (last.wasAsked) {
            return false;
        }
        if (last.reason == Reason.NOK) {
            return trigger.wasHeld && hold != null && hold.getBag().equals(last.bag) && isHoldOver();
        }
        return isBound() || (last.reason == Reason.UNREACHABLE && trigger.firings.home.couldVote(last.bag));
    }

    /** Only a round can tell that an interlock, or another building's hold, has ceased to object. */
    private boolean isHoldOver() {
        return isBound() || (hold != null && isHoldInSight && !HeldOutputs.isKept(context, hold.getBag()));
    }

    private boolean isBound() {
        HomeTransaction firing = trigger.foremost();
        return firing != null && firing.takes() != null;
    }

    /**
     * After a pause every button must join again, and the order of the joins is chance. One with no wake-up receiver gets the windows after
     * which it would count as silent.
     */
    private boolean awaitsItsButtonsJoin() {
        OwedFiring owed = trigger.owed;
        return owed != null
                && Lists.any(trigger.taken, bag -> {
                    DeviceSpec button = context.plan().devices().get(bag);
                    return button != null
                            && context.state().device(bag).mustJoin()
                            && context.steadyUs() - owed.sinceUs
                                    < LongWaits.JOINS_US
                                            + (button.getOnDemand() ? 0 : WindowSearches.longestUs(button));
                });
    }

    private Failure failureOf(HomeTransaction firing, Reason reason, String bag) {
        return new Failure(trigger.owed, reason, bag, firing.lostAVoteAt(bag));
    }

    private boolean isShared(Reason reason, String bag, Trigger newer) {
        return reason == Reason.OVERLOAD
                || (reason == Reason.DEADLINE && context.intake().isLimited())
                || (reason != Reason.NOK && newer.order.needs(bag));
    }

    /** Of the firing that is due. One that is waiting for a device which does not answer need not wait out its deadline first. */
    private @Nullable Failure lastFailure() {
        HomeTransaction firing = trigger.foremost();
        Progress hindrance = firing == null ? null : firing.hindrance();
        if (firing != null && hindrance != null && hindrance.getReason() == Reason.UNREACHABLE) {
            failure = failureOf(firing, Reason.UNREACHABLE, hindrance.getBag());
        }
        return failure != null && trigger.owed != null && trigger.owed.equals(failure.firing) ? failure : null;
    }

    /** Whether no firing of the rule can commit without that bag. */
    private boolean needs(String bag) {
        Predicate<Line> asksIt =
                line -> bag.equals(line.bag()) && line.stage() == 0 && !(line instanceof Line.Put put && put.ifAble());
        return Lists.any(trigger.rule.when(), asksIt)
                || trigger.rule.courses().stream().allMatch(course -> Lists.any(course, asksIt));
    }

    private List<Entry> passedOver(Trigger rival, Effect.Take served) {
        List<Entry> passed = new ArrayList<>(0);
        for (Entry entry : context.state().shardBags().entries(served.bag())) {
            if (isOlder(entry, served)
                    && rival.hidden.isWanted(served.bag(), entry)
                    && trigger.firings.takersOf(served.bag()).stream()
                            .noneMatch(other -> other.inputs.gone.contains(new Effect.Take(served.bag(), entry)))) {
                passed.add(entry);
            }
        }
        return passed;
    }

    /** The ids of a device's samples count downward. */
    private static boolean isOlder(Entry entry, Effect.Take event) {
        return DeviceTupleIds.isSampled(entry.id())
                && entry.id() > event.entry().id();
    }
}
