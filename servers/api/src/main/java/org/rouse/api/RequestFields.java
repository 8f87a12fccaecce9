package org.rouse.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;

/** The named values of a JSON body or a query. A name that is not known is a mistake: it may be a misspelt one. */
final class RequestFields {
    private static final int WHY_CHARS = 1_000;
    private static final int MOST_NAMES = 1_000;
    private static final Set<String> NAMING_FIELDS = Set.of("name", "search", "building", "device", "rule");
    private static final ObjectReader READER = new ObjectMapper(JsonWriter.FACTORY)
            .reader()
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private final JsonNode values;

    private RequestFields(JsonNode values, List<String> known) {
        this.values = values;
        values.fieldNames().forEachRemaining(name -> {
            if (!known.contains(name)) {
                throw Rejection.invalid(Names.quoted(name) + " means nothing here; there are " + known);
            }
        });
    }

    static RequestFields ofBody(Buffer body, List<String> known) {
        try {
            JsonNode values = READER.readTree(body.getBytes());
            if (!values.isObject()) {
                throw Rejection.invalid("the body must be a JSON object with " + known);
            }
            return new RequestFields(values, known);
        } catch (IOException | NumberFormatException unreadable) {
            String cause = unreadable instanceof JsonProcessingException json
                    ? json.getOriginalMessage()
                    : unreadable.getMessage();
            throw Rejection.invalid("the body is not JSON"
                    + (unreadable instanceof StreamConstraintsException ? " within the limits: " : ": ") + cause);
        }
    }

    static RequestFields ofQuery(Map<String, List<String>> query, List<String> known) {
        ObjectNode values = JsonNodeFactory.instance.objectNode();
        query.forEach((name, given) -> {
            if (given.size() > 1) {
                throw Rejection.invalid(Names.quoted(name) + " is given twice");
            }
            values.put(name, given.get(0));
        });
        return new RequestFields(values, known);
    }

    boolean has(String name) {
        return values.hasNonNull(name);
    }

    String text(String name) {
        String text = optionalText(name);
        if (text == null) {
            throw Rejection.invalid(name + " is missing");
        }
        return text;
    }

    @Nullable
    String optionalText(String name) {
        String text = values.hasNonNull(name) ? textOf(name, values.get(name)) : null;
        return text != null && NAMING_FIELDS.contains(name) ? Spelling.composed(text) : text;
    }

    /** The name of a bag or a device. */
    static String name(String typed) {
        String name = Spelling.composed(typed);
        String flaw = Names.flaw(name);
        if (flaw != null) {
            throw Rejection.invalid("the name " + Names.quoted(name) + " " + flaw);
        }
        return name;
    }

    /** A person's reason for a change. */
    static String why(String text) {
        if (text.length() > WHY_CHARS) {
            throw Rejection.invalid("why may have at most " + WHY_CHARS + " characters");
        }
        return text;
    }

    Map<String, String> texts(String name) {
        if (!values.path(name).isObject()) {
            throw Rejection.invalid(name + " must be an object whose values are strings");
        }
        Map<String, String> texts = new TreeMap<>();
        values.get(name).properties().forEach(text -> texts.put(text.getKey(), textOf(name, text.getValue())));
        return texts;
    }

    /** Empty unless it is given. */
    List<String> names(String name) {
        if (has(name) && (!values.get(name).isArray() || values.get(name).size() > MOST_NAMES)) {
            throw Rejection.invalid(name + " must be a list of at most " + MOST_NAMES + " names or globs");
        }
        List<String> names = new ArrayList<>();
        values.path(name).forEach(each -> names.add(textOf("each of " + name, each)));
        if (names.stream().anyMatch(each -> each.length() > WHY_CHARS)) {
            throw Rejection.invalid("each of " + name + " may have at most " + WHY_CHARS + " characters");
        }
        return names;
    }

    long number(String name, long unlessGiven, long most) {
        return values.hasNonNull(name) ? positive(name, values.get(name).asText(), most) : unlessGiven;
    }

    /** Null unless it is a JSON number. */
    @Nullable
    BigDecimal decimal(String name) {
        JsonNode value = values.path(name);
        if (value.isNumber() && !Limits.allows(value.decimalValue())) {
            throw Rejection.invalid(name + " has too many digits");
        }
        return value.isNumber() ? value.decimalValue() : null;
    }

    boolean truth(String name) {
        if (values.hasNonNull(name) && !values.get(name).isBoolean()) {
            throw Rejection.invalid(name + " must be true or false");
        }
        return values.path(name).booleanValue();
    }

    <E extends Enum<E>> E choice(String name, E unlessGiven) {
        String word = optionalText(name);
        if (word == null) {
            return unlessGiven;
        }
        E[] choices = unlessGiven.getDeclaringClass().getEnumConstants();
        for (E choice : choices) {
            if (Protos.word(choice).equals(word)) {
                return choice;
            }
        }
        throw Rejection.invalid(name + " must be one of "
                + Arrays.stream(choices).map(Protos::word).toList() + ", not " + Names.quoted(word));
    }

    static long positive(String name, String digits, long most) {
        try {
            long number = Long.parseLong(digits);
            if (number >= 1 && number <= most) {
                return number;
            }
        } catch (NumberFormatException notWhole) {
            throw Rejection.invalid(name + " must be a whole number, not " + Names.quoted(digits));
        }
        throw Rejection.invalid(name + " must be from 1 to " + most + ", not " + Names.quoted(digits));
    }

    /** Half of a surrogate pair would be stored as a question mark, and two different keys would become one. */
    private static String textOf(String name, JsonNode value) {
        if (!value.isTextual()) {
            throw Rejection.invalid(name + " must be a string");
        }
        String text = value.textValue();
        for (int at = 0; at < text.length(); at += Character.charCount(text.codePointAt(at))) {
            if (Character.getType(text.codePointAt(at)) == Character.SURROGATE) {
                throw Rejection.invalid(name + " holds half of a surrogate pair, which is not text");
            }
        }
        return text;
    }
}
