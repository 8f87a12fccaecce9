package org.rouse.site;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.tuples.Value;

/** Reads the cells that hold a topic, the path of a JSON field, or JSON values. A wrong one throws {@link BadCell}. */
final class MqttCells {
    private static final int MOST_CHARS = 256;
    private static final Pattern PATH = Pattern.compile(
            "STEP(?:\\.STEP){0,15}".replace("STEP", "[^.\\[\\]{}\"\\p{Cc}]+(?:\\[(?:0|[1-9][0-9]?)]){0,2}"));
    /** A longer run of digits is an identifier, which a reader of JSON would round. */
    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9][0-9]{0,14})(\\.[0-9]{1,15})?");

    private static final Pattern QUOTED = Pattern.compile("[\"'“”‘’]([^\"'“”‘’]*)[\"'“”‘’]");
    private static final Pattern EXTRA =
            Pattern.compile("\\G([^=\\h\\v]+)\\h*=\\h*(" + QUOTED + "|[^\"'“”‘’=,;\\h\\v]+)(?:[,;\\h\\v]+|$)");

    private MqttCells() {}

    static String topic(Row row, String column) {
        String topic = brief(row, column);
        if (topic.contains("://")) {
            // The message leaves the cell out, since a URL may have a password in it.
            throw new BadCell(
                    column + " is a URL; write only the topic, and name the broker with 'rouse gateway --mqtt-broker'");
        }
        if (!topic.matches("[^$+#\\p{C}][^+#\\p{C}]*")) {
            throw row.bad(
                    column,
                    "is not the topic of one device; write it without +, #, a leading $ or invisible characters");
        }
        return topic;
    }

    static String path(Row row, String column) {
        return path(row, column, brief(row, column));
    }

    /** Whether one command cannot have both fields. */
    static boolean overlap(String one, String other) {
        int at = Arrays.mismatch((one + "\n").toCharArray(), (other + "\n").toCharArray());
        return at < 0
                || Stream.of(one, other).allMatch(path -> at == path.length() || ".[".indexOf(path.charAt(at)) >= 0);
    }

    static SortedMap<String, Value> extras(Row row, String column) {
        SortedMap<String, Value> extras = new TreeMap<>();
        String text = brief(row, column);
        int end = 0;
        for (Matcher extra = EXTRA.matcher(text); extra.find(); end = extra.end()) {
            String path = path(row, column, extra.group(1));
            if (extras.keySet().stream().anyMatch(earlier -> overlap(earlier, path))) {
                throw row.bad(column, "gives the place of " + path + " twice");
            }
            extras.put(path, value(extra.group(2)));
        }
        if (end < text.length()) {
            throw row.bad(
                    column, "is not a list of fields and their values, such as devEui='0004a30b001c0530' fPort=2");
        }
        return extras;
    }

    static Value word(Row row, String column) {
        return value(brief(row, column));
    }

    private static Value value(String text) {
        Matcher quoted = QUOTED.matcher(text);
        if (quoted.matches()) {
            return Value.of(quoted.group(1));
        }
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return Value.of(Boolean.parseBoolean(text));
        }
        return NUMBER.matcher(text).matches() ? Value.of(new BigDecimal(text)) : Value.of(text);
    }

    private static String path(Row row, String column, String text) {
        String path = text.startsWith("$.") ? text.substring(2) : text;
        if (!PATH.matcher(path).matches() || path.startsWith("/")) {
            throw row.bad(
                    column,
                    "does not name a JSON field; write it as in temperature, object.valve.position or channels[0].level");
        }
        return path;
    }

    private static String brief(Row row, String column) {
        if (row.required(column).length() > MOST_CHARS) {
            throw new BadCell(column + " has more than " + MOST_CHARS + " characters");
        }
        return row.text(column);
    }
}
