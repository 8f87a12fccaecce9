package org.rouse.rules;

import java.util.function.UnaryOperator;

/** The {@code {lab}} in a template's names. */
public final class Placeholders {
    private Placeholders() {}

    /** The name with each placeholder replaced by the value of its variable. */
    public static String fill(String name, UnaryOperator<String> valueOf) {
        if (name.indexOf('{') < 0) {
            return name;
        }
        StringBuilder filled = new StringBuilder();
        int done = 0;
        for (int open = name.indexOf('{'); open >= 0; open = name.indexOf('{', done)) {
            int close = name.indexOf('}', open);
            if (close < 0) {
                break;
            }
            filled.append(name, done, open).append(valueOf.apply(name.substring(open + 1, close)));
            done = close + 1;
        }
        return filled.append(name, done, name.length()).toString();
    }
}
