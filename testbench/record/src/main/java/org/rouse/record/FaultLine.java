package org.rouse.record;

/**
 * A fault as it really struck, or was undone: one line for each node or device that it hit.
 *
 * @param action as scenario.yaml writes it, such as "kill"
 * @param name {@code coordinator-N}, or the name of the gateway, device, building or rule
 */
public record FaultLine(long atUs, boolean healed, String action, Target target, String name) implements RecordLine {
    /** What kind of thing was hit. */
    public enum Target {
        COORDINATOR,
        GATEWAY,
        DEVICE,
        /** Its only action is "cut". Its name is that of a site, or of a building that the data centres keep. */
        LINE,
        /** Its only action is "pause", from an operator's order until the building has resumed. */
        BUILDING,
        /** Its actions are "edit", while a new text is on its way to the rule's shard, and "disable". */
        RULE
    }
}
