package org.rouse.site;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The types of BACnet object that can be a point, with their numbers in the standard and their usual abbreviations. */
public enum BacnetType {
    ANALOG_INPUT(0, "ai"),
    ANALOG_OUTPUT(1, "ao"),
    ANALOG_VALUE(2, "av"),
    BINARY_INPUT(3, "bi"),
    BINARY_OUTPUT(4, "bo"),
    BINARY_VALUE(5, "bv"),
    MULTI_STATE_INPUT(13, "msi|mi"),
    MULTI_STATE_OUTPUT(14, "mso|mo"),
    MULTI_STATE_VALUE(19, "msv|mv");

    public final int code;
    private final String abbreviations;

    BacnetType(int code, String abbreviations) {
        this.code = code;
        this.abbreviations = abbreviations;
    }

    public static Optional<BacnetType> of(long code) {
        return Arrays.stream(values()).filter(type -> type.code == code).findFirst();
    }

    /** By its name in any case, with or without spaces and hyphens, or by its abbreviation. */
    public static Optional<BacnetType> named(String text) {
        String letters = Header.letters(text);
        return Arrays.stream(values())
                .filter(type ->
                        type.name().replace("_", "").equalsIgnoreCase(letters) || letters.matches(type.abbreviations))
                .findFirst();
    }

    public boolean isAnalog() {
        return name().startsWith("ANALOG");
    }

    public boolean isBinary() {
        return name().startsWith("BINARY");
    }

    public boolean isInput() {
        return name().endsWith("INPUT");
    }

    public boolean isOutput() {
        return name().endsWith("OUTPUT");
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
