package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Stimulus;
import org.rouse.simulation.play.Play;
import org.rouse.tuples.Value;

/**
 * A seed draws readings, commands, holds and faults. The model is the devices' own record: a trend must have each reading that was published, must never show
 * a value that the hardware did not have at about that time, and may have a gap only around a fault.
 */
class SeededTrendsTest {
    private static final long SECOND_US = 1_000_000;
    /** An output's trend has the time of the commit, and the device hears a little later. */
    private static final long SLACK_US = 2 * SECOND_US;

    private final List<long[]> dark = new ArrayList<>();
    private final List<Long> calm = new ArrayList<>();

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("trends.count", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void trendsShowWhatTheHardwareDidAndAGapWhereNobodyCouldSee(long seed, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder, new LogSizes(4 << 10, 4 << 10, 200_000, 8 << 10));
        SplittableRandom random = new SplittableRandom(seed);
        long sinceUs = shop.clock.wallUs();
        for (int step = 1; step <= 40; step++) {
            act(shop, random, step);
        }
        shop.pass(100);

        List<TrendRow> readings = rows(shop, "b1/co2.ppm", sinceUs);
        List<Value> published = shop.lines(DeviceLine.Event.PUBLISH)
                .filter(line -> line.atUs() >= sinceUs)
                .map(line -> requireNonNull(line.tuple()).get(1))
                .toList();
        assertThat(readings.stream()
                        .filter(row -> row.hasValue() && !row.getCarried())
                        .map(row -> Protos.value(row.getValue())))
                .containsExactlyElementsOf(published);
        assertTrueAllAlong(readings, history(shop, DeviceLine.Event.SAMPLE, "b1/co2"), sinceUs, shop.clock.wallUs());
        NavigableMap<Long, Value> moves = history(shop, DeviceLine.Event.ACT, "b1/fan");
        List<TrendRow> speeds = rows(shop, "b1/fan/speed", sinceUs);
        assertTrueAllAlong(speeds, moves, sinceUs, shop.clock.wallUs());
        assertThat(shownAt(speeds, shop.clock.wallUs()))
                .isEqualTo(moves.lastEntry().getValue());
        assertThat(calm).allSatisfy(atUs -> assertThat(shownAt(readings, atUs)).isNotNull());
        for (long[] stretch : dark) {
            for (long atUs = stretch[0] + SLACK_US; atUs < stretch[1] - SLACK_US; atUs += SECOND_US) {
                assertThat(shownAt(readings, atUs))
                        .as("while the sensor had no power, at %d", atUs)
                        .isNull();
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTrendOfBriefHoldsHasJustThoseThatActedThoughNodesFreeze(long seed, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        SplittableRandom random = new SplittableRandom(seed);
        long sinceUs = shop.clock.wallUs();
        for (int speed = 1; speed <= 40; speed++) {
            var unused = shop.send("hold b1/fan (\"speed\", " + speed + ") for 100ms", Urgency.MANUAL);
            shop.passMs(random.nextInt(120));
            Target target = random.nextInt(4) == 0 ? Target.GATEWAY : Target.COORDINATOR;
            String node = target == Target.GATEWAY ? "b1/gw" : requireNonNull(shop.campus.leaderOf("b1"));
            shop.campus.fault(target, node, Action.PAUSE, true);
            shop.passMs(random.nextInt(random.nextBoolean() ? 300 : 2_000));
            shop.campus.fault(target, node, Action.PAUSE, false);
            shop.pass(3);
        }
        shop.pass(20);

        List<Value> shown = rows(shop, "b1/fan.speed", sinceUs).stream()
                .filter(TrendRow::hasValue)
                .map(row -> Protos.value(row.getValue()))
                .toList();
        assertThat(shown)
                .hasSizeGreaterThan(20)
                .hasSameElementsAs(history(shop, DeviceLine.Event.ACT, "b1/fan").values());
    }

    @ParameterizedTest
    @CsvSource({"put, 5", "hold, 5", "put, 3000"})
    void aPowerCutHidesNoCommandFromBeforeIt(String verb, int offS, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        long sinceUs = shop.clock.wallUs();
        List.of(1, 2, 3).forEach(speed -> shop.commit(verb + " b1/fan (\"speed\", " + speed + ")"));
        shop.apply(shop.edited("> 1000", "> 1100"));
        during(shop, Target.DEVICE, "b1/fan", Action.KILL, () -> shop.pass(offS));

        assertThat(rows(shop, "b1/fan.speed", sinceUs))
                .extracting(row -> row.hasValue() ? Protos.value(row.getValue()).toString() : "gap")
                .containsExactly("0", "1", "2", "3", "gap", "3");
        assertThat(rows(shop, "b1/fan.speed", sinceUs)).last().matches(TrendRow::getCarried);
    }

    @Test
    void aValueThatHasNotChangedForDaysIsStillShownAndAPauseIsAGap(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder, new LogSizes(4 << 10, 1, 200_000, 8 << 10));
        shop.sample("b1/co2", "ppm", 777);
        shop.stepClocks(Duration.ofDays(5));
        shop.commit("put b1/notes (1)");
        long sinceUs = shop.clock.wallUs() + Duration.ofDays(5).toSeconds() * SECOND_US;
        shop.pass(1);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        shop.pass(30);
        shop.resume();

        assertThat(rows(shop, "b1/co2.ppm", sinceUs))
                .extracting(row -> row.hasValue() ? Protos.value(row.getValue()).toString() : "gap")
                .startsWith("777", "gap", "777")
                .endsWith("777");
    }

    @Test
    void aRestoreShowsNoReadingOfTheBackupThatTheSensorNoLongerHas(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.sample("b1/co2", "ppm", 777);
        byte[] backup = shop.backUp();
        shop.sample("b1/co2", "ppm", 999);
        long sinceUs = shop.clock.wallUs();
        shop.restore(backup);
        shop.pass(5);
        shop.resume();
        shop.pass(30);

        assertThat(rows(shop, "b1/co2.ppm", sinceUs))
                .extracting(row -> row.hasValue() ? Protos.value(row.getValue()).toString() : "gap")
                .containsExactly("999", "gap", "999");
    }

    @Test
    void aReadingThatWasLoggedWhileTheClocksWereAheadStaysInItsTrend(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        long sinceUs = shop.clock.wallUs();
        shop.stepClocks(Duration.ofDays(40));
        shop.sample("b1/co2", "ppm", 777);
        assertThat(readings(shop, sinceUs)).contains(Value.of(777));

        shop.stepClocks(Duration.ofDays(-40));
        shop.pass(60);

        assertThat(readings(shop, sinceUs))
                .as("the trend once the clocks are right")
                .contains(Value.of(777));
    }

    @Test
    void aSensorThatChangesFiveTimesASecondLosesNoReading(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        long earlyUs = shop.clock.wallUs();
        List<Value> early = flutter(shop, 500, 50);
        flutter(shop, 0, 500);
        assertThat(readings(shop, earlyUs)).containsAll(early);
        for (int round = 0; round < 40; round++) {
            flutter(shop, 0, 500);
        }

        long lateUs = shop.clock.wallUs();
        List<Value> late = flutter(shop, 600, 50);
        flutter(shop, 0, 500);
        shop.pass(120);

        assertThat(readings(shop, lateUs))
                .as("the trend once the allowance is spent")
                .containsAll(late);
    }

    /** restless-sensor-loses-readings */
    @Test
    void aSensorThatChangesThirtyTimesASecondLosesReadingsWithAnAlarmAndAGap(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        long earlyUs = shop.clock.wallUs();
        List<Value> early = flutter(shop, 500, 50, 33);
        flutter(shop, 0, 500, 33);
        assertThat(readings(shop, earlyUs)).containsAll(early);
        for (int round = 0; round < 80; round++) {
            flutter(shop, 0, 500, 33);
        }

        long lateUs = shop.clock.wallUs();
        List<Value> late = flutter(shop, 600, 50, 33);
        shop.pass(120);

        assertThat(late).anyMatch(not(readings(shop, lateUs)::contains));
        assertThat(shop.alarms("b1")).anyMatch(alarm -> alarm.startsWith("overflow"));
        assertThat(rows(shop, "b1/co2.ppm", lateUs)).anyMatch(row -> !row.hasValue());
    }

    private static List<Value> flutter(Workshop shop, int first, int count) {
        return flutter(shop, first, count, 200);
    }

    private static List<Value> flutter(Workshop shop, int first, int count, int everyMs) {
        List<Value> values = LongStream.range(first, first + count)
                .<Value>mapToObj(Value::of)
                .toList();
        for (Value value : values) {
            shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/co2", "ppm", value, List.of()));
            shop.passMs(everyMs);
        }
        return values;
    }

    private static List<Value> readings(Workshop shop, long sinceUs) {
        return rows(shop, "b1/co2.ppm", sinceUs).stream()
                .filter(TrendRow::hasValue)
                .map(row -> Protos.value(row.getValue()))
                .toList();
    }

    private void act(Workshop shop, SplittableRandom random, int step) {
        String coordinator = Play.coordinator(1 + random.nextInt(3));
        switch (random.nextInt(14)) {
            case 0, 1, 2 -> {
                shop.sample("b1/co2", "ppm", 500 + step);
                calm.add(shop.clock.wallUs() - SECOND_US);
                shop.sample("b1/co2", "ppm", 700 + step);
            }
            case 3, 4 -> shop.submit("put b1/fan (\"speed\", " + step + ")");
            case 5, 6 ->
                shop.submit("hold b1/fan (\"speed\", " + (100 + step) + ") for "
                        + List.of(8, 30, 70).get(random.nextInt(3)) + "s as owner" + random.nextInt(2));
            case 7 -> shop.submit("release b1/fan (\"speed\") as owner" + random.nextInt(2));
            case 8 -> shop.restartLeaderOf("b1");
            case 9 -> during(shop, Target.COORDINATOR, coordinator, Action.WIPE, () -> shop.pass(2));
            case 10 ->
                during(shop, Target.COORDINATOR, coordinator, Action.KILL, () -> IntStream.range(0, 40)
                        .forEach(count -> shop.sample("b1/co2", "ppm", 100 + count)));
            case 11 ->
                shop.withoutGateways(
                        () -> IntStream.range(0, 5).forEach(count -> shop.sample("b1/co2", "ppm", 200 + count)));
            case 12 -> {
                shop.loseCoordinators(Action.KILL);
                shop.pass(30);
            }
            default ->
                during(shop, Target.DEVICE, "b1/co2", Action.KILL, () -> {
                    long fromUs = shop.clock.wallUs();
                    shop.pass(random.nextBoolean() ? 20 : 900);
                    dark.add(new long[] {fromUs, shop.clock.wallUs()});
                });
        }
        shop.pass(5);
    }

    private static void during(Workshop shop, Target target, String name, Action fault, Runnable meanwhile) {
        shop.campus.fault(target, name, fault, true);
        meanwhile.run();
        shop.campus.fault(target, name, fault, false);
        shop.pass(20);
    }

    private static void assertTrueAllAlong(
            List<TrendRow> rows, NavigableMap<Long, Value> truth, long sinceUs, long untilUs) {
        for (long atUs = sinceUs; atUs < untilUs; atUs += SECOND_US) {
            Value shown = shownAt(rows, atUs);
            if (shown != null) {
                assertThat(truth.subMap(truth.floorKey(atUs - SLACK_US), atUs + SLACK_US)
                                .values())
                        .as("at %d", atUs)
                        .contains(shown);
            }
        }
    }

    private static @Nullable Value shownAt(List<TrendRow> rows, long atUs) {
        return rows.stream()
                .filter(row -> row.getAtUs() <= atUs)
                .reduce((earlier, later) -> later)
                .filter(TrendRow::hasValue)
                .map(row -> Protos.value(row.getValue()))
                .orElse(null);
    }

    private static NavigableMap<Long, Value> history(Workshop shop, DeviceLine.Event event, String device) {
        NavigableMap<Long, Value> values = new TreeMap<>(Map.of(0L, Value.of(0)));
        shop.lines(event)
                .filter(line -> line.device().equals(device))
                .forEach(line ->
                        values.put(line.atUs(), requireNonNull(line.tuple()).get(1)));
        return values;
    }

    private static List<TrendRow> rows(Workshop shop, String name, long sinceUs) {
        ShardReply reply = shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setTrend(TrendQuery.newBuilder().setName(name).setSinceUs(sinceUs)));
        assertThat(reply.hasTrend() && !reply.getTrend().getIncomplete())
                .as("%s", reply)
                .isTrue();
        return reply.getTrend().getSeries(0).getRowsList();
    }
}
