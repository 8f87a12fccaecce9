package org.rouse.coordinator.peers;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rouse.coordinator.proto.Directory;

/**
 * What gateways and operators have said, since this node started, in favour of the buildings that its disk says it holds alone. It ends
 * with the node, since the next start may be on another disk. What is said against them is in {@link DiskPast}. Any thread may ask.
 */
public final class Testimony {
    private final Set<String> byAGateway = ConcurrentHashMap.newKeySet();
    private final Set<String> byAnOperator = ConcurrentHashMap.newKeySet();
    private final Set<String> heardOfByAGateway = ConcurrentHashMap.newKeySet();

    private volatile boolean isWholeDirectoryAgreed;

    /** Whether a witness says that the building is still this node's alone. A word against it counts for more. */
    public boolean vouchesFor(String building) {
        return isWholeDirectoryAgreed || byAGateway.contains(building) || hasAnOperatorsWord(building);
    }

    /** Whether the building has a gateway, and none has yet said what it remembers. */
    public boolean awaitsAGatewayOf(String building, Directory directory) {
        return !heardOfByAGateway.contains(building)
                && directory.getCellsList().stream()
                        .anyMatch(cell -> cell.getBuildingsList().contains(building));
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
     * From a gateway that remembers this node as a building's only member. It has followed this node's directories and marks, so one that
     * knows of no newer directory vouches for the other buildings too, which may have no gateway.
     */
    void noteAgreement(String building, boolean knowsANewerDirectory) {
        byAGateway.add(building);
        if (!knowsANewerDirectory) {
            isWholeDirectoryAgreed = true;
        }
    }
}
