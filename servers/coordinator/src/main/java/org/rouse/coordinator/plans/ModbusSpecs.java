package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.site.ModbusLink;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/** Tells a gateway, through the plan, all that it needs to host a wired device. */
final class ModbusSpecs {
    private ModbusSpecs() {}

    static void addIfWired(SiteDevice device, DeviceSpec.Builder spec) {
        ModbusLink link = device.modbus();
        if (link == null) {
            return;
        }
        ModbusSpec.Builder modbus = spec.getModbusBuilder()
                .setHost(link.host())
                .setPort(link.port())
                .setUnit(link.unit());
        link.registers().forEach((point, place) -> {
            RegisterSpec.Builder register = modbus.addRegistersBuilder()
                    .setPoint(point)
                    .setTable(RegisterSpec.Table.valueOf(place.table().name()))
                    .setAddress(place.address())
                    .setFormat(RegisterSpec.Format.valueOf(place.format().name()))
                    .setBit(place.bit())
                    .setScale(Protos.data(Value.of(place.scale())))
                    .setLowWordFirst(place.lowWordFirst());
            BigDecimal deadband = requireNonNull(device.point(point)).deadband();
            if (deadband != null) {
                register.setDeadband(Protos.data(Value.of(deadband)));
            }
        });
    }
}
