package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.platform.mesh.Mesh;
import org.rouse.scenario.Wan;

class MeshTest {
    private static final String GATEWAY = "b1/gw";
    private static final String LEADER = "coordinator-1";
    private static final String RELAY = "coordinator-2";

    private final VirtualClock clock = new VirtualClock(0);
    private final SimulatedNetwork network = new SimulatedNetwork(clock, new SplittableRandom(1), Wan.flat());
    private final Transport gateway = start(GATEWAY);
    private final Transport leader = start(LEADER);
    private final Transport relay = start(RELAY);
    private final List<Integer> arrived = new ArrayList<>();
    private int sent;

    MeshTest() {
        leader.listen("count", clock, (from, bytes) -> {
            assertThat(from).isEqualTo(GATEWAY);
            arrived.add(ByteBuffer.wrap(bytes).getInt());
        });
        gateway.send(RELAY, "greeting", new byte[0]);
    }

    @Test
    void aDetourLosesMessagesButNeverReordersOrRepeatsThem() {
        leader.send(RELAY, "greeting", new byte[0]);
        network.cut(GATEWAY, LEADER, true);
        network.delay(RELAY, 40_000);
        count(200);
        assertThat(arrived).hasSizeGreaterThan(120);

        network.cut(GATEWAY, LEADER, false);
        count(200);
        assertThat(arrived).isSorted().doesNotHaveDuplicates().endsWith(sent);
    }

    @Test
    void aRelayThatTheReceiverHasNoDealingsWithIsNotBelieved() {
        relay.send(LEADER, "greeting", new byte[0]);
        network.cut(GATEWAY, LEADER, true);
        count(200);
        assertThat(arrived).isEmpty();
    }

    @Test
    void aGatewayProbesACoordinatorThatAnswersLateOnlyRarelyAndTakesNoDetour() {
        List<byte[]> detours = new ArrayList<>();
        SimulatedProcess process = new SimulatedProcess(clock, ProcessorCost.COORDINATOR);
        network.connect("coordinator-3", process).listen("relay", process, (from, bytes) -> detours.add(bytes));
        gateway.send("coordinator-3", "greeting", new byte[0]);
        clock.advance(2_000_000);
        network.delay(LEADER, 500_000);
        count(200);
        detours.clear();

        count(1_000);

        assertThat(detours).hasSizeLessThan(6);
    }

    @Test
    void aLinkIsTimedAndItsSilenceNoticed() {
        leader.send(RELAY, "greeting", new byte[0]);
        relay.send(LEADER, "greeting", new byte[0]);
        network.delay(RELAY, 80_000);
        clock.advance(2_000_000);
        assertThat(leader.delays(RELAY).roundTripUs()).isBetween(80_000L, 81_000L);

        network.isolate(RELAY, true);
        clock.advance(200_000);
        assertThat(leader.isSilent(RELAY)).isFalse();
        clock.advance(200_000);
        assertThat(leader.isSilent(RELAY)).isTrue();
    }

    @Test
    void beatsThatWaitedForAPausedNodeAreNoRoundTrips() {
        SimulatedProcess paused = new SimulatedProcess(clock, ProcessorCost.COORDINATOR);
        String node = "coordinator-3";
        Transport sleeper = Mesh.over(network.connect(node, paused), paused, 1);
        sleeper.listen("greeting", paused, (from, bytes) -> {});
        network.isolate(node, true);
        sleeper.send(LEADER, "greeting", new byte[0]);
        clock.advance(100_000);
        paused.setPaused(true);
        network.isolate(node, false);
        leader.send(node, "greeting", new byte[0]);
        clock.advance(3_000_000);
        paused.setPaused(false);
        for (int step = 0; step < 100; step++) {
            clock.advance(5_000);
            assertThat(leader.delays(node).roundTripUs()).isLessThan(10_000);
        }
        assertThat(leader.delays(node).roundTripUs()).isPositive();
    }

    private void count(int messages) {
        for (int message = 0; message < messages; message++) {
            gateway.send(
                    LEADER,
                    "count",
                    ByteBuffer.allocate(Integer.BYTES).putInt(++sent).array());
            clock.advance(10_000);
        }
    }

    private Transport start(String node) {
        SimulatedProcess process = new SimulatedProcess(clock, ProcessorCost.COORDINATOR);
        return Mesh.over(network.connect(node, process), process, 1);
    }
}
