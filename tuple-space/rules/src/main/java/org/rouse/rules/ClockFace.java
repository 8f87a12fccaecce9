package org.rouse.rules;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** The tuples by which the bag {@code clock} shows a local time. */
public final class ClockFace {
    public static final String HOUR = "hour";
    public static final String MINUTE = "minute";
    /** The one field that is a string, such as "2027-12-25". */
    public static final String DATE = "date";

    /** The fields that are numbers. */
    public static final List<Dial> DIALS = List.of(
            new Dial(HOUR, 0, 23, LocalDateTime::getHour),
            new Dial(MINUTE, 0, 59, LocalDateTime::getMinute),
            new Dial("weekday", 1, 7, time -> time.getDayOfWeek().getValue()),
            new Dial("day", 1, 31, LocalDateTime::getDayOfMonth),
            new Dial("month", 1, 12, LocalDateTime::getMonthValue),
            new Dial("monthday", 101, 1231, time -> 100 * time.getMonthValue() + time.getDayOfMonth()),
            new Dial("year", 1970, 9999, LocalDateTime::getYear));

    /** One field, and the least and the most that it shows. */
    public record Dial(String name, int min, int max, ToIntFunction<LocalDateTime> reading) {}

    private ClockFace() {}

    public static List<Tuple> at(LocalDateTime time) {
        List<Tuple> tuples = new ArrayList<>();
        for (Dial dial : DIALS) {
            tuples.add(Tuple.point(dial.name, Value.of(dial.reading.applyAsInt(time))));
        }
        tuples.add(Tuple.point(DATE, Value.of(time.toLocalDate().toString())));
        return tuples;
    }

    /** The time that these tuples show, or null if they have no date. */
    public static @Nullable LocalDateTime read(List<Tuple> tuples) {
        Map<Value, Value> fields = new HashMap<>();
        tuples.forEach(tuple -> fields.put(tuple.get(0), tuple.get(1)));
        if (fields.get(Value.of(DATE)) instanceof Value.Text date
                && fields.get(Value.of(HOUR)) instanceof Value.Decimal hour
                && fields.get(Value.of(MINUTE)) instanceof Value.Decimal minute) {
            return LocalDate.parse(date.text())
                    .atTime(hour.number().intValue(), minute.number().intValue());
        }
        return null;
    }

    /** Whether the clock can ever show this as its date. */
    public static boolean isDate(Value value) {
        try {
            return value instanceof Value.Text text
                    && LocalDate.parse(text.text()).toString().equals(text.text());
        } catch (DateTimeParseException notADate) {
            return false;
        }
    }
}
