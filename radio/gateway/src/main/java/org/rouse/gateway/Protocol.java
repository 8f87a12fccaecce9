package org.rouse.gateway;

/** How a gateway uses its radio. Coordinators and devices are the same under both. */
public enum Protocol {
    /** Shares calls and frames among devices and transactions, and repeats them by measured loss. */
    WAKE_AWARE,
    /** Wakes, prepares and tells each device on its own, all in parallel. */
    TEXTBOOK
}
