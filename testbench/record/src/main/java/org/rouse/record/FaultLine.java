package org.rouse.record;

/**
 * A fault as it really struck, or was undone: one line for each node or device that it hit.
 *
 * @param action as scenario.yaml writes it, such as "kill"
 * @param name {@code coordinator-N}, or the gateway's or device's name
 */
public record FaultLine(long atUs, boolean healed, String action, Target target, String name) implements RecordLine {
    /** What kind of thing was hit. */
    public enum Target {
        COORDINATOR,
        GATEWAY,
        DEVICE
    }
}
