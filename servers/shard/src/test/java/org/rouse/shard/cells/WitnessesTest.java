package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rouse.shard.cells.Witnesses.Server;

class WitnessesTest {
    private static final Server THIEF = new Server("a/gw-1", 1);
    private static final Server OTHER = new Server("a/gw-2", 2);
    private static final Set<String> PAIR = Set.of(THIEF.gateway(), OTHER.gateway());

    private final Witnesses witnesses = new Witnesses();

    @Test
    void oneGatewayStopsOnlyTheCellsThatItSpeaksForHoweverOftenItBoots() {
        for (int device = 0; device < 50; device++) {
            Server boot = new Server(THIEF.gateway(), device);
            assertThat(witnesses.heard("a/d" + device, "a/gw-" + (1 + device % 2), PAIR, boot, 7))
                    .isFalse();
        }

        assertThat(witnesses.haltedCells()).containsOnlyKeys("a/gw-1", "a/gw-2");
    }

    @Test
    void aCellGoesOnOnceAnotherGatewayServesIt() {
        for (int device = 0; device < 3; device++) {
            witnesses.heard("a/d" + device, "a/gw-1", PAIR, THIEF, 7);
        }
        witnesses.servedBy("a/gw-1", THIEF, 8);
        assertThat(witnesses.haltedCells()).containsEntry("a/gw-1", 7L);

        witnesses.servedBy("a/gw-1", OTHER, 9);
        assertThat(witnesses.haltedCells()).isEmpty();
    }

    @Test
    void threeDevicesBehindTwoGatewaysStopTheBuilding() {
        assertThat(witnesses.heard("a/d1", "a/gw-1", Set.of("a/gw-1"), THIEF, 7))
                .isFalse();
        assertThat(witnesses.heard("a/d2", "a/gw-2", Set.of("a/gw-2"), OTHER, 7))
                .isFalse();
        assertThat(witnesses.haltedCells()).isEmpty();

        assertThat(witnesses.heard("a/d3", "a/gw-2", Set.of("a/gw-2"), OTHER, 7))
                .isTrue();
    }

    @Test
    void aThiefWhoAlsoMisleadsTheBackupOverTheRadioStillStopsOnlyItsCells() {
        witnesses.heard("a/d1", "a/gw-2", PAIR, THIEF, 7);
        witnesses.heard("a/d2", "a/gw-2", PAIR, THIEF, 7);

        assertThat(witnesses.heard("a/d3", "a/gw-1", PAIR, OTHER, 7)).isFalse();
        assertThat(witnesses.haltedCells()).containsOnlyKeys("a/gw-1", "a/gw-2");
    }
}
