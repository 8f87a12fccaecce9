package org.rouse.gateway.scheduler;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The value of each {@link TuningParameter} in a calm cell, in a crowded one, in a full one, and where losses come in bursts. Between calm and
 * full, values are blended geometrically by the channel's load. They are for a device one hop out. The column {@code
 * far} multiplies them for three hops or more, and its root for two, so near rooms can save the airtime that far ones
 * need. A cell is swamped while a crowd of devices has work: what counts then is how much gets done, and not how soon.
 * The table is {@code tuning.csv}, which {@code benchmarks/tune} writes.
 */
public final class Tuning {
    /** The table's columns. */
    public enum Column {
        CALM,
        CROWDED,
        FULL,
        BURSTY,
        SWAMPED,
        FAR
    }

    private static final double CALM_LOAD = 0.15;
    static final double CROWDED_LOAD = 0.8;
    private static final int CROWDED_STEP = 8;

    /** The gateway's guess at the load runs a little high, so that of a full channel is past 1. */
    private static final int STEPS = 11;

    private static final int FAR_HOPS = 3;

    public static final Tuning DEFAULT = parse(shipped());

    private final Map<Column, Map<TuningParameter, Double>> table;

    /** By load, with the values for bursts last, and then by hops. */
    private final Values[][] blends = new Values[STEPS + 2][FAR_HOPS];

    private final Values swamped;

    /** Every knob's value under some conditions. */
    static final class Values {
        private final double[] values;

        private Values(Map<TuningParameter, Double> values) {
            this.values = Arrays.stream(TuningParameter.values())
                    .mapToDouble(knob -> requireNonNull(values.get(knob)))
                    .toArray();
        }

        @SuppressWarnings("EnumOrdinal") // Each plan reads dozens.
        double of(TuningParameter knob) {
            return values[knob.ordinal()];
        }

        /** For a knob in milliseconds. */
        long us(TuningParameter knob) {
            return (long) (of(knob) * 1_000);
        }
    }

    private Tuning(Map<Column, Map<TuningParameter, Double>> table) {
        this.table = table;
        swamped = new Values(requireNonNull(table.get(Column.SWAMPED)));
        for (int hops = 1; hops <= FAR_HOPS; hops++) {
            for (int step = 0; step <= STEPS + 1; step++) {
                blends[step][hops - 1] = blend(step, (hops - 1.0) / (FAR_HOPS - 1));
            }
        }
    }

    private Values blend(int step, double farness) {
        Map<TuningParameter, Double> blend = new EnumMap<>(TuningParameter.class);
        for (TuningParameter knob : TuningParameter.values()) {
            double crowded = value(knob, Column.CROWDED);
            double beyond =
                    (double) (step - CROWDED_STEP) / (step < CROWDED_STEP ? -CROWDED_STEP : STEPS - CROWDED_STEP);
            double end = value(knob, step < CROWDED_STEP ? Column.CALM : Column.FULL);
            double near = step > STEPS ? value(knob, Column.BURSTY) : crowded * StrictMath.pow(end / crowded, beyond);
            blend.put(knob, near * StrictMath.pow(value(knob, Column.FAR), farness));
        }
        return new Values(blend);
    }

    /** Reads what {@link #toString} writes. */
    public static Tuning parse(String csv) {
        Map<Column, Map<TuningParameter, Double>> table = new EnumMap<>(Column.class);
        csv.lines().skip(1).map(line -> line.split(",", -1)).forEach(cells -> {
            int cell = 1;
            for (Column column : Column.values()) {
                table.computeIfAbsent(column, none -> new EnumMap<>(TuningParameter.class))
                        .put(TuningParameter.valueOf(cells[0]), Double.valueOf(cells[cell++]));
            }
        });
        return new Tuning(table);
    }

    public double value(TuningParameter knob, Column column) {
        return requireNonNull(requireNonNull(table.get(column)).get(knob), () -> "the tuning lacks " + knob);
    }

    public Tuning with(TuningParameter knob, Column column, double value) {
        Map<Column, Map<TuningParameter, Double>> changed = new EnumMap<>(table);
        Map<TuningParameter, Double> values = new EnumMap<>(requireNonNull(table.get(column)));
        values.put(knob, value);
        changed.put(column, values);
        return new Tuning(changed);
    }

    Values swamped() {
        return swamped;
    }

    /** Names the blend for these conditions. */
    static int step(double load, boolean inBursts) {
        double crowding = Math.max(0, (load - CALM_LOAD) / (CROWDED_LOAD - CALM_LOAD));
        return inBursts ? STEPS + 1 : (int) Math.min(STEPS, Math.round(crowding * CROWDED_STEP));
    }

    Values at(int step, int hops) {
        return blends[step][Math.max(1, Math.min(hops, FAR_HOPS)) - 1];
    }

    @Override
    public String toString() {
        return Arrays.stream(TuningParameter.values())
                .map(knob -> Arrays.stream(Column.values())
                        .map(column -> new BigDecimal(value(knob, column), new MathContext(3))
                                .stripTrailingZeros()
                                .toPlainString())
                        .collect(Collectors.joining(",", knob + ",", "\n")))
                .collect(Collectors.joining("", "knob,calm,crowded,full,bursty,swamped,far\n", ""));
    }

    private static String shipped() {
        try (InputStream in = requireNonNull(Tuning.class.getResourceAsStream("tuning.csv"))) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
