package org.rouse.shard.home;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Value;

/**
 * Chooses the course that each round of a transaction takes. A course is the lines of its {@code do}, those of an {@code else}, or
 * a trial that only finds out which of them applies.
 */
final class CourseChoice {
    private final TransactionSpec work;
    private final Backtracking backtracking;
    private final RetryPolicy retryPolicy;

    /** The course of the latest round. */
    private Program course;

    /** The course that the next round alone takes in place of the first. */
    private @Nullable Program nextCourse;

    /** What the latest trial found, for the course that it let pass. */
    private Map<String, Value> found = Map.of();

    private List<String> sent = List.of();

    /** What the transaction does after a round. */
    enum Next {
        ROUND,
        AWAIT_TURN_TO_SEARCH,
        AWAIT_TUPLES
    }

    /** The course of a round that is about to begin, and whether the search starts over with it. */
    record Planned(Program course, boolean afresh) {}

    CourseChoice(TransactionSpec work, Backtracking backtracking, RetryPolicy retryPolicy) {
        this.work = work;
        this.backtracking = backtracking;
        this.retryPolicy = retryPolicy;
        course = work.program();
    }

    Program current() {
        return course;
    }

    boolean isOnTrial() {
        return course.trial;
    }

    /** The bags that the present course's search asks to be kept still. */
    List<String> stills() {
        return retryPolicy.stills(course);
    }

    boolean isOnTheFirst() {
        return course == work.program();
    }

    /** Has the next round take the same course, with the same choices. */
    void repeat() {
        nextCourse = course;
    }

    Planned takeNext() {
        Planned planned = new Planned(requireNonNullElse(nextCourse, retryPolicy.firstCourse()), nextCourse == null);
        nextCourse = null;
        return planned;
    }

    void begin(Planned planned) {
        course = planned.course;
        if (planned.afresh) {
            backtracking.rewind();
        }
        if (planned.afresh || isOnTheFirst()) {
            found = Map.of();
            backtracking.forgetTheIf();
            retryPolicy.takeWhatWasLeftOver();
        }
    }

    void noteScript(Script script) {
        sent = script.sent();
    }

    /** Whether each round of the latest script takes the variable's newest value. */
    boolean bindsAfresh(String variable) {
        return sent.contains(variable);
    }

    /** What the match and the latest trial have bound, less what each round of this script binds afresh. */
    Map<String, Value> bindingsFor(Script script) {
        noteScript(script);
        if (sent.isEmpty() && found.isEmpty()) {
            return work.pinned();
        }
        Map<String, Value> kept = new LinkedHashMap<>(found);
        kept.putAll(work.pinned());
        sent.forEach(kept::remove);
        return kept;
    }

    /** Makes later rounds more careful, if this one was lost or its search was undone. */
    void learnFrom(Progress why, Predicate<String> isDevice) {
        if (why.getStatus() == Progress.Status.LOST) {
            retryPolicy.lostARound(course);
        }
        if (why.getFailedRoundDiffers()) {
            retryPolicy.searchWasUndone(backtracking.refutations(), course, isDevice);
        } else if (why.getStatus() == Progress.Status.LOST
                && why.getReason() == Reason.NOK
                && isDevice.test(why.getBag())) {
            retryPolicy.readingUndidSearch(backtracking.refutations());
        }
    }

    /** Moves on from a step that was unmet. {@code choices} are the earlier steps whose other solutions might help. */
    Next afterUnmet(Script script, int step, List<Integer> choices, boolean wasALongSearch) {
        boolean inWhen = script.isInWhen(step);
        if (backtracking.next(backtracking.isRetryingATrial() ? script.choicesBefore(step) : choices)) {
            repeat();
            return Next.ROUND;
        }
        if (course.fallback != null && !inWhen && (choices.isEmpty() || !course.trial)) {
            if (course.trial) {
                backtracking.foundTheIfFalse();
            }
            return turnTo(course.fallback);
        }
        if (wasALongSearch) {
            return Next.AWAIT_TURN_TO_SEARCH;
        }
        nextCourse = inWhen ? null : backtracking.backToTrial();
        if (nextCourse == null) {
            return Next.AWAIT_TUPLES;
        }
        found = Map.of();
        return Next.ROUND;
    }

    /** Moves on from a trial that has met all its lines with these values. */
    Next afterTrial(Script script, Supplier<RefutedRound> choice, Map<String, Value> values) {
        if (course.sequel == null) {
            return Next.AWAIT_TUPLES;
        }
        if (course.sequel.trial) {
            return turnTo(course.sequel);
        }
        backtracking.leave(
                course,
                choice.get(),
                course.sequel.dependsOnChoices
                        ? script.choicesBefore(script.steps().size())
                        : List.of());
        found = values;
        nextCourse = course.sequel;
        return Next.ROUND;
    }

    private Next turnTo(Program other) {
        backtracking.reset();
        nextCourse = retryPolicy.inItsOrder(other);
        return Next.ROUND;
    }
}
