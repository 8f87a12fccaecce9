package org.rouse.verification.room;

/** Whether a rule's {@code when} held at some moment. */
public enum Truth {
    FALSE,
    /** It depends on a bag whose contents are not known, or on the order of two changes that no clock can tell. */
    DOUBT,
    TRUE
}
