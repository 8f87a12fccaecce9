package org.rouse.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Tries a request on one server after another until one answers, and stays with the one that did. */
final class Failover {
    private static final long FIRST_PAUSE_MS = 10;
    private static final long LONGEST_PAUSE_MS = 250;

    /** Each one asks every building, so asking all of a health system's would slow it just when a line is down. */
    private static final int MOST_ASKED_AT_ONCE = 6;

    private final List<Server> servers;
    private final Duration patience;
    private final AtomicInteger preferred = new AtomicInteger();
    private final AtomicInteger turns = new AtomicInteger();
    private final Set<Integer> helpful = ConcurrentHashMap.newKeySet();
    private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

    Failover(List<Server> servers, Duration patience) {
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("name at least one server");
        }
        this.servers = servers;
        this.patience = patience;
    }

    Failover withPatience(Duration other) {
        Failover copy = new Failover(servers, other);
        copy.preferred.set(preferred.get());
        return copy;
    }

    Failover withHeader(String header, String value) {
        Failover copy = new Failover(
                servers.stream()
                        .map(server -> new Server(server, header, value))
                        .toList(),
                patience);
        copy.preferred.set(preferred.get());
        return copy;
    }

    /** Patience begins to run out only after {@code work}, the time that the request may take once a server has it. */
    <T> T run(Duration work, Attempt<T> attempt) {
        return run(work, attempt, true);
    }

    /** For a change that the cluster refuses to make twice, so that a refusal may be the work of an earlier try. */
    <T> T runChange(Attempt<T> attempt) {
        return run(Duration.ZERO, attempt, false);
    }

    <T> T runForWhole(Attempt<T> attempt, Predicate<T> isWhole, BinaryOperator<T> merge) {
        return runForWhole(attempt, isWhole, merge, answer -> 0);
    }

    /**
     * A coordinator that is cut off from some of the others answers with only a part. Then a few others are asked once, and their
     * answers are merged until they make a whole. One that was silent the last time is asked but not waited for, so that a line that is
     * down does not hold up every look at the rest.
     *
     * @param lacking counts the buildings that an answer lacks
     */
    <T> T runForWhole(Attempt<T> attempt, Predicate<T> isWhole, BinaryOperator<T> merge, ToLongFunction<T> lacking) {
        T best = runOnAny(attempt);
        if (isWhole.test(best)) {
            return best;
        }
        List<Integer> others = nextToAsk(preferred.get());
        Set<Integer> awaited = new HashSet<>(others);
        awaited.removeAll(silent);
        BlockingQueue<Reply<T>> replies = ask(others, server -> notingSilence(server, attempt));
        while (!isWhole.test(best) && !(awaited.isEmpty() && replies.isEmpty())) {
            Reply<T> reply = next(replies);
            awaited.remove(reply.server);
            helpful.remove(reply.server);
            T answer = reply.answer;
            if (answer != null) {
                long lacked = lacking.applyAsLong(best);
                best = merge.apply(best, answer);
                if (lacking.applyAsLong(best) < lacked) {
                    helpful.add(reply.server);
                }
                if (isWhole.test(answer)) {
                    preferred.set(reply.server);
                }
            }
        }
        return best;
    }

    private <T> T notingSilence(Server server, Attempt<T> attempt) throws IOException {
        try {
            T answer = attempt.on(server);
            silent.remove(servers.indexOf(server));
            return answer;
        } catch (SocketTimeoutException | NoRouteToHostException silence) {
            silent.add(servers.indexOf(server));
            throw silence;
        }
    }

    /** Those that last had something to add, and the rest in turn, so that none of a long list is passed over for good. */
    private List<Integer> nextToAsk(int asked) {
        int turn = turns.getAndUpdate(last -> (last + 1) % servers.size());
        Stream<Integer> inTurn = fewAfter(asked).stream().map(index -> (index + turn) % servers.size());
        return Stream.of(helpful.stream(), inTurn, fewAfter(asked).stream())
                .flatMap(some -> some)
                .filter(index -> index != asked)
                .distinct()
                .limit(MOST_ASKED_AT_ONCE)
                .toList();
    }

    /** For a question that changes nothing. Once a server has been silent, a few others are asked at once. */
    private <T> T runOnAny(Attempt<T> attempt) {
        long startedNs = System.nanoTime();
        Reply<T> answered = run(Duration.ZERO, server -> {
            int asked = servers.indexOf(server);
            try {
                return new Reply<>(asked, attempt.on(server));
            } catch (SocketTimeoutException silence) {
                List<Integer> others = fewAfter(asked);
                BlockingQueue<Reply<T>> replies = ask(others, attempt);
                for (int left = others.size(); left > 0; left--) {
                    Reply<T> reply = next(replies);
                    if (reply.answer != null) {
                        return reply;
                    }
                }
                if (System.nanoTime() - startedNs >= patience.toNanos()) {
                    throw new NoAnswerException(
                            "no coordinator answered (" + server + ": " + silence.getMessage() + ")");
                }
                throw silence;
            }
        });
        preferred.set(answered.server);
        return Objects.requireNonNull(answered.answer);
    }

    /** A server other than this one that passes the test. */
    Optional<Server> otherThat(Server present, Attempt<Boolean> test) {
        List<Integer> others = fewAfter(servers.indexOf(present));
        BlockingQueue<Reply<Boolean>> replies = ask(others, test);
        for (int left = others.size(); left > 0; left--) {
            Reply<Boolean> reply = next(replies);
            if (Boolean.TRUE.equals(reply.answer)) {
                return Optional.of(servers.get(reply.server));
            }
        }
        return Optional.empty();
    }

    Server after(Server server) {
        return servers.get((servers.indexOf(server) + 1) % servers.size());
    }

    void prefer(Server server) {
        preferred.set(servers.indexOf(server));
    }

    /** All the other servers, or a few that are spread over the list, where neighbours often share a site. */
    private List<Integer> fewAfter(int asked) {
        int others = servers.size() - 1;
        int few = Math.min(others, MOST_ASKED_AT_ONCE);
        return IntStream.range(0, few)
                .mapToObj(place -> (asked + 1 + place * others / few) % servers.size())
                .toList();
    }

    private <T> BlockingQueue<Reply<T>> ask(List<Integer> indexes, Attempt<T> attempt) {
        BlockingQueue<Reply<T>> replies = new LinkedBlockingQueue<>();

        indexes.forEach(index -> inBackground(() -> {
            try {
                replies.add(new Reply<>(index, attempt.on(servers.get(index))));
            } catch (IOException | RuntimeException noAnswer) {
                replies.add(new Reply<>(index, null));
            }
        }));
        return replies;
    }

    private static <T> Reply<T> next(BlockingQueue<Reply<T>> replies) {
        try {
            return replies.take();
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new NoAnswerException("interrupted while waiting for an answer");
        }
    }

    static void inBackground(Runnable task) {
        Thread thread = new Thread(task, "rouse-client");
        thread.setDaemon(true);
        thread.start();
    }

    private <T> T run(Duration work, Attempt<T> attempt, boolean isSafeToRepeat) {
        long startedNs = System.nanoTime();
        Duration allowed = patience;
        long pauseMs = FIRST_PAUSE_MS;
        RejectedException doubted = null;
        Set<String> outOfReach = new LinkedHashSet<>();
        boolean mayHaveRun = false;
        String trouble = "";
        // The last server to be asked may be the one that knows least.
        Map<Server, String> excuses = new LinkedHashMap<>();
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
                    if (mayHaveRun && !isSafeToRepeat) {
                        throw new NoAnswerException(
                                "an earlier try got no answer, and may have made the change (" + trouble + ")");
                    }
                    throw rejected;
                } else {
                    mayHaveRun = true;
                    excuses.put(server, String.valueOf(rejected.getMessage()));
                    // Another may be on the other side of the line, but one that says the same is not.
                    if (rejected.isOutOfReach() && !outOfReach.add(String.valueOf(rejected.getMessage()))) {
                        throw new NoAnswerException(String.valueOf(rejected.getMessage()));
                    }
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
                if (!outOfReach.isEmpty()) {
                    throw new NoAnswerException(String.join("\n", outOfReach));
                }
                // If an earlier try may have run, a rejection now says nothing of its outcome.
                if (doubted != null && !mayHaveRun) {
                    throw doubted;
                }
                if (System.nanoTime() - startedNs >= allowed.toNanos()) {
                    throw new NoAnswerException("no coordinator answered (" + withOthers(trouble, excuses) + ")");
                }
                pause(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
                pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS);
            }
        }
    }

    private static String withOthers(String trouble, Map<Server, String> excuses) {
        StringBuilder all = new StringBuilder(trouble);
        excuses.forEach((server, excuse) -> {
            if (all.indexOf(excuse) < 0) {
                all.append("; ").append(server).append(": ").append(excuse);
            }
        });
        return all.toString();
    }

    static void pause(long ms) {
        try {
            Thread.sleep(ms);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new NoAnswerException("interrupted while waiting for an answer");
        }
    }

    private record Reply<T>(int server, @Nullable T answer) {}

    interface Attempt<T> {
        T on(Server server) throws IOException;
    }
}
