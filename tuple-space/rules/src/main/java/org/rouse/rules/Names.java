package org.rouse.rules;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import org.jspecify.annotations.Nullable;

/** Names are paths such as {@code b03/c07/lab-2/co2}, whose first part is the building. */
public final class Names {
    /** The built-in bag that tells the time. It belongs to no building. */
    public static final String CLOCK = "clock";

    /** What {@code alarm} puts its text in. Like the clock it belongs to no building, and stands for the home's. */
    public static final String ALARMS = "alarms";

    /** The built-in bag of (device, state). Each building has its own share of it; see {@link #health}. */
    public static final String HEALTH = "health";

    private static final Pattern MIXED_ALPHABETS =
            Pattern.compile("\\p{IsLatin}\\p{IsCyrillic}|\\p{IsCyrillic}\\p{IsLatin}");

    private Names() {}

    public static boolean belongsToNoBuilding(String bag) {
        return bag.equals(CLOCK) || bag.equals(ALARMS);
    }

    /** The bag that tells the health of a building's devices. */
    public static String health(String building) {
        return building + "/" + HEALTH;
    }

    /** What a dump calls a building's open alarms. No bag can have this name. */
    public static String alarms(String building) {
        return building + "/:" + ALARMS;
    }

    public static boolean isHealth(String bag) {
        return bag.endsWith(HEALTH) && bag.equals(health(building(bag)));
    }

    /** Whether no site may give this name to a device or a store bag. */
    public static boolean isBuiltIn(String name) {
        return belongsToNoBuilding(name) || name.equals(HEALTH) || isHealth(name);
    }

    public static String building(String path) {
        int slash = path.indexOf('/');
        return slash < 0 ? path : path.substring(0, slash);
    }

    /** The building of the first bag that belongs to one, if there is one. */
    public static @Nullable String home(List<Line> lines) {
        for (Line line : lines) {
            String bag = line.bag();
            if (bag != null && !belongsToNoBuilding(bag)) {
                return building(bag);
            }
        }
        return null;
    }

    /** What is wrong with a name, as the end of a sentence about it, or null if nothing is. */
    public static @Nullable String flaw(String name) {
        if (name.length() > Limits.NAME_CHARS) {
            return "is longer than " + Limits.NAME_CHARS + " characters";
        }
        boolean partStarts = true;
        boolean latin = true;
        for (int i = 0; i < name.length(); i = name.offsetByCodePoints(i, 1)) {
            int c = name.codePointAt(i);
            if (!isNameCharacter(c)) {
                return String.format(
                        Locale.ROOT,
                        "holds '%s' (U+%04X); a name has only letters, digits and - _ . : /",
                        Character.toString(c),
                        c);
            }
            if (partStarts && !Character.isLetterOrDigit(c) && c != '_') {
                return c == '/' ? "has an empty part" : "has a part that starts with '" + Character.toString(c) + "'";
            }
            partStarts = c == '/';
            latin &= c <= 'z';
        }
        if (!latin && MIXED_ALPHABETS.matcher(name).find()) {
            return "has Latin and Cyrillic letters in one word, which look alike and are not; type it again";
        }
        return partStarts ? "has an empty part" : null;
    }

    /** The first of the names that are nearest to a misspelt one, if any is near enough to be what was meant. */
    public static @Nullable String nearest(String misspelt, Iterable<String> names) {
        String wanted = Spelling.folded(misspelt);
        int mostEdits = Math.min(4, 1 + wanted.length() / 4);
        String nearest = null;
        for (String name : names) {
            if (mostEdits >= 0 && Math.abs(name.length() - wanted.length()) <= mostEdits) {
                int edits = new DamerauLevenshteinDistance(mostEdits).apply(wanted, Spelling.folded(name));
                if (edits >= 0) {
                    nearest = name;
                    mostEdits = edits - 1;
                }
            }
        }
        return nearest;
    }

    public static boolean isOneEditFrom(String name, String other) {
        return new DamerauLevenshteinDistance(1).apply(name, other) == 1;
    }

    /** "; did you mean NAME?" for the nearest name, or nothing. */
    public static String suggestion(String misspelt, Iterable<String> names) {
        String nearest = nearest(misspelt, names);
        return nearest == null ? "" : "; did you mean " + nearest + "?";
    }

    /** Text from a user, cut short and with control characters replaced, to be shown in a message. */
    public static String quoted(String text) {
        String shown = text.length() > 80 ? text.substring(0, 80) + "..." : text;
        return "'" + shown.replaceAll("\\p{Cc}", "?") + "'";
    }

    /** Many scripts write vowels as marks, and some need the two joiners. */
    static boolean isWordCharacter(int c) {
        return Character.isLetterOrDigit(c)
                || c == '_'
                || Character.getType(c) == Character.NON_SPACING_MARK
                || Character.getType(c) == Character.COMBINING_SPACING_MARK
                || c == '\u200C'
                || c == '\u200D';
    }

    private static boolean isNameCharacter(int c) {
        return c == '-' || c == '.' || c == ':' || c == '/' || isWordCharacter(c);
    }

    /** Whether a name that an operator gave stands for this rule: it is its own, or its template's. */
    public static boolean standsFor(String given, String rule) {
        return rule.equals(given) || (rule.startsWith(given) && rule.charAt(given.length()) == ':');
    }
}
