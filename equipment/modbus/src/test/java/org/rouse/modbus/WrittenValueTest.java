package org.rouse.modbus;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.messages.Protos;
import org.rouse.messages.WrittenValues;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.tuples.Value;

class WrittenValueTest {
    @ParameterizedTest
    @EnumSource(names = {"UINT16", "INT16", "UINT32", "INT32", "UINT64", "INT64", "FLOAT32", "FLOAT64"})
    void aRegisterIsWrittenTheValueThatInterlocksJudge(RegisterSpec.Format format) {
        Random random = new Random(1);
        for (int trial = 0; trial < 2_000; trial++) {
            RegisterSpec spec = RegisterSpec.newBuilder()
                    .setPoint("v")
                    .setFormat(format)
                    .setScale(Protos.data(Value.of(BigDecimal.valueOf(1 + random.nextInt(9), random.nextInt(3)))))
                    .setOffset(Protos.data(Value.of(format.name().startsWith("U") ? -40 : random.nextInt(3))))
                    .build();
            BigDecimal min = BigDecimal.valueOf(-random.nextInt(200), 1);
            BigDecimal max = BigDecimal.valueOf(100 + random.nextInt(200), 1);
            Register register = new Register(spec, false, min, max);
            DeviceSpec device = DeviceSpec.newBuilder()
                    .setModbus(ModbusSpec.newBuilder().addRegisters(spec))
                    .build();
            PointSpec point = PointSpec.newBuilder()
                    .setName("v")
                    .setMin(Protos.data(Value.of(min)))
                    .setMax(Protos.data(Value.of(max)))
                    .build();
            Value command = Value.of(BigDecimal.valueOf(random.nextLong(-25_000_000_000L, 35_000_000_000L), 9));

            assertThat(WrittenValues.of(device, point, command))
                    .as("%s in %s..%s of %s", command, min, max, spec)
                    .isEqualTo(register.decode(register.encode(register.clamp(command))));
        }
    }
}
