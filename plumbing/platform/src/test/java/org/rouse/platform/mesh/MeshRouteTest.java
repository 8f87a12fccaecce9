package org.rouse.platform.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MeshRouteTest {
    private final MeshRoute route = new MeshRoute("coordinator-2");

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

    private boolean accepts(int life, long atMs) {
        return route.accept(new Stamp(life, 0, 0, 0, null, 0), null, atMs * 1_000);
    }
}
