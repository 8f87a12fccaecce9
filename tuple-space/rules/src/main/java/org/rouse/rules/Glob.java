package org.rouse.rules;

/** A path in which {@code *} stands for any text inside one part. Letter case makes no difference. */
public record Glob(String text) {
    public Glob {
        text = Spelling.folded(text);
    }

    public static boolean isGlob(String name) {
        return name.indexOf('*') >= 0;
    }

    /** What every path that matches starts with, once it is {@link Spelling#folded}. */
    public String prefix() {
        return isGlob(text) ? text.substring(0, text.indexOf('*')) : text;
    }

    // Only the latest star is ever retried, so many stars cannot take exponential time as a regular expression would.
    public boolean matches(String name) {
        String path = Spelling.folded(name);
        int at = 0;
        int afterStar = -1;
        int starEnd = 0;
        int position = 0;
        while (position < path.length()) {
            if (at < text.length() && text.charAt(at) == '*') {
                afterStar = ++at;
                starEnd = position;
            } else if (at < text.length() && text.charAt(at) == path.charAt(position)) {
                at++;
                position++;
            } else if (afterStar >= 0 && path.charAt(starEnd) != '/') {
                at = afterStar;
                position = ++starEnd;
            } else {
                return false;
            }
        }
        while (at < text.length() && text.charAt(at) == '*') {
            at++;
        }
        return at == text.length();
    }

    @Override
    public String toString() {
        return text;
    }
}
