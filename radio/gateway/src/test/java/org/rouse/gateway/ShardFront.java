package org.rouse.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.gateway.shards.Directory;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardBatch;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;

/** The session side of three coordinators, one of which leads a {@link ToyShard}. */
final class ShardFront {
    static final List<String> MEMBERS = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    static final String BUILDING = "b1";
    static final String CELL = "b1/gw";

    String leader = "coordinator-2";
    String serving = CELL;
    long term = 1;
    int rosters;
    boolean losesNextBatch;
    /** For each batch, how far behind the leader's clock its echo was on arrival. */
    final List<Long> echoLagsUs = new ArrayList<>();

    int strain;

    private final Loop loop;
    private final Wires wires;
    private final ToyShard shard;
    private final Map<Long, Integer> epochs = new HashMap<>();
    private final List<ShardItem> outgoing = new ArrayList<>();
    private long session;
    private long batches;
    private long openedUs;

    ShardFront(Loop loop, Wires wires, ToyShard shard) {
        this.loop = loop;
        this.wires = wires;
        this.shard = shard;
        byte[] directory = GatewayDirectory.newBuilder()
                .setVersion(1)
                .addCells(GatewayDirectory.Cell.newBuilder()
                        .setSpec(CellSpec.newBuilder().setGateway(CELL).setKeeper(BUILDING))
                        .addBuildings(BUILDING))
                .addShards(ShardMembers.newBuilder().setBuilding(BUILDING).addAllMembers(MEMBERS))
                .addAllCoordinators(MEMBERS)
                .build()
                .toByteArray();
        for (String member : MEMBERS) {
            var node = wires.node(member);
            node.listen(Directory.MAILBOX, loop, (from, ask) -> node.send(from, Directory.MAILBOX, directory));
            node.listen("cells/" + BUILDING, loop, (from, bytes) -> receive(member, from, bytes));
        }
    }

    /** Cuts the leader off, and lets another member lead. */
    void failOver(String next) {
        wires.cut.add(leader);
        leader = next;
        term++;
        session = 0;
    }

    void passCellTo(String gateway) {
        serving = gateway;
        session = 0;
    }

    void send(ShardItem item) {
        outgoing.add(item);
        if (outgoing.size() == 1) {
            loop.execute(this::flush);
        }
    }

    private void flush() {
        if (session != 0) {
            ShardBatch.Builder batch = ShardBatch.newBuilder()
                    .setSession(session)
                    .setBatch(++batches)
                    .setStampUs(leaderUs())
                    .addAllItems(outgoing);
            if (losesNextBatch && !outgoing.isEmpty()) {
                losesNextBatch = false;
            } else {
                reply(leader, serving, ToGateway.newBuilder().setBatch(batch));
            }
        }
        outgoing.clear();
    }

    private void receive(String member, String from, byte[] bytes) {
        FromGateway message;
        try {
            message = FromGateway.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
        if (!member.equals(leader)) {
            reply(member, from, ToGateway.newBuilder().setRedirect(leader));
        } else if (!from.equals(serving)) {
            reply(member, from, ToGateway.newBuilder().setStandby(true));
        } else if (session != 0 && message.getSession() == session) {
            strain = message.getStrain();
            echoLagsUs.add(leaderUs() - message.getLeaderUs());
            message.getItemsList().forEach(shard::receive);
            if (message.getItemsCount() == 0 || loop.nowUs() - openedUs > 200_000) {
                openedUs = loop.nowUs();
                flush();
            }
        } else if (session == 0 || loop.nowUs() - openedUs > 50_000) {
            open(message.getBoot());
        }
    }

    private void open(long boot) {
        session = ++rosters;
        batches = 0;
        openedUs = loop.nowUs();
        outgoing.clear();
        epochs.putIfAbsent(boot, epochs.size() + 1);
        Roster.Builder roster = Roster.newBuilder()
                .setSession(session)
                .setStampUs(leaderUs())
                .setBoot(boot)
                .setEpoch(epochs.getOrDefault(boot, 0))
                .addAllMembers(shard.members());
        reply(leader, serving, ToGateway.newBuilder().setRoster(roster));
        shard.sendAgain();
    }

    /** Each leader's clock is an hour behind the last one's. */
    private long leaderUs() {
        return loop.nowUs() - term * 3_600_000_000L;
    }

    private void reply(String member, String gateway, ToGateway.Builder message) {
        message.setCell(CELL).setBuilding(BUILDING).setTerm(term);
        wires.node(member).send(gateway, Gateway.MAILBOX, message.build().toByteArray());
    }
}
