package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.bacnet.client.Discovery;
import org.rouse.bacnet.client.ListedController;
import org.rouse.bacnet.codec.NetworkAddress;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.platform.VirtualClock;
import org.rouse.simulation.equipment.SimulatedBacnet;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedController.Habits;
import org.rouse.simulation.equipment.SimulatedController.Support;
import org.rouse.simulation.equipment.SimulatedDrive;
import org.rouse.simulation.equipment.SimulatedObject;
import org.rouse.site.BacnetType;
import org.rouse.site.UdpAddress;

class DiscoveryTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final SimulatedBacnet network = new SimulatedBacnet(clock);

    @ParameterizedTest
    @CsvSource({"SERVES, true", "SERVES, false", "REJECTS, false", "IGNORES, true"})
    void aSmallControllerBehindARouterAndABbmdIsListedWholeAndWrittenNothing(Support readsMany, boolean segments) {
        SimulatedController controller =
                attach(1, 7, new Habits(readsMany, Support.SERVES, 0, 206, 206, segments, false, 0.1, 10_000));

        Discovery.Found found = discover();

        assertThat(found.gaps()).isEmpty();
        assertThat(found.controllers()).singleElement().satisfies(listed -> {
            assertThat(listed.address()).hasToString("1 on network 5 behind 10.0.0.9");
            assertThat(listed.objects())
                    .hasSize(300)
                    .allMatch(object -> object.name().equals("value " + object.instance())
                            && object.commandable() == (object.instance() < 10));
        });
        assertThat(controller.slotsWritten()).isEmpty();
    }

    @Test
    void aControllerThatHangsOrHasAnothersNumberIsReportedAndTheRestAreListed() {
        attach(1, 7, Habits.SOUND);
        attach(2, 7, Habits.SOUND);
        SimulatedController hanging = attach(3, 8, Habits.SOUND);
        clock.after(100_000, () -> hanging.ail(SimulatedDrive.Ailment.MUTE, true));

        Discovery.Found found = discover();

        assertThat(found.controllers()).map(ListedController::device).containsExactly(7);
        assertThat(found.gaps().toString()).contains("Controller 8 at 3 on network 5", "also has the number 7");
    }

    private SimulatedController attach(int mac, int device, Habits habits) {
        List<SimulatedObject> objects = IntStream.range(0, 300)
                .mapToObj(index -> new SimulatedObject("value " + index, BacnetType.ANALOG_VALUE, index, index < 10))
                .toList();
        SimulatedController controller = new SimulatedController(
                clock, new SplittableRandom(1), device, objects, habits, new SimulatedDrive.Observer() {});
        network.attach(
                new BacnetAddress(
                        new UdpAddress("10.0.0.9", UdpAddress.BACNET_PORT),
                        new NetworkAddress(5, ByteString.copyFrom(new byte[] {(byte) mac}))),
                controller);
        return controller;
    }

    private Discovery.Found discover() {
        CompletableFuture<Discovery.Found> found =
                Discovery.run(network.join("laptop", clock), clock, new SplittableRandom(1), List.of(), 3_000_000);
        clock.advance(120_000_000);
        assertThat(found).isDone();
        return found.join();
    }
}
