package org.rouse.coordinator.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.disk.simulated.SimulatedDisk;

class GatewayServiceTest {
    @Test
    void aGatewayThatAsksWhileTheNodeIsBeingBuiltIsToldThatItKnowsNothing() {
        List<byte[]> answers = new ArrayList<>();
        List<Transport.Receiver> receivers = new ArrayList<>();
        Transport transport = new Transport() {
            @Override
            public String self() {
                return "coordinator-1";
            }

            @Override
            public void send(String node, String mailbox, byte[] message) {
                answers.add(message);
            }

            @Override
            public void listen(String mailbox, Loop loop, Receiver receiver) {
                receivers.add(receiver);
            }
        };
        VirtualClock clock = new VirtualClock(0);
        SimulatedDisk disk = new SimulatedDisk(clock, new SplittableRandom(1));
        DiskPast past = new DiskPast(disk, clock, building -> {});
        var unused = new GatewayService(
                clock,
                new GuardedTransport(transport, node -> false),
                new Testimony(),
                past,
                new WorkReports(disk, clock, past),
                () -> {
                    throw new AssertionError("the rest of the node does not exist yet");
                },
                () -> {
                    throw new AssertionError("nor do its groups");
                });

        receivers
                .get(receivers.size() - 1)
                .receive(
                        "b1/gw",
                        AskDirectory.newBuilder().setWantsAnswer(true).build().toByteArray());

        assertThat(answers).hasSize(1).allMatch(answer -> answer.length == 0);
    }
}
