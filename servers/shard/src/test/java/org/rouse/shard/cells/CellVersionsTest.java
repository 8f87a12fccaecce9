package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.ShardStatus;

class CellVersionsTest {
    private final CellVersions versions = new CellVersions();

    @Test
    void aGatewayIsGivenNoEquipmentThatItsReleaseWouldMisread() {
        DeviceSpec plain = wired("b/plain", RegisterSpec.newBuilder().setAddress(1));
        DeviceSpec newer = wired("b/newer", RegisterSpec.newBuilder().setWritesInDoubt(true));

        assertThat(versions.readableBy("b/gw", 5, List.of(plain, newer), 1)).containsExactly(plain);
        assertThat(alarms()).extracting(Alarm::getSubject).containsExactly("b/newer");

        assertThat(versions.readableBy("b/gw", 6, List.of(plain, newer), 2)).containsExactly(plain, newer);
        assertThat(alarms()).isEmpty();
    }

    private List<Alarm> alarms() {
        ShardStatus.Builder status = ShardStatus.newBuilder();
        versions.describe(status, Map.of());
        return status.getAlarmsList();
    }

    private static DeviceSpec wired(String name, RegisterSpec.Builder register) {
        return DeviceSpec.newBuilder()
                .setName(name)
                .setCell("b/gw")
                .setModbus(ModbusSpec.newBuilder().setHost("drive").addRegisters(register))
                .build();
    }
}
