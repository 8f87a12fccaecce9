package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.platform.VirtualClock;

class FrameQuotaTest {
    private final VirtualClock clock = new VirtualClock(0);
    private boolean behind = true;
    private final FrameQuota ration = new FrameQuota(clock, () -> behind, () -> behind);

    @Test
    void aGatewayThatKeepsUpOpensEveryFrame() {
        behind = false;

        assertThat(openedOfFifty(peer())).isEqualTo(50);
    }

    @Test
    void aGatewayThatIsBehindOpensOneUnaskedFrameInEachTurn() {
        assertThat(openedOfFifty(peer()) + openedOfFifty(peer())).isEqualTo(1);

        clock.advance(1);
        assertThat(openedOfFifty(peer())).isEqualTo(1);
    }

    @Test
    void unaskedFramesDoNotUseUpTheRationOfAVoterOrOfASafetyRulesDevice() {
        Peer detector = peer();
        detector.ofSafetyRule = true;
        Peer voter = peer();
        voter.parts.add(new Part(0, 1, Part.Stage.ASKING, 0));
        openedOfFifty(peer());

        assertThat(openedOfFifty(detector)).isEqualTo(2);
        assertThat(openedOfFifty(voter)).isEqualTo(2);
    }

    @Test
    void aDeviceThatNeverSpeaksFirstInATurnIsStillHeardEveryFewSeconds() {
        Peer locked = peer();
        int opened = 0;
        for (int second = 0; second < 12; second++) {
            openedOfFifty(peer());
            opened += ration.allows(locked) ? 1 : 0;
            clock.advance(1_000_000);
        }

        assertThat(opened).isEqualTo(3);
    }

    private long openedOfFifty(Peer peer) {
        return IntStream.range(0, 50).filter(frame -> ration.allows(peer)).count();
    }

    private static Peer peer() {
        return new Peer(DeviceSpec.getDefaultInstance(), new PathEstimate(new PathEstimate.Usual(), new RadioTiming()));
    }
}
