package org.rouse.modbus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/**
 * The writes that one piece of equipment is owed, oldest first. They leave together, once one survey shows them all.
 *
 * <pre>
 * unsent --accepted--> sent --a survey shows it--> seen
 * sent or seen --the equipment may have restarted--> unsent
 * unsent --a survey shows it, after a try with no answer and with all before it seen--> seen
 * unsent --three tries with no answer, from equipment that answers surveys--> sent
 * </pre>
 *
 * <p>While a write is refused or ignored:
 *
 * <ol>
 *   <li>A line that has been seen is not sent again for that, and a change to it is an override.
 *   <li>Once one timed hold of a part stands, the time of them all runs, and their ends pass the write.
 * </ol>
 */
final class OwedWrites {
    static final long UNSENT = Long.MAX_VALUE;

    /** Each try follows a survey that was answered, so after this many it is the write that is at fault, not the link. */
    private static final int STUCK_AFTER_TRIES = 3;

    private final List<Write> writes = new ArrayList<>();

    /** One value for one point. */
    static final class Write {
        final int point;
        final Value value;

        /** It is not sent before this round's survey has looked for an override. */
        final long afterRound;

        /** Whether the disk says, or is about to, that it may be sent. */
        boolean begun;

        /** Whether this or an earlier value may have reached the register. */
        boolean inDoubt;

        /** The values that it took the place of while they were in doubt. */
        final Set<Value> earlier = new LinkedHashSet<>();

        /** Whether the last survey showed its value while it was in doubt. */
        boolean stood;

        /** Whether the equipment answered its last try with an exception. */
        boolean refused;

        /** How many tries of it got no answer. */
        int unanswered;

        /** The round of its last try. */
        long triedIn;

        /** How many such tries the equipment has followed at once with an answer to a survey, since it was last silent. */
        int ignored;

        /** What the register showed before the first of those. */
        List<Integer> before = List.of();

        boolean endsHold;
        long sentUs = UNSENT;
        boolean seen;

        Write(int point, Value value, long afterRound) {
            this.point = point;
            this.value = value;
            this.afterRound = afterRound;
        }

        /** Whether it may never be made. */
        boolean isStuck() {
            return refused || (unanswered >= STUCK_AFTER_TRIES && sentUs == UNSENT);
        }
    }

    List<Write> all() {
        return Collections.unmodifiableList(writes);
    }

    boolean isEmpty() {
        return writes.isEmpty();
    }

    void add(Write write) {
        writes.add(write);
    }

    void remove(Write write) {
        writes.remove(write);
    }

    void removeAt(int point) {
        writes.removeIf(write -> write.point == point);
    }

    void clear() {
        writes.clear();
    }

    Optional<Write> lastAt(int point) {
        return writes.stream().filter(write -> write.point == point).reduce((earlier, later) -> later);
    }

    boolean isInDoubt(int point) {
        return writes.stream().anyMatch(write -> write.point == point && write.inDoubt);
    }

    /** Whether a write may be why the register is as it is. One that has just been accepted may show as anything. */
    boolean explains(int point, Predicate<Value> isShown) {
        return writes.stream()
                .filter(write -> write.point == point && write.inDoubt)
                .anyMatch(write -> write.sentUs != UNSENT
                        || isShown.test(write.value)
                        || write.earlier.stream().anyMatch(isShown));
    }

    boolean isRefused() {
        return writes.stream().anyMatch(write -> write.refused);
    }

    /** Whether one is stuck for want of an answer. */
    boolean isIgnored() {
        return writes.stream().anyMatch(write -> write.isStuck() && !write.refused);
    }

    boolean hasPartAt(int point) {
        return writes.stream().anyMatch(write -> write.point == point && !write.endsHold);
    }

    boolean isStuck() {
        return writes.stream().anyMatch(Write::isStuck);
    }

    /**
     * The one to send now, or null if there is none or the last that was sent has yet to be seen. Only a hold's end passes one that is
     * stuck. If it is stuck too, they take turns.
     */
    @Nullable
    Write next(boolean mayPass, Predicate<Write> isPermitted) {
        List<Write> unseen = writes.stream().filter(write -> !write.seen).toList();
        boolean passes = mayPass && isStuck();
        return unseen.stream()
                .filter(write -> write == unseen.get(0) || (passes && write.endsHold))
                .filter(isPermitted)
                .min(Comparator.comparingLong(write -> write.endsHold && !write.isStuck() ? -1 : write.triedIn))
                .filter(write -> write.sentUs == UNSENT)
                .orElse(null);
    }

    /** Takes the place of the earlier writes to its point, so that none of them can follow it. */
    void supersedeWith(Write later) {
        for (Write earlier : List.copyOf(writes.subList(0, writes.indexOf(later)))) {
            if (earlier.point == later.point) {
                later.begun |= earlier.begun;
                if (earlier.inDoubt) {
                    later.inDoubt = true;
                    later.earlier.addAll(earlier.earlier);
                    later.earlier.add(earlier.value);
                }
                writes.remove(earlier);
            }
        }
    }

    /** Not behind an ignored write, whose tries may silence the equipment again and again. */
    void sendAllAgain() {
        if (isIgnored()) {
            return;
        }
        for (Write write : writes) {
            write.sentUs = UNSENT;
            write.seen = false;
        }
    }
}
