package org.rouse.site;

/** Ends the reading of one row. {@link Table} reports its message with the row's file and line, and goes on. */
public final class BadCell extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BadCell(String cause) {
        super(cause, null, false, false);
    }
}
