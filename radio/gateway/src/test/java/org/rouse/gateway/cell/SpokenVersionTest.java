package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.wire.GatewayLink.PREVIOUS_VERSION;
import static org.rouse.wire.GatewayLink.VERSION;

import org.junit.jupiter.api.Test;

class SpokenVersionTest {
    private final SpokenVersion spoken = new SpokenVersion();

    @Test
    void aBackupThatLastHeardOldFirmwareBelievesARosterWithNew() {
        spoken.heard = PREVIOUS_VERSION;
        spoken.enrolled(VERSION);
        spoken.remembered(PREVIOUS_VERSION);

        assertThat(spoken.next(false)).isEqualTo(VERSION);
    }

    @Test
    void whatItRemembersCountsWhereTheRosterDoesNotKnow() {
        spoken.enrolled(0);
        spoken.remembered(PREVIOUS_VERSION);

        assertThat(spoken.next(false)).isEqualTo(PREVIOUS_VERSION);
    }
}
