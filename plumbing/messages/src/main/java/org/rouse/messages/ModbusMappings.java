package org.rouse.messages;

import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec;

/** Tells where a point is and what its register means from how it is talked to, which an edit may change without a new join. */
public final class ModbusMappings {
    private ModbusMappings() {}

    public static ModbusSpec of(ModbusSpec spec) {
        ModbusSpec.Builder mapping = spec.toBuilder()
                .clearTimeoutMs()
                .clearLargestRead()
                .clearConnections()
                .clearRegisters();
        spec.getRegistersList().forEach(register -> mapping.addRegisters(of(register)));
        return mapping.build();
    }

    public static RegisterSpec of(RegisterSpec spec) {
        return spec.toBuilder()
                .clearDeadband()
                .clearFunction()
                .clearTolerance()
                .clearFeedback()
                .clearWriteOnly()
                .clearSignal()
                .clearWritesInDoubt()
                .clearRestartValue()
                .build();
    }
}
