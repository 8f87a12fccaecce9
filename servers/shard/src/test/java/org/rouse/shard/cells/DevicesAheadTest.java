package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rouse.shard.cells.DevicesAhead.Server;

class DevicesAheadTest {
    private static final Server THIEF = new Server("a/gw-1", 1);
    private static final Server OTHER = new Server("a/gw-2", 2);
    private static final Set<String> PAIR = Set.of(THIEF.gateway(), OTHER.gateway());

    private final DevicesAhead devicesAhead = new DevicesAhead();

    @Test
    void oneGatewayStopsOnlyTheCellsThatItSpeaksForHoweverOftenItBoots() {
        for (int device = 0; device < 50; device++) {
            Server boot = new Server(THIEF.gateway(), device);
            assertThat(devicesAhead.heard("a/d" + device, "a/gw-" + (1 + device % 2), PAIR, boot, 7))
                    .isFalse();
        }

        assertThat(devicesAhead.haltedCells()).containsOnlyKeys("a/gw-1", "a/gw-2");
    }

    @Test
    void aCellGoesOnOnceAnotherGatewayServesIt() {
        for (int device = 0; device < 3; device++) {
            devicesAhead.heard("a/d" + device, "a/gw-1", PAIR, THIEF, 7);
        }
        devicesAhead.servedBy("a/gw-1", THIEF, 8);
        assertThat(devicesAhead.haltedCells()).containsEntry("a/gw-1", 7L);

        devicesAhead.servedBy("a/gw-1", OTHER, 9);
        assertThat(devicesAhead.haltedCells()).isEmpty();
    }

    @Test
    void threeDevicesBehindTwoGatewaysStopTheBuilding() {
        assertThat(devicesAhead.heard("a/d1", "a/gw-1", Set.of("a/gw-1"), THIEF, 7))
                .isFalse();
        assertThat(devicesAhead.heard("a/d2", "a/gw-2", Set.of("a/gw-2"), OTHER, 7))
                .isFalse();
        assertThat(devicesAhead.haltedCells()).isEmpty();

        assertThat(devicesAhead.heard("a/d3", "a/gw-2", Set.of("a/gw-2"), OTHER, 7))
                .isTrue();
    }

    @Test
    void aThiefWhoAlsoMisleadsTheBackupOverTheRadioStillStopsOnlyItsCells() {
        devicesAhead.heard("a/d1", "a/gw-2", PAIR, THIEF, 7);
        devicesAhead.heard("a/d2", "a/gw-2", PAIR, THIEF, 7);

        assertThat(devicesAhead.heard("a/d3", "a/gw-1", PAIR, OTHER, 7)).isFalse();
        assertThat(devicesAhead.haltedCells()).containsOnlyKeys("a/gw-1", "a/gw-2");
    }
}
