package org.rouse.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.proxy.Actuator.Command;
import org.rouse.proxy.Actuator.Stood;
import org.rouse.tuples.Value;

/**
 * Who wrote what is in Rouse's slots of one output, as of the last reading. Equipment does not say, so a value is {@code foreign} unless a
 * write of the gateway's accounts for it. A foreign value counts as another writer of that slot's rank, and is never written over.
 *
 * @param unsure those of its own that are like nothing that it wrote, and count only because they followed a write to their slot
 */
record SlotOwners(List<Value> own, List<Value> foreign, List<Value> unsure) {
    static final SlotOwners NONE = new SlotOwners(List.of(), List.of());

    SlotOwners(List<Value> own, List<Value> foreign) {
        this(own, foreign, List.of());
    }

    /** After a reading of the slots, the highest first, that {@code output} has yet to be told of. */
    SlotOwners saw(List<Value> slots, Actuator output, ReadbackCheck readbackCheck) {
        List<Value> nextOwn = new ArrayList<>();
        List<Value> nextForeign = new ArrayList<>();
        slots.forEach(slot -> (isOwn(slot, output, readbackCheck) ? nextOwn : nextForeign).add(slot));
        return new SlotOwners(
                nextOwn,
                nextForeign,
                nextOwn.stream()
                        .filter(slot ->
                                own.contains(slot) ? unsure.contains(slot) : !isLikeAWrite(slot, output, readbackCheck))
                        .toList());
    }

    /** An operator has said that whatever is there may be written over. */
    SlotOwners handedBack() {
        return new SlotOwners(Stream.concat(own.stream(), foreign.stream()).toList(), List.of());
    }

    SlotOwners conceding(Value slot) {
        return new SlotOwners(
                own.stream().filter(each -> !each.equals(slot)).toList(),
                Stream.concat(foreign.stream(), Stream.of(slot)).toList());
    }

    Set<Integer> foreignRanks(ReadbackCheck readbackCheck) {
        return foreign.stream().map(readbackCheck::rank).collect(Collectors.toSet());
    }

    /** Rouse's values but for the one that stands. After a restart nothing else would account for them. */
    List<Value> covered(Actuator output, ReadbackCheck readbackCheck) {
        Stood stood = output.stood();
        return own.stream()
                .filter(slot -> !unsure.contains(slot))
                .filter(slot -> stood == null
                        || !readbackCheck.shows(slot, stood.command().value()))
                .toList();
    }

    /**
     * The reading with the foreign values left out. A command whose slot is taken counts as being there, like one under a higher slot: its
     * output is outranked, so its part is not applied.
     */
    Value ownReading(Value reading, Actuator output, ReadbackCheck readbackCheck) {
        Set<Integer> taken = foreignRanks(readbackCheck);
        if (!taken.contains(readbackCheck.rank(reading))) {
            return reading;
        }
        Value highest = own.isEmpty() ? readbackCheck.vacancy().orElseThrow() : own.get(0);
        Stood stood = output.state() instanceof Actuator.Taken ? null : output.stood();
        return Stream.concat(
                        Stream.ofNullable(stood).map(Stood::shown),
                        Stream.ofNullable(output.wanted()).map(Command::value))
                .filter(value -> taken.contains(readbackCheck.rank(value))
                        && readbackCheck.rank(value) < readbackCheck.rank(highest))
                .findFirst()
                .orElse(highest);
    }

    private static boolean isLikeAWrite(Value slot, Actuator output, ReadbackCheck readbackCheck) {
        Stream<Command> commands = Stream.concat(
                Stream.ofNullable(output.wanted()),
                Stream.ofNullable(output.stood()).map(Stood::command));
        return Stream.concat(commands.map(Command::value), output.inDoubt().stream())
                .anyMatch(written ->
                        readbackCheck.shows(slot, written) || readbackCheck.mayBeRounded(slot, written, true));
    }

    private boolean isOwn(Value slot, Actuator output, ReadbackCheck readbackCheck) {
        Command wanted = output.wanted();
        Stood stood = output.stood();
        if (own.contains(slot)
                || (wanted != null && readbackCheck.shows(slot, wanted.value()))
                || (stood != null
                        && (slot.equals(stood.shown())
                                || readbackCheck.shows(slot, stood.command().value())))) {
            return true;
        }
        // Whatever a slot shows just after its write is what the equipment made of that write.
        return !foreign.contains(slot)
                && output.inDoubt().stream()
                        .anyMatch(written -> readbackCheck.shows(slot, written)
                                || readbackCheck.mayBeRounded(slot, written, true)
                                || (output.state() instanceof Actuator.Taken
                                        && readbackCheck.rank(slot) == readbackCheck.rank(written)));
    }
}
