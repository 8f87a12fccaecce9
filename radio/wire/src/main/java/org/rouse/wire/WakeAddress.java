package org.rouse.wire;

/** Whom one address of a wake call is for. */
public sealed interface WakeAddress {
    int MAX_IN_A_CALL = 8;
    int MAX_GROUPS_A_DEVICE = 4;
    WakeAddress CELL = new Cell();

    /** One device. */
    record Device(long hardwareId) implements WakeAddress {}

    /** The devices that have been told that they are in this group. */
    record Group(int group) implements WakeAddress {}

    /** Every device of the cell. */
    record Cell() implements WakeAddress {}
}
