package org.rouse.shard.battery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.battery.Spender.Kind;
import org.rouse.shard.proto.Finding;

/** Plays a rule whose rounds all fail against one device, second by second, and judges by the promises alone. */
class BreakerTest {
    private static final long SECOND_US = 1_000_000;
    private static final int HOUR_S = 3_600;
    private static final double ALLOWANCE_UA = 6;

    private DeviceBudget ration = new DeviceBudget();

    @Test
    void noHourWastesAQuarterOfADayWhateverProbesFindAndHoweverOftenLeadersChange() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            ration = new DeviceBudget();
            Spender rule = new Spender(1, Kind.COMMANDS, seed % 2 == 0, 5 * SECOND_US, false);
            long tookUs = random.nextLong(5 * SECOND_US);
            int findings = 1 + random.nextInt(3);
            ArrayDeque<Integer> lastHour = new ArrayDeque<>();
            for (int second = 0; second < 3 * HOUR_S; second++) {
                if (fails(rule, second, Finding.forNumber(random.nextInt(findings)), tookUs)) {
                    int nowS = second;
                    lastHour.add(nowS);
                    lastHour.removeIf(atS -> atS <= nowS - HOUR_S);
                    assertThat(lastHour.size() * DeviceBudget.partUc(tookUs, AwakeTime.USUAL))
                            .as("seed %d", seed)
                            .isLessThan(ALLOWANCE_UA * 86_400 / 4);
                    second += 5;
                }
                // A new leader cannot tell whether the last minute was quiet, so an urgent rule starts afresh.
                if (!rule.urgent() && random.nextInt(300) == 0) {
                    ration = DeviceBudget.of(ration.book().build(), second * SECOND_US);
                }
            }
        }
    }

    @Test
    void aRuleIsTriedAsSoonAsItsCulpritRecoversHoweverLongThatAiled() {
        Spender rule = new Spender(1, Kind.COMMANDS, false, 5 * SECOND_US, false);
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            ration = new DeviceBudget();
            long tookUs = random.nextLong(5 * SECOND_US);
            int ailsS = random.nextInt(5 * HOUR_S);
            for (int second = 0; second < ailsS; second += 5) {
                fails(rule, second, Finding.AILING, tookUs);
            }
            assertThat(fails(rule, ailsS, Finding.RECOVERED, tookUs))
                    .as("seed %d", seed)
                    .isTrue();
        }
    }

    @Test
    void aMachineThatAlwaysSeemsMendedBuysOnlyTwoRounds() {
        int[] rounds = new int[2];
        for (int mended = 0; mended < 2; mended++) {
            ration = new DeviceBudget();
            for (int second = 0; second < 300; second += 5) {
                Spender rule = new Spender(1, Kind.READINGS, false, 5 * SECOND_US, mended == 1 && second > 60);
                rounds[mended] += fails(rule, second, Finding.AILING, 5 * SECOND_US) ? 1 : 0;
            }
        }
        assertThat(rounds[1]).isEqualTo(rounds[0] + 2);
    }

    /** False if the breaker lets no round through. */
    private boolean fails(Spender rule, int second, Finding finding, long tookUs) {
        ration.at(second * SECOND_US, ALLOWANCE_UA);
        if (ration.needsAProbe(rule) && ration.openForUs(rule, finding) > 0) {
            return false;
        }
        ration.failed(rule, TxnId.newBuilder().setCounter(second).build(), tookUs, AwakeTime.USUAL, 0);
        return true;
    }
}
