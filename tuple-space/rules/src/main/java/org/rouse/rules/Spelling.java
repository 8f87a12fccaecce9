package org.rouse.rules;

import java.text.Normalizer;
import java.util.Locale;

/** The differences between two texts that their authors do not mean as differences. */
public final class Spelling {
    private static final char LAST_ASCII = 0x7F;

    private Spelling() {}

    /** Unicode can write ü as one character or as two, and systems differ. Names are kept in the first form, NFC. */
    public static String composed(String text) {
        return isAscii(text) ? text : Normalizer.normalize(text, Normalizer.Form.NFC);
    }

    /** The same for all spellings that differ only in letter case, width or form: Straße and STRASSE, İç and iç. */
    public static String folded(String text) {
        if (isAscii(text)) {
            return text.toLowerCase(Locale.ROOT);
        }
        return composed(Normalizer.normalize(text, Normalizer.Form.NFKC)
                .toLowerCase(Locale.ROOT)
                .toUpperCase(Locale.ROOT)
                .toLowerCase(Locale.ROOT)
                .replace("i\u0307", "i")
                .replace('\u03C2', '\u03C3')
                .replaceAll("\\p{Cf}", ""));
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
