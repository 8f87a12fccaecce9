package org.rouse.modbus;

import java.math.BigDecimal;
import java.util.Optional;
import org.rouse.messages.Protos;
import org.rouse.proxy.ReadbackCheck;
import org.rouse.tuples.Value;

/** Compares the readings of a register with its commands. */
record RegisterGauge(Register register) implements ReadbackCheck {
    @Override
    public Value clamp(Value value) {
        return register.clamp(value);
    }

    @Override
    public boolean shows(Value reading, Value command) {
        return !(command instanceof Value.Text) && register.shows(reading, command);
    }

    /**
     * Equipment may keep fewer places than its register has, so that 21.3 becomes 21.5. A plain integer may be a control word, whose
     * neighbour means "stop", so it counts as rounded only if the write has moved it. A tolerance says all that there is to say.
     */
    @Override
    public boolean mayBeRounded(Value reading, Value command, boolean moved) {
        if (register.spec().hasTolerance()
                || !(reading instanceof Value.Decimal read)
                || !(command instanceof Value.Decimal)
                || !(register.decode(register.encode(command)) instanceof Value.Decimal written)) {
            return false;
        }
        return (moved || register.isFloat() || step().compareTo(BigDecimal.ONE) < 0)
                && ReadbackCheck.isRounding(read.number(), written.number());
    }

    @Override
    public boolean isHalfWritten(Value reading, Value before, Value command) {
        return register.isHalfWritten(reading, before, command);
    }

    @Override
    public boolean isNextTo(Value reading, Value command) {
        return register.decode(register.encode(command)) instanceof Value.Decimal written
                && reading.isWithin(step(), written)
                && !register.isFloat();
    }

    @Override
    public Optional<Count> count(Value reading) {
        return register.count(reading);
    }

    private BigDecimal step() {
        return ((Value.Decimal) Protos.value(register.spec().getScale()))
                .number()
                .abs();
    }
}
