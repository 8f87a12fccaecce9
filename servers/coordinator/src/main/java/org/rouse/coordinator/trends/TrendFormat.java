package org.rouse.coordinator.trends;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.BlockOutline;
import org.rouse.coordinator.volumes.Volume;
import org.rouse.coordinator.volumes.VolumeBlock;
import org.rouse.coordinator.volumes.VolumeFormat;
import org.rouse.shard.recording.TrendSample;

/** Trends in volumes: blocks of whole series in order of name, so that one point takes one block of each volume. */
public final class TrendFormat implements VolumeFormat<TrendSample> {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEAP_FOR_A_SAMPLE = 64;

    record Stored(String series, ByteString bytes) {
        List<TrendSample> samples() {
            return SeriesCodec.decode(series, bytes);
        }
    }

    @Override
    public String name() {
        return "trends";
    }

    @Override
    public boolean isIrreplaceable() {
        return false;
    }

    @Override
    public int heapBytes(TrendSample sample) {
        return HEAP_FOR_A_SAMPLE + sample.text().length();
    }

    @Override
    public List<VolumeBlock> encode(List<TrendSample> records) {
        BlockWriter writer = new BlockWriter();
        bySeries(records).entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .forEach(series -> writer.add(series.getValue()));
        return writer.finish();
    }

    @Override
    public List<VolumeBlock> merge(List<Volume> volumes) {
        List<Cursor> cursors = volumes.stream().map(Cursor::new).toList();
        BlockWriter writer = new BlockWriter();
        for (String series = least(cursors); series != null; series = least(cursors)) {
            List<TrendSample> samples = new ArrayList<>();
            long lastEntry = 0;
            for (Cursor cursor : cursors) {
                if (series.equals(cursor.series())) {
                    extend(samples, cursor.block.remove().samples(), cursor.afterEntry < lastEntry);
                    lastEntry = Math.max(lastEntry, cursor.lastEntry);
                }
            }
            writer.add(samples);
        }
        return writer.finish();
    }

    /** Each in order of time, and within one tick in the order of the log. */
    static Map<String, List<TrendSample>> bySeries(List<TrendSample> samples) {
        Map<String, List<TrendSample>> all = new HashMap<>();
        for (TrendSample sample : samples) {
            all.computeIfAbsent(sample.series(), any -> new ArrayList<>(4)).add(sample);
        }
        all.values().forEach(series -> series.sort(Comparator.comparingLong(TrendSample::tick)));
        return all;
    }

    /** Adds the samples of a volume that ends no earlier in the log. If the two share log entries, the samples that both have are kept once. */
    static void extend(List<TrendSample> samples, List<TrendSample> later, boolean sharesEntries) {
        int apart = samples.size();
        while (apart > 0 && samples.get(apart - 1).tick() >= later.get(0).tick()) {
            apart--;
        }
        List<TrendSample> tail = samples.subList(apart, samples.size());
        List<TrendSample> earlier = List.copyOf(tail);
        tail.clear();
        int next = 0;
        for (int from = 0; from < earlier.size(); ) {
            long tick = earlier.get(from).tick();
            int to = endOf(earlier, from, tick);
            int first = endOf(later, next, tick - 1);
            samples.addAll(later.subList(next, first));
            next = first;
            List<TrendSample> run = withoutIdleReminders(earlier.subList(from, to));
            int repeats = sharesEntries ? overlap(run, later.subList(first, endOf(later, first, tick))) : 0;
            samples.addAll(run.subList(0, run.size() - repeats));
            from = to;
        }
        samples.addAll(later.subList(next, later.size()));
    }

    /** A member that starts from a snapshot adds reminders of its own, which would hide that its other samples are repeats. One after a value says nothing. */
    private static List<TrendSample> withoutIdleReminders(List<TrendSample> run) {
        int end = run.size();
        while (end > 1
                && run.get(end - 1).kind() == TrendSample.Kind.REMINDER
                && run.get(end - 1).form() != TrendSample.Form.NONE) {
            end--;
        }
        return run.get(end - 1).kind() == TrendSample.Kind.VALUE ? run.subList(0, end) : run;
    }

    /** How many of the last of one tick's earlier samples the later ones repeat. */
    private static int overlap(List<TrendSample> earlier, List<TrendSample> later) {
        if (Collections.indexOfSubList(later, earlier) >= 0) {
            return earlier.size();
        }
        int count = Math.min(earlier.size(), later.size());
        while (!earlier.subList(earlier.size() - count, earlier.size()).equals(later.subList(0, count))) {
            count--;
        }
        return count;
    }

    private static int endOf(List<TrendSample> samples, int from, long tick) {
        int end = from;
        while (end < samples.size() && samples.get(end).tick() <= tick) {
            end++;
        }
        return end;
    }

    static List<Stored> read(Volume volume, BlockOutline block) {
        return volume.read(block, plain -> {
            List<Stored> all = new ArrayList<>();
            for (CodedInputStream in = CodedInputStream.newInstance(plain); !in.isAtEnd(); ) {
                all.add(new Stored(in.readString(), in.readBytes()));
            }
            return all;
        });
    }

    private static @Nullable String least(List<Cursor> cursors) {
        String least = null;
        for (Cursor cursor : cursors) {
            String series = cursor.series();
            least = least == null || (series != null && series.compareTo(least) < 0) ? series : least;
        }
        return least;
    }

    /** Goes through a volume's series with one block in memory. */
    private static final class Cursor {
        final ArrayDeque<Stored> block = new ArrayDeque<>();
        final long afterEntry;
        final long lastEntry;
        private final Volume volume;
        private final Iterator<BlockOutline> index;

        Cursor(Volume volume) {
            this.volume = volume;
            afterEntry = volume.afterEntry();
            lastEntry = volume.lastEntry();
            index = volume.index().iterator();
        }

        @Nullable
        String series() {
            if (block.isEmpty() && index.hasNext()) {
                block.addAll(read(volume, index.next()));
            }
            return block.isEmpty() ? null : block.element().series;
        }
    }

    private static final class BlockWriter {
        private final List<VolumeBlock> blocks = new ArrayList<>();
        private final ByteArrayOutputStream plain = new ByteArrayOutputStream();
        private final CodedOutputStream out = CodedOutputStream.newInstance(plain);
        private LongSummaryStatistics ticks = new LongSummaryStatistics();
        private String firstSeries = "";

        void add(List<TrendSample> samples) {
            TrendSample first = samples.get(0);
            firstSeries = plain.size() == 0 ? first.series() : firstSeries;
            ticks.accept(first.tick());
            ticks.accept(samples.get(samples.size() - 1).tick());
            try {
                out.writeStringNoTag(first.series());
                out.writeByteArrayNoTag(SeriesCodec.encode(samples));
                out.flush();
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
            if (plain.size() >= BLOCK_BYTES) {
                endBlock();
            }
        }

        List<VolumeBlock> finish() {
            if (plain.size() > 0) {
                endBlock();
            }
            return blocks;
        }

        private void endBlock() {
            blocks.add(VolumeBlock.of(
                    firstSeries,
                    ticks.getMin() * TrendSample.TICK_US,
                    ticks.getMax() * TrendSample.TICK_US,
                    plain.toByteArray()));
            plain.reset();
            ticks = new LongSummaryStatistics();
        }
    }
}
