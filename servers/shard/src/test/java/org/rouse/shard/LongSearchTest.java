package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;

/** Transactions whose {@code if} turns down every tuple of a large bag. */
class LongSearchTest {
    private static final int TUPLES = 20_000;

    private final TestCampus campus = new TestCampus();

    LongSearchTest() {
        for (int first = 0; first < TUPLES; first += 500) {
            campus.submit(IntStream.range(first, first + 500)
                    .mapToObj(number -> "put a/store (" + number + ")")
                    .collect(Collectors.joining("; ")));
            campus.pass(10);
        }
    }

    @Test
    void longSearchesTakeTurnsAndAShortOneDoesNotWaitForThem() {
        List<List<ShardReply>> slow = IntStream.rangeClosed(1, 50)
                .mapToObj(back -> seek(TUPLES - back))
                .toList();
        List<ShardReply> quick = campus.submit("get a/store (?x); if ?x = 3");
        campus.pass(20);

        assertThat(decision(quick).getOutcome()).isEqualTo(COMMITTED);
        assertThat(slow).filteredOn(reply -> !reply.isEmpty()).hasSizeBetween(1, 5);

        campus.pass(400);
        assertThat(slow).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
    }

    @Test
    void waitersLeaveTheTurnsToOthersUntilTheirOwnTupleComes() {
        List<List<ShardReply>> waiters =
                IntStream.range(0, 100).mapToObj(more -> seek(TUPLES + more)).toList();
        campus.pass(1_000);
        for (int change = 0; change < 10; change++) {
            campus.submit("put a/store (-1)");
            campus.pass(50);
        }

        List<ShardReply> newcomer = seek(TUPLES - 1);
        campus.pass(10);
        assertThat(decision(newcomer).getOutcome()).isEqualTo(COMMITTED);

        campus.submit("put a/store (" + (TUPLES + 99) + ")");
        campus.pass(150);
        assertThat(decision(waiters.get(99)).getOutcome()).isEqualTo(COMMITTED);

        campus.pass(5_000);
        assertThat(waiters.subList(0, 99)).allMatch(reply -> decision(reply).getReason() == Reason.NOK);
    }

    @Test
    void aWaiterGetsTheTupleThatAnotherTransactionLetsGo() {
        campus.gateway("a").mute.add("a/fan");
        campus.submit("get a/store (" + (TUPLES - 1) + "); put a/fan (\"v\", 1)");
        campus.pass(50);
        List<ShardReply> waiter = seek(TUPLES - 1);
        campus.pass(500);
        assertThat(waiter).isEmpty();

        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setSilent(true));
        campus.pass(150);

        assertThat(decision(waiter).getOutcome()).isEqualTo(COMMITTED);
    }

    private List<ShardReply> seek(int number) {
        return campus.submit("get a/store (?x); if ?x = " + number);
    }
}
