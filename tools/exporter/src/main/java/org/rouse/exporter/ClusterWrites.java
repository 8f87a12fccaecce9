package org.rouse.exporter;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.rouse.client.Answer;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import org.rouse.exporter.FrontEndWrites.Fate;
import org.rouse.platform.Loop;

/**
 * Takes the transactions of BACnet writes to the cluster, on threads that may wait.
 *
 * @param shownVersion that of the objects which admit writes now. It is asked on the loop.
 * @param isInForce asks the cluster, since an edit may have closed a point a moment ago
 * @param refresh looks at a device again, so that a client reads what it wrote. False if the cluster does not tell.
 */
record ClusterWrites(
        RouseClient cluster,
        Loop loop,
        Executor workers,
        Consumer<String> log,
        LongSupplier shownVersion,
        LongPredicate isInForce,
        Predicate<String> refresh)
        implements FrontEndWrites.Submitter {
    private static final long SETTLE_EVERY_US = 2_000_000;
    private static final int UNAUTHENTICATED = 401;
    private static final int NO_SUCH_DEVICE = 404;
    private static final int CONFLICT = 409;

    @Override
    public void submit(Transaction transaction, String why, long untilUs, Consumer<Fate> then) {
        long leftUs = untilUs - loop.nowUs();
        long version = shownVersion.getAsLong();
        long queuedNs = System.nanoTime();
        workers.execute(() -> {
            boolean starts = mayStart(transaction, version) && (System.nanoTime() - queuedNs) / 1_000 <= leftUs;
            Fate fate = starts ? run(transaction, why) : Fate.NOT_COMMITTED;
            loop.execute(() -> then.accept(fate));
        });
    }

    @Override
    public void settle(Transaction transaction, Runnable then) {
        workers.execute(() -> {
            boolean isSettled = spendKey(transaction);
            loop.execute(isSettled ? then : () -> loop.after(SETTLE_EVERY_US, () -> settle(transaction, then)));
        });
    }

    private boolean mayStart(Transaction transaction, long version) {
        try {
            if (isInForce.test(version)) {
                return true;
            }
            log.accept(transaction.lines() + ": not sent, since the site has just changed");
        } catch (NoAnswerException | RejectedException failure) {
            log.accept(transaction.lines() + ": not sent: " + failure.getMessage());
        }
        return false;
    }

    private Fate run(Transaction transaction, String why) {
        Fate fate = Fate.UNKNOWN;
        try {
            Answer answer = cluster.because(why).submit(transaction);
            fate = answer.committed()
                    ? Fate.COMMITTED
                    : answer.latchedBy().isEmpty() ? Fate.NOT_COMMITTED : Fate.LATCHED;
            log.accept(transaction.lines() + ": " + answer.outcome()
                    + (answer.committed() ? "" : ", " + answer.reason() + ": " + answer.detail()));
            var unused = refresh.test(FrontEndWrites.deviceOf(transaction));
        } catch (NoAnswerException | RejectedException failure) {
            log.accept(transaction.lines() + ": " + failure.getMessage());
            boolean neverRuns = failure instanceof RejectedException rejected && rejected.status() != UNAUTHENTICATED;
            return fate == Fate.UNKNOWN && neverRuns ? Fate.NOT_COMMITTED : fate;
        }
        return fate;
    }

    /**
     * Sends a mere reading of the point under the write's key, so that a copy of the write that is still on its way finds the key spent. If the
     * write has come first, this waits for its outcome.
     */
    private boolean spendKey(Transaction write) {
        String reading = write.lines().replaceFirst("(?s)\\w+ (\\S+ \\(\"[^\"]*\").*", "rd $1, _)");
        try {
            try {
                cluster.because("gives up a BACnet write of unknown outcome")
                        .submit(new Transaction(write.key(), reading, Duration.ofSeconds(1), write.priority()));
            } catch (RejectedException rejected) {
                if (rejected.status() != CONFLICT) {
                    throw rejected;
                }
                cluster.submit(write);
            }
            return refresh.test(FrontEndWrites.deviceOf(write));
        } catch (NoAnswerException | RejectedException failure) {
            if (failure instanceof RejectedException rejected && rejected.status() == NO_SUCH_DEVICE) {
                return true;
            }
            log.accept(
                    write.lines() + ": may still commit, so its device takes no other write: " + failure.getMessage());
            return false;
        }
    }
}
