package org.rouse.coordinator.peers;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.ShardMembers;

/** The buildings that have other members than this node, by the word of a gateway with a newer directory. Any thread may ask. */
public final class Departures {
    private final String self;
    private final Consumer<String> onWord;
    private final Map<String, Departure> byBuilding = new ConcurrentHashMap<>();

    private volatile boolean hasHeardAGateway;

    /** It is {@code complete} if this node is no member any more. */
    public record Departure(String gateway, boolean complete) {}

    /** {@code onWord} is given the building's name. */
    public Departures(String self, Consumer<String> onWord) {
        this.self = self;
        this.onWord = onWord;
    }

    public @Nullable Departure of(String building) {
        return byBuilding.get(building);
    }

    /** Whether some gateway has been in touch for long enough to have said what it knows. */
    public boolean hasHeardAGateway() {
        return hasHeardAGateway;
    }

    void heardAGatewayOut() {
        hasHeardAGateway = true;
    }

    void note(String gateway, ShardMembers shard) {
        List<String> members = shard.getMembersList();
        if (!members.equals(List.of(self))) {
            byBuilding.merge(
                    shard.getBuilding(),
                    new Departure(gateway, !members.contains(self)),
                    (known, told) -> known.complete() ? known : told);
            onWord.accept(shard.getBuilding());
        }
    }

    /** This node has a new directory. A gateway that is still ahead says so again. */
    void forget() {
        byBuilding.clear();
    }
}
