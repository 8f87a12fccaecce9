package org.rouse.verification.checks;

import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import org.rouse.scenario.Scenario;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What the bag {@code clock} should hold. */
final class ExpectedClock {
    private ExpectedClock() {}

    /** Whether summer time begins or ends within so long of time 0. */
    static boolean isSetBackOrForward(Scenario scenario, long withinUs) {
        Instant start = scenario.settings().start();
        ZoneOffsetTransition change = scenario.site().timeZone().getRules().nextTransition(start);
        return change != null && change.getInstant().isBefore(start.plusMillis(withinUs / 1000));
    }

    static ZonedDateTime timeAt(Scenario scenario, long atUs) {
        return scenario.settings()
                .start()
                .plusMillis(Math.floorDiv(atUs, 1000))
                .atZone(scenario.site().timeZone());
    }

    static List<Tuple> at(Scenario scenario, long atUs) {
        ZonedDateTime time = timeAt(scenario, atUs);
        return List.of(
                Tuple.point("hour", Value.of(time.getHour())),
                Tuple.point("minute", Value.of(time.getMinute())),
                Tuple.point("weekday", Value.of(time.getDayOfWeek().getValue())),
                Tuple.point("day", Value.of(time.getDayOfMonth())),
                Tuple.point("month", Value.of(time.getMonthValue())),
                Tuple.point("monthday", Value.of(100L * time.getMonthValue() + time.getDayOfMonth())),
                Tuple.point("year", Value.of(time.getYear())),
                Tuple.point("date", Value.of(time.toLocalDate().toString())));
    }
}
