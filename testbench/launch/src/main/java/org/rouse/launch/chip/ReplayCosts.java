package org.rouse.launch.chip;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.device.trace.TraceCodes;

/** What the replayed turns cost a chip, from the rows of results that {@code MeteredReplay} writes. */
public final class ReplayCosts {
    private static final int EVENT_BITS = 15;

    private final Map<Work, List<Integer>> instructions = new EnumMap<>(Work.class);
    private long turns;
    private long loads;
    private long turnInstructions;
    private long allocatedBytes;
    private int liveBytes;
    private int stackBytes;

    /** A path runs from an event that writes flash, through the turns that end its writes, to what they held back. */
    private enum Work {
        WAKE_CALL_TO_VOTE,
        SAMPLE_TO_REPORT,
        FRAME_TO_ANSWER,
        COMMIT_TO_ACTION,
        ANY_TURN,
        COLLECTION
    }

    /** In instructions. */
    public record Spread(String work, int count, int median, int p99, int most) {}

    /**
     * The costs of all the traces.
     *
     * @param liveBytes the most that a collection left in the heap
     * @param collectingShare of all the instructions
     */
    public record Summary(
            long turns,
            long boots,
            List<Spread> instructions,
            long allocatedBytesPerTurn,
            double collectingShare,
            int liveBytes,
            int stackBytes) {}

    synchronized void add(IntBuffer rows) {
        Work path = null;
        int onPath = 0;
        while (rows.hasRemaining()) {
            int codes = rows.get();
            int cost = rows.get();
            int bytes = rows.get();
            int event = codes & EVENT_BITS;
            if (event == TraceCodes.REPLAY_ENDS) {
                stackBytes = Math.max(stackBytes, bytes);
            } else if (event == TraceCodes.COLLECTION) {
                count(Work.COLLECTION, cost);
                liveBytes = Math.max(liveBytes, bytes);
            } else {
                turn(event, cost, bytes);
                if (event != TraceCodes.WRITTEN) {
                    path = has(codes, TraceCodes.WRITE) ? pathFrom(event) : null;
                    onPath = cost;
                } else if (path != null) {
                    onPath += cost;
                    if (has(codes, TraceCodes.SEND) || has(codes, TraceCodes.DRIVE)) {
                        count(has(codes, TraceCodes.DRIVE) ? Work.COMMIT_TO_ACTION : path, onPath);
                        path = null;
                    } else if (!has(codes, TraceCodes.WRITE)) {
                        path = null;
                    }
                }
            }
        }
    }

    synchronized Summary summary() {
        List<Spread> spreads = new ArrayList<>();
        instructions.forEach((work, costs) -> {
            Collections.sort(costs);
            int count = costs.size();
            spreads.add(new Spread(
                    work.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                    count,
                    costs.get(count / 2),
                    costs.get((int) (count * 99L / 100)),
                    costs.get(count - 1)));
        });
        double collecting = instructions.getOrDefault(Work.COLLECTION, List.of()).stream()
                .mapToLong(Integer::longValue)
                .sum();
        return new Summary(
                turns,
                loads,
                spreads,
                allocatedBytes / Math.max(1, turns - loads),
                collecting / Math.max(1, collecting + turnInstructions),
                liveBytes,
                stackBytes);
    }

    private void turn(int event, int cost, int bytes) {
        turns++;
        turnInstructions += cost;
        if (event == TraceCodes.LOAD) {
            loads++;
        } else {
            count(Work.ANY_TURN, cost);
            allocatedBytes += bytes;
        }
    }

    private void count(Work work, int cost) {
        instructions.computeIfAbsent(work, first -> new ArrayList<>()).add(cost);
    }

    private static boolean has(int codes, int code) {
        return (codes & 1 << code) != 0;
    }

    private static @Nullable Work pathFrom(int event) {
        return switch (event) {
            case TraceCodes.WAKE_CALL -> Work.WAKE_CALL_TO_VOTE;
            case TraceCodes.SAMPLED -> Work.SAMPLE_TO_REPORT;
            case TraceCodes.RECEIVED -> Work.FRAME_TO_ANSWER;
            default -> null;
        };
    }
}
