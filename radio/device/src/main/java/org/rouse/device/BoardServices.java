package org.rouse.device;

import java.util.Optional;
import org.rouse.tuples.Value;

/** What keeping locks, sensing and acting need of a {@link Board}. A gateway gives this much to wired equipment. */
public interface BoardServices {
    Provisioning provisioning();

    /** Time since power came on, by the board's own clock, which drifts by up to 50 ppm. */
    long uptimeUs();

    /** The most that a frame's payload may hold. */
    int payloadLimitBytes();

    /** Reads what finished writes have left. */
    byte[] readFlash(int offset, int length);

    /** Queues a write. On a board it is as {@link BoardFlash} says, and on a gateway's disk it overwrites. */
    void writeFlash(int offset, byte[] bytes);

    /** What a sensor shows now, if it has ever shown anything. */
    Optional<Reading> sense(int point);

    /** Moves an actuator's output, which keeps its position without power. */
    void drive(int point, Value value);

    /** Where an actuator's output stands, if it has a position. */
    Optional<Value> position(int point);

    BoardCondition fitness();

    /** False while the device is faulty or in manual override. */
    default boolean isFit() {
        return fitness().takesPart();
    }

    /** The uptime at which the next scheduled window opens. It lasts 1% of the wake period. */
    long nextWindowUs();

    DeviceLog log();
}
