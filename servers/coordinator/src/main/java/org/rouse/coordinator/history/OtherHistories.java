package org.rouse.coordinator.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.coordinator.peers.PeerMailbox;
import org.rouse.coordinator.proto.HistoryMessage;
import org.rouse.coordinator.proto.HistoryQuery;
import org.rouse.coordinator.proto.Stretch;
import org.rouse.platform.Loop;

/** Searches the histories of a shard's other members, and lets them search this one's. It runs on the group's loop. */
public final class OtherHistories {
    private static final long PATIENCE_US = 1_000_000;

    private final String building;
    private final Loop loop;
    private final String self;
    private final PeerMailbox<HistoryMessage> post;
    private final Supplier<List<String>> members;
    private final Map<Long, Consumer<Stretch>> waiting = new HashMap<>();
    private long nextId;
    private String lastHelpful = "";

    /** If no member got anywhere, {@code best} says how far the gap goes in all that answered. One of those may have been whole. */
    record Found(Stretch best, boolean allAnswered, boolean oneIsWhole) {}

    public OtherHistories(String building, Loop loop, GuardedTransport transport, Supplier<List<String>> members) {
        this.building = building;
        this.loop = loop;
        this.members = members;
        self = transport.self();
        post = new PeerMailbox<>(transport, "history/" + building, HistoryMessage.parser());
        // So that an answer to this node's last life is not taken for another.
        nextId = loop.wallUs();
    }

    static boolean gotSomewhere(HistoryQuery query, Stretch stretch) {
        return stretch.getComplete() || stretch.getReached() < query.getRecall().getBefore();
    }

    void serve(DecisionHistory own, BooleanSupplier isCopying) {
        post.listen(loop, (from, message) -> {
            if (message.hasQuery()) {
                boolean whole = !isCopying.getAsBoolean()
                        && own.cursor() + 1 >= message.getQuery().getRecall().getBefore();
                own.search(
                        message.getQuery(),
                        stretch -> post.send(
                                from,
                                message.toBuilder()
                                        .setStretch(stretch.toBuilder().setWhole(whole))
                                        .build()));
                return;
            }
            Consumer<Stretch> asker = waiting.remove(message.getId());
            if (asker != null) {
                asker.accept(message.getStretch());
            }
        });
    }

    String building() {
        return building;
    }

    boolean isMember() {
        return members.get().contains(self);
    }

    /** Asks one member after another until one gets past the gap that this one met. */
    void search(HistoryQuery query, Stretch own, Consumer<Found> answer) {
        List<String> others = members.get().stream()
                .filter(member -> !member.equals(self))
                .sorted(Comparator.comparing(member -> !member.equals(lastHelpful)))
                .toList();
        ask(others, query, new Found(own, true, false), answer);
    }

    private void ask(List<String> others, HistoryQuery query, Found soFar, Consumer<Found> answer) {
        if (others.isEmpty()) {
            answer.accept(soFar);
            return;
        }
        List<String> rest = others.subList(1, others.size());
        long id = nextId++;
        Loop.Timer silence = loop.after(PATIENCE_US, () -> {
            waiting.remove(id);
            ask(rest, query, new Found(soFar.best, false, soFar.oneIsWhole), answer);
        });
        waiting.put(id, stretch -> {
            silence.cancel();
            if (gotSomewhere(query, stretch)) {
                lastHelpful = others.get(0);
                answer.accept(new Found(stretch, true, false));
            } else {
                Stretch best = stretch.getNextHeld() > soFar.best.getNextHeld() ? stretch : soFar.best;
                ask(rest, query, new Found(best, soFar.allAnswered, soFar.oneIsWhole || stretch.getWhole()), answer);
            }
        });
        post.send(
                others.get(0),
                HistoryMessage.newBuilder().setId(id).setQuery(query).build());
    }
}
