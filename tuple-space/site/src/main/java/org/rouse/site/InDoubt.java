package org.rouse.site;

import org.rouse.rules.Spelling;

/** What a gateway does about a start that its predecessor may have sent, when the output is found stopped. */
public enum InDoubt {
    /** The site does not say, and so it waits. */
    UNSAID,
    WAIT,
    WRITE;

    static final String COLUMN = "in_doubt";

    static InDoubt read(Row row) {
        return switch (Spelling.folded(row.text(COLUMN))) {
            case "wait" -> WAIT;
            case "write" -> WRITE;
            default -> throw row.bad(COLUMN, "is neither wait nor write");
        };
    }
}
