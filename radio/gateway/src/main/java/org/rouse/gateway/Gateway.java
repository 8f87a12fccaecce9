package org.rouse.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.rouse.gateway.cell.Cell;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.gateway.shards.Directory;
import org.rouse.gateway.shards.DirectoryMemory;
import org.rouse.gateway.shards.HighWaterMarks;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.wire.CellSecret;
import org.rouse.wire.GatewayRadio;

/**
 * Turns shards' prepares and outcomes into wake calls and frames, for its own cell and those that it backs up.
 *
 * <p>It decides nothing and needs nothing that it stores, so it may be killed at any time. Every method is called on its loop.
 */
public final class Gateway {
    public static final String MAILBOX = "gateway";

    private final Loop loop;
    private final Transport transport;
    private final RandomGenerator random;
    private final Protocol protocol;
    private final Tuning tuning;
    private final Directory directory;
    private final Map<String, Attached> cells = new TreeMap<>();
    private long droppedMessages;
    private Session.Wired wired = Session.Wired.NONE;
    private HighWaterMarks marks;
    private DirectoryMemory memory;

    private record Attached(Cell cell, Map<String, Session> sessions) {}

    /**
     * @param random must differ at each start, since it makes the boot numbers that epochs are issued to
     * @param coordinators whom to ask for the directory at first
     */
    public Gateway(
            Loop loop, Transport transport, RandomGenerator random, List<String> coordinators, Protocol protocol) {
        this(loop, transport, random, coordinators, protocol, Tuning.DEFAULT);
    }

    /** For trying another tuning. */
    public Gateway(
            Loop loop,
            Transport transport,
            RandomGenerator random,
            List<String> coordinators,
            Protocol protocol,
            Tuning tuning) {
        this.tuning = tuning;
        this.loop = loop;
        this.transport = transport;
        this.random = random;
        this.protocol = protocol;
        marks = HighWaterMarks.inMemory(loop);
        memory = new DirectoryMemory(loop, transport, new byte[0], unkept -> {});
        this.directory = new Directory(loop, transport, random, coordinators, listing -> {
            memory.note(listing);
            follow(listing);
        });
    }

    /** Gives it the radio and secret of its own cell or of one that it backs up, before or after {@link #start}. */
    public void attach(String cell, GatewayRadio radio, CellSecret secret) {
        if (cells.containsKey(cell)) {
            throw new IllegalArgumentException("gateway " + transport.self() + " already has a radio for " + cell);
        }
        Cell attached = new Cell(
                cell, loop, random, radio, secret, air -> protocol.policies().create(loop, air, tuning));
        attached.watchStrain(this::spareStandbys);
        cells.put(cell, new Attached(attached, new TreeMap<>()));
        follow(directory.current());
    }

    /** Before {@link #start}. */
    public void host(Session.Wired equipment) {
        wired = equipment;
    }

    /** Gives it a place for its {@link HighWaterMarks}, and what that holds, before {@link #start}. */
    public void keepMarks(byte[] stored, Consumer<byte[]> disk) {
        marks = new HighWaterMarks(loop, stored, disk);
    }

    /** After {@link #keepMarks}, if its secrets may have outlived its marks. */
    public void assumeAPast() {
        marks.assumeAPast();
    }

    /** As {@link #keepMarks}, for its {@link DirectoryMemory}. */
    public void keepDirectory(byte[] stored, Consumer<byte[]> disk) {
        memory = new DirectoryMemory(loop, transport, stored, disk);
    }

    /** After {@link #keepDirectory}, for how far it has seen a lone coordinator's log come. */
    public void keepWork(byte[] stored, Consumer<byte[]> disk) {
        memory.keepWork(stored, disk);
    }

    public void start() {
        memory.actOnIt();
        transport.listen(Directory.MAILBOX, loop, this::receiveDirectory);
        transport.listen(MAILBOX, loop, this::receiveFromShard);
        directory.keepAsking();
    }

    /** Messages that were malformed, or not from a coordinator. */
    public long droppedMessages() {
        return droppedMessages;
    }

    /** Frames that were forged, repeated, malformed or from a stranger. */
    public long droppedFrames() {
        return cells.values().stream()
                .mapToLong(attached -> attached.cell().droppedFrames())
                .sum();
    }

    private void spareStandbys() {
        boolean isStrained = false;
        for (Attached attached : cells.values()) {
            isStrained |= attached.cell().epoch() != 0 && attached.cell().strain() > 0;
        }
        for (Attached attached : cells.values()) {
            attached.cell().spare(isStrained);
        }
    }

    private void receiveDirectory(String from, byte[] bytes) {
        try {
            if (directory.isCoordinator(from)) {
                GatewayDirectory answer = GatewayDirectory.parseFrom(bytes);
                if (answer.getWorkCount() > 0) {
                    memory.witness(from, answer.getWorkList());
                    return;
                }
                directory.receive(from, answer);
                memory.confirm(answer);
                memory.heedTheCatalog(answer.getCatalogVersion());
            } else {
                droppedMessages++;
            }
        } catch (InvalidProtocolBufferException e) {
            droppedMessages++;
        }
    }

    private void receiveFromShard(String from, byte[] bytes) {
        try {
            ToGateway message = ToGateway.parseFrom(bytes);
            Attached attached = cells.get(message.getCell());
            Session session = attached == null ? null : attached.sessions().get(message.getBuilding());
            if (attached != null && session != null && directory.isCoordinator(from)) {
                int epoch = attached.cell().epoch();
                session.receive(from, message);
                // The cell's other shards go by its epoch.
                if (attached.cell().epoch() != epoch) {
                    attached.sessions().values().forEach(Session::wake);
                }
            } else {
                droppedMessages++;
            }
        } catch (InvalidProtocolBufferException e) {
            droppedMessages++;
        }
    }

    private void follow(GatewayDirectory listing) {
        cells.forEach((name, attached) -> {
            GatewayDirectory.Cell listed = listing.getCellsList().stream()
                    .filter(cell -> cell.getSpec().getGateway().equals(name))
                    .findFirst()
                    .orElse(GatewayDirectory.Cell.getDefaultInstance());
            attached.cell().setKeeper(listed.getSpec().getKeeper());
            keepSessions(attached, listed.getBuildingsList(), listing.getShardsList());
        });
    }

    private void keepSessions(Attached attached, List<String> buildings, List<ShardMembers> shards) {
        for (Session session : List.copyOf(attached.sessions().values())) {
            if (!buildings.contains(session.building())) {
                attached.sessions().remove(session.building());
                session.end();
            }
        }
        for (ShardMembers shard : shards) {
            if (buildings.contains(shard.getBuilding())) {
                attached.sessions()
                        .computeIfAbsent(
                                shard.getBuilding(),
                                building -> new Session(building, attached.cell(), wired, loop, transport, marks))
                        .setMembers(shard.getMembersList());
            }
        }
        attached.sessions().values().forEach(session -> session.setSharesItsCell(buildings.size() > 1));
    }
}
