package org.rouse.platform.mesh;

import static org.assertj.core.api.Assertions.assertThat;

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

    private void hearEcho(long ofMs, long atMs) {
        route.accept(new Stamp(1, 0, 0, ofMs * 1_000, null, 0), null, atMs * 1_000);
    }

    private boolean accepts(int life, long atMs) {
        return route.accept(new Stamp(life, 0, 0, 0, null, 0), null, atMs * 1_000);
    }
}
