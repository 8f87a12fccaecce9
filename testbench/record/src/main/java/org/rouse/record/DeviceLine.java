package org.rouse.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * Something that happened at a device. A device knows only the {@code number} of its part; the merge adds {@code txn}.
 * Lines about its bag and locks are written once the change is in flash.
 *
 * @param number the part, the floor of a restore, or zero
 * @param row the data row of stimuli.csv from 1, or zero for a sample taken at boot
 * @param id the tuple's id in the device's bag, or {@link #NO_ID}
 * @param held the tuples of a restore's snapshot
 */
public record DeviceLine(
        long atUs,
        String device,
        Event event,
        long number,
        int row,
        @Nullable Tuple tuple,
        long id,
        List<Entry> held,
        @Nullable String txn)
        implements RecordLine {
    public static final long NO_ID = Long.MIN_VALUE;

    /** What happened. */
    public enum Event {
        /** The room changed, or an event occurred, while the device had power. */
        SAMPLE,
        /** A sample entered the bag, at once or after being held back. */
        PUBLISH,
        LOCK,
        UNLOCK,
        /** A lock that came with a reading or a wake call, and that no transaction used. The merge tells which were used. */
        OFFER,
        /** The end of such a lock. */
        RETRACT,

        /** An actuator moved. With number zero, it was driven to a position that no part of its own gave it. */
        ACT,
        /** An actuator's tuple was replaced under a hold, so its output stayed. */
        BASE,
        /** This and the next two are followed by an {@code ACT} if something else drives the output now. */
        HOLD,
        RELEASE,
        /** A timed hold ended. */
        LAPSE,
        /** A timed hold came after its end. It ended its owner's earlier hold, as a release does, and never drove the output. */
        DROP,
        /** A slot gained a tuple. */
        ADD,
        /** A slot or event tuple was consumed. */
        TAKE,
        /** An event that nobody took was removed. */
        EXPIRE,
        BOOT,
        /** The lines that follow at this moment are those of a record that reached flash as the power went. */
        REDO,
        /** Power was cut. */
        OFF,
        /** Flash was emptied. */
        WIPE,
        /** A blank device accepted its snapshot, which settles every part below the floor. */
        RESTORE
    }

    public static DeviceLine sample(long atUs, String device, int row, Tuple tuple) {
        return new DeviceLine(atUs, device, Event.SAMPLE, 0, row, tuple, NO_ID, List.of(), null);
    }

    public static DeviceLine publish(long atUs, String device, int row, Tuple tuple, long id) {
        return new DeviceLine(atUs, device, Event.PUBLISH, 0, row, tuple, id, List.of(), null);
    }

    public static DeviceLine lock(long atUs, String device, long number) {
        return bare(atUs, device, Event.LOCK, number);
    }

    public static DeviceLine offer(long atUs, String device, long number) {
        return bare(atUs, device, Event.OFFER, number);
    }

    public static DeviceLine unlock(long atUs, String device, long number) {
        return bare(atUs, device, Event.UNLOCK, number);
    }

    public static DeviceLine act(long atUs, String device, long number, Tuple tuple, long id) {
        return change(atUs, device, Event.ACT, number, tuple, id);
    }

    public static DeviceLine add(long atUs, String device, long number, Tuple tuple, long id) {
        return change(atUs, device, Event.ADD, number, tuple, id);
    }

    public static DeviceLine take(long atUs, String device, long number, Tuple tuple, long id) {
        return change(atUs, device, Event.TAKE, number, tuple, id);
    }

    public static DeviceLine expire(long atUs, String device, Tuple tuple, long id) {
        return change(atUs, device, Event.EXPIRE, 0, tuple, id);
    }

    public static DeviceLine boot(long atUs, String device) {
        return bare(atUs, device, Event.BOOT, 0);
    }

    public static DeviceLine redo(long atUs, String device) {
        return bare(atUs, device, Event.REDO, 0);
    }

    public static DeviceLine off(long atUs, String device) {
        return bare(atUs, device, Event.OFF, 0);
    }

    public static DeviceLine wipe(long atUs, String device) {
        return bare(atUs, device, Event.WIPE, 0);
    }

    public static DeviceLine restore(long atUs, String device, long floor, List<Entry> held) {
        return new DeviceLine(atUs, device, Event.RESTORE, floor, 0, null, NO_ID, List.copyOf(held), null);
    }

    /** This line on another clock, and with the transaction that its number was given to. */
    public DeviceLine joined(long shiftUs, @Nullable String transaction) {
        return new DeviceLine(atUs + shiftUs, device, event, number, row, tuple, id, held, transaction);
    }

    static DeviceLine bare(long atUs, String device, Event event, long number) {
        return new DeviceLine(atUs, device, event, number, 0, null, NO_ID, List.of(), null);
    }

    public static DeviceLine change(long atUs, String device, Event event, long number, Tuple tuple, long id) {
        return new DeviceLine(atUs, device, event, number, 0, tuple, id, List.of(), null);
    }
}
