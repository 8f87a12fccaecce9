package org.rouse.site;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Line;
import org.rouse.tuples.Condition;

/** What a line may ask of the bag {@code clock}. */
final class ClockLines {
    /** The clock's fields, as if they were a device's sensors. */
    static final List<Point> POINTS = Stream.concat(
                    ClockFace.DIALS.stream()
                            .map(dial -> point(
                                    dial.name(),
                                    Point.Type.NUMBER,
                                    BigDecimal.valueOf(dial.min()),
                                    BigDecimal.valueOf(dial.max()))),
                    Stream.of(point(ClockFace.DATE, Point.Type.STRING, null, null)))
            .toList();

    private ClockLines() {}

    static @Nullable String objectionToDate(Line line) {
        boolean misspelt = ClockFace.DATE.equals(RuleCheck.pointNamedBy(line))
                && line instanceof Line.Seek seek
                && seek.fields().get(1).condition() instanceof Condition.Compare compare
                && !ClockFace.isDate(compare.operand());
        return misspelt ? "write a date of the calendar as \"2027-12-25\"; for a range of days use monthday" : null;
    }

    private static Point point(String name, Point.Type type, @Nullable BigDecimal min, @Nullable BigDecimal max) {
        return new Point(name, Point.Role.SENSOR, type, min, max, null, null, Collections.emptySortedMap());
    }
}
