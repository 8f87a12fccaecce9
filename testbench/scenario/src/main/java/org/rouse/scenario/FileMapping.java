package org.rouse.scenario;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.site.BadCell;
import org.rouse.site.Mistake;

/** One mapping of a YAML or JSON file. It remembers the line of each key, and reports mistakes there. */
final class FileMapping {
    private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,20})?([eE][-+]?\\d{1,2})?");

    private record Field(long line, @Nullable String text, List<FileMapping> items) {}

    private final String file;
    private final long line;
    private final Consumer<Mistake> mistakes;
    private final Map<String, Field> fields = new LinkedHashMap<>();

    /** Reads the mapping that the parser is at. {@code linesBefore} is how much of the file the parser was not given. */
    FileMapping(JsonParser parser, String file, long linesBefore, Consumer<Mistake> mistakes) throws IOException {
        this.file = file;
        this.mistakes = mistakes;
        this.line = linesBefore + parser.currentTokenLocation().getLineNr();
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            complain("this must be a mapping of names to values");
            parser.skipChildren();
            return;
        }
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String key = parser.currentName();
            long keyLine = linesBefore + parser.currentTokenLocation().getLineNr();
            JsonToken token = parser.nextToken();
            List<FileMapping> items = new ArrayList<>();
            while (token == JsonToken.START_ARRAY && parser.nextToken() != JsonToken.END_ARRAY) {
                items.add(new FileMapping(parser, file, linesBefore, mistakes));
            }
            String text = token.isScalarValue() ? parser.getText() : null;
            parser.skipChildren();
            if (token != JsonToken.VALUE_NULL && fields.put(key, new Field(keyLine, text, items)) != null) {
                complain(key, "is set twice; remove one");
            }
        }
    }

    void allowOnly(List<String> keys) {
        for (String key : fields.keySet()) {
            if (!keys.contains(key)) {
                complain(key, "is not one of " + String.join(", ", keys) + Names.suggestion(key, keys));
            }
        }
    }

    boolean has(String key) {
        return fields.containsKey(key);
    }

    List<FileMapping> items(String key) {
        Field field = fields.get(key);
        if (field != null && field.items().isEmpty() && !"".equals(field.text()) && field.text() != null) {
            complain(key, "must be a list");
        }
        return field == null ? List.of() : field.items();
    }

    /** The value, or null after reporting why there is none. The reader may throw {@link BadCell}. */
    <T> @Nullable T required(String key, Function<String, T> reader) {
        Field field = fields.get(key);
        if (field == null) {
            complain(key + " is missing; add it");
        } else if (field.text() == null) {
            complain(key, "must be a single value");
        } else {
            try {
                return reader.apply(field.text());
            } catch (BadCell bad) {
                complain(key, "is " + Names.quoted(field.text()) + ", which " + bad.getMessage());
            }
        }
        return null;
    }

    <T> T optional(String key, Function<String, T> reader, T otherwise) {
        T value = has(key) ? required(key, reader) : null;
        return value == null ? otherwise : value;
    }

    void complain(String cause) {
        mistakes.accept(new Mistake(file, line, cause));
    }

    void complain(String key, String cause) {
        Field field = fields.get(key);
        mistakes.accept(new Mistake(file, field == null ? line : field.line(), Names.quoted(key) + " " + cause));
    }

    static BigDecimal number(String text) {
        if (!NUMBER.matcher(text).matches()) {
            throw new BadCell("is not a number");
        }
        return new BigDecimal(text);
    }

    static long whole(String text, long least, long most) {
        BigDecimal number = number(text);
        if (number.stripTrailingZeros().scale() > 0
                || number.compareTo(BigDecimal.valueOf(least)) < 0
                || number.compareTo(BigDecimal.valueOf(most)) > 0) {
            throw new BadCell("is not a whole number from " + least + " to " + most);
        }
        return number.longValue();
    }

    static long toMicros(Duration duration) {
        return duration.toNanos() / 1000;
    }
}
