package org.rouse.messages;

import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads {@code logged-fields.txt}, whose lines are a cluster version, a full name, and the field's number and type. */
public final class LoggedFields {
    public static final List<String> LINES = Resources.text("logged-fields.txt")
            .lines()
            .filter(line -> !line.startsWith("#"))
            .toList();

    private static final Map<String, Integer> SINCE = LINES.stream()
            .map(line -> line.split(" ", -1))
            .collect(Collectors.toMap(words -> words[1], words -> Integer.valueOf(words[0])));

    private LoggedFields() {}

    static int since(String field) {
        return SINCE.getOrDefault(field, Release.NEWEST_VERSION);
    }

    /** The full names of the fields and enum values that a message has set, at any depth. */
    static Stream<String> usedBy(Message message) {
        return message.getAllFields().entrySet().stream()
                .flatMap(field -> Stream.concat(Stream.of(field.getKey().getFullName()), within(field.getValue())));
    }

    private static Stream<String> within(Object value) {
        if (value instanceof List<?> items) {
            return items.stream().flatMap(LoggedFields::within);
        }
        if (value instanceof EnumValueDescriptor constant) {
            return Stream.of(constant.getFullName());
        }
        return value instanceof Message inner ? usedBy(inner) : Stream.empty();
    }
}
