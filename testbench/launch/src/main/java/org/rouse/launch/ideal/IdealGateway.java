package org.rouse.launch.ideal;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.shards.Directory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.ShardMembers;
import org.rouse.messages.proto.ToGateway;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.scenario.Stimulus;
import org.rouse.shard.cells.Cells;
import org.rouse.simulation.capacity.IdealCell;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;

/**
 * A gateway with an {@link IdealCell} in place of its radio. It backs up no other cell. A stimulus counts as served when the next commit
 * reaches a device in its room. All but the constructor runs on its loop.
 */
final class IdealGateway {
    final Loop loop;

    private final Transport transport;
    private final IntConsumer served;
    private final SplittableRandom random = Threads.freshRandom();
    private final Map<String, List<Integer>> waitingByRoom = new HashMap<>();
    private @Nullable IdealCell cell;

    /** {@code served} is given the number of each stimulus that has had its commit. */
    IdealGateway(Loop loop, Transport transport, IntConsumer served) {
        this.loop = loop;
        this.transport = transport;
        this.served = served;
    }

    void start(List<String> coordinators) {
        Directory directory = new Directory(loop, transport, random, coordinators, this::follow);
        transport.listen(
                Directory.MAILBOX,
                loop,
                (from, bytes) -> directory.receive(from, parse(GatewayDirectory.parser(), bytes)));
        transport.listen(Cells.GATEWAY_MAILBOX, loop, (from, bytes) -> {
            ToGateway message = parse(ToGateway.parser(), bytes);
            if (cell != null && message.getCell().equals(transport.self())) {
                cell.receive(from, message);
            }
        });
        directory.keepAsking();
    }

    void reportFirstValues(SiteDevice device) {
        for (Point point : device.points()) {
            if (point.role() == Point.Role.SENSOR && point.initial() != null) {
                requireNonNull(cell).report(device.name(), point.name(), point.initial(), false);
            }
        }
    }

    void play(int number, Stimulus stimulus) {
        if (!stimulus.expects().isEmpty()) {
            waitingByRoom
                    .computeIfAbsent(roomOf(stimulus.device()), first -> new ArrayList<>(1))
                    .add(number);
        }
        requireNonNull(cell).report(stimulus.device(), stimulus.point(), stimulus.value(), true);
    }

    private void committed(String device) {
        List<Integer> waiting = waitingByRoom.remove(roomOf(device));
        if (waiting != null) {
            waiting.forEach(served::accept);
        }
    }

    private void follow(GatewayDirectory directory) {
        String self = transport.self();
        for (ShardMembers shard : directory.getShardsList()) {
            if (directory.getCellsList().stream()
                    .anyMatch(listed -> listed.getSpec().getGateway().equals(self)
                            && listed.getBuildings(0).equals(shard.getBuilding()))) {
                cell = cell != null
                        ? cell
                        : new IdealCell(shard.getBuilding(), loop, random, transport, this::committed);
                cell.setMembers(shard.getMembersList());
            }
        }
    }

    private static String roomOf(String device) {
        return device.substring(0, device.lastIndexOf('/'));
    }

    private static <M> M parse(Parser<M> parser, byte[] bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException failure) {
            throw new IllegalStateException("a coordinator sent what no gateway can read", failure);
        }
    }
}
