package org.rouse.site;

import java.util.HashMap;
import java.util.Map;
import org.rouse.rules.Spelling;

/** Reads the names of sites and rooms from one table. Spellings that differ only in case or spacing become the first of them. */
public final class PlaceNames {
    private static final int MOST_CHARS = 64;

    private final Map<String, String> spellings = new HashMap<>();

    public Place place(Row row) {
        return new Place(name(row, "site"), name(row, "room"));
    }

    String name(Row row, String column) {
        String name = Spelling.composed(row.text(column)).replaceAll("\\h+", " ");
        if (name.length() > MOST_CHARS || name.chars().anyMatch(Character::isISOControl)) {
            throw row.bad(column, "is not one line of at most " + MOST_CHARS + " characters");
        }
        if (!name.isEmpty() && name.codePoints().noneMatch(Character::isLetterOrDigit)) {
            throw row.bad(column, "is no name; leave the cell empty if there is none");
        }
        return spellings.computeIfAbsent(column + " " + Spelling.folded(name), first -> name);
    }
}
