package org.rouse.shard.home;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;

/** A transaction's wait between two rounds, in which it holds nothing. News ends it, or else a poll, since not all news comes here. */
final class RoundWait {
    private static final long POLL_OTHER_SHARD_US = 50_000;
    private static final long POLL_DEVICE_US = 1_000_000;
    private static final long POLL_BREAKER_US = 350_000;
    private static final long POLL_LARGE_BAG_US = 100_000;

    static final Awaited BRIEFLY = new Awaited(List.of(), POLL_OTHER_SHARD_US);

    private final LeaderContext context;
    private final Listener listener;

    // It is a field because Wakeups removes a task by its identity.
    @SuppressWarnings("UnnecessaryLambda")
    private final Runnable onNews = () -> wake(true);

    private List<String> watched = List.of();
    private Loop.@Nullable Timer poll;

    /** The names under which news is signalled, and how long to wait without any. */
    record Awaited(List<String> names, long pollUs) {}

    interface Listener {
        void woken(boolean byNews);
    }

    RoundWait(LeaderContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
    }

    static Awaited forShard(String building) {
        return new Awaited(List.of(building), POLL_OTHER_SHARD_US);
    }

    /** A transaction's turn to search a large bag is signalled under its id. */
    static Awaited forTurnToSearch(TxnId id) {
        return new Awaited(List.of(Protos.text(id)), POLL_LARGE_BAG_US);
    }

    static Awaited forBag(Script script, Progress unready) {
        boolean isAtHome = script.homeBags().contains(unready.getBag())
                || (script.otherBuildings().isEmpty()
                        && script.lines().stream()
                                .anyMatch(line -> unready.getBag().equals(line.bag())));
        long pollUs = isAtHome ? POLL_DEVICE_US : POLL_OTHER_SHARD_US;
        return new Awaited(List.of(unready.getBag()), unready.getStaysOpen() ? POLL_BREAKER_US : pollUs);
    }

    /** A wait for a change in the bags of the transaction's first course, or of the one that it tried last. */
    static Awaited forTuples(Script first, Script latest, boolean areOfOneCourse) {
        return new Awaited(
                areOfOneCourse
                        ? first.homeBags()
                        : Stream.concat(first.homeBags().stream(), latest.homeBags().stream())
                                .distinct()
                                .toList(),
                first.otherBuildings().isEmpty() && latest.otherBuildings().isEmpty()
                        ? POLL_DEVICE_US
                        : POLL_OTHER_SHARD_US);
    }

    boolean isUnderWay() {
        return poll != null;
    }

    void begin(Awaited awaited) {
        watched = awaited.names;
        watched.forEach(name -> context.wakeups().add(name, onNews));
        poll = context.agenda().after(awaited.pollUs, () -> wake(false));
    }

    void end() {
        if (poll != null) {
            poll.cancel();
            poll = null;
            watched.forEach(name -> context.wakeups().remove(name, onNews));
        }
    }

    private void wake(boolean byNews) {
        if (isUnderWay()) {
            end();
            listener.woken(byNews);
        }
    }
}
