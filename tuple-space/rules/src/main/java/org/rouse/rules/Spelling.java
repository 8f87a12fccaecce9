package org.rouse.rules;

import java.text.Normalizer;
import java.util.Locale;

/** The differences between two texts that their authors do not mean as differences. */
public final class Spelling {
    private static final char LAST_ASCII = 0x7F;

    /** More than any name can have in a row, and far more than any language writes. */
    private static final int MOST_MARKS = 256;

    private Spelling() {}

    /** Unicode can write ü as one character or as two, and systems differ. Names are kept in the first form, NFC. */
    public static String composed(String text) {
        return isAscii(text) ? text : normalized(text, Normalizer.Form.NFC);
    }

    /** The same for all spellings that differ only in letter case, width or form: Straße and STRASSE, İç and iç. */
    public static String folded(String text) {
        if (isAscii(text)) {
            return text.toLowerCase(Locale.ROOT);
        }
        return composed(normalized(text, Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT)
                .toUpperCase(Locale.ROOT)
                .toLowerCase(Locale.ROOT)
                .replace("i\u0307", "i")
                .replace('\u03C2', '\u03C3')
                .replaceAll("\\p{Cf}", ""));
    }

    /** Sorting a run of marks takes time that grows with its square, so a longer run than any text needs is sorted in pieces. */
    private static String normalized(String text, Normalizer.Form form) {
        StringBuilder done = new StringBuilder();
        int start = 0;
        int marks = 0;
        for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            marks = mayCombine(text.codePointAt(index)) ? marks + 1 : 0;
            if (marks > MOST_MARKS) {
                done.append(Normalizer.normalize(text.substring(start, index), form));
                start = index;
                marks = 1;
            }
        }
        String rest = Normalizer.normalize(text.substring(start), form);
        return start == 0 ? rest : done.append(rest).toString();
    }

    /** Two modifier letters, the half-width sound marks, turn into marks. */
    private static boolean mayCombine(int point) {
        int type = Character.getType(point);
        return type == Character.NON_SPACING_MARK
                || type == Character.COMBINING_SPACING_MARK
                || type == Character.MODIFIER_LETTER;
    }

    private static boolean isAscii(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) > LAST_ASCII) {
                return false;
            }
        }
        return true;
    }
}
