package org.rouse.mqttdevices;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.tuples.Value;

/** Reads and writes the fields of a JSON object by paths such as {@code a.b[0].c}, which the site has checked. */
final class JsonFields {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();
    private static final Pattern BETWEEN_STEPS = Pattern.compile("\\.|(?=\\[)");

    private JsonFields() {}

    static JsonNode parse(ByteString payload) throws BadPayloadException {
        JsonNode root = parseAny(payload);
        if (!root.isObject()) {
            throw new BadPayloadException("it is not a JSON object");
        }
        return root;
    }

    static JsonNode parseAny(ByteString payload) throws BadPayloadException {
        try {
            return MAPPER.readTree(payload.newInput());
        } catch (IOException | NumberFormatException malformed) {
            throw new BadPayloadException(
                    "it is not well-formed JSON, or has a field twice: " + Names.quoted(payload.toStringUtf8()));
        }
    }

    static List<String> steps(String path) {
        return List.of(BETWEEN_STEPS.split(path, -1));
    }

    /** A missing node if there is no such field. */
    static JsonNode at(JsonNode root, List<String> steps) {
        JsonNode node = root;
        for (String step : steps) {
            node = step.startsWith("[") ? node.path(index(step)) : node.path(step);
        }
        return node;
    }

    /** Gives the node with that field set. A missing node becomes an object or an array. */
    static JsonNode with(JsonNode node, List<String> steps, Value value) {
        if (steps.isEmpty()) {
            return value instanceof Value.Decimal decimal
                    ? MAPPER.getNodeFactory().rawValueNode(new RawValue(decimal.toString()))
                    : value instanceof Value.Bool bool
                            ? BooleanNode.valueOf(bool.truth())
                            : TextNode.valueOf(((Value.Text) value).text());
        }
        String step = steps.get(0);
        JsonNode child = with(at(node, List.of(step)), steps.subList(1, steps.size()), value);
        if (!step.startsWith("[")) {
            return (node instanceof ObjectNode object ? object : MAPPER.createObjectNode()).set(step, child);
        }
        ArrayNode array = node instanceof ArrayNode known ? known : MAPPER.createArrayNode();
        while (array.size() <= index(step)) {
            array.addNull();
        }
        array.set(index(step), child);
        return array;
    }

    /** Empty if no tuple can hold it. A number with too many places is rounded. */
    static Optional<Value> value(JsonNode node) {
        if (!node.isNumber()) {
            return node.isBoolean()
                    ? Optional.of(Value.of(node.booleanValue()))
                    : Optional.ofNullable(node.textValue()).map(Value.Text::new);
        }
        BigDecimal number = node.decimalValue();
        long wholeDigits = (long) number.precision() - number.scale();
        // Rounding takes time in proportion to the exponent, which a payload may make as large as it likes.
        if (number.signum() == 0 || wholeDigits < -Limits.FRACTION_DIGITS) {
            return Optional.of(Value.of(0));
        }
        return wholeDigits > Limits.WHOLE_DIGITS
                ? Optional.empty()
                : Optional.of(Value.of(number.setScale(Limits.FRACTION_DIGITS, RoundingMode.DOWN)));
    }

    private static int index(String step) {
        return Integer.parseInt(step, 1, step.length() - 1, 10);
    }
}
