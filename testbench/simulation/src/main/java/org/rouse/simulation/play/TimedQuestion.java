package org.rouse.simulation.play;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.rouse.platform.Loop;

/** Brings a future's answer onto a loop, or tells that none came in time. Exactly one of the two happens. */
final class TimedQuestion {
    private boolean over;

    private TimedQuestion() {}

    static <T> void await(
            Loop loop, CompletableFuture<T> answer, long patienceUs, Consumer<T> answered, Runnable unanswered) {
        TimedQuestion asking = new TimedQuestion();
        Loop.Timer timeout = loop.after(patienceUs, () -> asking.end(unanswered));
        CompletableFuture<T> unused = answer.whenComplete((value, failure) -> loop.execute(() -> {
            timeout.cancel();
            asking.end(failure == null ? () -> answered.accept(value) : unanswered);
        }));
    }

    private void end(Runnable how) {
        if (!over) {
            over = true;
            how.run();
        }
    }
}
