package org.rouse.mqttdevices;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.device.DevicePoint;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.MqttFieldSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.ReadbackCheck;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.tuples.Value;

/** One point as a field of its device's reports and commands. */
record MappedField(DevicePoint rating, MqttFieldSpec spec, List<String> steps) implements ReadbackCheck {
    /** Many LoRaWAN decoders give their numbers as strings. */
    private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,20}(\\.[0-9]{1,18})?");

    MappedField(PointSpec point, MqttFieldSpec spec) {
        this(
                Equipment.rating(point, spec.hasDeadband() ? spec.getDeadband() : null),
                spec,
                JsonFields.steps(spec.getPath()));
    }

    boolean isActuator() {
        return rating.role() == DevicePoint.Role.ACTUATOR;
    }

    /** A reading that the point cannot hold, so that its bag has none. */
    Value noReading() {
        return rating.type() == DevicePoint.Type.STRING ? Value.of(false) : Equipment.NOT_A_NUMBER;
    }

    /** Empty if the message does not speak of the point. A sensor's null says that it has no reading. */
    Optional<Value> read(JsonNode message) throws BadPayloadException {
        JsonNode node = JsonFields.at(message, steps);
        if (node.isMissingNode() || node.isNull()) {
            return node.isNull() && !isActuator() ? Optional.of(noReading()) : Optional.empty();
        }
        return Optional.of(JsonFields.value(node)
                .flatMap(this::typed)
                .orElseThrow(() -> new BadPayloadException("its " + spec.getPath() + " is "
                        + Names.quoted(node.toString()) + ", and " + rating.name() + " needs " + needs())));
    }

    /** What a command has in this field. */
    Value written(Value value) {
        return spec.hasForTrue() && value instanceof Value.Bool bool ? word(bool.truth()) : value;
    }

    @Override
    public Value clamp(Value value) {
        return ReadbackCheck.within(value, rating.min(), rating.max());
    }

    @Override
    public boolean shows(Value reading, Value command) {
        return reading.equals(command)
                || (spec.hasTolerance()
                        && reading.isWithin(((Value.Decimal) Protos.value(spec.getTolerance())).number(), command));
    }

    /** A report near the command may be of a valve that is still on its way, so only a tolerance lets it count. */
    @Override
    public boolean mayBeRounded(Value reading, Value command, boolean moved) {
        return false;
    }

    private Optional<Value> typed(Value value) {
        if (spec.hasForTrue()) {
            return Stream.of(true, false)
                    .filter(truth -> word(truth).equals(value))
                    .findFirst()
                    .map(Value::of);
        }
        if (rating.type() == DevicePoint.Type.NUMBER
                && value instanceof Value.Text text
                && NUMBER.matcher(text.text()).matches()) {
            return Optional.of(Value.of(new BigDecimal(text.text())));
        }
        boolean fits =
                switch (rating.type()) {
                    case NUMBER -> value instanceof Value.Decimal;
                    case BOOLEAN -> value instanceof Value.Bool;
                    case STRING ->
                        value instanceof Value.Text text
                                && Limits.fitsIn(text.text(), Limits.DEVICE_STRING_BYTES)
                                && UTF_8.newEncoder().canEncode(text.text());
                };
        return fits ? Optional.of(value) : Optional.empty();
    }

    private String needs() {
        return switch (rating.type()) {
            case NUMBER -> "a number of at most " + Limits.WHOLE_DIGITS + " digits";
            case BOOLEAN ->
                spec.hasForTrue()
                        ? word(true) + " or " + word(false)
                        : "true or false, unless its row has mqtt_true and mqtt_false";
            case STRING -> "a string of at most " + Limits.DEVICE_STRING_BYTES + " bytes";
        };
    }

    private Value word(boolean truth) {
        return Protos.value(truth ? spec.getForTrue() : spec.getForFalse());
    }
}
