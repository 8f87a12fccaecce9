package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;

class ReplayingMachineTest {
    private static final MachineImage EMPTY = MachineImage.of(List.of());
    private static final long STEP_US = 1_000;

    private final VirtualClock clock = new VirtualClock(0);
    private final ReplayTurns turns = new ReplayTurns();
    private final List<String> calls = new ArrayList<>();

    @Test
    void machinesThatAreNeededReplayAtOnceAndTheOthersAfterThem() {
        started("a", false);
        ReplayingMachine second = started("b", false);
        started("c", false);
        started("d", true);
        second.apply(2, 1, new byte[0]);

        clock.advance(STEP_US);
        assertThat(calls).containsExactly("a restore", "a 1", "d restore", "d 1");
        assertThat(second.isBehind()).isTrue();

        clock.advance(2 * STEP_US);
        assertThat(calls).endsWith("d 1", "b restore", "b 1", "b 2", "c restore", "c 1");
    }

    @Test
    void aMachineIsGivenAllThatItIsOwedBeforeItLeadsGivesASnapshotOrIsRestored() {
        started("a", false).startedLeading(2);
        var unused = started("b", false).snapshot();
        started("c", false).restore(EMPTY);

        assertThat(String.join(", ", calls))
                .isEqualTo("a restore, a 1, a leads, b restore, b 1, b snapshot, c restore, c 1, c restore");
    }

    @Test
    void aMachineThatIsClosedOrHasCaughtUpPassesItsTurnOn() {
        ReplayingMachine inItsTurn = started("a", false);
        started("b", false).close();
        started("c", false).startedLeading(2);
        started("d", false);
        clock.advance(1);

        inItsTurn.close();
        clock.advance(2 * STEP_US);

        assertThat(calls).containsExactly("c restore", "c 1", "c leads", "d restore", "d 1");
    }

    private ReplayingMachine started(String name, boolean isNeeded) {
        ReplayingMachine machine =
                new ReplayingMachine(clock, new Recording(name), turns, step -> clock.after(STEP_US, step));
        machine.restore(EMPTY);
        machine.apply(1, 1, new byte[0]);
        machine.diskIsRead(isNeeded);
        return machine;
    }

    private final class Recording implements Replica.Machine {
        private final String name;

        Recording(String name) {
            this.name = name;
        }

        @Override
        public void apply(long index, long term, byte[] entry) {
            calls.add(name + " " + index);
        }

        @Override
        public Supplier<MachineImage> snapshot() {
            calls.add(name + " snapshot");
            return () -> EMPTY;
        }

        @Override
        public void restore(MachineImage snapshot) {
            calls.add(name + " restore");
        }

        @Override
        public void startedLeading(long term) {
            calls.add(name + " leads");
        }

        @Override
        public void stoppedLeading() {}
    }
}
