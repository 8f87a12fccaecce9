package org.rouse.modbus;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.rouse.device.DevicePoint;
import org.rouse.messages.ModbusMappings;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.platform.Loop;
import org.rouse.proxy.Adapter;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.Port;

/** All of one gateway's Modbus TCP equipment. */
public final class ModbusAdapter implements Adapter {
    private final ModbusNetwork network;
    private final Loop loop;
    private final Map<String, BridgeQueue> bridges = new HashMap<>();

    public ModbusAdapter(ModbusNetwork network, Loop loop) {
        this.network = network;
        this.loop = loop;
    }

    @Override
    public boolean serves(DeviceSpec device) {
        return device.hasModbus();
    }

    @Override
    public Equipment describe(DeviceSpec device) {
        ModbusSpec modbus = device.getModbus();
        ModbusSpec unit = modbus.toBuilder().clearRegisters().build();
        List<Register> registers = registers(device);
        List<Equipment.Point> points = IntStream.range(0, registers.size())
                .mapToObj(index -> {
                    Register register = registers.get(index);
                    RegisterSpec spec = register.spec();
                    long place = digest(unit.toBuilder().addRegisters(spec).build());
                    return new Equipment.Point(
                            Equipment.rating(device.getPoints(index), spec.hasDeadband() ? spec.getDeadband() : null),
                            place << Byte.SIZE | (register.isBoolean() ? 1 : 2),
                            spec.hasFeedback()
                                    ? Equipment.Reading.FEEDBACK
                                    : spec.getWriteOnly() ? Equipment.Reading.NONE : Equipment.Reading.DIRECT,
                            Equipment.Signal.valueOf(spec.getSignal().name()),
                            new RegisterGauge(register),
                            new Equipment.Recovery(
                                    spec.getWritesInDoubt(),
                                    spec.hasRestartValue() ? Protos.value(spec.getRestartValue()) : null));
                })
                .toList();
        return Equipment.of(device, points, modbus, (int) digest(modbus));
    }

    @Override
    public Port connect(DeviceSpec device) {
        ModbusSpec modbus = device.getModbus();
        BridgeQueue bridge = bridges.computeIfAbsent(
                modbus.getHost().toLowerCase(Locale.ROOT) + ":" + modbus.getPort(),
                address -> new BridgeQueue(network, loop, () -> bridges.remove(address)));
        return new ModbusPort(modbus, registers(device), bridge, loop);
    }

    /** In the order of the points. */
    private static List<Register> registers(DeviceSpec device) {
        Map<String, RegisterSpec> byPoint = new HashMap<>();
        device.getModbus().getRegistersList().forEach(spec -> byPoint.put(spec.getPoint(), spec));
        return device.getPointsList().stream()
                .map(point -> {
                    RegisterSpec spec = byPoint.get(point.getName());
                    if (spec == null) {
                        throw new IllegalStateException(device.getName() + " has no register for " + point.getName());
                    }
                    DevicePoint rating = Equipment.rating(point, null);
                    return new Register(spec, rating.type() == DevicePoint.Type.BOOLEAN, rating.min(), rating.max());
                })
                .toList();
    }

    private static long digest(ModbusSpec spec) {
        CRC32 crc = new CRC32();
        crc.update(ModbusMappings.of(spec).toByteArray());
        return crc.getValue();
    }
}
