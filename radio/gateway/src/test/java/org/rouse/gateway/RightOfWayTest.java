package org.rouse.gateway;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;
import static org.rouse.gateway.TestCell.op;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.scenario.Link;

class RightOfWayTest {
    private static final int ROOMS = 30;
    private static final int SAFETY_DEVICES = 10;
    private static final int STEPS_A_SECOND = 20;

    private final TestCell cell =
            TestCell.ofActuators(Protocol.WAKE_AWARE, 3 * ROOMS + SAFETY_DEVICES, new Link(2, 0.15));
    private final List<Transaction> normal = new ArrayList<>();
    private final List<Transaction> safety = new ArrayList<>();

    @Test
    void aSafetyRuleIsAboutAsQuickInAFullCellAsInAnEmptyOne() {
        for (int alarm = 0; alarm < 60; alarm++) {
            beginSafety(alarm);
            cell.clock.advance(3 * SECOND);
        }
        double emptyUs = meanWaitUs(safety);
        safety.clear();
        keepFull(180, step -> {
            if (step % (3 * STEPS_A_SECOND) == 2 * STEPS_A_SECOND) {
                beginSafety(step);
            }
        });
        assertThat(meanWaitUs(safety)).isLessThan(1.4 * emptyUs);
    }

    @Test
    void safetyRulesThatNeverPauseStarveNobody() {
        keepFull(20, step -> {
            if (safety.isEmpty() || safety.get(safety.size() - 1).committed) {
                beginSafety(step);
            }
        });
        assertThat(normal).filteredOn(transaction -> transaction.committed).hasSizeGreaterThan(normal.size() * 3 / 4);
    }

    private void keepFull(int seconds, IntConsumer atEachStep) {
        for (int step = 0; step < seconds * STEPS_A_SECOND; step++) {
            normal.add(cell.command(3 * (step % ROOMS), 3 * (step % ROOMS) + 3, step % 100));
            atEachStep.accept(step);
            cell.clock.advance(SECOND / STEPS_A_SECOND);
        }
    }

    private void beginSafety(int value) {
        safety.add(cell.shard.begin(
                IntStream.range(3 * ROOMS, 3 * ROOMS + SAFETY_DEVICES)
                        .boxed()
                        .collect(toMap(index -> "a" + index, index -> List.of(op(Verb.PUT, value % 100)))),
                Urgency.SAFETY));
    }

    private static double meanWaitUs(List<Transaction> transactions) {
        assertThat(transactions).allMatch(transaction -> transaction.committed);
        return transactions.stream()
                .mapToLong(transaction -> transaction.decidedUs - transaction.begunUs)
                .average()
                .orElseThrow();
    }
}
