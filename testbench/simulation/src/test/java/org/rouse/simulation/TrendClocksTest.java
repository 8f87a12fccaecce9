package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendPage;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.record.FaultLine.Target;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;
import org.rouse.tuples.Value;

/** Trends while the coordinators' dates are set on and back. */
class TrendClocksTest {
    private static final List<Long> ERRORS_S = List.of(3L, 120L, 3_600L, 40 * 86_400L);

    private final Workshop shop;
    private final Map<Value, Long> takenUs = new LinkedHashMap<>();

    TrendClocksTest(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder, new LogSizes(4 << 10, 4 << 10, 200_000, 8 << 10));
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("trends.count", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readingsKeepTheirOrderAndTheirTrueDatesThroughWrongClocks(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 6; round++) {
            Duration error =
                    Duration.ofSeconds(ERRORS_S.get(random.nextInt(ERRORS_S.size())) * (random.nextBoolean() ? 1 : -1));
            work();
            shop.stepClocks(error);
            work();
            work();
            shop.stepClocks(error.negated());
            work();
            if (random.nextBoolean()) {
                String wiped = Play.coordinator(1 + random.nextInt(3));
                shop.campus.fault(Target.COORDINATOR, wiped, Action.WIPE, true);
                shop.campus.fault(Target.COORDINATOR, wiped, Action.WIPE, false);
                shop.pass(30);
            }
            shop.restartLeaderOf("b1");
        }

        assertThat(rows("b1/co2.ppm")).hasSameSizeAs(takenUs.keySet()).allSatisfy(row -> assertThat(
                        takenUs.get(Protos.value(row.getValue())))
                .isBetween(row.getAtUs() - 2_000_000, row.getAtUs() + 2_000_000));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void readingsKeepTheirOrderWhenAnOutagePutsTheClocksRight(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 3; round++) {
            shop.stepClocks(Duration.ofSeconds(
                    ERRORS_S.get(random.nextInt(ERRORS_S.size())) * (random.nextBoolean() ? 1 : -1)));
            work();
            shop.loseCoordinators(Action.KILL);
            shop.pass(30);
            work();
        }
    }

    @Test
    void aLeaderWhoseClockIsBehindDoesNotCallTheTrueHourEmpty() {
        long sinceUs = shop.clock.wallUs();
        work();
        shop.stepClocks(Duration.ofDays(-1));

        assertThat(page("b1/co2.ppm", sinceUs).getIncomplete()).isTrue();
    }

    @Test
    void aResumeShowsAReadingOnceAfterItsGap() {
        work();
        long sinceUs = shop.clock.wallUs();
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        shop.sample("b1/co2", "ppm", 900);
        shop.resume();

        assertThat(page("b1/co2.ppm", sinceUs).getSeries(0).getRowsList())
                .extracting(row -> row.hasValue() ? Protos.value(row.getValue()).toString() : "gap")
                .containsExactly("500", "gap", "900");
    }

    /** Adds a reading and a command, and checks that all so far are shown once and in order. */
    private void work() {
        long value = 500L + takenUs.size();
        takenUs.put(Value.of(value), shop.clock.wallUs());
        shop.sample("b1/co2", "ppm", value);
        shop.commit("put b1/fan (\"speed\", " + value + ")");
        for (String name : List.of("b1/co2.ppm", "b1/fan.speed")) {
            List<TrendRow> rows = rows(name);
            assertThat(rows)
                    .extracting(row -> Protos.value(row.getValue()))
                    .as(name)
                    .containsExactlyElementsOf(takenUs.keySet());
            assertThat(rows).extracting(TrendRow::getAtUs).isSorted();
        }
    }

    private List<TrendRow> rows(String name) {
        TrendPage page = page(name, 0);
        assertThat(page.getIncomplete()).isFalse();
        return page.getSeries(0).getRowsList().stream()
                .filter(row -> row.hasValue() && !row.getCarried() && takenUs.containsKey(Protos.value(row.getValue())))
                .toList();
    }

    private TrendPage page(String name, long sinceUs) {
        return shop.ask(
                        "b1",
                        ShardRequest.newBuilder()
                                .setTrend(TrendQuery.newBuilder().setName(name).setSinceUs(sinceUs)))
                .getTrend();
    }
}
