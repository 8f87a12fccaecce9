package org.rouse.device.commit;

/** Something that the gateway should hear, and that is not the answer to a prepare. */
public sealed interface Notice {
    /** This part has been applied, now or before its commit came again. */
    record Applied(long number) implements Notice {}

    /** The lock with this number no longer vouches for its part. */
    record Withdrawn(long number) implements Notice {}
}
