package org.rouse.client;

import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLHandshakeException;

/** Tries a request on one server after another until one answers, and stays with the one that did. */
final class Failover {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 250;

    private final List<Server> servers;
    private final Duration patience;
    private final AtomicInteger preferred = new AtomicInteger();

    Failover(List<Server> servers, Duration patience) {
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("name at least one server");
        }
        this.servers = servers;
        this.patience = patience;
    }

    Failover withPatience(Duration other) {
        return new Failover(servers, other);
    }

    /** Patience begins to run out only after {@code work}, the time that the request may take once a server has it. */
    <T> T run(Duration work, Attempt<T> attempt) {
        long startedNs = System.nanoTime();
        Duration allowed = patience;
        long pauseMs = FIRST_PAUSE_MS;
        RejectedException doubted = null;
        boolean mayHaveRun = false;
        String trouble = "";
        for (int tried = 1, index = preferred.get(); ; tried++, index = (index + 1) % servers.size()) {
            Server server = servers.get(index);
            try {
                T result = attempt.on(server);
                preferred.set(index);
                return result;
            } catch (RejectedException rejected) {
                trouble = server + ": " + rejected.getMessage();
                if (rejected.status() == 401 || rejected.status() == 404) {
                    // A node that is catching up may not know a new token or building yet.
                    doubted = rejected;
                } else if (rejected.status() < 500 && rejected.status() != 429) {
                    throw rejected;
                } else {
                    mayHaveRun = true;
                }
            } catch (ConnectException | SSLHandshakeException neverSent) {
                trouble = mayHaveRun ? trouble : server + ": " + neverSent.getMessage();
            } catch (IOException lost) {
                trouble = server + ": " + lost.getMessage();
                mayHaveRun = true;
            }
            if (mayHaveRun) {
                allowed = patience.plus(work);
            }
            if (tried % servers.size() == 0) {
                // If an earlier try may have run, a rejection now says nothing of its outcome.
                if (doubted != null && !mayHaveRun) {
                    throw doubted;
                }
                if (System.nanoTime() - startedNs >= allowed.toNanos()) {
                    throw new NoAnswerException("no coordinator answered (" + trouble + ")");
                }
                pause(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
                pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
            }
        }
    }

    static void pause(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new NoAnswerException("interrupted while waiting for an answer");
        }
    }

    interface Attempt<T> {
        T on(Server server) throws IOException;
    }
}
