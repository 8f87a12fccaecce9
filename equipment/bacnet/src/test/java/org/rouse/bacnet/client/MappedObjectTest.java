package org.rouse.bacnet.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.BacnetObjectSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.proxy.Equipment;
import org.rouse.site.BacnetType;
import org.rouse.tuples.Value;

class MappedObjectTest {
    @ParameterizedTest
    @CsvSource({"33.333333333333333333, 33.3, true", "33.34, 33, true", "50, 49, true", "50, 48.9, false"})
    void roundingIsWithinTwoPercentHoweverManyDecimalsTheCommandHas(
            BigDecimal command, BigDecimal reading, boolean is) {
        MappedObject output = new MappedObject(
                BacnetObjectSpec.newBuilder().setCommandable(true).build(),
                BacnetType.ANALOG_OUTPUT,
                Equipment.rating(
                        PointSpec.newBuilder()
                                .setName("speed")
                                .setRole(PointSpec.Role.ACTUATOR)
                                .build(),
                        null),
                List.of(13, 12, 11, 10, 9));

        assertThat(output.mayBeRounded(output.target(Value.of(reading), 0), output.target(Value.of(command), 0), true))
                .isEqualTo(is);
    }
}
