package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Resets;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.SupersededTuples;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/**
 * Keeps one device's events in their order across <em>rivals</em>: the rules of one home and priority that take them and command the same output.
 *
 * <p>An event waits for an older one that a rival is due to serve. If that rival has no match, may not fire or has been refused, the
 * event goes ahead, and its commit supersedes the older one. So a start that cannot act neither delays a stop nor follows it.
 */
final class EventOrder {
    /** A rival can stop being due without any change to the device's bag. */
    private static final long LOOK_AGAIN_US = 100_000;

    private final Trigger trigger;
    private final LeaderContext context;

    private final Set<Commanded> outputs = new HashSet<>();

    /** The rule's firing whose last attempt ended with {@code nok}. */
    private @Nullable OwedFiring refused;

    private Loop.@Nullable Timer looking;

    private record Commanded(String device, Expression point) {}

    /** An older event's rule, and its device. */
    private record Rival(Trigger trigger, String device) {}

    EventOrder(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
        for (List<Line> course : trigger.taken.isEmpty() ? List.<List<Line>>of() : trigger.rule.courses()) {
            for (Line line : course) {
                if (line instanceof Line.Put put && mayBeADevice(put.bag())) {
                    outputs.add(new Commanded(put.bag(), put.fields().get(0)));
                }
            }
        }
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
        Rival first = awaited(effects);
        if (first == null) {
            return false;
        }
        if (looking == null) {
            looking = context.agenda().after(LOOK_AGAIN_US, () -> {
                looking = null;
                trigger.firings.review(trigger);
            });
        }
        OwedFiring owed = trigger.owed;
        if (owed != null && trigger.foremost() == null) {
            String why = "an older event goes first, for the rule " + first.trigger.rule.name();
            Blockage.Cause theirs = first.trigger.blockage.state.latest();
            trigger.blockage.state.stoppedBy(theirs != null ? theirs : new Blockage.Cause(first.device, why));
            if (!owed.isOnRecord()
                    && context.steadyUs() - owed.sinceUs
                            >= trigger.rule.deadline().toNanos() / 1000) {
                trigger.firings.failures.abort(trigger.rule, Reason.DEADLINE, first.device, why);
                owed.explained();
                trigger.history().noteAttempt(owed.matchUs);
            }
        }
        return true;
    }

    /** An older event may have become due since the firing began, or the firing may have bound a later event than it was meant to. */
    boolean mayCommit(@Nullable HomeTransaction firing) {
        List<Effect> takes = firing == null ? null : firing.takes();
        return takes == null || awaited(takes) == null;
    }

    void aborted(HomeTransaction firing, Decision decision) {
        if (!firing.wasCancelled()) {
            refused = decision.getReason() == Reason.NOK ? trigger.owed : null;
        }
    }

    /** Gives up the rivals' events that are older than these, in the same entry as the commit. */
    void committed(List<Effect.Take> events) {
        if (outputs.isEmpty() || context.clusterVersion() < Resets.CLUSTER_VERSION) {
            return;
        }
        for (Effect.Take event : events) {
            for (Trigger other : trigger.firings.takersOf(event.bag())) {
                List<Entry> passed = isRival(other) ? passedOver(other, event) : List.of();
                if (!passed.isEmpty()) {
                    passOver(event.bag(), passed, false);
                    String why = "a newer event has been served first, by the rule " + trigger.rule.name();
                    other.cancel(why);
                    trigger.firings.failures.abort(other.rule, Reason.SUPERSEDED, event.bag(), why);
                    trigger.firings.takersOf(event.bag()).forEach(trigger.firings::review);
                }
            }
        }
    }

    /** Only a firing that takes several events can close a circle of waits. It does not wait for a rival that waits for it. */
    private @Nullable Rival awaited(List<Effect> effects) {
        List<Effect.Take> events = outputs.isEmpty() ? List.of() : MatchTimeline.eventsIn(effects);
        return findOlder(events, rival -> events.size() == 1 || !rival.order.waitsFor(trigger, new HashSet<>()));
    }

    private boolean waitsFor(Trigger waiter, Set<Trigger> asked) {
        return asked.add(trigger)
                && findOlder(nextEvents(), rival -> rival.equals(waiter) || rival.order.waitsFor(waiter, asked))
                        != null;
    }

    /** The first such rival that is due to serve an event older than one of these. */
    private @Nullable Rival findOlder(List<Effect.Take> events, Predicate<Trigger> counts) {
        for (Effect.Take event : events) {
            for (Trigger other : trigger.firings.takersOf(event.bag())) {
                if (isRival(other)
                        && other.order.isGettingOn()
                        && other.order.nextEvents().stream()
                                .anyMatch(its -> its.bag().equals(event.bag()) && isOlder(its.entry(), event))
                        && counts.test(other)) {
                    return new Rival(other, event.bag());
                }
            }
        }
        return null;
    }

    private List<Effect.Take> nextEvents() {
        Matcher.Solution oldest = trigger.inputs.match();
        return oldest == null ? List.of() : MatchTimeline.eventsIn(oldest.effects());
    }

    /** A rule can outlive a plan that did not say what its far bags are. */
    private boolean isRival(Trigger other) {
        return !other.equals(trigger)
                && other.rule.priority() == trigger.rule.priority()
                && outputs.stream()
                        .anyMatch(output -> other.order.outputs.contains(output) && mayBeADevice(output.device));
    }

    /** Whether only devices or other transactions keep the rule from serving a match. */
    private boolean isGettingOn() {
        OwedFiring owed = trigger.owed;

        return (owed == null ? trigger.dwellUs() == 0 : !owed.equals(refused))
                && !trigger.inputs.lackOne()
                && trigger.stops.disabled() == null
                && trigger.logged().restLeftUs(trigger.rule, context.steadyUs()) == 0;
    }

    /** Those that some rule without such an output is due to take are left to it. */
    private List<Entry> passedOver(Trigger rival, Effect.Take served) {
        List<Entry> passed = new ArrayList<>(0);
        for (Entry entry : context.state().shardBags().entries(served.bag())) {
            if (isOlder(entry, served)
                    && takes(rival, served.bag(), entry)
                    && !trigger.superseded().contain(served.bag(), entry)
                    && trigger.firings.takersOf(served.bag()).stream()
                            .noneMatch(other -> other.inputs.gone.contains(new Effect.Take(served.bag(), entry))
                                    || (!other.equals(trigger)
                                            && !isRival(other)
                                            && other.owed != null
                                            && takes(other, served.bag(), entry)))) {
                passed.add(entry);
            }
        }
        return passed;
    }

    /** Hides the events from this rule. Unless they are left to others, it hides them from all, and they are taken off their device. */
    void passOver(String device, List<Entry> events, boolean areLeftToOthers) {
        HeldUp.Builder held = HeldUp.newBuilder().setRule(trigger.id).setWhy("newer events have been served");
        HeldUp before = trigger.logged().heldUp();
        for (HeldUp.Queue queue : before == null ? List.<HeldUp.Queue>of() : before.getSupersededList()) {
            IndexedBag bag = context.state().shardBags().bag(queue.getBag());
            SupersededTuples hidden = new SupersededTuples(List.of(queue));
            if (bag == null || Lists.any(bag.copyOfEntries(), entry -> hidden.contain(queue.getBag(), entry))) {
                held.addSuperseded(queue);
            }
        }
        for (Entry event : events) {
            Pattern exact = new Pattern(
                    event.tuple().fields().stream().map(Condition::equalTo).toList());
            held.addSupersededBuilder()
                    .setBag(device)
                    .setNewestId(event.id())
                    .addAllPattern(Protos.data(exact))
                    .setLeftToOthers(areLeftToOthers);
        }
        context.log().record(Fact.newBuilder().setHeldUp(held));
    }

    static boolean takes(Trigger taker, String device, Entry event) {
        return taker.rule.when().stream()
                .anyMatch(line -> line instanceof Line.Seek seek
                        && seek.verb() == Line.Verb.GET
                        && seek.bag().equals(device)
                        && new Pattern(seek.fields().stream()
                                        .map(Line.Field::condition)
                                        .toList())
                                .fits(event.tuple()));
    }

    /** The ids of a device's samples count downward. */
    private static boolean isOlder(Entry entry, Effect.Take event) {
        return DeviceTupleIds.isSampled(entry.id())
                && entry.id() > event.entry().id();
    }
}
