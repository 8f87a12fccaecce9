package org.rouse.coordinator.trends;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.volumes.LoneStore.START_US;
import static org.rouse.shard.recording.TrendSample.TICK_US;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.volumes.LoneStore;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.TrendPage;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.shard.recording.TrendDates;
import org.rouse.shard.recording.TrendSample;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Value;

class TrendStoreTest {
    private static final List<Value> ODD_VALUES = List.of(
            Value.of(true),
            Value.of(false),
            Value.of(""),
            Value.of("größe"),
            Value.of(new BigDecimal("999999999.999999999")),
            Value.of(new BigDecimal("-999999999.999999999")),
            Value.of(new BigDecimal("0.0000000001")),
            Value.of(Long.MIN_VALUE + 1),
            Value.of(1_000_000_000));

    private final LoneStore<TrendSample> lone = new LoneStore<>(new TrendFormat());

    /** The model is a list. Several samples may share a tick, and a replay of the log repeats the latest. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyReadingComesBackOnceExactlyAndInOrder(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<TrendSample> log = new ArrayList<>();
        List<TrendRow> model = new ArrayList<>(
                List.of(TrendRow.newBuilder().setAtUs(START_US).setCarried(true).build()));
        long tick = 0;
        for (int count = 0; count < 40_000; count++) {
            boolean isOdd = random.nextInt(20) == 0;
            tick += isOdd ? 1 : random.nextInt(3);
            Value value = isOdd
                    ? ODD_VALUES.get(random.nextInt(ODD_VALUES.size()))
                    : Value.of(BigDecimal.valueOf(count - 20_000, 2));
            String device = List.of("b1/co", "b1/co2", "b1/co2-b").get(random.nextInt(3));
            log.add(reading(device, tick, value));
            if (device.equals("b1/co2")) {
                model.add(TrendRow.newBuilder()
                        .setAtUs(START_US + tick * TICK_US)
                        .setValue(Protos.data(value))
                        .build());
            }
            lone.apply(log.subList(count, count + 1));
            if (random.nextInt(400) == 0) {
                lone.snapshot();
                List<TrendSample> again =
                        log.subList(Math.max(0, log.size() - random.nextInt(2) * random.nextInt(900)), log.size());
                lone.replay(again.size(), again);
            }
        }
        assertThat(rows(0, tick + 1, 0)).isEqualTo(model);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void samplesThatWaitForASlowDiskStopTheNodeBeforeTheyFillItsHeap(boolean isSlow) {
        lone.disk.setSyncUs(isSlow ? 3_600_000_000L : 500);
        for (int batch = 0; batch < 40; batch++) {
            lone.apply(Collections.nCopies(10_000, reading("b1/co2", batch, Value.of(batch))));
            lone.snapshot();
        }

        assertThat(lone.stops).hasSize(isSlow ? 1 : 0).allMatch(why -> why.contains("the disk is so slow"));
    }

    /** trend-drops-repeats-at-a-snapshot. So many snapshots have their volumes merged. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 100})
    void equalEventsOfOneTickAreKeptThoughSnapshotsPartThem(int snapshots) {
        TrendSample pulse = TrendSample.of(
                TrendSample.Role.EVENT.series("b1/co2", "ppm"),
                START_US / TICK_US + 1,
                TrendSample.Kind.INSTANT,
                Protos.data(Value.of(1)),
                0);
        for (int count = 0; count < snapshots; count++) {
            lone.apply(List.of(pulse));
            lone.snapshot();
        }
        lone.apply(List.of(pulse));

        assertThat(rows(0, 10, 0)).filteredOn(TrendRow::hasValue).hasSize(snapshots + 1);
    }

    @Test
    void anIntervalsMeanIsWeightedByTimeAndLeavesOutItsGap() {
        lone.apply(List.of(
                reading("b1/co2", -50, Value.of(10)),
                reading("b1/co2", 10, Value.of(40)),
                reading("b1/co2", 40, null),
                reading("b1/co2", 250, Value.of(7))));
        assertThat(rows(0, 300, 10_000))
                .extracting(row -> Stream.of(row.getLeast(), row.getMean(), row.getGreatest())
                                .filter(value -> row.hasValue())
                                .map(Protos::value)
                                .toList()
                        + " for " + row.getObservedMs())
                .containsExactly("[10, 32.5, 40] for 4000", "[] for 0", "[7, 7, 7] for 5000");
    }

    @Test
    void aTemperatureThatIsReportedEveryFewMinutesTakesUnderFourBytesASample() {
        SplittableRandom random = new SplittableRandom(1);
        long[] hundredths = random.longs(1_000, 1_800, 2_600).toArray();
        int samples = 64 * 4_000;
        for (int count = 1; count <= samples; count++) {
            int room = random.nextInt(hundredths.length);
            hundredths[room] += random.nextInt(-30, 31);
            lone.apply(List.of(reading(
                    "b1/floor-" + room / 100 + "/room-" + room + "/stat",
                    count * 3L + random.nextInt(3),
                    Value.of(BigDecimal.valueOf(hundredths[room], 2)))));
            if (count % 4_000 == 0) {
                lone.snapshot();
            }
        }
        assertThat(lone.disk.usedBytes()).isLessThan(4L * samples);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SAT.PV", "B1.AHU01.SAT.PV", "B1/AHU01/SAT/PV", "a.b/c.d/e.f/g.h"})
    void aPointIsFoundHoweverManyDotsAndSlashesItsNameHas(String point) {
        lone.apply(List.of(TrendSample.of(
                TrendSample.Role.SENSOR.series("b1/ahu", point),
                START_US / TICK_US,
                TrendSample.Kind.VALUE,
                Protos.data(Value.of(18)),
                0)));
        TrendQuery query = TrendQuery.newBuilder()
                .setName("b1/ahu." + point)
                .setSinceUs(START_US)
                .build();
        TrendPage page = lone.read(trends -> TrendSearch.answer(
                        trends, TrendDates.AS_RECORDED, query, new ShardState().plan(), Long.MAX_VALUE / 2))
                .getTrend();
        assertThat(page.getSeriesList()).extracting(TrendPage.Series::getPoint).containsExactly(point);
    }

    private List<TrendRow> rows(long since, long until, long everyMs) {
        List<TrendRow> rows = new ArrayList<>();
        TrendQuery.Builder query = TrendQuery.newBuilder()
                .setName("b1/co2.ppm")
                .setSinceUs(START_US + since * TICK_US)
                .setUntilUs(START_US + until * TICK_US)
                .setEveryMs(everyMs);
        while (query.getSinceUs() != 0) {
            TrendPage page = lone.read(trends -> TrendSearch.answer(
                            trends, TrendDates.AS_RECORDED, query.build(), new ShardState().plan(), Long.MAX_VALUE / 2))
                    .getTrend();
            page.getSeries(0).getRowsList().stream()
                    .skip(rows.isEmpty() || everyMs > 0 ? 0 : 1)
                    .forEach(rows::add);
            query.setSinceUs(page.getNextUs());
        }
        return rows;
    }

    private static TrendSample reading(String device, long tick, @Nullable Value value) {
        return TrendSample.of(
                TrendSample.Role.SENSOR.series(device, "ppm"),
                START_US / TICK_US + tick,
                TrendSample.Kind.VALUE,
                value == null ? null : Protos.data(value),
                0);
    }
}
