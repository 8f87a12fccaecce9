package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.rouse.device.Board;
import org.rouse.device.commit.Start;
import org.rouse.device.memory.Memory;
import org.rouse.wire.Downlink;

/**
 * Works out when a part's stage started, from commits that may have been delayed or played again.
 *
 * <p>A commit gives the stage's age as the gateway made it, which was before the device heard it and after the device sealed the frame
 * that it names. So each commit bounds the start on both sides, whatever happened to either frame. A hold with a shared start waits until
 * the bounds are close, or else goes by the earlier. It therefore never ends more than {@link #CLOSE_US}/2 after the others. All of this
 * is in RAM: after a boot no old commit names a frame that the device knows.
 */
final class StageStarts {
    private static final long CLOSE_US = 400 * MS;

    /** A path that is this often too slow will not become quicker. */
    private static final int MOST_TRIES = 8;

    private static final int FRAMES_KEPT = 8;
    /** Frames that come faster than this share an entry, or a gateway that hears them late would never name one that is kept. */
    private static final long RUN_US = 125 * MS;

    private static final long UNBOUNDED = Long.MIN_VALUE / 2;

    /** A frame, which also stands for those until the next: they were sealed no earlier. */
    private record Sealed(long count, long atUs) {}

    private record Bounds(long earliestUs, long latestUs, int tries) {
        Bounds and(Bounds other) {
            return new Bounds(
                    Math.max(earliestUs, other.earliestUs), Math.min(latestUs, other.latestUs), tries + other.tries);
        }

        boolean areClose() {
            return latestUs - earliestUs <= CLOSE_US;
        }

        long likelyUs() {
            return earliestUs + Math.min(latestUs - earliestUs, CLOSE_US) / 2;
        }
    }

    private final Board board;
    private final Memory memory;
    private final ArrayDeque<Sealed> frames = new ArrayDeque<>(0);
    private final Map<Long, Bounds> boundsByNumber = new HashMap<>(0);
    private long newestCount;

    StageStarts(Board board, Memory memory) {
        this.board = board;
        this.memory = memory;
    }

    void sealed(long count) {
        newestCount = count;
        if (frames.size() == FRAMES_KEPT) {
            if (board.uptimeUs() - frames.getLast().atUs < RUN_US
                    && board.uptimeUs() - frames.getFirst().atUs < FRAMES_KEPT * RUN_US) {
                return;
            }
            frames.removeFirst();
        }
        frames.add(new Sealed(count, board.uptimeUs()));
    }

    /** For a new incarnation. */
    void reset() {
        frames.clear();
        boundsByNumber.clear();
    }

    /** The start for a part that does not depend on it, and so is applied at once. Where that is not exact, the age is the least. */
    Start forReport(Downlink.StageAge age) {
        Bounds bounds = boundsFrom(age);
        return start(age, bounds, bounds.areClose() ? bounds.likelyUs() : bounds.latestUs);
    }

    /** The start for a part whose holds count from it. Empty if the device has to ask for its commit again. */
    Optional<Start> forHolds(long number, Downlink.StageAge age) {
        boundsByNumber.keySet().removeIf(other -> memory.lock(other) == null);
        Bounds bounds = boundsByNumber.merge(number, boundsFrom(age), Bounds::and);
        return bounds.areClose() || bounds.tries >= MOST_TRIES
                ? Optional.of(start(age, bounds, bounds.likelyUs()))
                : Optional.empty();
    }

    private Bounds boundsFrom(Downlink.StageAge age) {
        long latestUs = board.uptimeUs() - age.ms() * MS;
        Sealed named = null;
        for (Sealed frame : frames) {
            named = frame.count <= age.heardCount() && age.heardCount() <= newestCount ? frame : named;
        }
        return named == null
                ? new Bounds(UNBOUNDED, latestUs, 0)
                : new Bounds(named.atUs + (age.heardAgoMs() - age.ms()) * MS, latestUs, 1);
    }

    private Start start(Downlink.StageAge age, Bounds bounds, long atUs) {
        return new Start(age.shared(), bounds.areClose() && !age.atLeast(), () -> (board.uptimeUs() - atUs) / MS);
    }
}
