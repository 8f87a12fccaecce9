package org.rouse.device.flash;

import static org.rouse.device.BoardFlash.ERASE_SLICES;
import static org.rouse.device.BoardFlash.PAGE_BYTES;
import static org.rouse.device.flash.PageLayout.NO_TURN;

import java.util.Arrays;
import org.rouse.device.BoardFlash;

/**
 * What each page of NOR flash is good for, and the work of making it ready for its next turn.
 *
 * <pre>
 * SPENT or DOUBTFUL --(85 slices)--> ERASED --(mark)--> MARKED --(seal)--> READY --> LIVE --(a checkpoint)--> SPENT
 * </pre>
 *
 * The page that had its turn longest ago is erased first, and pages are used in the order of their turns. So all wear alike.
 */
final class Pages {
    enum State {
        /** It holds nothing that a boot reads. */
        SPENT,
        /** It holds only torn records. One may read as whole at the next boot, which would make the page live. */
        DOUBTFUL,
        ERASED,
        MARKED,
        READY,
        LIVE
    }

    static final int NONE = -1;

    private final int[] turns;
    private final State[] states;
    private int lastTurn;
    private int inWork = NONE;
    private int slices;

    Pages(int count) {
        turns = new int[count];
        states = new State[count];
        Arrays.fill(turns, NO_TURN);
        Arrays.fill(states, State.SPENT);
    }

    int count() {
        return turns.length;
    }

    int turn(int page) {
        return turns[page];
    }

    State state(int page) {
        return states[page];
    }

    int lastTurn() {
        return lastTurn;
    }

    void setTurn(int page, int turn) {
        turns[page] = turn;
        lastTurn = Math.max(lastTurn, turn);
    }

    void set(int page, State state) {
        states[page] = state;
    }

    /** The page that is sealed for this turn, or {@link #NONE}. */
    int of(int turn) {
        for (int page = 0; page < turns.length; page++) {
            if (turns[page] == turn) {
                return page;
            }
        }
        return NONE;
    }

    /** The page of the first turn after this one, or {@link #NONE}. */
    int after(int turn) {
        int first = NONE;
        for (int page = 0; page < turns.length; page++) {
            if (turns[page] > turn && (first == NONE || turns[page] < turns[first])) {
                first = page;
            }
        }
        return first;
    }

    int countOf(State state) {
        int count = 0;
        for (State each : states) {
            count += each == state ? 1 : 0;
        }
        return count;
    }

    void spendBefore(int turn) {
        for (int page = 0; page < turns.length; page++) {
            if (turns[page] < turn && (states[page] == State.LIVE || states[page] == State.DOUBTFUL)) {
                states[page] = State.SPENT;
            }
        }
    }

    /** Begins the next step towards one more ready page. Returns false if there is none to take. */
    boolean beginStep(BoardFlash flash, boolean mayErase) {
        if (inWork == NONE) {
            inWork = nextToWorkOn();
        }
        if (inWork == NONE) {
            return false;
        } else if (states[inWork] == State.ERASED) {
            flash.writeFlash(inWork * PAGE_BYTES, PageLayout.mark(lastTurn + 1));
        } else if (states[inWork] == State.MARKED) {
            flash.writeFlash(inWork * PAGE_BYTES + PageLayout.MARK_BYTES, PageLayout.seal());
        } else if (mayErase) {
            flash.eraseFlash(inWork, slices);
        } else {
            return false;
        }
        return true;
    }

    void endStep() {
        if (states[inWork] == State.ERASED) {
            states[inWork] = State.MARKED;
        } else if (states[inWork] == State.MARKED) {
            states[inWork] = State.READY;
            setTurn(inWork, lastTurn + 1);
            inWork = NONE;
        } else if (++slices == ERASE_SLICES) {
            states[inWork] = State.ERASED;
            slices = 0;
        }
    }

    /**
     * Blank flash is marked from its first page, and pages without a turn are erased from the last. So a torn first mark is not
     * erased while it is the only sign that the flash is not new.
     */
    private int nextToWorkOn() {
        int oldest = NONE;
        for (int page = 0; page < turns.length; page++) {
            if (states[page] == State.ERASED) {
                return page;
            }
            if ((states[page] == State.SPENT || states[page] == State.DOUBTFUL)
                    && (oldest == NONE || turns[page] <= turns[oldest])) {
                oldest = page;
            }
        }
        return oldest;
    }
}
