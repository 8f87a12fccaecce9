package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.firing.OtherLines.Standing;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Admitted;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.EventDates;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.OperatorNotes;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Lets an event count for a rule only while the rule's other lines are known to have been met ever since it occurred.
 *
 * <pre>
 * heard --the lines have been met since its earliest time--> admitted --a firing takes it--> gone
 * heard --the lines are not met--> on trial, for as long again as it came late --they are met, by older readings--> admitted
 * heard, on trial, admitted --the lines fail, or nobody knows how they stood--> discarded
 * </pre>
 *
 * <p>An event counts from the earliest that it can have occurred, and a change from the latest. A change that is still on its way is heard
 * before its device's vote counts, and so before the commit. Admissions and discards are logged, so a new leader goes on from them.
 */
final class EarlyEventFilter {
    /** A device repeats a reading within this, so one that a stall or a failover has held up with the event has come by then. */
    private static final long LONGEST_TRIAL_US = 4_000_000;

    private static final String CAME_EARLY = ", which came before its other lines were known to be met";

    private final Trigger trigger;
    private final LeaderContext context;
    private final Rule rule;
    private OtherLines lines;
    private Set<Effect.Take> admitted = Set.of();

    /** When each trial ends. */
    private final Map<Effect.Take, Long> onTrial = new LinkedHashMap<>(0);

    /** Whether the log is all that is known of the lines, as for a new leader. */
    private boolean isFirst = true;

    private int gaps;

    private EarlyEventFilter(Trigger trigger, List<Line.Seek> eventLines) {
        this.trigger = trigger;
        context = trigger.context;
        rule = trigger.rule;
        lines = linesBeside(eventLines);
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

    /** A fact has made these writes in one of the rule's bags. */
    void wrote(List<Effect> writes) {
        lines.wrote(writes);
    }

    /** Judges the events in the rule's bags. It must come before each look at its match. */
    void follow() {
        trigger.hidden.recordUnserved(false);
        if (context.isPaused() || trigger.inputs.lackOne() || context.clusterVersion() < EarlyEvents.CLUSTER_VERSION) {
            lines.forget();
            admitted = Set.of();
            isFirst = false;
            return;
        }
        Bags bags = trigger.inputs.view(trigger.inputs.gone);
        findSlots(bags);
        see(bags);
        Set<Effect.Take> counting = new LinkedHashSet<>();
        for (Line.Seek line : lines.eventLines) {
            for (Entry event : eventsOf(line, trigger.inputs.view(trigger.inputs.gone))) {
                Effect.Take take = new Effect.Take(line.bag(), event);
                Standing standing = lines.others.isEmpty() ? Standing.MET : standing(line, take, bags, counting);
                if (standing == Standing.MET) {
                    counting.add(take);
                    onTrial.remove(take);
                } else if (!counting.contains(take)
                        && OtherLines.isMeant(rule.when(), line, event, bags)
                        && !staysOnTrial(line, take, bags)) {
                    discard(line, take, standing);
                }
            }
        }
        recordLostTrials();
        admit(counting);
    }

    /** A firing binds its own events, which may be others than it began for. */
    boolean mayCommit(@Nullable HomeTransaction firing) {
        List<Effect> takes =
                firing == null || context.clusterVersion() < EarlyEvents.CLUSTER_VERSION ? null : firing.takes();
        return takes == null
                || MatchTimeline.eventsIn(takes).stream()
                        .allMatch(event ->
                                admitted.contains(event) || !trigger.hidden.isTaken(event.bag(), event.entry()));
    }

    /** What has held for an older event with the same values has held for this one, whatever the doubt in its date. */
    private Standing standing(Line.Seek line, Effect.Take event, Bags bags, Set<Effect.Take> older) {
        if (!lines.areMet(line, event.entry(), bags)) {
            return Standing.UNMET;
        }
        if (admitted.contains(event) || older.stream().anyMatch(other -> looksTheSame(other, event))) {
            return Standing.MET;
        }
        return lines.since(earliestUs(event), line, event.entry());
    }

    private static boolean looksTheSame(Effect.Take one, Effect.Take other) {
        return one.bag().equals(other.bag())
                && one.entry().tuple().equals(other.entry().tuple());
    }

    /** Whatever held the event up may still hold up a reading from before it. The event makes no match meanwhile. */
    private boolean staysOnTrial(Line.Seek line, Effect.Take event, Bags bags) {
        long nowUs = context.steadyUs();
        long likelyUs = dates().likelyUs(event.bag(), event.entry().id());
        Watermarks watermarks = trigger.firings.watermarks;
        if (admitted.contains(event)
                || earliestUs(event) == EventDates.UNDATED_US
                || !Lists.any(
                        lines.others, other -> watermarks.mayComeLate(other) && watermarks.of(other.bag()) < likelyUs)
                || lines.areMet(line, event.entry(), bags)
                || isAboutToBeTaken(event)) {
            return false;
        }
        if (!onTrial.containsKey(event)) {
            long forUs = Math.max(0, Math.min(nowUs - likelyUs, LONGEST_TRIAL_US));
            onTrial.put(event, nowUs + forUs);
            context.agenda().after(forUs, () -> trigger.firings.review(trigger));
        }
        return nowUs < onTrial.getOrDefault(event, nowUs);
    }

    /** Of the events that have expired on trial, or gone otherwise. */
    private void recordLostTrials() {
        for (Effect.Take event : onTrial.isEmpty() ? List.<Effect.Take>of() : List.copyOf(onTrial.keySet())) {
            if (!trigger.inputs.showAll(List.of(event))) {
                onTrial.remove(event);
                trigger.firings.failures.discarded(rule, event.bag(), discardOf(event) + CAME_EARLY, false);
            }
        }
    }

    private void admit(Set<Effect.Take> counting) {
        if (!admitted.containsAll(counting) && context.clusterVersion() >= EventDates.FIRST_VERSION) {
            Admitted.Builder fact = Admitted.newBuilder().setRule(trigger.id);
            counting.forEach(event -> fact.addEventsBuilder()
                    .setBag(event.bag())
                    .setId(event.entry().id()));
            context.log().recordLazily(Fact.newBuilder().setAdmitted(fact));
        }
        admitted = counting;
    }

    /** Sensors report what they saw during an outage. The clock and a schedule do not. */
    private Set<Effect.Take> loggedAdmissions() {
        Admitted logged = trigger.logged().admitted();
        Set<Effect.Take> events = new HashSet<>();
        if (logged.getCrossedOutage() && Lists.any(lines.others, line -> !showsItsPast(line.bag()))) {
            return events;
        }
        for (Admitted.Event event : logged.getEventsList()) {
            IndexedBag bag = context.state().shardBags().bag(event.getBag());
            Entry entry = bag == null ? null : bag.get(event.getId());
            if (entry != null) {
                events.add(new Effect.Take(event.getBag(), entry));
            }
        }
        return events;
    }

    private boolean showsItsPast(String bag) {
        return !Names.isBuiltIn(bag)
                && context.plan().owns(bag)
                && !context.plan().derivations().containsKey(bag);
    }

    private void see(Bags bags) {
        int before = gaps;
        gaps = 0;
        for (Line.Seek line : lines.others) {
            gaps += context.state().shardBags().gaps(line.bag(), point -> true);
        }
        DeviceState sampler = sampler();
        boolean hasSkipped = sampler != null && sampler.skipped() != null;
        if (gaps != before || hasSkipped || hasMetAFarHold()) {
            lines.forget();
        }
        List<Effect> awaited = trigger.inputs.awaited();
        long nowUs = context.steadyUs();
        if (lines.isBlank()) {
            admitted = isFirst ? loggedAdmissions() : Set.of();
            lines.see(bags, awaited, trigger.changed, isFirst ? unchangedSinceUs() : nowUs, nowUs, false);
        } else {
            // One device's samples are heard in their true order, and its earlier events have been judged.
            boolean isBeforeAllEvents = sampler != null
                    && onTrial.isEmpty()
                    && lines.eventLines.stream().allMatch(line -> line.bag().equals(trigger.changed));
            lines.see(bags, awaited, trigger.changed, changedByUs(sampler), nowUs, isBeforeAllEvents);
        }
        lines.forgetBefore(lines.eventLines.stream()
                .mapToLong(line -> trigger.firings.watermarks.of(line.bag()))
                .min()
                .orElse(Long.MAX_VALUE));
        isFirst = false;
    }

    /** A copy shows no holds, so new sites may not read a far output. A stored one learns of them from its firing. */
    private boolean hasMetAFarHold() {
        HomeTransaction firing = trigger.foremost();
        Progress hindrance = firing == null ? null : firing.hindrance();
        return hindrance != null
                && hindrance.getHeld()
                && context.plan().imports(hindrance.getBag())
                && Lists.any(lines.others, line -> line.bag().equals(hindrance.getBag()))
                && rule.courses().stream()
                        .flatMap(List::stream)
                        .noneMatch(line -> hindrance.getBag().equals(line.bag()));
    }

    /** The latest that the change which has set the review off can have happened. A sample is never dated before it was taken. */
    private long changedByUs(@Nullable DeviceState sampler) {
        Watermarks watermarks = trigger.firings.watermarks;
        Long changedUs = trigger.changedUs;
        boolean isDated = sampler != null
                ? !sampler.isLooselyDated()
                : context.plan().imports(trigger.changed) && watermarks.isDated(trigger.changed);
        return changedUs != null && isDated
                ? Math.min(context.steadyUs(), changedUs + watermarks.earlyByUs(trigger.changed))
                : context.steadyUs();
    }

    /** The device of this building whose sample has set the review off, if one has. */
    private @Nullable DeviceState sampler() {
        DeviceState device = context.plan().devices().containsKey(trigger.changed)
                ? context.state().device(trigger.changed)
                : null;
        return device != null && trigger.changedUs != null && trigger.changedUs == device.sampledUs() ? device : null;
    }

    /** The log dates the last change of a store bag or a device. Any other bag has stood as it does since the last leader's last entry. */
    private long unchangedSinceUs() {
        long undatedUs = trigger.isNew ? context.steadyUs() : trigger.firings.inheritedUs;
        long sinceUs = EventDates.UNDATED_US + 1;
        for (Line.Seek line : lines.others) {
            OperatorNotes.Change change = context.state().notes().lastChange(line.bag());
            DeviceState device = context.plan().devices().containsKey(line.bag())
                    ? context.state().device(line.bag())
                    : null;
            if (change == null
                    || context.plan().derivations().containsKey(line.bag())
                    || (device != null && (device.isLooselyDated() || !device.hasPlainOutputs()))) {
                sinceUs = Math.max(sinceUs, Math.max(undatedUs, lastLapseUs(device)));
            } else {
                sinceUs = Math.max(sinceUs, change.steadyUs());
            }
        }
        return sinceUs;
    }

    /** No fact marks the end of a brief hold. */
    private long lastLapseUs(@Nullable DeviceState device) {
        long nowUs = context.steadyUs();
        return (device == null ? List.<Holding>of() : device.holds())
                .stream()
                        .filter(hold -> ActuatorHolds.isBrief(hold) && ActuatorHolds.endsUs(hold, nowUs) <= nowUs)
                        .mapToLong(hold ->
                                Math.min(nowUs, ActuatorHolds.endsUs(hold, nowUs) + ActuatorHolds.BRIEF_MAY_LAG_US))
                        .max()
                        .orElse(Long.MIN_VALUE);
    }

    private EventDates dates() {
        return context.state().shardBags().eventDates();
    }

    private long earliestUs(Effect.Take event) {
        return dates().earliestUs(event.bag(), event.entry().id());
    }

    /** The record of an early event waits while another rule is about to take it. That of an event of unknown standing does not. */
    private void discard(Line.Seek line, Effect.Take event, Standing standing) {
        onTrial.remove(event);
        // No match shows an event that is heard of only when its lines have failed.
        boolean cameTooLate = !admitted.contains(event)
                && earliestUs(event) != EventDates.UNDATED_US
                && lines.wereMetAfter(earliestUs(event), MatchTimeline.BLUR_US, line, event.entry());
        boolean isPastTheCap = standing == Standing.UNKNOWN && lines.hasOverflowed();
        String why = discardOf(event);
        if (isPastTheCap) {
            why += ", since its other lines had changed more than " + OtherLines.MOST_SIGHTS
                    + " times before that was heard";
        } else if (standing == Standing.UNKNOWN) {
            why += ", since nothing shows that its other lines had been met ever since that came";
        } else if (admitted.contains(event) || cameTooLate) {
            why += ", since its other lines ceased to be met before that was served";
        } else {
            why += CAME_EARLY;
        }
        boolean recordWaits = standing != Standing.UNKNOWN
                && context.clusterVersion() >= EventDates.FIRST_VERSION
                && isAboutToBeTaken(event);
        trigger.hidden.hide(
                event.bag(),
                event.entry(),
                context.plan().mayBeTakenElsewhere(event.bag(), event.entry().tuple()),
                recordWaits ? why : "");
        if (!recordWaits) {
            FailureLog failures = trigger.firings.failures;
            boolean mayHaveCounted = (standing == Standing.UNKNOWN || cameTooLate) && failures.callsAPerson(rule);
            failures.discarded(rule, event.bag(), why, mayHaveCounted || isPastTheCap);
        }
    }

    private static String discardOf(Effect.Take event) {
        return "it discarded the event " + event.entry().tuple() + " of " + event.bag();
    }

    private boolean isAboutToBeTaken(Effect.Take event) {
        return Lists.any(
                trigger.firings.takersOf(event.bag()),
                other -> !other.equals(trigger)
                        && other.hidden.isWanted(event.bag(), event.entry())
                        && isMetWith(other, event));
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

    private OtherLines linesBeside(List<Line.Seek> eventLines) {
        return new OtherLines(rule.when(), eventLines, context.state().shardBags());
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
            lines = linesBeside(eventLines);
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
