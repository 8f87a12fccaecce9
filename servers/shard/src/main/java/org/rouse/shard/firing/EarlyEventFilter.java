package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.firing.OtherLines.Standing;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.OperatorNotes;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Lets an event count for a rule only while the rule's other lines are known to have been met ever since it occurred.
 *
 * <pre>
 * heard --the lines have been met since its earliest time--> admitted --a firing takes it--> gone
 * heard, admitted --the lines fail, or nobody knows how they stood--> discarded
 * </pre>
 *
 * <p>A change counts from when it was heard, which is never before it happened. One that is still on its way is heard before its device's vote
 * counts, and so before the commit. Only discards are logged: a new leader judges the other events again.
 */
final class EarlyEventFilter {
    private static final long UNDATED_US = Long.MIN_VALUE;

    private final Trigger trigger;
    private final LeaderContext context;
    private final Rule rule;
    private OtherLines lines;
    private Set<Effect.Take> admitted = Set.of();

    /** Whether the log's last change to each bag is all that is known of it, as for a new leader. */
    private boolean isFirst = true;

    private int gaps;

    private EarlyEventFilter(Trigger trigger, List<Line.Seek> eventLines) {
        this.trigger = trigger;
        context = trigger.context;
        rule = trigger.rule;
        lines = new OtherLines(rule.when(), eventLines);
    }

    /** Null unless the rule can have early events, and discards them. */
    static @Nullable EarlyEventFilter of(Trigger trigger) {
        if (trigger.taken.isEmpty() || !trigger.rule.discardsEarlyEvents()) {
            return null;
        }
        List<Line.Seek> eventLines = trigger.rule.when().stream()
                .filter(line -> line.is(Line.Verb.GET))
                .map(Line.Seek.class::cast)
                .filter(get -> trigger.order.mayBeADevice(get.bag()) && !isOfASlot(trigger.context, get))
                .toList();
        long seeks =
                trigger.rule.when().stream().filter(Line.Seek.class::isInstance).count();
        return eventLines.isEmpty() || seeks == 1 ? null : new EarlyEventFilter(trigger, eventLines);
    }

    /** Judges the events in the rule's bags. It must come before each look at its match. */
    void follow() {
        if (context.isPaused() || trigger.inputs.lackOne() || context.clusterVersion() < EarlyEvents.CLUSTER_VERSION) {
            lines.forget();
            admitted = Set.of();
            isFirst = false;
            return;
        }
        Bags bags = trigger.inputs.view(trigger.inputs.gone);
        findSlots(bags);
        see(bags);
        Set<Effect.Take> counting = new HashSet<>();
        for (Line.Seek line : lines.eventLines) {
            for (Entry event : eventsOf(line, trigger.inputs.view(trigger.inputs.gone))) {
                Effect.Take take = new Effect.Take(line.bag(), event);
                Standing standing = lines.others.isEmpty() ? Standing.MET : standing(line, take, bags);
                if (standing == Standing.MET) {
                    counting.add(take);
                } else if (!counting.contains(take) && lines.isMeant(line, event, bags)) {
                    discard(line, take, standing);
                }
            }
        }
        admitted = counting;
    }

    /** A firing binds its own events, which may be others than it began for. */
    boolean mayCommit(@Nullable HomeTransaction firing) {
        List<Effect> takes =
                firing == null || context.clusterVersion() < EarlyEvents.CLUSTER_VERSION ? null : firing.takes();
        return takes == null
                || MatchTimeline.eventsIn(takes).stream()
                        .allMatch(event ->
                                admitted.contains(event) || !EventOrder.takes(trigger, event.bag(), event.entry()));
    }

    private Standing standing(Line.Seek line, Effect.Take event, Bags bags) {
        if (!lines.areMet(line, event.entry(), bags)) {
            return Standing.UNMET;
        }
        return admitted.contains(event) ? Standing.MET : lines.since(earliestUs(event), line, event.entry());
    }

    private void see(Bags bags) {
        int before = gaps;
        gaps = 0;
        for (Line.Seek line : lines.others) {
            gaps += context.state().shardBags().gaps(line.bag(), point -> true);
        }
        DeviceState sampler = sampler();
        boolean hasSkipped = sampler != null && sampler.skipped() != null;
        if (gaps != before || hasSkipped) {
            lines.forget();
        }
        if (lines.isBlank()) {
            admitted = Set.of();
            lines.see(bags, isFirst ? unchangedSinceUs() : context.steadyUs());
        } else if (sampler != null
                && lines.eventLines.stream().allMatch(line -> line.bag().equals(trigger.changed))) {
            // One device's samples are heard in their true order.
            lines.amend(bags);
        } else {
            lines.see(bags, context.steadyUs());
        }
        isFirst = false;
    }

    /** The device of this building whose sample has set the review off, if one has. */
    private @Nullable DeviceState sampler() {
        DeviceState device = context.plan().devices().containsKey(trigger.changed)
                ? context.state().device(trigger.changed)
                : null;
        return device != null && trigger.changedUs != null && trigger.changedUs == device.sampledUs() ? device : null;
    }

    /** The log dates the last change of a store bag or a device. It does not date a copy's, a worked-out bag's or the end of a hold. */
    private long unchangedSinceUs() {
        long sinceUs = UNDATED_US + 1;
        for (Line.Seek line : lines.others) {
            OperatorNotes.Change change = context.state().notes().lastChange(line.bag());
            DeviceState device = context.plan().devices().containsKey(line.bag())
                    ? context.state().device(line.bag())
                    : null;
            if (change == null
                    || context.plan().derivations().containsKey(line.bag())
                    || (device != null && (device.isLooselyDated() || !device.hasPlainOutputs()))) {
                return context.steadyUs();
            }
            sinceUs = Math.max(sinceUs, change.steadyUs());
        }
        return sinceUs;
    }

    /** An event has a date only for as long as it is its device's newest sample. */
    private long earliestUs(Effect.Take event) {
        if (context.plan().devices().containsKey(event.bag())) {
            DeviceState device = context.state().device(event.bag());
            return event.entry().id() == DeviceTupleIds.sampled(device.incarnation(), device.loggedSample())
                    ? device.sampledUs() - device.lateByUs()
                    : UNDATED_US;
        }
        Watermarks watermarks = trigger.firings.watermarks;
        Long changedUs = trigger.changedUs;
        return event.bag().equals(trigger.changed) && changedUs != null && watermarks.isDated(event.bag())
                ? changedUs - watermarks.lateByUs(event.bag())
                : UNDATED_US;
    }

    /** An early event that another rule is about to take needs no record. One of unknown standing does, since the other may never take it. */
    private void discard(Line.Seek line, Effect.Take event, Standing standing) {
        List<Trigger> takers = trigger.firings.takersOf(event.bag()).stream()
                .filter(other -> !other.equals(trigger)
                        && EventOrder.takes(other, event.bag(), event.entry())
                        && !other.superseded().contain(event.bag(), event.entry()))
                .toList();
        boolean isLeftToOthers = !takers.isEmpty()
                || context.plan().imports(event.bag())
                || context.plan().exported().contains(event.bag());
        trigger.order.passOver(event.bag(), List.of(event.entry()), isLeftToOthers);
        if (standing != Standing.UNKNOWN && takers.stream().anyMatch(other -> isMetWith(other, event))) {
            return;
        }
        // No match shows an event that is heard of only when its lines have failed.
        boolean cameTooLate = !admitted.contains(event)
                && earliestUs(event) != UNDATED_US
                && lines.wereMetAfter(earliestUs(event), MatchTimeline.BLUR_US, line, event.entry());
        String why = "it discarded the event " + event.entry().tuple() + " of " + event.bag()
                + (standing == Standing.UNKNOWN
                        ? ", since nothing shows that its other lines had been met ever since that came"
                        : admitted.contains(event) || cameTooLate
                                ? ", since its other lines ceased to be met before that was served"
                                : ", which came before its other lines were known to be met");
        FailureLog failures = trigger.firings.failures;
        failures.abort(rule, Reason.DISCARDED, event.bag(), why);
        if (rule.earlyEvents() == EarlyEvents.UNSAID) {
            failures.alarm(
                    "missed",
                    rule,
                    why + "; write '" + EarlyEvents.DISCARD.line() + "' or '" + EarlyEvents.KEEP.line()
                            + "' in the rule");
        } else if ((standing == Standing.UNKNOWN || cameTooLate) && failures.callsAPerson(rule)) {
            failures.alarm("missed", rule, why);
        }
    }

    private static boolean isMetWith(Trigger other, Effect.Take event) {
        Bags bags = other.inputs.view(other.inputs.gone);
        return other.stops.disabled() == null
                && other.rule.when().stream()
                        .anyMatch(line -> line instanceof Line.Seek get
                                && get.is(Line.Verb.GET)
                                && get.bag().equals(event.bag())
                                && OtherLines.isMet(other.rule.when(), get, event.entry(), bags))
                && (other.early == null || other.early.wouldAdmit(event));
    }

    /** Whether it will, when its turn comes. */
    private boolean wouldAdmit(Effect.Take event) {
        return admitted.contains(event)
                || (!lines.isBlank()
                        && lines.eventLines.stream()
                                .anyMatch(line -> line.bag().equals(event.bag())
                                        && lines.since(earliestUs(event), line, event.entry()) == Standing.MET));
    }

    /** A plan does not tell another building's slots from its events. A line passes for an event's until a slot's tuple fits it. */
    private void findSlots(Bags bags) {
        List<Line.Seek> eventLines = lines.eventLines.stream()
                .filter(line -> !Overlay.only(
                                bags.seek(line, LineHistory.patternOf(line)),
                                entry -> !DeviceTupleIds.isSampled(entry.id()))
                        .hasNext())
                .toList();
        if (eventLines.size() < lines.eventLines.size()) {
            lines = new OtherLines(rule.when(), eventLines);
        }
    }

    private static List<Entry> eventsOf(Line.Seek line, Bags bags) {
        List<Entry> events = new ArrayList<>(0);
        bags.seek(line, LineHistory.patternOf(line)).forEachRemaining(events::add);
        return events;
    }

    private static boolean isOfASlot(LeaderContext context, Line.Seek get) {
        Value point = get.fields().get(0).condition().only();
        return point != null && context.plan().role(get.bag(), Tuple.of(point)) == PointSpec.Role.SLOT;
    }
}
