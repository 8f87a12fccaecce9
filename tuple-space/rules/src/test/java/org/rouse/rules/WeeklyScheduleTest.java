package org.rouse.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class WeeklyScheduleTest {
    private static final List<String> DAYS = List.of("mon", "Tue", "WED", "thurs", "Friday", "sat", "sun");
    private static final ZonedDateTime MONDAY = ZonedDateTime.parse("2027-12-20T00:00Z");
    private static final int PAINTED_DAYS = 21;

    /** The model paints each day's half hours onto one strip of time. */
    @Test
    void randomWeeksAndExceptionsAreOnJustWhereTheModelPaintsThem() {
        for (int seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int[][] spans = new int[PAINTED_DAYS][2];
            int[] usual = span(random);
            int first = random.nextInt(7);
            int more = random.nextInt(7);
            IntStream.range(0, PAINTED_DAYS)
                    .filter(day -> Math.floorMod(day - first, 7) <= more)
                    .forEach(day -> spans[day] = usual);
            WeeklySchedule schedule = new WeeklySchedule(
                    DAYS.get(first) + " \u2013 " + DAYS.get((first + more) % 7) + " " + text(usual), List.of());
            List<Tuple> orders = new ArrayList<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                int from = random.nextInt(PAINTED_DAYS - 4);
                int to = from + random.nextInt(4);
                int[] span = random.nextBoolean() ? new int[2] : span(random);
                Arrays.fill(spans, from, to + 1, span);
                String dates = MONDAY.plusDays(from).toLocalDate() + ".."
                        + MONDAY.plusDays(to).toLocalDate();
                orders.add(Tuple.of(
                        WeeklySchedule.EXCEPT,
                        Value.of(random.nextBoolean() ? dates : dates.replaceAll("202.-", "")),
                        Value.of(text(span))));
            }
            BitSet painted = new BitSet();
            for (int day = 0; day < PAINTED_DAYS; day++) {
                painted.set(48 * day + spans[day][0], 48 * day + spans[day][1]);
            }
            for (long minute = 24 * 60; minute < PAINTED_DAYS * 24 * 60; minute += minute % 30 == 0 ? 29 : 1) {
                assertThat(schedule.valueAt(orders, MONDAY.plusMinutes(minute)))
                        .as("%s %s at minute %d", schedule, orders, minute)
                        .isEqualTo(Value.of(painted.get((int) (minute / 30))));
            }
        }
    }

    @Test
    void daysInAListShareTheHoursThatFollowThem() {
        WeeklySchedule schedule = new WeeklySchedule("mon, wed 8:00-12:00, 13:00-24:00; tue 09:00-10:00", List.of());

        assertThat(IntStream.of(8, 12, 23, 24, 32, 33, 37, 56)
                        .mapToObj(hour -> String.valueOf(schedule.valueAt(List.of(), MONDAY.plusHours(hour)))))
                .containsExactly("true", "false", "true", "false", "false", "true", "false", "true");
    }

    private static int[] span(SplittableRandom random) {
        int from = random.nextInt(48);
        return new int[] {from, from + 1 + random.nextInt(47)};
    }

    private static String text(int[] span) {
        return span[1] == 0
                ? "off"
                : LocalTime.MIDNIGHT.plusMinutes(30L * span[0]) + "-" + LocalTime.MIDNIGHT.plusMinutes(30L * span[1]);
    }
}
