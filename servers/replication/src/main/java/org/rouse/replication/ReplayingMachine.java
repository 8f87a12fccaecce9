package org.rouse.replication;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.rouse.platform.Loop;

/**
 * Keeps back the calls for a machine that has yet to be given what was on disk at the start. Voting and copying the log need no state, so
 * after a power cut a group serves once its leader alone has replayed, and the other members do so in their {@link ReplayTurns}.
 *
 * <p>The machine gets the same calls in the same order, and all of them before it leads, gives a snapshot or is restored again.
 */
final class ReplayingMachine implements Replica.Machine {
    /** A leader may share the loop. */
    private static final long SLICE_US = 3_000;

    private final Loop loop;
    private final Replica.Machine machine;
    private final ReplayTurns turns;
    private final Executor steps;
    private final ArrayDeque<Runnable> owed = new ArrayDeque<>();
    private State state = State.READING_THE_DISK;

    private enum State {
        READING_THE_DISK,
        AWAITING_ITS_TURN,
        REPLAYING,
        DONE
    }

    ReplayingMachine(Loop loop, Replica.Machine machine, ReplayTurns turns, Executor steps) {
        this.loop = loop;
        this.machine = machine;
        this.turns = turns;
        this.steps = steps;
    }

    boolean isBehind() {
        return !owed.isEmpty();
    }

    void diskIsRead(boolean isNeededAtOnce) {
        state = isBehind() ? State.AWAITING_ITS_TURN : State.DONE;
        if (isBehind()) {
            turns.ask(isNeededAtOnce, () -> loop.execute(this::takeTurn));
        }
    }

    void close() {
        owed.clear();
        finish();
    }

    @Override
    public void apply(long index, long term, byte[] entry) {
        if (state == State.DONE) {
            machine.apply(index, term, entry);
        } else {
            owed.add(() -> machine.apply(index, term, entry));
        }
    }

    @Override
    public void snapshotEndsAt(long index) {
        catchUp();
        machine.snapshotEndsAt(index);
    }

    @Override
    public Supplier<MachineImage> snapshot() {
        catchUp();
        return machine.snapshot();
    }

    /** The files of the snapshot before are about to be deleted. */
    @Override
    public void restore(MachineImage snapshot) {
        catchUp();
        tell(() -> machine.restore(snapshot));
    }

    @Override
    public void overridden() {
        tell(machine::overridden);
    }

    @Override
    public void startsEmpty() {
        catchUp();
        machine.startsEmpty();
    }

    @Override
    public void startedLeading(long term) {
        catchUp();
        machine.startedLeading(term);
    }

    @Override
    public void followersChanged() {
        machine.followersChanged();
    }

    @Override
    public void stoppedLeading() {
        machine.stoppedLeading();
    }

    private void tell(Runnable call) {
        if (state == State.DONE) {
            call.run();
        } else {
            owed.add(call);
        }
    }

    private void takeTurn() {
        if (state == State.AWAITING_ITS_TURN) {
            state = State.REPLAYING;
            steps.execute(this::replayASlice);
        } else {
            turns.end();
        }
    }

    private void replayASlice() {
        replayUntil(loop.nowUs() + SLICE_US);
        if (isBehind()) {
            steps.execute(this::replayASlice);
        }
    }

    private void catchUp() {
        replayUntil(Long.MAX_VALUE);
    }

    /** A call is owed until it has returned, so the machine takes none of these entries for news. */
    private void replayUntil(long untilUs) {
        while (isBehind() && loop.nowUs() < untilUs) {
            owed.element().run();
            owed.remove();
        }
        if (!isBehind() && state != State.READING_THE_DISK) {
            finish();
        }
    }

    private void finish() {
        if (state == State.REPLAYING) {
            turns.end();
        }
        state = State.DONE;
    }
}
