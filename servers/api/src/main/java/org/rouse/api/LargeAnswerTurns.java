package org.rouse.api;

import io.vertx.core.Vertx;
import java.util.ArrayDeque;

/** The large answers that one of the API's threads has yet to put into words. Between them it reads its sockets and gives small answers. */
final class LargeAnswerTurns {
    private static final int LARGE_BYTES = 32 << 10;
    private static final long TURN_NS = 10_000_000;

    private static final ThreadLocal<ArrayDeque<Runnable>> WAITING = ThreadLocal.withInitial(ArrayDeque::new);

    private LargeAnswerTurns() {}

    /** Only on the call's thread. {@link ResponseRoom} bounds those that wait. */
    static void take(Call call, long bytes, Runnable answer) {
        if (bytes < LARGE_BYTES) {
            answer.run();
            return;
        }
        if (WAITING.get().isEmpty()) {
            serveSoon(call.thread().owner());
        }
        WAITING.get().add(() -> call.attempt(answer));
    }

    private static void serveSoon(Vertx vertx) {
        vertx.setTimer(1, timer -> {
            ArrayDeque<Runnable> waiting = WAITING.get();
            long beganNs = System.nanoTime();
            try {
                while (!waiting.isEmpty() && System.nanoTime() - beganNs < TURN_NS) {
                    waiting.remove().run();
                }
            } finally {
                if (!waiting.isEmpty()) {
                    serveSoon(vertx);
                }
            }
        });
    }
}
