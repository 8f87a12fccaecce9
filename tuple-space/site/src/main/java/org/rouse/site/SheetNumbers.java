package org.rouse.site;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.tuples.Value;

/** Numbers as spreadsheets write them in various locales. One that can be read in two ways is refused. */
final class SheetNumbers {
    private static final int MOST_CHARS = 64;
    private static final Pattern PLAIN = Pattern.compile("[+-]?(\\d+[.,]?\\d*|[.,]\\d+)([eE][+-]?\\d{1,3})?");
    private static final Pattern AMBIGUOUS = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
    private static final Pattern GROUPED =
            Pattern.compile("([+-]?[1-9]\\d{0,2}([.,'\u2019\\h])\\d{3}(?:\\2\\d{3})*)(?:(?!\\2)[.,](\\d+))?");

    private static final Pattern NO_NUMBER = Pattern.compile("[+-]?(nan|inf|infinity)", Pattern.CASE_INSENSITIVE);

    private SheetNumbers() {}

    /** {@code pointIsDecimal} says that 1.234 cannot be a thousand and more. */
    static BigDecimal parse(String column, String cell, boolean pointIsDecimal) {
        BigDecimal number = unlimited(column, cell, pointIsDecimal);
        if (!Limits.allows(number)) {
            throw bad(
                    column,
                    cell,
                    "has more than " + Limits.WHOLE_DIGITS + " digits before its point or " + Limits.FRACTION_DIGITS
                            + " after it");
        }
        return number;
    }

    static boolean looksLikeOne(String cell) {
        String text = cell.replace('\u2212', '-');
        return cell.length() <= MOST_CHARS
                && (PLAIN.matcher(text).matches() || GROUPED.matcher(text).matches());
    }

    static Value sample(String column, String cell, boolean pointIsDecimal) {
        if (NO_NUMBER.matcher(cell).matches()) {
            return Value.of(cell);
        }
        BigDecimal number = unlimited(column, cell, pointIsDecimal);
        BigDecimal rounded = number.setScale(Math.min(number.scale(), Limits.FRACTION_DIGITS), RoundingMode.HALF_UP);
        return Limits.allows(rounded) ? Value.of(rounded) : Value.of(number.signum() < 0 ? "-Infinity" : "Infinity");
    }

    private static BigDecimal unlimited(String column, String cell, boolean pointIsDecimal) {
        if (cell.length() > MOST_CHARS) {
            throw bad(column, cell, "is too long for a number");
        }
        if (isShortInteger(cell)) {
            return BigDecimal.valueOf(Long.parseLong(cell));
        }
        String text = cell.replace('\u2212', '-');
        if (!(pointIsDecimal && text.contains(".")) && AMBIGUOUS.matcher(text).matches()) {
            throw bad(
                    column,
                    cell,
                    "can be read in two ways; write " + text.replaceAll("[.,]", "") + " if it is a whole number, or "
                            + text + "0 if it has decimals");
        }
        return new BigDecimal(plain(column, text));
    }

    private static String plain(String column, String text) {
        if (PLAIN.matcher(text).matches()) {
            return text.replace(',', '.');
        }
        Matcher grouped = GROUPED.matcher(text);
        if (!grouped.matches()) {
            throw bad(column, text, "is not a number; write digits alone, such as 20 or 0.5, with no unit");
        }
        return grouped.group(1).replace(grouped.group(2), "")
                + (grouped.group(3) == null ? "" : "." + grouped.group(3));
    }

    private static boolean isShortInteger(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                return false;
            }
        }
        return text.length() <= 18;
    }

    private static BadCell bad(String column, String cell, String complaint) {
        return new BadCell(column + " " + Names.quoted(cell) + " " + complaint);
    }
}
