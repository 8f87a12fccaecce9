package org.rouse.proxy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.proxy.Actuator.Command;
import org.rouse.proxy.Equipment.Point;
import org.rouse.tuples.Value;

/**
 * What the registers cannot tell. A start that was never sent leaves the same reading as one that a person has undone, and a write-only
 * point leaves none. So such a write is noted on disk first, and a later gateway that finds the note does not make it before a hand-back.
 *
 * <pre>
 * announced --the gateway restarts--> unverified --it is read as stopped, or cannot be read--> left stopped
 * left stopped --it runs, is taken back, or is commanded to stay so--> gone
 * announced --the write is answered, or no longer wanted--> gone
 * </pre>
 */
final class DoubtfulWrites {
    private final Equipment equipment;
    private final IntConsumer store;

    /** By point, since when a start may be on its way. */
    private final Map<Integer, Long> announcedUs = new HashMap<>();

    /** An earlier gateway may have started these, and they have not been read since. */
    private final Set<Integer> unverified = new HashSet<>();

    /** Those of them that have no note, but whose records may lack a write. */
    private final Set<Integer> suspected = new HashSet<>();

    private final Set<Integer> leftStopped = new TreeSet<>();

    /** Each point as it was before a restart of the equipment, until it has been read. */
    private final Map<Integer, Actuator> beforeRestart = new HashMap<>();

    /** These accepted their last command and stayed where they were, near enough to have rounded it. */
    private final Set<Integer> unshown = new HashSet<>();

    /** {@code store} is given each point whose record is out of date. */
    DoubtfulWrites(Equipment equipment, IntConsumer store) {
        this.equipment = equipment;
        this.store = store;
    }

    /** False if the write needs no note, or has one already. */
    boolean announce(int point, Actuator output, long nowUs) {
        return stored(
                point,
                waits(point)
                        && output.owesAStart(equipment.point(point))
                        && announcedUs.putIfAbsent(point, nowUs) == null);
    }

    long announcedUs(int point) {
        return announcedUs.getOrDefault(point, Long.MIN_VALUE);
    }

    void withdraw(int point) {
        stored(point, announcedUs.remove(point) != null);
    }

    void noteUnverified(int point) {
        stored(point, waits(point) && unverified.add(point));
    }

    void suspect(int point) {
        if (stored(point, waits(point) && unverified.add(point))) {
            suspected.add(point);
        }
    }

    /** It is now known what is wanted of the point. An initial value with no record and no note has not been written before. */
    void resumed(int point, Actuator output, boolean isCommitted) {
        Point mapped = equipment.point(point);
        boolean hasNoNote = suspected.remove(point);
        boolean isOwed = output.stood() == null
                ? (isCommitted || !hasNoNote) && output.owesAnythingButAStop()
                : output.owesAStart(mapped);
        if (isOwed && !mapped.isReadable() && unverified.remove(point)) {
            leaveStopped(point);
        } else if (!isOwed && (hasNoNote || output.wanted() == null || !mapped.isReadable())) {
            takeUnverified(point);
        }
    }

    boolean takeUnverified(int point) {
        return stored(point, unverified.remove(point));
    }

    void leaveStopped(int point) {
        stored(point, leftStopped.add(point));
    }

    boolean isLeftStopped(int point) {
        return leftStopped.contains(point);
    }

    List<Integer> leftStopped() {
        return List.copyOf(leftStopped);
    }

    void dispel(int point) {
        takeUnverified(point);
        stored(point, leftStopped.remove(point));
    }

    /** The equipment has signalled a restart. A register of which nothing is known may go on showing anything. */
    void noteRestart(int point, Actuator before) {
        if (before.stood() != null && equipment.point(point).isReadable()) {
            stored(point, beforeRestart.putIfAbsent(point, before) == null);
        }
    }

    void forgetRestarts() {
        beforeRestart.keySet().forEach(store::accept);
        beforeRestart.clear();
    }

    /** Whether this is the first reading after a restart, and neither that restart nor Rouse can have left it. */
    boolean takeStrangeReading(int point, Value reading) {
        Actuator before = beforeRestart.remove(point);
        Point mapped = equipment.point(point);
        stored(point, before != null);
        return before != null && !mapped.isAsRestarted(reading) && !before.mayHaveLeft(mapped, reading);
    }

    /** A reading has settled a command, which {@code before} still awaited. */
    void noteSettled(int point, Actuator before, Command command, Value reading) {
        Actuator.Stood stood = before.stood();
        boolean isUnshown = stood != null
                && stood.shown().equals(reading)
                && !equipment.point(point).readbackCheck().shows(reading, command.value())
                && (unshown.contains(point) || !stood.command().value().equals(command.value()));
        stored(point, isUnshown ? unshown.add(point) : unshown.remove(point));
    }

    Set<Integer> unshown() {
        return Set.copyOf(unshown);
    }

    void restore(int point, WrittenOutputs.Output record) {
        if (record.getMayBeSent()) {
            noteUnverified(point);
        }
        if (record.getLeftStopped()) {
            leftStopped.add(point);
        }
        if (record.getRestarted()) {
            beforeRestart.put(point, OutputRecords.restored(record));
        }
        if (record.getUnshown()) {
            unshown.add(point);
        }
    }

    WrittenOutputs.Output addedTo(int point, WrittenOutputs.Output record) {
        return record.toBuilder()
                .setMayBeSent(announcedUs.containsKey(point) || unverified.contains(point))
                .setLeftStopped(leftStopped.contains(point))
                .setRestarted(beforeRestart.containsKey(point))
                .setUnshown(unshown.contains(point))
                .build();
    }

    private boolean waits(int point) {
        return !equipment.point(point).recovery().writesInDoubt();
    }

    private boolean stored(int point, boolean hasChanged) {
        if (hasChanged) {
            store.accept(point);
        }
        return hasChanged;
    }
}
