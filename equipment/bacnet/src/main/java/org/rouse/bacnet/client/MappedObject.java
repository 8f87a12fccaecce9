package org.rouse.bacnet.client;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.Tag;
import org.rouse.device.DevicePoint;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BacnetObjectSpec;
import org.rouse.proxy.ReadbackCheck;
import org.rouse.site.BacnetType;
import org.rouse.tuples.Value;

/**
 * A point's object: its values as tags, and how its readings compare with its commands.
 *
 * @param slots Rouse's, by level: that of the base value first
 */
record MappedObject(BacnetObjectSpec spec, BacnetType type, DevicePoint rating, List<Integer> slots)
        implements ReadbackCheck {
    /** A controller converts a float to its own units and back, and each step may round. */
    private static final int FLOAT_PLACES_LOST = 4;

    /** What the answer about a present value and status flags takes, with the object's id. */
    private static final int PLAIN_ANSWER_BYTES = 24;
    /** The same with a priority array in which a quarter of the slots are filled. */
    private static final int COMMANDABLE_ANSWER_BYTES = 60;

    ObjectId id() {
        return new ObjectId(spec.getType(), spec.getInstance());
    }

    boolean isActuator() {
        return rating.role() == DevicePoint.Role.ACTUATOR;
    }

    List<PropertyRef> properties() {
        return Stream.of(PropertyRef.STATUS_FLAGS, PropertyRef.PRESENT_VALUE, PropertyRef.PRIORITY_ARRAY)
                .limit(spec.getCommandable() ? 3 : 2)
                .map(id()::property)
                .toList();
    }

    int answerBytes() {
        return spec.getCommandable() ? COMMANDABLE_ANSWER_BYTES : PLAIN_ANSWER_BYTES;
    }

    Tag encode(Value value) {
        if (!(value instanceof Value.Decimal decimal)) {
            return Tag.ofEnumerated(value.equals(Value.of(true)) ? 1 : 0);
        }
        return type.isAnalog()
                ? Tag.ofReal(decimal.number().floatValue())
                : Tag.ofUnsigned(
                        decimal.number().setScale(0, RoundingMode.HALF_UP).longValue());
    }

    Optional<Value> decode(Tag tag) {
        return tag.decimal().map(number -> type.isBinary() ? Value.of(number.signum() != 0) : Value.of(number));
    }

    @Override
    public Value clamp(Value value) {
        return ReadbackCheck.within(value, rating.min(), rating.max());
    }

    @Override
    public Value target(Value value, int level) {
        return spec.getCommandable() ? new SlotValue(slots.get(level), clamp(value)).state() : clamp(value);
    }

    @Override
    public boolean isMeaningful(Value command) {
        return type.isAnalog()
                || !(command instanceof Value.Decimal state)
                || state.number().stripTrailingZeros().scale() <= 0;
    }

    @Override
    public int rankOfLevel(int level) {
        return spec.getCommandable() ? slots.get(level) : UNRANKED;
    }

    @Override
    public int rank(Value state) {
        return SlotValue.parse(state).map(SlotValue::slot).orElse(UNRANKED);
    }

    @Override
    public Optional<Value> vacancy() {
        return spec.getCommandable() ? Optional.of(SlotValue.VACANT) : Optional.empty();
    }

    @Override
    public boolean shows(Value reading, Value command) {
        return reading.equals(command)
                || compare(reading, command, (read, commanded) -> {
                    BigDecimal written = encode(Value.of(commanded)).decimal().orElse(commanded);
                    BigDecimal slack = BigDecimal.valueOf(
                            type.isAnalog() ? (double) FLOAT_PLACES_LOST * Math.ulp(written.floatValue()) : 0);
                    BigDecimal tolerance = spec.hasTolerance()
                            ? ((Value.Decimal) Protos.value(spec.getTolerance())).number()
                            : BigDecimal.ZERO;
                    return read.subtract(written).abs().compareTo(slack.add(tolerance)) <= 0;
                });
    }

    @Override
    public boolean mayBeRounded(Value reading, Value command, boolean moved) {
        return type.isAnalog() && !spec.hasTolerance() && compare(reading, command, ReadbackCheck::isRounding);
    }

    /** False unless both are numbers, and in one slot if the object has slots. */
    private boolean compare(Value reading, Value command, BiPredicate<BigDecimal, BigDecimal> test) {
        SlotValue read = SlotValue.parse(reading).orElse(new SlotValue(0, reading));
        SlotValue commanded = SlotValue.parse(command).orElse(new SlotValue(0, command));
        return read.slot() == commanded.slot()
                && read.value() instanceof Value.Decimal first
                && commanded.value() instanceof Value.Decimal second
                && test.test(first.number(), second.number());
    }
}
