package org.rouse.coordinator.peers;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.platform.Loop;

/**
 * The searches of one group's history, audit and trends. Each decodes its own copy of the records, so only a few run at once. One that
 * waits keeps only its question, and is dropped once its asker has given up. It runs on the group's loop.
 */
public final class SearchTurns {
    private static final int MOST_RUNNING = 2;
    private static final int MOST_WAITING_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 512;
    /** No asker waits for longer. */
    private static final long PATIENCE_US = 5_000_000;

    private static final Result BUSY =
            LeaderCaller.unavailable("too many searches of these records are waiting; ask again");

    private final Loop loop;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final Set<Waiting> running = new HashSet<>();
    private int waitingBytes;

    /** Work that gives its result on the loop. */
    public interface Search {
        void run(Consumer<Result> found);
    }

    private record Waiting(int bytes, long sinceUs, Search search, Consumer<Result> result) {}

    public SearchTurns(Loop loop) {
        this.loop = loop;
    }

    public void take(Question question, Consumer<Result> result, Search search) {
        int bytes = question.getSerializedSize() + OVERHEAD_BYTES;
        if (waitingBytes + bytes > MOST_WAITING_BYTES) {
            result.accept(BUSY);
            return;
        }
        waitingBytes += bytes;
        waiting.add(new Waiting(bytes, loop.nowUs(), search, result));
        startNext();
    }

    private void startNext() {
        while (running.size() < MOST_RUNNING && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            waitingBytes -= next.bytes;
            if (loop.nowUs() - next.sinceUs >= PATIENCE_US) {
                next.result.accept(BUSY);
            } else {
                start(next);
            }
        }
    }

    /** A search that meets an internal error never answers, so a turn also lapses. */
    private void start(Waiting next) {
        running.add(next);
        Loop.Timer lapse = loop.after(2 * PATIENCE_US, () -> end(next));
        next.search.run(found -> {
            lapse.cancel();
            loop.execute(() -> end(next));
            next.result.accept(found);
        });
    }

    private void end(Waiting search) {
        running.remove(search);
        startNext();
    }
}
