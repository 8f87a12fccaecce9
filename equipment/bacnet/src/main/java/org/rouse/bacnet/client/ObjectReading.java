package org.rouse.bacnet.client;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.Tag;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.Port.Control;
import org.rouse.proxy.Port.OutputReport;
import org.rouse.proxy.ReadbackCheck;
import org.rouse.tuples.Value;

/** What one object showed, and what that means for its point. {@code filled} has the slots of its priority array that are not empty. */
record ObjectReading(
        MappedObject object,
        Value present,
        Tag flags,
        SortedMap<Integer, Tag> filled,
        @Nullable String trouble) {
    /** A binary output holds itself there for its minimum on or off time. */
    private static final int MINIMUM_TIME_SLOT = 6;

    static ObjectReading of(MappedObject object, Map<PropertyRef, PropertyResult> results) {
        Function<Integer, PropertyResult> read =
                property -> results.getOrDefault(object.id().property(property), BacnetError.UNKNOWN_PROPERTY);
        PropertyResult value = read.apply(PropertyRef.PRESENT_VALUE);
        PropertyResult flags = read.apply(PropertyRef.STATUS_FLAGS);
        List<Tag> array = read.apply(PropertyRef.PRIORITY_ARRAY).tags();
        Optional<Value> present = value.single().flatMap(object::decode);
        SortedMap<Integer, Tag> filled = new TreeMap<>();
        for (int slot = 1; slot <= array.size(); slot++) {
            if (!array.get(slot - 1).equals(Tag.NULL)) {
                filled.put(slot, array.get(slot - 1));
            }
        }
        String trouble = null;
        if (present.isEmpty()) {
            trouble = object.id() + (value instanceof BacnetError ? " gives " + value : " gives no number");
        } else if (flags instanceof BacnetError && !flags.equals(BacnetError.UNKNOWN_PROPERTY)) {
            trouble = object.id() + " gives " + flags + " for its status flags";
        } else if (object.spec().getCommandable() && array.size() != PropertyRef.SLOTS) {
            trouble = object.id() + " gives no priority array; if it has none, set its commandable to no in points.csv";
        }
        return new ObjectReading(
                object, present.orElse(Equipment.NOT_A_NUMBER), flags.single().orElse(Tag.NULL), filled, trouble);
    }

    /** Why the present value does not tell what the sensor measures. An alarm is no such reason. */
    Optional<String> doubt() {
        return Optional.ofNullable(trouble).or(() -> flagged().map(report -> object.id() + " " + report.why()));
    }

    /** A sensor's value, or the state of an actuator. While Rouse's slot is the highest, what counts is what the output has made of it. */
    Value value() {
        if (!object.spec().getCommandable()) {
            return object.isActuator() || doubt().isEmpty() ? present : Equipment.NOT_A_NUMBER;
        }
        return ownSlot()
                .map(slot -> slot.equals(filled.firstKey()) && flagged().isEmpty()
                        ? new SlotValue(slot, present).state()
                        : contentOf(slot))
                .orElse(SlotValue.VACANT);
    }

    OutputReport report() {
        List<Value> slots = filled.keySet().stream()
                .filter(object.slots()::contains)
                .map(this::contentOf)
                .toList();
        Optional<OutputReport> flagged = flagged();
        if (flagged.isPresent()) {
            return new OutputReport(
                    hidesItsOutput() ? Equipment.NOT_A_NUMBER : present,
                    flagged.get().control(),
                    flagged.get().why(),
                    ReadbackCheck.ABOVE_ALL,
                    slots);
        }
        Optional<Integer> own = ownSlot();
        SortedMap<Integer, Tag> above =
                new TreeMap<>(filled.headMap(own.orElse(object.slots().get(0))));
        int rank = above.isEmpty() ? ReadbackCheck.UNRANKED : above.firstKey();
        Tag timed = above.get(MINIMUM_TIME_SLOT);
        boolean isPinned = timed != null
                && object.type().isBinary()
                && own.map(slot -> timed.equals(filled.get(slot))).orElse(true);
        if (isPinned) {
            above.remove(MINIMUM_TIME_SLOT);
        }
        return above.isEmpty()
                ? new OutputReport(present, isPinned ? Control.PINNED : Control.FREE, "", rank, slots)
                : new OutputReport(
                        present,
                        Control.OUTRANKED,
                        "is held at " + present + " by slot " + above.firstKey() + " of " + object.id(),
                        rank,
                        slots);
    }

    /** Either flag parts the present value from the output. Some controllers show a hand switch there all the same, in place of the command. */
    private boolean hidesItsOutput() {
        return flags.hasBit(PropertyRef.OUT_OF_SERVICE_FLAG)
                || (flags.hasBit(PropertyRef.OVERRIDDEN_FLAG)
                        && (filled.isEmpty()
                                || object.decode(requireNonNull(filled.get(filled.firstKey())))
                                        .equals(Optional.of(present))));
    }

    private Value contentOf(int slot) {
        return new SlotValue(
                        slot, object.decode(requireNonNull(filled.get(slot))).orElse(present))
                .state();
    }

    private Optional<Integer> ownSlot() {
        return filled.keySet().stream().filter(object.slots()::contains).findFirst();
    }

    private Optional<OutputReport> flagged() {
        if (flags.hasBit(PropertyRef.OUT_OF_SERVICE_FLAG)) {
            return Optional.of(new OutputReport(present, Control.OUTRANKED, "is out of service"));
        }
        if (flags.hasBit(PropertyRef.OVERRIDDEN_FLAG)) {
            return Optional.of(new OutputReport(present, Control.OUTRANKED, "is overridden at the controller"));
        }
        return flags.hasBit(PropertyRef.FAULT_FLAG)
                ? Optional.of(new OutputReport(present, Control.FAULTY, "has its fault flag set"))
                : Optional.empty();
    }
}
