package org.rouse.verification.oracle;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Priority;
import org.rouse.tuples.Tuple;

/**
 * What is committed for one output: what it would show had its device never been absent.
 *
 * @param index the place among all commits of the last that it takes in
 * @param cause the command that led here; null at the start
 * @param put the command that set the base value; null at the start
 * @param holds the highest first, and within a priority the newest
 * @param latches the {@code safety} puts that nothing has reset
 */
record Standing(
        int index,
        long sinceUs,
        @Nullable Command cause,
        @Nullable Tuple base,
        @Nullable Command put,
        List<Command> holds,
        List<Command> latches) {
    static Standing initially(@Nullable Tuple base) {
        return new Standing(-1, Long.MIN_VALUE, null, base, null, List.of(), List.of());
    }

    Standing after(Command command) {
        List<Command> nextHolds = new ArrayList<>(holds);
        if (!command.isPut()) {
            nextHolds.removeIf(command::sharesItsClaimWith);
            if (command.isHold()) {
                nextHolds.add(countAbove(nextHolds, command.priority()), command);
            }
            return new Standing(
                    command.commit().index(), command.commit().decidedUs(), command, base, put, nextHolds, latches);
        }
        List<Command> nextLatches = new ArrayList<>(latches);
        nextLatches.removeIf(latch -> !latch.value().equals(command.value()));
        if (command.isSafetyPut()) {
            nextHolds.removeIf(hold -> hold.priority() != Priority.SAFETY);
            nextLatches.removeIf(latch -> Objects.equals(
                    latch.origin().attempt().rule(), command.origin().attempt().rule()));
            nextLatches.add(command);
        }
        return new Standing(
                command.commit().index(),
                command.commit().decidedUs(),
                command,
                command.value(),
                command,
                nextHolds,
                nextLatches);
    }

    Standing without(List<Command> ended) {
        return new Standing(
                index,
                sinceUs,
                cause,
                base,
                put,
                holds.stream().filter(hold -> !ended.contains(hold)).toList(),
                latches);
    }

    /** An edit treats a left-out command as delivered, so it clamps them all. */
    Standing after(Narrowing edit, int lastIndex) {
        return new Standing(
                lastIndex,
                edit.atUs(),
                cause,
                base == null ? null : edit.clamp(base),
                put == null ? null : put.after(edit),
                holds.stream().map(hold -> hold.after(edit)).toList(),
                latches.stream().map(latch -> latch.after(edit)).toList());
    }

    /** The hold that keeps the output once the timed ones have ended. */
    @Nullable
    Command lastingHold() {
        return holds.stream().filter(hold -> !hold.isTimed()).findFirst().orElse(null);
    }

    /** The value once the timed holds have ended. */
    @Nullable
    Tuple lastingValue() {
        Command hold = lastingHold();
        return hold == null ? base : hold.value();
    }

    boolean isTimed() {
        return !holds.isEmpty() && holds.get(0).isTimed();
    }

    /** Whether it has this value now, or will have it as timed holds end. A device keeps their time, so the model cannot tell which. */
    boolean mayShow(@Nullable Tuple value) {
        return Objects.equals(lastingValue(), value)
                || holds.stream().takeWhile(Command::isTimed).anyMatch(hold -> hold.value()
                        .equals(value));
    }

    private static int countAbove(List<Command> holds, Priority priority) {
        return (int) holds.stream()
                .filter(hold -> hold.priority().compareTo(priority) < 0)
                .count();
    }
}
