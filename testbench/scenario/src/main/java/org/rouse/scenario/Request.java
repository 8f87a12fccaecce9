package org.rouse.scenario;

import java.time.Duration;
import org.rouse.rules.Priority;

/** A transaction that a client sends. {@code ops} is its lines as text, which the cluster may find invalid. */
public record Request(long atUs, String key, Duration deadline, Priority priority, String ops, String why) {
    /** With no reason. */
    public Request(long atUs, String key, Duration deadline, Priority priority, String ops) {
        this(atUs, key, deadline, priority, ops, "");
    }
}
