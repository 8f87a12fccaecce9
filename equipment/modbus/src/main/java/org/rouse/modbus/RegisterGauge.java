package org.rouse.modbus;

import java.math.BigDecimal;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.RegisterSpec.Format;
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
                || !(command instanceof Value.Decimal commanded)) {
            return false;
        }
        Format format = register.spec().getFormat();
        boolean isFloat = format == Format.FLOAT32 || format == Format.FLOAT64;
        BigDecimal scale = ((Value.Decimal) Protos.value(register.spec().getScale()))
                .number()
                .abs();
        BigDecimal lastPlace = isFloat
                ? BigDecimal.ONE.movePointLeft(Math.max(0, commanded.number().scale()))
                : scale;
        return (moved || isFloat || scale.compareTo(BigDecimal.ONE) < 0)
                && ReadbackCheck.isRounding(read.number(), commanded.number(), lastPlace);
    }
}
