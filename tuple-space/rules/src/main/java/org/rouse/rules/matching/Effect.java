package org.rouse.rules.matching;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Fitness;
import org.rouse.rules.Priority;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;

/** What one bound line does to a bag, or needs of it. */
public sealed interface Effect {
    String bag();

    /** What it will do in the end, whether or not it has to wait for {@code then}. */
    default Effect eventual() {
        return this instanceof Later later ? later.write() : this;
    }

    default boolean writes() {
        return this instanceof Take || this instanceof Put || this instanceof Hold;
    }

    /** Whether its line ends in {@code if able}. */
    default boolean ifAble() {
        return false;
    }

    /** The health for which its device is left out of the vote, or null. */
    default @Nullable Fitness leftOut() {
        return null;
    }

    /** An {@code rd}: the tuple found, and the pattern that has to go on fitting. */
    record Read(String bag, Entry entry, Pattern pattern, boolean underHolds) implements Effect {
        public Read(String bag, Entry entry, Pattern pattern) {
            this(bag, entry, pattern, false);
        }
    }

    /** A {@code get}. */
    record Take(String bag, Entry entry) implements Effect {}

    /** A {@code put}. One that {@code replaces} removes the other tuples with its first field. */
    record Put(String bag, Entry entry, boolean replaces, boolean underHolds, boolean ifAble) implements Effect {
        public Put(String bag, Entry entry, boolean replaces) {
            this(bag, entry, replaces, false, false);
        }

        public Put underHolds(boolean may) {
            return may == underHolds ? this : new Put(bag, entry, replaces, may, ifAble);
        }

        public Put ifAble(boolean may) {
            return may == ifAble ? this : new Put(bag, entry, replaces, underHolds, may);
        }
    }

    /**
     * A {@code hold} or a {@code release}. It changes what drives an actuator's output, and no tuple that a line can see.
     *
     * @param preempts of a release that a {@code safety} put brings with it, and that has no line: the priority of the hold that it ends
     */
    record Hold(
            String bag,
            Entry entry,
            Duration lasts,
            String owner,
            boolean underHolds,
            boolean ifAble,
            @Nullable Priority preempts)
            implements Effect {
        public boolean releases() {
            return entry.tuple().size() == 1;
        }
    }

    /** A put, a hold or a release that stands after {@code then}, or is left out. Its transaction promises it, and changes nothing for it yet. */
    record Later(int stage, Effect write, @Nullable Fitness leftOut) implements Effect {
        public Later(int stage, Effect write) {
            this(stage, write, null);
        }

        /** The command without its device's vote. One that stands after {@code then} keeps its stage, and may yet be given in its turn. */
        public static Later leftOut(Effect command, Fitness absence) {
            return new Later(
                    command instanceof Later later ? later.stage : AbleLines.owedStage(0), command.eventual(), absence);
        }

        public Later with(Effect otherWrite) {
            return new Later(stage, otherWrite, leftOut);
        }

        @Override
        public boolean ifAble() {
            return write.ifAble();
        }

        @Override
        public String bag() {
            return write.bag();
        }
    }

    /**
     * A {@code none}. A pattern cannot say that two fields are equal, so that of a line with one new variable twice is not
     * {@code exact}: it fits all that the line denies, and more.
     */
    record Absent(String bag, Pattern pattern, boolean exact, boolean underHolds) implements Effect {
        public Absent(String bag, Pattern pattern) {
            this(bag, pattern, true, false);
        }

        /** Whether no tuple could ever fit, as when a bound variable fails its own test. */
        public boolean holdsAnyway() {
            return pattern.conditions().isEmpty();
        }
    }
}
