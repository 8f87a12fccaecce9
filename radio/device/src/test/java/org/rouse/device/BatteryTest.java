package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Frame;
import org.rouse.wire.Hints;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;

class BatteryTest {

    private static final long DAY_US = 86_400_000;
    private static final Hints SAFETY = new Hints(true, 1, 0);

    private final Rig rig = Rig.joined();

    @Test
    void aDeviceThatItsGatewayHasRunDownSaysBudgetButTakesOutcomes() {
        spendSeconds(230);
        assertThat(rig.ask(prepare(1, 1, put(DAMPER, 1)))).isEqualTo(Answer.OK);
        spendSeconds(10);
        assertThat(rig.ask(prepare(2, 1, put(DAMPER, 2)))).isEqualTo(Answer.BUDGET);
        rig.tell(commit(1));
        assertThat(rig.board.moves).containsExactly(Value.of(1));
        rig.board.runMs(60_000);
        assertThat(rig.ask(prepare(2, 2, put(DAMPER, 2)))).isEqualTo(Answer.OK);
    }

    @Test
    void aDeviceTooSpentToHearCallsRepeatsAnAcknowledgementEverMoreRarelyUntilAFloorConfirmsIt() {
        spendSeconds(230);
        assertThat(rig.ask(prepare(1, 1, put(DAMPER, 1)))).isEqualTo(Answer.OK);
        // What it hears in its windows and answers can take it further than listening does.
        for (int ping = 0; ping < 5_000; ping++) {
            spendSeconds(ping < 10 ? 1 : 0);
            rig.tell(new Downlink.Ping(ME));
        }
        rig.tell(commit(1));
        assertThat(isWokenByACall()).isFalse();
        rig.forgetHistory();

        rig.board.runMs(5_000);
        assertThat(rig.heard).anyMatch(item -> Rig.acknowledges(item, 1));
        rig.board.runMs(60_000);
        assertThat(rig.frames).isBetween(5, 8);

        rig.tell(new Downlink.Floor(ME, 2));
        rig.forgetHistory();
        rig.board.runMs(100_000);
        assertThat(rig.frames).isZero();
    }

    @Test
    void aDeviceTellsItsLevelOnlyOnceItIsADayAheadOfItsAllowance() {
        spendSeconds(80);
        rig.tell(new Downlink.Ping(ME));
        assertThat(rig.all(Uplink.Spending.class)).isEmpty();

        spendSeconds(50);
        rig.tell(new Downlink.Ping(ME));
        assertThat(rig.last(Uplink.Spending.class).level()).as("130 s of 86.4").isBetween(1490, 1510);
        assertThat(rig.last(Uplink.Spending.class).percent())
                .as("130 s in an hour")
                .isBetween(3500, 3620);

        rig.board.runMs(3_600_000);
        spendSeconds(1);
        rig.logAll();
        rig.tell(new Downlink.Ping(ME));
        assertThat(rig.last(Uplink.Spending.class).level()).isBetween(1320, 1360);
    }

    @Test
    void powerCutsDoNotRefillTheAccount() {
        for (int cut = 0; cut < 130; cut++) {
            spendSeconds(1);
            rig.board.cutPower();
        }
        spendSeconds(1);
        rig.tell(new Downlink.Ping(ME));
        assertThat(rig.last(Uplink.Spending.class).level()).isBetween(1200, 1520);
    }

    @Test
    void aThousandBootsLeaveADeviceAbleToWork() {
        for (int boot = 0; boot < 1_000; boot++) {
            rig.board.cutPower();
            rig.board.runMs(200);
            rig.logAll();
        }
        assertThat(rig.ask(prepare(1, 1, put(DAMPER, 1)))).isEqualTo(Answer.OK);
        assertThat(rig.all(Uplink.Spending.class)).allMatch(spending -> spending.level() < 10);
    }

    @Test
    void anHourOfWakeCallsAndUnheardRepliesCostsUnderThreeDays() {
        for (int call = 0; call < 36_000; call++) {
            rig.board.call();
            rig.board.runMs(80);
            rig.tell(new Downlink.Ping(ME));
        }
        assertThat(rig.board.awakeUs - rig.board.log.unavoidableUs).isBetween(2 * DAY_US, 3 * DAY_US);
        assertThat(rig.board.log.unavoidableUs).isLessThan(DAY_US / 24);
    }

    @Test
    void anHourOfCallsFromADeposedGatewayCostsUnderAQuarterOfADay() {
        Frame deposed = rig.seal(prepare(1, 1, put(DAMPER, 1)));
        rig.epoch = 2;
        rig.tell(new Downlink.Floor(ME, 1));

        for (int call = 0; call < 180_000; call++) {
            rig.board.call();
            rig.deliver(deposed);
        }
        assertThat(rig.board.awakeUs - rig.board.log.unavoidableUs).isBetween(DAY_US / 10, DAY_US / 4);
        assertThat(rig.ask(safety(1))).isEqualTo(Answer.OK);
    }

    @Test
    void aDeviceHearsCallsAgainSoonAfterASpateOfIdleOnesAndAtOnceAfterAFrame() {
        for (int call = 0; call < 790; call++) {
            rig.board.call();
            rig.board.runMs(20);
        }
        assertThat(isWokenByACall()).isFalse();
        rig.board.runMs(3_000);
        for (int call = 0; call < 20; call++) {
            assertThat(isWokenByACall()).as("call %d", call).isTrue();
            rig.tell(new Downlink.Rest(ME));
        }
    }

    @Test
    void aReportThatNobodyAnswersForAnHourCostsAFractionOfADay() {
        rig.sense(PPM, 600);
        rig.board.runMs(3_600_000);
        assertThat(rig.board.awakeUs).isLessThan(DAY_US / 4);
        assertThat(rig.frames).isGreaterThan(100);
    }

    @Test
    void aChatteringSensorIsPacedOnceItHasCostADay() {
        chatter(35_000);
        rig.frames = 0;
        chatter(5_000);
        assertThat(rig.frames).as("frames in 100 s").isBetween(40, 60);
        assertThat(rig.ask(prepare(1, 1, put(DAMPER, 1)))).isEqualTo(Answer.OK);
    }

    @Test
    void anotherPointDoesNotQueueBehindAPacedSensor() {
        chatter(35_000);

        rig.sense(BADGE, 7);

        assertThat(chatter(200)).as("the points heard in 4 s").contains(BADGE);
    }

    /** Gives the points whose samples were heard meanwhile. */
    private Set<Integer> chatter(int samples) {
        Set<Integer> points = new HashSet<>();
        for (int sample = 0; sample < samples; sample++) {
            rig.heard.clear();
            rig.sense(PPM, sample % 2);
            if (!rig.heard.isEmpty()) {
                rig.logAll();
            }
            rig.all(Uplink.Sample.class).forEach(heard -> points.add(heard.point()));
        }
        return points;
    }

    private boolean isWokenByACall() {
        rig.board.runMs(100);
        rig.board.call();
        rig.board.runMs(5);
        return rig.board.listening;
    }

    private void spendSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            rig.tell(new Downlink.Attend(ME, 1000, 100, 100, true));
            rig.board.runMs(980);
        }
    }

    private static Downlink safety(long number) {
        return new Downlink.Prepare(ME, number, 0, 0, List.of(put(DAMPER, number)), SAFETY);
    }
}
