package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where a transaction's search has got to among the choices that lie in different steps, and so in different rounds. */
final class Backtracking {
    private static final int MOST = 1_024;
    private static final int FEW = 8;

    /** The values of the choices that have failed travel in one message. */
    private static final long MOST_CHARS = 1 << 20;

    /** The rounds of the present course that have failed, and those of the trial that led to an {@code else}. */
    private final List<RefutedRound> ofChoices = new ArrayList<>(0);

    private List<RefutedRound> ofTheIf = List.of();

    /** The trial that chose the values of the present {@code else}, after its rounds that failed. */
    private final List<RefutedRound> ofTheValues = new ArrayList<>(0);

    private long refutedChars;

    /** The present choices have met every line. */
    private boolean metAll;

    /** How many solutions each step passes over. */
    private Map<Integer, Integer> skips = new HashMap<>();

    private int backtracks;

    /** The trial that chose the values of the present {@code else}, as it stood then. */
    private @Nullable Passed passed;

    /** A trial is going through its choices for an {@code else}, whose lines may link any of its steps. */
    private boolean retrying;

    /** Whether the search has been through all of that trial's choices, with no news since. */
    private boolean spent;

    private boolean wentBack;

    private record Passed(Program trial, Map<Integer, Integer> skips, List<Integer> choices) {}

    int skip(int step) {
        return skips.getOrDefault(step, 0);
    }

    void hearNews() {
        spent = false;
    }

    void reset() {
        spent |= wentBack;
        wentBack = false;
        backtracks = 0;
        rewind();
    }

    /** Begins again from the first choices, with what is left of the limit. */
    void rewind() {
        skips.clear();
        forgetFailedChoices();
        ofTheValues.clear();
        passed = null;
        retrying = false;
    }

    void refuted(RefutedRound round) {
        ofChoices.add(round);
        refutedChars += round.chars();
        metAll = false;
    }

    /** Every choice of a trial has failed. */
    void foundTheIfFalse() {
        ofTheIf = List.copyOf(ofChoices);
    }

    void forgetTheIf() {
        ofTheIf = List.of();
    }

    /** Whether checking the refutations in each round would cost far more than playing the one that succeeds twice. */
    boolean hasManyAndNoSolution() {
        return !metAll && ofChoices.size() > FEW;
    }

    void metAllLines() {
        metAll = true;
    }

    /** All that the next round rests on. */
    List<RefutedRound> refutations() {
        List<RefutedRound> all = new ArrayList<>(ofTheIf);
        all.addAll(ofTheValues);
        all.addAll(ofChoices);
        return all;
    }

    boolean isRetryingATrial() {
        return retrying;
    }

    /** Moves the last of these steps on to its next solution. False if there is no such step, or the search is too long. */
    boolean next(List<Integer> choices) {
        if (choices.isEmpty() || ++backtracks >= MOST || refutedChars > MOST_CHARS) {
            return false;
        }
        int choice = choices.get(choices.size() - 1);
        skips.keySet().removeIf(later -> later > choice);
        skips.merge(choice, 1, Integer::sum);
        return true;
    }

    /** An {@code else} begins with the values that these steps of a trial chose. */
    void leave(Program trial, RefutedRound choice, List<Integer> choices) {
        ofTheValues.clear();
        ofTheValues.addAll(ofChoices);
        ofTheValues.add(choice);
        passed = new Passed(trial, skips, choices);
        skips = new HashMap<>();
        forgetFailedChoices();
        retrying = false;
    }

    /** The trial to play again for its next solution, since {@code else} cannot be met with the last. Null if there is none. */
    @Nullable
    Program backToTrial() {
        Passed last = passed;
        if (last == null || spent) {
            return null;
        }
        passed = null;
        skips = last.skips;
        retrying = true;
        wentBack = true;
        return next(last.choices) ? last.trial : null;
    }

    private void forgetFailedChoices() {
        ofChoices.clear();
        refutedChars = 0;
        metAll = false;
    }
}
