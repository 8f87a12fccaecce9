package org.rouse.device;

import java.util.List;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;

/**
 * The board's debug port, on which firmware says what it does. It costs no time, and nothing can be read back. Ids are
 * those of {@link org.rouse.tuples.DeviceTupleIds}, and a {@code number} is a part's.
 */
public interface DeviceLog {
    /** The reading will be published under this id, now or after it has been held back, even across a power cut. */
    void numbered(Reading reading, long id);

    /** A sensor's reading or an event has entered the bag. */
    void publish(int point, Value value, long id);

    /** An event that nobody took, or the last reading of a sensor that has broken, has left the bag. */
    void expire(int point, Value value, long id);

    void lock(long number);

    /** A lock that a wake call alone has caused, and that no transaction may ever use. */
    void ready(long number);

    void unlock(long number);

    /** An output was driven: by a put, or to the tuple that a hold, a release or a lapse has left uppermost. */
    void act(long number, int point, Value value, long id);

    /** An actuator's tuple was replaced under a hold, so its output stayed. */
    void base(long number, int point, Value value, long id);

    void hold(long number, int point, Value value, long id);

    void release(long number, int point, long id);

    /** A timed hold has ended. */
    void lapse(int point, Value value, long id);

    /** A tuple was put in a slot. */
    void add(long number, int point, Value value, long id);

    /** An event or a slot's tuple was taken. */
    void take(long number, int point, Value value, long id);

    /** A joining device has accepted its snapshot, which settles every part below the floor. */
    void restore(long floor, List<Downlink.Held> tuples);

    /**
     * The lines up to the next batch are those of one flash record. A cut write can land whole with nobody told, so at
     * boot firmware gives the last record's lines {@code again}, and the log drops them if it has seen that stamp.
     */
    void batch(long stamp, boolean again);

    /** This much more awake time went on its own samples, on joining, or on waiting for an outcome. */
    void unavoidable(long awakeUs);
}
