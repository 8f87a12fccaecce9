package org.rouse.modbus;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.messages.ModbusMappings;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.DeviceKeys;

/** What an installer would burn into a device. For wired equipment it comes from the site, so the two never differ. */
record Equipment(ModbusSpec modbus, Provisioning provisioning, List<Register> registers) {
    /** Nothing of this device travels by radio. */
    private static final DeviceKeys UNUSED_KEYS = new CellSecret(new byte[16]).keysOf(0);

    static Equipment of(DeviceSpec spec) {
        List<Register> registers = spec.getPointsList().stream()
                .map(point -> new Register(
                        registerOf(spec, point),
                        point.getType() == PointSpec.Type.BOOLEAN,
                        number(point.hasMin(), point.getMin()),
                        number(point.hasMax(), point.getMax())))
                .toList();
        List<DevicePoint> points = spec.getPointsList().stream()
                .map(point -> point(point, registerOf(spec, point)))
                .toList();
        return new Equipment(
                spec.getModbus(),
                new Provisioning(
                        spec.getName(),
                        spec.getAddress(),
                        points,
                        spec.getWakePeriodMs() * 1_000L,
                        spec.getOnDemand(),
                        spec.getAllowanceUa(),
                        UNUSED_KEYS),
                registers);
    }

    /** Changes when the stored state would mean something else, or belong to other equipment. */
    long layout() {
        CRC32 crc = new CRC32();
        crc.update(ModbusMappings.of(modbus).toByteArray());
        return crc.getValue() << Integer.SIZE | Integer.toUnsignedLong(provisioning.flashDigest());
    }

    /** Changes when what is known of the point's register would be about another, and is never zero. */
    long place(int point) {
        Register register = registers.get(point);
        CRC32 crc = new CRC32();
        crc.update(ModbusMappings.of(modbus.toBuilder()
                        .clearRegisters()
                        .addRegisters(register.spec())
                        .build())
                .toByteArray());
        return crc.getValue() << Byte.SIZE | (register.isBoolean() ? 1 : 2);
    }

    List<Integer> actuators() {
        return IntStream.range(0, registers.size())
                .filter(point -> provisioning.points().get(point).role() == DevicePoint.Role.ACTUATOR)
                .boxed()
                .toList();
    }

    private static RegisterSpec registerOf(DeviceSpec device, PointSpec point) {
        return device.getModbus().getRegistersList().stream()
                .filter(register -> register.getPoint().equals(point.getName()))
                .findFirst()
                .orElseThrow();
    }

    private static DevicePoint point(PointSpec point, RegisterSpec register) {
        return new DevicePoint(
                point.getName(),
                DevicePoint.Role.valueOf(point.getRole().name()),
                DevicePoint.Type.valueOf(point.getType().name()),
                number(point.hasMin(), point.getMin()),
                number(point.hasMax(), point.getMax()),
                point.hasInitial() ? Protos.value(point.getInitial()) : null,
                0,
                number(register.hasDeadband(), register.getDeadband()));
    }

    private static @Nullable BigDecimal number(boolean present, ValueData data) {
        return present ? ((Value.Decimal) Protos.value(data)).number() : null;
    }
}
