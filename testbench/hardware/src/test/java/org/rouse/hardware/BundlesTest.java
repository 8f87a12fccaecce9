package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;
import org.rouse.tether.Bundler;
import org.rouse.tether.RemoteRadio;
import org.rouse.tether.RemoteRadios;
import org.rouse.wire.WakeAddress;

class BundlesTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final List<byte[]> sent = new ArrayList<>();
    private final List<byte[]> unpacked = new ArrayList<>();
    private final Bundler bundler = new Bundler(clock, sent::add);

    @Test
    void datagramsOfAnySizeArriveWholeAndInOrder() {
        List<byte[]> datagrams = Stream.of(30, 40, 1_397, 20, 1_398, 9_000, 700, 700)
                .map(BundlesTest::datagram)
                .toList();
        datagrams.forEach(bundler::send);
        clock.advance(0);
        sent.forEach(bytes -> Bundler.unpack(bytes, unpacked::add));

        assertThat(unpacked).containsExactlyElementsOf(datagrams);
        assertThat(sent).hasSize(datagrams.size() - 1);
    }

    @Test
    void aBundleThatIsCutShortGivesOnlyItsWholeDatagrams() {
        bundler.send(datagram(30));
        bundler.send(datagram(40));
        clock.advance(0);
        Bundler.unpack(Arrays.copyOf(sent.get(0), 50), unpacked::add);

        assertThat(unpacked).containsExactly(datagram(30));
    }

    @Test
    void aDriverIsSentBundlesOnlyWhileItSendsThem() {
        RemoteRadios radios = new RemoteRadios(clock, sent::add);
        RemoteRadio radio = radios.add("gw", "gw");
        radio.wake(1, List.of(WakeAddress.CELL));
        radios.receive(new byte[] {0});
        radio.wake(2, List.of(WakeAddress.CELL));
        clock.advance(0);
        radios.receive(datagram(30));
        radio.wake(3, List.of(WakeAddress.CELL));

        assertThat(sent).extracting(Bundler::isBundle).containsExactly(false, true, false);
    }

    private static byte[] datagram(int bytes) {
        byte[] datagram = new byte[bytes];
        Arrays.fill(datagram, (byte) (bytes | 1));
        return datagram;
    }
}
