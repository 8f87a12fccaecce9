package org.rouse.rules;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** The label of a device that says on which day its battery was fitted. */
public final class BatteryLabel {
    private static final Pattern HEADING = Pattern.compile("(?i)battery[ _-]?fitted");
    private static final Pattern DATE = Pattern.compile("[12]\\d{3}-\\d\\d-\\d\\d");

    private BatteryLabel() {}

    public static Optional<String> in(Map<String, String> labels) {
        return labels.entrySet().stream()
                .filter(label -> HEADING.matcher(label.getKey()).matches())
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** Empty for any form but 2027-01-05, since 1/5/2027 is two different days. */
    public static Optional<LocalDate> date(String label) {
        try {
            return Optional.of(label).filter(DATE.asMatchPredicate()).map(LocalDate::parse);
        } catch (DateTimeParseException noSuchDay) {
            return Optional.empty();
        }
    }
}
