package org.rouse.verification.room;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.site.Point;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * One rule's {@code when} over a run, seen in two ways. The <b>real</b> timeline is the room's, and limits what a shard may claim. The
 * <b>witnessed</b> one has only what reached a shard in the end, and says what it must have noticed.
 */
public final class Matches {
    private final JudgedRoom room;
    private final When when;
    private final @Nullable Source event;
    private final boolean dated;
    private final Map<Source, List<Step>> real = new HashMap<>();
    private final Map<Source, List<Step>> witnessed = new HashMap<>();

    /** {@code dated} says whether the rule depends on when its samples were taken, and not only on their order. */
    Matches(JudgedRoom room, When when, @Nullable Source event, boolean dated) {
        this.room = room;
        this.when = when;
        this.event = event;
        this.dated = dated;
    }

    /** The point whose events the rule takes, if it does. */
    public @Nullable Point eventPoint() {
        return event == null ? null : event.point();
    }

    public DeviceHistory eventDevice() {
        return requireNonNull(room.history().device(requireNonNull(event).bag()));
    }

    /** With this event waiting all the time. With null, any event may be. */
    public RoomTimeline real(@Nullable DeviceLine waiting) {
        return timeline(waiting, source -> real.computeIfAbsent(source, room::real));
    }

    /** Likewise. */
    public RoomTimeline witnessed(@Nullable DeviceLine waiting) {
        return timeline(waiting, source -> witnessed.computeIfAbsent(source, any -> room.witnessed(source, dated)));
    }

    /** The witnessed one as a shard had it at this time, when these bags had yet to tell the rest. */
    public RoomTimeline toldBy(long atUs, Collection<String> late) {
        return timeline(null, source -> room.witnessed(source, dated).stream()
                .filter(step -> step.loggedUs() <= atUs || !late.contains(source.bag()))
                .toList());
    }

    /** The witnessed one, in which a device is also unknown while it cannot take part in a firing, and for so long after. */
    public RoomTimeline heard(long recoveryUs) {
        return timeline(null, source -> {
            List<Step> steps = room.witnessed(source, dated);
            DeviceHistory device = room.history().device(source.bag());
            return device == null
                    ? steps
                    : hide(
                            steps,
                            room.history().outages().preventing(List.of(device)).lengthened(recoveryUs));
        });
    }

    /** The real one, had these bags been free to hold anything. */
    public RoomTimeline realWithout(Collection<String> bags) {
        return timeline(
                null,
                source -> bags.contains(source.bag())
                        ? List.of(Step.first(null))
                        : real.computeIfAbsent(source, room::real));
    }

    /** Whether the lines could be met with this event at all. An {@code if} on its own values may rule it out. */
    public boolean couldServe(DeviceLine waiting) {
        return !timeline(waiting, source -> List.of(Step.first(null)))
                .possible()
                .isEmpty();
    }

    /** As {@link #realWithout}, by the steps' own times. A commit that a fault kept from its bag's shard for long then blurs no earlier one. */
    public RoomTimeline unblurredWithout(Collection<String> bags) {
        return timeline(
                null,
                source -> bags.contains(source.bag())
                        ? List.of(Step.first(null))
                        : room.real(source).stream().map(Step::unblurred).toList());
    }

    private static List<Step> hide(List<Step> steps, Spans hidden) {
        List<Step> shown = new ArrayList<>();
        steps.forEach(step -> shown.add(hidden.touches(step.atUs(), step.atUs()) ? step.unknown() : step));
        for (Spans.Span span : hidden.spans()) {
            Step last = steps.get(Times.countUpTo(steps, Step::atUs, span.toUs()) - 1);
            shown.add(last.unknown().at(span.fromUs()));
            shown.add(last.at(span.toUs() + 1));
        }
        shown.sort(comparingLong(Step::atUs));
        return shown;
    }

    private RoomTimeline timeline(@Nullable DeviceLine waiting, Function<Source, List<Step>> stepsOf) {
        Step held = Step.first(waiting == null ? null : List.of(requireNonNull(waiting.tuple())));
        return new RoomTimeline(when, source -> source.equals(event) ? List.of(held) : stepsOf.apply(source));
    }
}
