package org.rouse.rules;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How holds stand for the slots of a BACnet priority array, of which 1 is the highest. */
public final class BacnetSlots {
    public static final int MANUAL = 8;

    private static final int NORMAL = 11;
    private static final String WRITER = Owners.CLIENT + ":bacnet:";
    private static final Pattern OWNER = Pattern.compile(WRITER + "[0-9.]+:(1[0-6]|[1-9])");

    private BacnetSlots() {}

    /** The owner of the hold that a write from this IP address makes. */
    public static String owner(String writer, int slot) {
        return WRITER + writer + ":" + slot;
    }

    /** Empty unless a BACnet write made the hold. */
    public static OptionalInt writtenBy(String owner) {
        Matcher slot = OWNER.matcher(owner);
        return slot.matches() ? OptionalInt.of(Integer.parseInt(slot.group(1))) : OptionalInt.empty();
    }

    /** Where a hold shows. */
    public static int of(String owner, Priority priority) {
        return writtenBy(owner)
                .orElse(
                        switch (priority) {
                            case SAFETY -> 2;
                            case MANUAL -> MANUAL;
                            case NORMAL -> NORMAL;
                            case COMFORT -> 16;
                        });
    }

    /** No open slot is above the one in which other holds of its priority show, so a later one of those rightly wins. */
    public static Priority priorityOf(int slot) {
        return slot < NORMAL ? Priority.MANUAL : Priority.NORMAL;
    }
}
