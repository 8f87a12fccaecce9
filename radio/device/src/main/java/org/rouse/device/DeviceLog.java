package org.rouse.device;

import java.util.List;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;

/**
 * The board's debug port, on which firmware says what it does. It costs no time, and nothing can be read back. Ids are
 * those of {@link org.rouse.tuples.DeviceTupleIds}, and a {@code number} is a part's.
 */
public interface DeviceLog {
    /** For a board with no such port. */
    DeviceLog NONE = new DeviceLog() {};

    /** The reading will be published under this id, now or after it has been held back, even across a power cut. */
    default void numbered(Reading reading, long id) {}

    /** A sensor's reading or an event has entered the bag. */
    default void publish(int point, Value value, long id) {}

    /** An event that nobody took, or the last reading of a sensor that has broken, has left the bag. */
    default void expire(int point, Value value, long id) {}

    default void lock(long number) {}

    /** A lock that a wake call alone has caused, and that no transaction may ever use. */
    default void ready(long number) {}

    default void unlock(long number) {}

    /** An output was driven: by a put, or to the tuple that a hold, a release or a lapse has left uppermost. */
    default void act(long number, int point, Value value, long id) {}

    /** An actuator's tuple was replaced under a hold, so its output stayed. */
    default void base(long number, int point, Value value, long id) {}

    default void hold(long number, int point, Value value, long id) {}

    /** A timed hold has come after its end. It takes the place of its owner's earlier hold, and never drives the output. */
    default void drop(long number, int point, Value value, long id) {}

    default void release(long number, int point, long id) {}

    /** A timed hold has ended. */
    default void lapse(int point, Value value, long id) {}

    /** A tuple was put in a slot. */
    default void add(long number, int point, Value value, long id) {}

    /** An event or a slot's tuple was taken. */
    default void take(long number, int point, Value value, long id) {}

    /** A joining device has accepted its snapshot, which settles every part below the floor. */
    default void restore(long floor, List<Downlink.Held> tuples) {}

    /**
     * The lines up to the next batch are those of one flash record. A cut write can land whole with nobody told, so at
     * boot firmware gives the last record's lines {@code again}, and the log drops them if it has seen that stamp.
     */
    default void batch(long stamp, boolean again) {}

    /** This much more awake time went on its own samples, on joining, or on waiting for an outcome. */
    default void unavoidable(long awakeUs) {}
}
