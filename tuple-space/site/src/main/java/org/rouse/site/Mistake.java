package org.rouse.site;

/** Something wrong, or as a warning something doubtful, in a file. Line 0 stands for the whole file. */
public record Mistake(String file, long line, String cause) {
    @Override
    public String toString() {
        return file + (line > 0 ? ":" + line : "") + ": " + cause;
    }
}
