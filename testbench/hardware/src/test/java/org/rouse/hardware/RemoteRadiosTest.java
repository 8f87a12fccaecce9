package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.hardware.ProbedCell.SECOND_US;
import static org.rouse.hardware.ProbedCell.frame;
import static org.rouse.hardware.ProbedCell.id;
import static org.rouse.hardware.ProbedCell.stimulus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.hardware.datagram.CellHub;
import org.rouse.hardware.datagram.RemoteDevice;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.tether.Bundler;
import org.rouse.tether.Datagram;
import org.rouse.tether.DatagramCodec;
import org.rouse.tether.DatagramSink;
import org.rouse.tether.RemoteRadio;
import org.rouse.wire.WakeAddress;

class RemoteRadiosTest {
    private static final long SOCKET_US = 100;

    private final DeviceSetup lone = ProbedCell.setup(0, new Link(2, 0), ProbedCell.RARELY_US, true);
    private final ProbedCell rig = new ProbedCell(1, Settings.Radio.DEFAULT, List.of(lone), "d0");
    private final CellHub hub = new CellHub(rig.clock);
    private final Ear ear = new Ear(rig.clock);
    private final List<byte[]> carried = new ArrayList<>();
    private final List<byte[]> toldToRadio = new ArrayList<>();
    private final RemoteRadio radio = new RemoteRadio(rig.clock, "gw", "backup", toHub(this::toRadio));
    private final RemoteDevice device =
            new RemoteDevice(rig.clock, "gw", lone, FrameFormat.QUEUE, rig.bench, toHub(this::toDevice));
    private DatagramSink toLoneDevice = device::receive;

    RemoteRadiosTest() {
        hub.host(rig.cell, List.of("gw", "backup"));
        radio.listen(ear);
        device.devices().powerOn();
        rig.clock.advance(SECOND_US);
    }

    @Test
    void aRemoteGatewayWakesALoneDeviceAndTheyExchangeFramesAtTheModelsPace() {
        rig.probe(0).onCall = board -> {
            board.listen();
            board.send(frame(23));
        };
        long startUs = rig.clock.nowUs();
        radio.wake(1, List.of(new WakeAddress.Device(id(0)), new WakeAddress.Group(3), WakeAddress.CELL));
        rig.clock.advance(100_000);
        radio.send(2, frame(106), List.of(id(0)));
        rig.clock.advance(100_000);

        assertThat(ear.frames).containsExactly(startUs + 18_000 + 2_000 + 2 * 2_900 + 4 * SOCKET_US);
        assertThat(ear.hops).containsExactly(2);
        assertThat(ear.left).hasSize(2);
        assertThat(rig.probe(0).left).hasSize(1);
        assertThat(rig.probe(0).frames).containsExactly(startUs + 100_000 + 2 * 5_556 + 2 * SOCKET_US);
        assertThat(hub.dropped()).isZero();
        assertThat(radio.payloadLimitBytes()).isEqualTo(106);
    }

    @Test
    void aRadioThatStopsAnsweringIsGoneUntilItAnswersAgain() {
        List<byte[]> greetings = new ArrayList<>();
        RemoteRadio unanswered = new RemoteRadio(rig.clock, "gw", "gw", greetings::add);
        unanswered.listen(new Ear(rig.clock));
        rig.clock.advance(2 * SECOND_US);
        assertThat(unanswered.isPresent()).isTrue();
        rig.clock.advance(2 * SECOND_US);
        assertThat(unanswered.isPresent()).isFalse();
        assertThat(radio.isPresent()).isTrue();

        hub.receive(greetings.get(greetings.size() - 1), unanswered::receive);
        rig.clock.advance(100_000);
        assertThat(unanswered.isPresent()).isTrue();
    }

    @Test
    void aMutedRadioPassesNoFramesAndStaysPresent() {
        rig.probe(0).onCall = board -> board.send(frame(1));
        radio.setMuted(true);
        rig.clock.advance(5 * SECOND_US);
        radio.wake(1, List.of(WakeAddress.CELL));
        rig.clock.advance(100_000);
        assertThat(rig.probe(0).left).hasSize(1);
        assertThat(ear.frames).isEmpty();
        assertThat(radio.isPresent()).isTrue();

        radio.setMuted(false);
        radio.wake(2, List.of(WakeAddress.CELL));
        rig.clock.advance(100_000);
        assertThat(ear.frames).hasSize(1);
    }

    @Test
    void aFrameThatWaitedOutAGatewaysPauseIsDroppedAndLaterOnesAreNot() {
        rig.probe(0).onCall = board -> board.send(frame(1));
        radio.wake(1, List.of(WakeAddress.CELL));
        rig.clock.advance(100_000);
        assertThat(ear.frames).hasSize(1);
        byte[] arrived = toldToRadio.stream()
                .filter(bytes -> DatagramCodec.decode(bytes).orElseThrow().body() instanceof Datagram.Arrived)
                .findFirst()
                .orElseThrow();

        rig.clock.advance(12 * SECOND_US);
        radio.receive(arrived);
        assertThat(ear.frames).hasSize(1);

        radio.wake(2, List.of(WakeAddress.CELL));
        rig.clock.advance(100_000);
        assertThat(ear.frames).hasSize(2);
    }

    @Test
    void aFrameThatWaitedOutItsDriversPauseIsDroppedAndLaterOnesAreNot() {
        RemoteRadio served = new RemoteRadio(rig.clock, "gw", "backup", greeting -> {});
        Ear its = new Ear(rig.clock);
        served.listen(its);
        rig.probe(0).onCall = board -> board.send(frame(1));
        rig.clock.advance(10 * SECOND_US);

        for (int frames = 0; frames < 2; frames++) {
            toldToRadio.clear();
            radio.wake(frames, List.of(WakeAddress.CELL));
            rig.clock.advance(200_000);
            toldToRadio.forEach(served::receive);
            assertThat(its.frames).hasSize(frames);
        }
        assertThat(ear.frames).hasSize(2);
        assertThat(served.mayHaveWaitedMs()).isBetween(100, 200);
    }

    @Test
    void aDriverThatKnowsOnlyThePlainGreetingServesAGatewayWithFramesOfTheFirstKind() {
        List<byte[]> told = new ArrayList<>();
        int kind = 1 + 2 * Long.BYTES;
        RemoteRadio served = new RemoteRadio(rig.clock, "gw", "gw", bytes -> {
            if (bytes[kind] <= 8) {
                hub.receive(bytes, told::add);
            }
        });
        Ear its = new Ear(rig.clock);
        served.listen(its);
        rig.probe(0).onCall = board -> board.send(frame(1));
        served.wake(1, List.of(WakeAddress.CELL));
        rig.clock.advance(100_000);

        assertThat(told).allMatch(bytes -> bytes[kind] <= 8).allMatch(served::receive);
        assertThat(its.frames).hasSize(1);
    }

    @Test
    void aDriverThatDatedFramesCanBeReplacedByOneThatKnowsOnlyThePlainGreeting() {
        List<byte[]> greetings = new ArrayList<>();
        RemoteRadio served = new RemoteRadio(rig.clock, "gw", "gw", greetings::add);
        served.listen(new Ear(rig.clock));
        rig.probe(0).onCall = board -> board.send(frame(1));
        served.wake(1, List.of(WakeAddress.CELL));
        List.copyOf(greetings).forEach(bytes -> hub.receive(bytes, served::receive));
        rig.clock.advance(100_000);
        greetings.clear();
        rig.clock.advance(SECOND_US);
        int kind = 1 + 2 * Long.BYTES;
        assertThat(greetings).isNotEmpty().noneMatch(bytes -> bytes[kind] <= 8);

        rig.clock.advance(4 * SECOND_US);

        assertThat(greetings).anyMatch(bytes -> bytes[kind] <= 8);
    }

    @Test
    void aContendedCellTellsItsPayloadLimitAndTakesNoLargerFrame() {
        ProbedCell contended = new ProbedCell(Settings.Radio.DEFAULT.contended(0), new Link(1, 0));
        hub.host(contended.cell, List.of("backup"));
        rig.clock.advance(SECOND_US);
        long droppedBefore = hub.dropped();
        radio.send(1, frame(97), List.of(id(0)));
        radio.send(2, frame(98), List.of(id(0)));
        rig.clock.advance(SOCKET_US);

        assertThat(radio.payloadLimitBytes()).isEqualTo(97);
        assertThat(hub.dropped() - droppedBefore).isEqualTo(1);
    }

    @Test
    void aLoneDeviceWhoseReportIsLostDoesNotWaitForEver() {
        toLoneDevice = lost -> {};
        rig.probe(0).onSample = board -> board.send(frame(1));
        device.devices().stimulate(stimulus(1, 0, "d0", "ppm", 1));
        rig.clock.advance(SECOND_US);
        assertThat(rig.probe(0).dropped).hasSize(1);
    }

    @Test
    void aLoneDeviceHearsAHubThatAnswersInBundles() {
        toLoneDevice = new Bundler(rig.clock, device::receive);
        rig.probe(0).onCall = board -> board.send(frame(1));
        radio.wake(1, List.of(WakeAddress.CELL));
        rig.clock.advance(100_000);

        assertThat(ear.frames).hasSize(1);
        assertThat(rig.probe(0).left).hasSize(1);
    }

    @Test
    void cutDatagramsAndStrangersAreCountedAndMangledOnesNeverThrow() {
        radio.wake(1, List.of(WakeAddress.CELL));
        radio.send(2, frame(10), List.of(id(0)));
        rig.clock.advance(100_000);
        List<byte[]> samples = List.copyOf(carried);
        new RemoteRadio(rig.clock, "gw", "stranger", toHub(bytes -> {})).wake(1, List.of(WakeAddress.CELL));
        rig.clock.advance(SOCKET_US);
        samples.forEach(bytes -> hub.receive(Arrays.copyOf(bytes, bytes.length - 1), unused -> {}));
        assertThat(hub.dropped()).isEqualTo(samples.size() + 1);

        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 20_000; i++) {
            byte[] bytes = samples.get(i % samples.size()).clone();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            hub.receive(bytes, unused -> {});
            radio.receive(bytes);
            device.receive(bytes);
            rig.clock.advance(1_000);
        }
        assertThat(hub.dropped()).isGreaterThan(10_000);
    }

    private DatagramSink toHub(DatagramSink back) {
        return bytes -> {
            carried.add(bytes);
            rig.clock.after(
                    SOCKET_US, () -> hub.receive(bytes, reply -> rig.clock.after(SOCKET_US, () -> back.send(reply))));
        };
    }

    private void toRadio(byte[] bytes) {
        toldToRadio.add(bytes);
        radio.receive(bytes);
    }

    private void toDevice(byte[] bytes) {
        toLoneDevice.send(bytes);
    }
}
