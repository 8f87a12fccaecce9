package org.rouse.coordinator.peers;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.WorkMark;

/** What gateways, coordinators and operators have said, since this node started, of the buildings that its disk says it holds alone. Any thread may ask. */
public final class Testimony {
    private final String self;
    private final Consumer<String> onWord;
    private final Map<String, Departure> departures = new ConcurrentHashMap<>();
    private final Set<String> byAGateway = ConcurrentHashMap.newKeySet();
    private final Set<String> byAnOperator = ConcurrentHashMap.newKeySet();

    private final Map<String, Map<String, WorkMark>> workSeen = new ConcurrentHashMap<>();
    private final Set<String> heardOfByAGateway = ConcurrentHashMap.newKeySet();

    private volatile boolean isWholeDirectoryAgreed;

    /** A gateway's word that a building has other members. It is {@code complete} if this node is no member any more. */
    public record Departure(String gateway, boolean complete) {}

    /** {@code onWord} is given the name of a building whose member may have to resign. */
    public Testimony(String self, Consumer<String> onWord) {
        this.self = self;
        this.onWord = onWord;
    }

    public @Nullable Departure departureOf(String building) {
        return departures.get(building);
    }

    /** Whether a witness says that the building is still this node's alone. A {@link Departure} counts for more. */
    public boolean vouchesFor(String building) {
        return isWholeDirectoryAgreed || byAGateway.contains(building) || hasAnOperatorsWord(building);
    }

    /** By witness. */
    public Map<String, WorkMark> workSeenOf(String building) {
        return workSeen.getOrDefault(building, Map.of());
    }

    public void noteWork(String witness, WorkMark seen) {
        workSeen.computeIfAbsent(seen.getBuilding(), first -> new ConcurrentSkipListMap<>())
                .put(witness, seen);
        onWord.accept(seen.getBuilding());
    }

    /** Whether the building has a gateway, and none has yet said what it remembers. */
    public boolean awaitsAGatewayOf(String building, Directory directory) {
        return !heardOfByAGateway.contains(building) && GatewayService.hasAGateway(directory, building);
    }

    void noteAGatewayOf(String building) {
        heardOfByAGateway.add(building);
    }

    public boolean hasAnOperatorsWord(String building) {
        return byAnOperator.contains(building);
    }

    public void noteAnOperatorsWord(String building) {
        byAnOperator.add(building);
    }

    /**
     * From a gateway that remembers this node as a building's only member. It has followed this node's directories, so one that knows of
     * no newer one vouches for the other buildings too, which may have no gateway.
     */
    void noteAgreement(String building, boolean knowsANewerDirectory) {
        byAGateway.add(building);
        if (!knowsANewerDirectory) {
            isWholeDirectoryAgreed = true;
        }
    }

    /** From a gateway with a newer directory, in which the building is not this node's alone. */
    void noteDeparture(String gateway, ShardMembers shard) {
        List<String> members = shard.getMembersList();
        departures.merge(
                shard.getBuilding(),
                new Departure(gateway, !members.contains(self)),
                (known, told) -> known.complete() ? known : told);
        onWord.accept(shard.getBuilding());
    }

    /** The gateway has given up a directory that the catalog has lost. Another that is still ahead says so again. */
    void withdrawDeparture(String gateway, String building) {
        departures.computeIfPresent(building, (any, known) -> known.gateway().equals(gateway) ? null : known);
    }

    /** This node has a new directory. A gateway that is still ahead says so again. */
    void forgetDepartures() {
        departures.clear();
    }
}
