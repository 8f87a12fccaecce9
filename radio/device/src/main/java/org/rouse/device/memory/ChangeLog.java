package org.rouse.device.memory;

/** Where changes are made. Each is in {@link Memory} when the call returns, and shows outside only once it is in flash. */
public interface ChangeLog {
    /** Makes a change that goes to flash at the end of this turn. */
    void write(Change change);

    /** Makes a change that rides with the next record, unless it has effects. A power cut may undo it harmlessly. */
    void note(Change change);
}
