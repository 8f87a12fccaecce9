package org.rouse.shard.battery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Spending;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.battery.Spender.Kind;
import org.rouse.shard.proto.Finding;

class DeviceBudgetTest {
    private static final long SECOND_US = 1_000_000;
    private static final Spender RULE = new Spender(-1, Kind.READINGS, false, 5 * SECOND_US, false);
    private static final Spender SAFETY = new Spender(-2, Kind.READINGS, true, 5 * SECOND_US, false);

    private final DeviceBudget ration = new DeviceBudget();
    private long nowUs;
    private long transactions;

    @Test
    void aRuleWaitsOnlyForItsOwnWasteOnceTheOthersHaveStopped() {
        for (int client = 0; client < 50; client++) {
            fail(new Spender(client, Kind.COMMANDS, false, 5 * SECOND_US, false), 1_000);
        }
        for (int attempt = 0; attempt < 3; attempt++) {
            fail(RULE, 50);
        }
        assertThat(blindWaitUs(RULE)).isBetween(SECOND_US, 60 * SECOND_US);
    }

    @Test
    void eachLongerDeadlineIsWorthOneTry() {
        int tries = 0;
        for (long timeUs = 10_000; timeUs < 25 * SECOND_US; timeUs += 10_000) {
            Spender client = new Spender(1, Kind.COMMANDS, false, timeUs, false);
            if (blindWaitUs(client) == 0) {
                fail(client, 5_000);
                tries++;
            }
        }
        assertThat(tries).isEqualTo(19);
    }

    @Test
    void rulesThatKeepFailingShareWhatMayBeWastedInAnHour() {
        double wasted = 0;
        while (nowUs < 3_600 * SECOND_US) {
            for (int cause = 0; cause < 3; cause++) {
                Spender spender = new Spender(cause, Kind.COMMANDS, cause == 0, 5 * SECOND_US, false);
                pass(1_000);
                wasted += blindWaitUs(spender) == 0 ? fail(spender, 1_000) : 0;
            }
        }
        assertThat(wasted).isBetween(0.15, 0.25);
    }

    @Test
    void failuresInQuickSuccessionArePacedToo() {
        int attempts = 0;
        while (nowUs < 10 * SECOND_US) {
            pass(20);
            TxnId txn = next();
            if (blindWaitUs(RULE) == 0) {
                ration.failed(RULE, txn, 5_000, AwakeTime.USUAL, 0);
                attempts++;
            }
        }
        assertThat(attempts).isEqualTo(42);
    }

    @Test
    void aRuleThatAlwaysFailsJustAfterAnotherIsPacedToo() {
        for (int attempt = 0; attempt < 50; attempt++) {
            fail(new Spender(attempt, Kind.COMMANDS, false, 5 * SECOND_US, false), 5_000);
            pass(50);
            ration.failed(RULE, next(), 50_000, AwakeTime.USUAL, 0);
        }
        assertThat(blindWaitUs(RULE)).isPositive();
    }

    @Test
    void aFailingRuleWhosePartsOverlapAnothersIsPaced() {
        for (int attempt = 0; attempt < 50; attempt++) {
            fail(new Spender(attempt, Kind.COMMANDS, false, 5 * SECOND_US, false), 5_000);
            pass(50);
            ration.failed(RULE, next(), 60_000, AwakeTime.USUAL, 0);
        }
        assertThat(blindWaitUs(RULE)).isPositive();
    }

    @Test
    void theRoundsOfFiringsThatOverlapAreWorkOnceTheyCommit() {
        for (int pair = 0; pair < 20; pair++) {
            TxnId first = next();
            TxnId second = next();
            pass(2_000);
            ration.failed(RULE, first, SECOND_US, AwakeTime.USUAL, 0);
            pass(2_000);
            ration.failed(RULE, second, SECOND_US, AwakeTime.USUAL, 0);
            ration.committed(RULE, first, true);
            ration.committed(RULE, second, true);
        }
        assertThat(ration.book().getWaste()).isLessThan(Breaker.OPENS_AT);
    }

    @Test
    void aSafetyRuleIsSlowedOnlyByItsOwnFirings() {
        pass(1_000);
        ration.heard(Spending.newBuilder().setLevel(2_650).build(), false);
        ration.committed(RULE, next(), true);
        for (int firing = 0; firing < 5; firing++) {
            assertThat(ration.rule(SAFETY, null).waitUs()).isZero();
            ration.committed(SAFETY, next(), true);
            pass(2_000);
        }
        for (int firing = 0; firing < 50; firing++) {
            ration.committed(SAFETY, next(), true);
        }
        assertThat(ration.rule(SAFETY, null).waitUs()).isGreaterThan(60 * SECOND_US);
    }

    private double fail(Spender spender, long tookMs) {
        pass(tookMs + 200);
        ration.failed(spender, next(), tookMs * 1_000, AwakeTime.USUAL, 0);
        return DeviceBudget.partUc(tookMs * 1_000, AwakeTime.USUAL) / (6 * 86_400);
    }

    private long blindWaitUs(Spender spender) {
        return ration.needsAProbe(spender) ? ration.openForUs(spender, Finding.UNCHANGED) : 0;
    }

    private void pass(long ms) {
        nowUs += ms * 1_000;
        ration.at(nowUs, 6);
    }

    private TxnId next() {
        return TxnId.newBuilder().setCounter(++transactions).build();
    }
}
