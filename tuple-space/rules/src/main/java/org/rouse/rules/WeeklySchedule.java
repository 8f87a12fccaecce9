package org.rouse.rules;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * The hours of the week in which something is on, and the dates that have other hours. The order {@code ("hours", text)} replaces the
 * week, and {@code ("except", dates, hours)} adds an exception. The newest exception that covers a date counts.
 *
 * <p>A declared exception is older than all orders, unless the bag has a <em>mark</em> {@code ("declared", dates, hours)} that gives it a
 * place among them.
 *
 * @param exceptions those of the declaration, as orders
 */
public record WeeklySchedule(String hours, List<Tuple> exceptions) implements Setting {
    public static final Value HOURS = Value.of("hours");
    public static final Value EXCEPT = Value.of("except");

    private static final Value DECLARED = Value.of("declared");

    @Override
    public String kind() {
        return "schedule";
    }

    @Override
    public @Nullable String objectionTo(Tuple order) {
        boolean isText = order.fields().stream().allMatch(Value.Text.class::isInstance);
        try {
            if (isText && order.size() == 2 && order.get(0).equals(HOURS)) {
                ScheduleText.week(text(order, 1));
            } else if (isText && order.size() == 3 && order.get(0).equals(EXCEPT)) {
                ScheduleText.dates(text(order, 1));
                ScheduleText.day(text(order, 2));
            } else {
                return "a schedule takes (\"hours\", \"mon-fri 06:30-18:30\") or (\"except\", \"2027-12-24\", \"off\")";
            }
            return null;
        } catch (IllegalArgumentException wrong) {
            return wrong.getMessage();
        }
    }

    /** The week that is in force. */
    public String hours(List<Tuple> tuples) {
        return orders(tuples, HOURS).map(order -> text(order, 1)).reduce(hours, (older, newer) -> newer);
    }

    /** Those in force, oldest first. */
    public List<Tuple> exceptions(List<Tuple> tuples) {
        List<Tuple> inForce = new ArrayList<>(exceptions);
        for (Tuple tuple : tuples) {
            if (isOrder(tuple, EXCEPT)) {
                inForce.add(tuple);
            } else if (isMark(tuple) && exceptions.contains(as(EXCEPT, tuple))) {
                inForce.remove(as(EXCEPT, tuple));
                inForce.add(as(EXCEPT, tuple));
            }
        }
        return inForce;
    }

    /** The marks that an edit to this schedule puts into a bag with these tuples, so that the exceptions which it adds are the newest. */
    public List<Tuple> marksAfter(WeeklySchedule earlier, List<Tuple> tuples) {
        if (orders(tuples, EXCEPT).findAny().isEmpty()) {
            return List.of();
        }
        return exceptions.stream()
                .filter(exception -> !earlier.exceptions.contains(exception))
                .map(exception -> as(DECLARED, exception))
                .toList();
    }

    /** A mark is needed while its exception is declared, and an order is older. */
    @Override
    public List<Tuple> tidied(List<Tuple> tuples) {
        List<Tuple> needed = new ArrayList<>();
        boolean followsAnOrder = false;
        for (Tuple tuple : tuples) {
            followsAnOrder |= tuple.get(0).equals(EXCEPT);
            if (!isMark(tuple) || (followsAnOrder && exceptions.contains(as(EXCEPT, tuple)))) {
                needed.add(tuple);
            }
        }
        return needed;
    }

    /** Each span comes once, whatever the clocks do. So a schedule stands still through the second of two equal hours. */
    @Override
    public @Nullable Value valueAt(List<Tuple> tuples, @Nullable ZonedDateTime time) {
        if (time == null) {
            return null;
        }
        ZoneOffsetTransition change =
                time.getZone().getRules().previousTransition(time.toInstant().plusNanos(1));
        LocalDateTime local = time.toLocalDateTime().truncatedTo(ChronoUnit.MINUTES);
        if (change == null
                || !time.toInstant()
                        .isBefore(change.getInstant().plus(change.getDuration().abs()))) {
            return Value.of(isOn(local, tuples));
        }
        return Value.of(
                change.isOverlap()
                        ? isOn(change.getDateTimeBefore().minusMinutes(1), tuples)
                        : isOn(local, tuples) || isInALostSpan(local.minus(change.getDuration()), change, tuples));
    }

    /** The times after one and up to another at which its value changes, in their order. */
    public Stream<ZonedDateTime> turns(List<Tuple> tuples, ZonedDateTime after, ZonedDateTime until) {
        ZoneId zone = after.getZone();
        TreeSet<Instant> edges = new TreeSet<>();
        after.toLocalDate()
                .minusDays(1)
                .datesUntil(until.toLocalDate().plusDays(1))
                .forEach(date -> {
                    BitSet minutes = minutesOf(date, tuples);
                    for (int edge = minutes.nextSetBit(0);
                            edge >= 0;
                            edge = minutes.get(edge) ? minutes.nextClearBit(edge) : minutes.nextSetBit(edge)) {
                        LocalDateTime local = date.atStartOfDay().plusMinutes(edge);
                        edges.add(local.atZone(zone).toInstant());
                        Stream.ofNullable(zone.getRules().getTransition(local))
                                .forEach(change -> edges.add(change.getInstant()));
                    }
                });
        return edges.subSet(after.toInstant(), false, until.toInstant(), true).stream()
                .map(edge -> edge.atZone(zone))
                .filter(time -> !Objects.equals(valueAt(tuples, time), valueAt(tuples, time.minusMinutes(1))));
    }

    /** Whether the minute is of a span that the start of summer time leaves out altogether. */
    private boolean isInALostSpan(LocalDateTime minute, ZoneOffsetTransition gap, List<Tuple> tuples) {
        Predicate<LocalDateTime> isOff = each -> !isOn(each, tuples);
        return isOn(minute, tuples)
                && Stream.iterate(gap.getDateTimeBefore().minusMinutes(1), minute::isAfter, each -> each.plusMinutes(1))
                        .anyMatch(isOff)
                && Stream.iterate(gap.getDateTimeAfter(), minute::isBefore, each -> each.minusMinutes(1))
                        .anyMatch(isOff);
    }

    /** Hours that pass midnight belong to the day on which they begin. */
    public boolean isOn(LocalDateTime time, List<Tuple> tuples) {
        int minute = time.getHour() * 60 + time.getMinute();
        return minutesOf(time.toLocalDate(), tuples).get(minute)
                || minutesOf(time.toLocalDate().minusDays(1), tuples).get(minute + ScheduleText.DAY_MINUTES);
    }

    private BitSet minutesOf(LocalDate date, List<Tuple> tuples) {
        return exceptions(tuples).stream()
                .filter(exception -> ScheduleText.dates(text(exception, 1)).cover(date))
                .reduce((older, newer) -> newer)
                .map(exception -> ScheduleText.day(text(exception, 2)))
                .orElseGet(() ->
                        ScheduleText.week(hours(tuples)).get(date.getDayOfWeek().getValue() - 1));
    }

    private Stream<Tuple> orders(List<Tuple> tuples, Value word) {
        return tuples.stream().filter(tuple -> isOrder(tuple, word));
    }

    private boolean isOrder(Tuple tuple, Value word) {
        return tuple.get(0).equals(word) && objectionTo(tuple) == null;
    }

    private static boolean isMark(Tuple tuple) {
        return tuple.size() == 3 && tuple.get(0).equals(DECLARED);
    }

    private static Tuple as(Value word, Tuple exception) {
        return Tuple.of(word, exception.get(1), exception.get(2));
    }

    private static String text(Tuple order, int field) {
        return ((Value.Text) order.get(field)).text();
    }
}
