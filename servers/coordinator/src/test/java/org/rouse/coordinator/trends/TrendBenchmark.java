package org.rouse.coordinator.trends;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.rouse.coordinator.volumes.LoneStore;
import org.rouse.messages.proto.TrendPage;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.shard.recording.TrendDates;
import org.rouse.shard.recording.TrendSample;
import org.rouse.shard.state.ShardState;

/** Keeps a week of one of the campus's buildings, and then times the query for one point. The argument is the samples a second. */
public final class TrendBenchmark {
    private static final int DEVICES = 2_860;
    private static final long WEEK_S = 7 * 86_400;
    private static final int SAMPLES_A_SNAPSHOT = 12_000;

    private TrendBenchmark() {}

    public static void main(String[] arguments) {
        int rate = Integer.parseInt(arguments[0]);
        LoneStore<TrendSample> lone = new LoneStore<>(new TrendFormat());
        SplittableRandom random = new SplittableRandom(1);
        List<String> series = IntStream.range(0, DEVICES)
                .mapToObj(number -> TrendSample.Role.SENSOR.series(device(number), "temp"))
                .toList();
        long[] hundredths = random.longs(DEVICES, 1_800, 2_600).toArray();
        long startedNs = System.nanoTime();
        for (long count = 1; count <= WEEK_S * rate; count++) {
            int number = (int) (DEVICES * Math.pow(random.nextDouble(), 1.5));
            hundredths[number] += random.nextInt(-30, 31);
            long tick = (LoneStore.START_US + count * 1_000_000 / rate) / TrendSample.TICK_US;
            lone.apply(List.of(new TrendSample(
                    series.get(number),
                    tick,
                    TrendSample.Kind.VALUE,
                    TrendSample.Form.NUMBER,
                    hundredths[number] * 10_000_000,
                    "",
                    0)));
            if (count % SAMPLES_A_SNAPSHOT == 0) {
                lone.snapshot();
            }
        }
        System.out.printf(
                "%d samples in %d files: %.2f bytes and %d ns each%n",
                WEEK_S * rate,
                lone.disk.list().size(),
                (double) lone.disk.usedBytes() / (WEEK_S * rate),
                (System.nanoTime() - startedNs) / (WEEK_S * rate));
        for (int number : List.of(1_400, 2_000, 700, 0, 0, 0)) {
            TrendQuery query = TrendQuery.newBuilder()
                    .setName(device(number))
                    .setSinceUs(LoneStore.START_US)
                    .setEveryMs(900_000)
                    .build();
            long askedNs = System.nanoTime();
            TrendPage page = lone.read(trends -> TrendSearch.answer(
                            trends,
                            TrendDates.AS_RECORDED,
                            query,
                            new ShardState().plan(),
                            LoneStore.START_US + WEEK_S * 1_000_000))
                    .getTrend();
            System.out.printf(
                    "%s: %d samples in %d rows, %d ms%n",
                    device(number),
                    page.getSeries(0).getRowsList().stream()
                            .mapToLong(TrendRow::getSamples)
                            .sum(),
                    page.getSeries(0).getRowsCount(),
                    (System.nanoTime() - askedNs) / 1_000_000);
        }
    }

    private static String device(int number) {
        return "b01/c" + number / 133 + "/room-" + number % 133 + "/stat";
    }
}
