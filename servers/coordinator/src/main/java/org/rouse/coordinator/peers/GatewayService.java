package org.rouse.coordinator.peers;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.rouse.coordinator.catalog.Certificates;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.KeptPast;
import org.rouse.coordinator.proto.Placement;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/** Tells each gateway that asks about the cells that it serves or backs up, and about no others. */
public final class GatewayService {
    private final GuardedTransport transport;
    private final WorkReports work;
    private final Map<String, String> lastWitness = new ConcurrentHashMap<>();
    private final Map<String, List<GatewayDirectory.Cell>> cellsByGateway = new HashMap<>();
    private final Map<String, Placement> shards = new HashMap<>();
    private final Testimony testimony;
    private final DiskPast past;
    private final BooleanSupplier isLatest;
    private final BooleanSupplier isUnvouched;
    private Directory directory = Directory.getDefaultInstance();

    /** {@code isUnvouched} says whether the directory comes from a disk that still waits for a witness. */
    public GatewayService(
            Loop loop,
            GuardedTransport transport,
            Testimony testimony,
            DiskPast past,
            WorkReports work,
            BooleanSupplier isLatest,
            BooleanSupplier isUnvouched) {
        this.isUnvouched = isUnvouched;
        this.isLatest = isLatest;
        this.work = work;
        this.past = past;
        this.testimony = testimony;
        this.transport = transport;
        transport.listen(GuardedTransport.DIRECTORY, loop, this::asked);
    }

    public void update(Directory newer) {
        directory = newer;
        past.follow(newer.getVersion());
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
            // First, so that its word for the directory is never taken without its word against the log.
            if (ask.getKeepsWork() && ask.getNewest().getCluster() == directory.getCluster()) {
                compareWork(gateway, ask.getSeenWorkList());
            }
            hear(gateway, ask.getNewest());
            if (directory.getSiteVersion() > 0
                    && (directory.getVersion() > ask.getVersion() || confirms(ask.getNewest()))) {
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

    /** Gives the mark to the building's witness that was heard last. Any thread may call it. */
    public void tellAWitness(WorkMark mark) {
        String gateway = lastWitness.get(mark.getBuilding());
        WorkMark told = gateway == null ? null : work.forWitness(gateway, mark);
        if (gateway != null && told != null) {
            tell(gateway, List.of(told));
        }
    }

    private void compareWork(String gateway, List<WorkMark> seen) {
        if (!isAWitness(gateway)) {
            return;
        }
        past.hear(gateway, seen);
        Map<String, WorkMark> kept = new HashMap<>();
        seen.forEach(mark -> kept.put(mark.getBuilding(), mark));
        List<WorkMark> news = new ArrayList<>();
        for (WorkMark own : work.ownFor(gateway)) {
            lastWitness.put(own.getBuilding(), gateway);
            if (WorkMarks.replaces(own, kept.get(own.getBuilding()))) {
                news.add(own);
            }
        }
        if (!news.isEmpty()) {
            tell(gateway, news);
        }
    }

    private void tell(String gateway, List<WorkMark> marks) {
        transport.send(
                gateway,
                GuardedTransport.DIRECTORY,
                GatewayDirectory.newBuilder().addAllWork(marks).build().toByteArray());
    }

    /** A gateway of any building that this node holds can vouch for the whole disk, so it is a witness of all. */
    private boolean isAWitness(String gateway) {
        return cellsByGateway.getOrDefault(gateway, List.of()).stream()
                .flatMap(cell -> cell.getBuildingsList().stream())
                .anyMatch(its -> membersOf(its).getMembersList().contains(transport.self()));
    }

    private boolean confirms(GatewayDirectory kept) {
        return kept.getUnvouched() && kept.getVersion() == directory.getVersion() && !isUnvouched.getAsBoolean();
    }

    /** A gateway is believed about the members of its own buildings only. What it had from an unvouched disk is no word for that disk. */
    private void hear(String gateway, GatewayDirectory kept) {
        if (kept.getCluster() != directory.getCluster()) {
            return;
        }
        boolean isNewer = kept.getVersion() > directory.getVersion();
        List<GatewayDirectory.Cell> cells = cellsByGateway.getOrDefault(gateway, List.of());
        for (ShardMembers shard : kept.getShardsList()) {
            if (cells.stream().noneMatch(cell -> cell.getBuildingsList().contains(shard.getBuilding()))) {
                continue;
            }
            boolean isOursAlone = shard.getMembersList().equals(List.of(transport.self()));
            if (isOursAlone && !kept.getUnvouched()) {
                past.withdrawDeparture(gateway, shard.getBuilding());
                testimony.noteAgreement(shard.getBuilding(), isNewer);
            } else if (!isOursAlone && isNewer) {
                past.noteDeparture(KeptPast.Departure.newBuilder()
                        .setBuilding(shard.getBuilding())
                        .setGateway(gateway)
                        .setComplete(!shard.getMembersList().contains(transport.self()))
                        .setOwnVersion(directory.getVersion())
                        .build());
            }
            testimony.noteAGatewayOf(shard.getBuilding());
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
                .setUnvouched(isUnvouched.getAsBoolean())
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
