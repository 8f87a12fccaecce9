package org.rouse.shard.interlock;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.WrittenValues;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.tuples.Value;

class WrittenValuesTest {
    @ParameterizedTest
    @CsvSource({"1, 20.0000001, 20", "2, 21.3, 21.3", "14, 1.4, 1", "19, 2.5, 3"})
    void aBacnetObjectTakesTheNearestRealOrState(int type, BigDecimal command, BigDecimal written) {
        DeviceSpec.Builder device = DeviceSpec.newBuilder();
        device.getBacnetBuilder().addObjectsBuilder().setPoint("v").setType(type);

        assertThat(WrittenValues.of(
                        device.build(), PointSpec.newBuilder().setName("v").build(), Value.of(command)))
                .isEqualTo(Value.of(written));
    }
}
