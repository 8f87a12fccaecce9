package org.rouse.site;

import java.util.regex.Pattern;

/** Text for a table that a spreadsheet will open. */
public final class SheetText {
    /** In many locales a spreadsheet also starts a cell after a semicolon, whatever the quotes. */
    private static final Pattern FORMULA_START = Pattern.compile("(?:^|(?<=[;\\t\\r\\n]))(?=[\\s\"]*[=+@-])");

    private SheetText() {}

    /** With an apostrophe wherever a formula could start. */
    public static String withoutFormulas(String cell) {
        return FORMULA_START.matcher(cell).replaceAll("'");
    }
}
