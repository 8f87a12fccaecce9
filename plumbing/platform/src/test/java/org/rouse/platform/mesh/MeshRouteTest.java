package org.rouse.platform.mesh;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class MeshRouteTest {
    private final MeshRoute route = new MeshRoute("coordinator-2", new Deafness());

    @Test
    void aLateMessageOfAnEarlierLifeIsDropped() {
        assertThat(accepts(1, 0)).isTrue();
        assertThat(accepts(2, 10)).isTrue();
        assertThat(accepts(1, 20)).isFalse();
    }

    @Test
    void aLateMessageOfALifeThatWasNeverHeardDoesNotShutOutThePresentOneForLong() {
        assertThat(accepts(3, 0)).isTrue();
        assertThat(accepts(2, 10)).isTrue();
        assertThat(accepts(3, 400)).isTrue();
    }

    @Test
    void aRouteIsInDoubtOnlyFromWhenItsEchoLastMovedOn() {
        route.stamp(new byte[0], 1, 1_000_000);
        route.stamp(new byte[0], 1, 2_000_000);
        hearEcho(1_000, 4_000);
        route.stamp(new byte[0], 1, 4_000_000);

        hearEcho(2_000, 5_000);
        assertThat(route.unansweredUs(5_000_000)).isZero();

        hearEcho(2_000, 6_000);
        assertThat(route.unansweredUs(6_000_000)).isEqualTo(1_000_000);
    }

    @Test
    void aMessageThatWaitedForItsThreadDoesNotLengthenTheRoundTrip() {
        route.accept(new Stamp(1, 0, 3_000_000, 0, null, 0), null, 3_001_000);
        route.accept(new Stamp(1, 0, 500_000, 0, null, 0), null, 3_002_000);

        assertThat(echoPlusItsWaitUs(3_010_000)).isEqualTo(3_009_000);
    }

    @Test
    void aNewLifeIsEchoedThoughItsClockIsBehind() {
        route.accept(new Stamp(1, 0, 3_000_000, 0, null, 0), null, 3_001_000);
        route.accept(new Stamp(2, 0, 500_000, 0, null, 0), null, 3_002_000);

        assertThat(echoPlusItsWaitUs(3_010_000)).isEqualTo(508_000);
    }

    private long echoPlusItsWaitUs(long nowUs) {
        byte[] beat = route.stampBeat(
                        heldUs ->
                                ByteBuffer.allocate(Long.BYTES).putLong(heldUs).array(),
                        1,
                        nowUs)
                .bytes();
        return requireNonNull(Stamp.read(beat)).echoUs() + ByteBuffer.wrap(beat).getLong();
    }

    private void hearEcho(long ofMs, long atMs) {
        route.accept(new Stamp(1, 0, 0, ofMs * 1_000, null, 0), null, atMs * 1_000);
    }

    private boolean accepts(int life, long atMs) {
        return route.accept(new Stamp(life, 0, 0, 0, null, 0), null, atMs * 1_000);
    }
}
