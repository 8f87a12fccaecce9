package org.rouse.rules;

/** What a rule says of an event that comes while its other lines are not met. */
public enum EarlyEvents {
    UNSAID(""),
    DISCARD("discard early events"),
    KEEP("keep early events");

    /** The cluster version from which a site may say it, and an event can be discarded. */
    public static final int CLUSTER_VERSION = 6;

    private final String line;

    EarlyEvents(String line) {
        this.line = line;
    }

    public String line() {
        return line;
    }
}
