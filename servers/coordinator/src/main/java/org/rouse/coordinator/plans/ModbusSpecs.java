package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.Comparator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.rules.Limits;
import org.rouse.site.InDoubt;
import org.rouse.site.ModbusLink;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/** Tells a gateway, through the plan, all that it needs to host a wired device. A setting at its default is left unset. */
final class ModbusSpecs {
    private ModbusSpecs() {}

    static void addIfWired(SiteDevice device, DeviceSpec.Builder spec) {
        if (!(device.wiring() instanceof ModbusLink link)) {
            return;
        }
        ModbusSpec.Builder modbus = spec.getModbusBuilder()
                .setHost(link.host())
                .setPort(link.port())
                .setUnit(link.unit())
                .setTimeoutMs((int) link.timeout().toMillis())
                .setLargestRead(link.largestRead())
                .setConnections(link.connections())
                .setManyPoints(device.points().size() > Limits.DEVICE_POINTS);
        device.points().stream()
                .sorted(Comparator.comparing(Point::name))
                .forEach(point -> modbus.addRegisters(
                        register(point, requireNonNull(link.registers().get(point.name())))));
    }

    private static RegisterSpec register(Point point, ModbusLink.Place place) {
        ModbusLink.Writing writing = place.writing();
        RegisterSpec.Builder register = RegisterSpec.newBuilder()
                .setPoint(point.name())
                .setTable(table(place.at()))
                .setAddress(place.at().number())
                .setFormat(RegisterSpec.Format.valueOf(place.format().name()))
                .setScale(data(place.scale()))
                .setLowWordFirst(place.order().lowWordFirst())
                .setLowByteFirst(place.order().lowByteFirst())
                .setFunction(RegisterSpec.Function.valueOf(writing.function().name()))
                .setWriteOnly(writing.writeOnly())
                .setWritesInDoubt(writing.inDoubt() == InDoubt.WRITE)
                .setSignal(RegisterSpec.Signal.valueOf(place.signal().name()));
        if (place.at().bit() != null) {
            register.setBit(place.at().bit());
        }
        if (place.offset().signum() != 0) {
            register.setOffset(data(place.offset()));
        }
        if (point.deadband() != null) {
            register.setDeadband(data(point.deadband()));
        }
        if (writing.tolerance() != null) {
            register.setTolerance(data(writing.tolerance()));
        }
        if (writing.restartValue() != null) {
            register.setRestartValue(Protos.data(writing.restartValue()));
        }
        ModbusLink.Address feedback = writing.feedback();
        if (feedback != null) {
            register.getFeedbackBuilder().setTable(table(feedback)).setAddress(feedback.number());
            if (feedback.bit() != null) {
                register.getFeedbackBuilder().setBit(feedback.bit());
            }
        }
        return register.build();
    }

    private static RegisterSpec.Table table(ModbusLink.Address address) {
        return RegisterSpec.Table.valueOf(address.table().name());
    }

    private static ValueData data(BigDecimal number) {
        return Protos.data(Value.of(number));
    }
}
