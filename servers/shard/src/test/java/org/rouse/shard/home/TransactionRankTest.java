package org.rouse.shard.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.shard.leading.Rank;

class TransactionRankTest {
    @ParameterizedTest
    @EnumSource(names = {"COMFORT", "NORMAL", "MANUAL"})
    void aSafetyTransactionLooksFirstThoughTheSameNewsWokeItLast(Urgency lesser) {
        TransactionRank first = new TransactionRank(
                0, lesser, TxnId.newBuilder().setCounter(1).build(), new Program(List.of(), List.of()));
        TransactionRank safety = new TransactionRank(
                0, Urgency.SAFETY, TxnId.newBuilder().setCounter(2).build(), new Program(List.of(), List.of()));

        first.lookAgain(1_000_000, false);
        safety.lookAgain(1_002_000, false);

        assertThat(safety.rank()).isLessThan(first.rank());
    }

    @Test
    void aSafetyTransactionWhoseLinesCanBeMetAgainPassesOlderOrdinaryWork() {
        TransactionRank ordinary = new TransactionRank(
                99_000_000,
                Urgency.NORMAL,
                TxnId.newBuilder().setCounter(1).build(),
                new Program(List.of(), List.of()));
        TransactionRank safety = new TransactionRank(
                0, Urgency.SAFETY, TxnId.newBuilder().setCounter(2).build(), new Program(List.of(), List.of()));
        safety.lookAgain(100_000_000, false);
        assertThat(safety.rank()).isGreaterThan(ordinary.rank());

        safety.cameUnstuck(100_000_000, false);
        assertThat(safety.rank()).isLessThan(ordinary.rank());
    }

    @Test
    void aRuleBehindItsBreakerLooksAsTheYoungestAndHasItsAgeBackForItsRound() {
        TransactionRank rule = new TransactionRank(
                0, Urgency.NORMAL, TxnId.newBuilder().setCounter(1).build(), new Program(List.of(), List.of()));
        Rank first = rule.rank();
        rule.lookAgain(3_000_000, false);
        assertThat(rule.rank().atUs()).isEqualTo(3_000_000);

        assertThat(rule.cameUnstuck(3_000_000, true)).isTrue();
        assertThat(rule.rank()).isEqualTo(first);
        assertThat(rule.cameUnstuck(3_000_000, true)).as("a second time").isFalse();
    }
}
