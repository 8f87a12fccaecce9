package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.wire.GatewayLink;

class CellVersionsTest {
    private static final int NOW = GatewayLink.VERSION;
    private static final int TOO_OLD = GatewayLink.PREVIOUS_VERSION - 1;

    private final CellVersions versions = new CellVersions();

    @Test
    void devicesOfAnotherProtocolAreOneAlarmUntilTheLastHasNewFirmware() {
        versions.deviceSpeaks(1, TOO_OLD, 10);
        versions.deviceSpeaks(2, TOO_OLD, 20);
        assertThat(status().getAlarmsList()).singleElement().satisfies(alarm -> {
            assertThat(alarm.getText())
                    .startsWith("b/fan speaks version " + TOO_OLD)
                    .endsWith("so do 1 more");
            assertThat(alarm.getSinceUs()).isEqualTo(10);
        });

        versions.deviceSpeaks(1, NOW, 30);
        assertThat(status().getRadioVersionsMap()).isEqualTo(Map.of(TOO_OLD, 1, NOW, 1));
        assertThat(status().getAlarms(0).getText()).startsWith("b/lamp");

        versions.deviceSpeaks(2, GatewayLink.PREVIOUS_VERSION, 40);
        assertThat(status().getAlarmsList()).isEmpty();
    }

    private ShardStatus status() {
        ShardStatus.Builder status = ShardStatus.newBuilder();
        versions.describe(status, Map.of(1, named("b/fan"), 2, named("b/lamp")));
        return status.build();
    }

    private static DeviceSpec named(String name) {
        return DeviceSpec.newBuilder().setName(name).setCell("b/gw").build();
    }
}
