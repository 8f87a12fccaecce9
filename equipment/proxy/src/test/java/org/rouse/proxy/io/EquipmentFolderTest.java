package org.rouse.proxy.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.VirtualClock;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EquipmentFolderTest {
    private final VirtualClock loop = new VirtualClock(0);

    @Test
    void aSlowDiskIsWaitedForOnceAndWhatItOpensLateIsUsed(@TempDir Path folder) {
        List<Runnable> waiting = new ArrayList<>();
        EquipmentFolder disk = new EquipmentFolder(folder, loop, waiting::add, Assertions::fail);
        DeviceSpec fan = DeviceSpec.newBuilder().setAddress(7).build();
        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> disk.open(fan, 1)).hasMessageContaining("does not answer");
        }
        assertThat(waiting).hasSize(1);

        assertThat(disk.isReady(fan, 1)).isFalse();
        waiting.get(0).run();
        assertThat(disk.isReady(fan, 1)).isTrue();
        assertThat(disk.open(fan, 1).readOutputs().getByPointMap()).isEmpty();
    }

    @Test
    void outputsThatNameTheirPlacesOutlastAnEdit(@TempDir Path folder) {
        EquipmentFolder disk = new EquipmentFolder(folder, loop, Runnable::run, Assertions::fail);
        DeviceSpec fan = DeviceSpec.newBuilder().setAddress(7).build();
        disk.open(fan, 1)
                .writeOutputs(
                        WrittenOutputs.newBuilder()
                                .putByPoint(
                                        "speed",
                                        WrittenOutputs.Output.newBuilder()
                                                .setPlace(5)
                                                .build())
                                .putByPoint("run", WrittenOutputs.Output.getDefaultInstance())
                                .build(),
                        () -> {});

        assertThat(disk.open(fan, 1).readOutputs().getByPointMap()).containsOnlyKeys("speed", "run");
        assertThat(disk.open(fan, 2).readOutputs().getByPointMap()).containsOnlyKeys("speed");
    }
}
