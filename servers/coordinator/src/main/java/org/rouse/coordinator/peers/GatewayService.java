package org.rouse.coordinator.peers;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.rouse.coordinator.catalog.Certificates;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/** Tells each gateway that asks about the cells that it serves or backs up, and about no others. */
public final class GatewayService {
    /** A gateway that knows of a departure says so twice a second. */
    private static final long HEARD_OUT_AFTER_US = 1_000_000;

    private final Loop loop;
    private final GuardedTransport transport;
    private final Map<String, List<GatewayDirectory.Cell>> cellsByGateway = new HashMap<>();
    private final Map<String, Placement> shards = new HashMap<>();
    private final Departures departures;
    private final BooleanSupplier isLatest;
    private boolean wasAsked;
    private Directory directory = Directory.getDefaultInstance();

    public GatewayService(Loop loop, GuardedTransport transport, Departures departures, BooleanSupplier isLatest) {
        this.loop = loop;
        this.isLatest = isLatest;
        this.departures = departures;
        this.transport = transport;
        transport.listen(GuardedTransport.DIRECTORY, loop, this::asked);
    }

    public void update(Directory newer) {
        directory = newer;
        departures.forget();
        cellsByGateway.clear();
        for (GatewayDirectory.Cell cell : newer.getCellsList()) {
            for (String gateway :
                    List.of(cell.getSpec().getGateway(), cell.getSpec().getBackup())) {
                cellsByGateway.computeIfAbsent(gateway, g -> new ArrayList<>()).add(cell);
            }
        }
        newer.getShardsList().forEach(shard -> shards.put(shard.getGroup(), shard));
    }

    private void asked(String gateway, byte[] message) {
        try {
            AskDirectory ask = AskDirectory.parseFrom(message);
            hear(gateway, ask.getNewest());
            if (!wasAsked) {
                wasAsked = true;
                loop.after(HEARD_OUT_AFTER_US, departures::heardAGatewayOut);
            }
            if (directory.getSiteVersion() > 0 && directory.getVersion() > ask.getVersion()) {
                transport.send(
                        gateway, GuardedTransport.DIRECTORY, answer(gateway).toByteArray());
            } else if (ask.getWantsAnswer()) {
                // Until it has a directory, the node may still be under construction on another thread.
                boolean isSure = directory.getVersion() > 0 && isLatest.getAsBoolean();
                GatewayDirectory nothingNewer = GatewayDirectory.newBuilder()
                        .setCatalogVersion(isSure ? directory.getVersion() : 0)
                        .build();
                transport.send(gateway, GuardedTransport.DIRECTORY, nothingNewer.toByteArray());
            }
        } catch (InvalidProtocolBufferException e) {
            transport.dropped(gateway, GuardedTransport.DIRECTORY, "it is malformed");
        }
    }

    /** A gateway is believed about its own buildings only. */
    private void hear(String gateway, GatewayDirectory newest) {
        if (newest.getCluster() != directory.getCluster() || newest.getVersion() <= directory.getVersion()) {
            return;
        }
        List<GatewayDirectory.Cell> cells = cellsByGateway.getOrDefault(gateway, List.of());
        for (ShardMembers shard : newest.getShardsList()) {
            if (cells.stream().anyMatch(cell -> cell.getBuildingsList().contains(shard.getBuilding()))) {
                departures.note(gateway, shard);
            }
        }
    }

    private ShardMembers membersOf(String building) {
        Placement placement = shards.getOrDefault(building, Placement.getDefaultInstance());
        return ShardMembers.newBuilder()
                .setBuilding(building)
                .addAllMembers(placement.getHoldersList())
                .setAloneAtASite(
                        placement.getHoldersCount() == 1 && !placement.getSite().isEmpty())
                .build();
    }

    private GatewayDirectory answer(String gateway) {
        List<GatewayDirectory.Cell> cells = cellsByGateway.getOrDefault(gateway, List.of());
        GatewayDirectory.Builder answer = GatewayDirectory.newBuilder()
                .setCluster(directory.getCluster())
                .setVersion(directory.getVersion())
                .addAllCells(cells);
        cells.stream()
                .flatMap(cell -> cell.getBuildingsList().stream())
                .distinct()
                .forEach(building -> answer.addShards(membersOf(building)));
        directory.getCoordinatorsList().forEach(seat -> answer.addCoordinators(seat.getNode()));
        Certificates.leastGenerations(directory).forEach((node, least) -> {
            if (Transport.isCoordinator(node)) {
                answer.putLeastGenerations(node, least);
            }
        });
        Certificates.issuedAfterS(directory).forEach((node, second) -> {
            if (Transport.isCoordinator(node)) {
                answer.putIssuedAfterS(node, second);
            }
        });
        return answer.build();
    }
}
