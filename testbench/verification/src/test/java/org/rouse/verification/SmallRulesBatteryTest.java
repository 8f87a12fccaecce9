package org.rouse.verification;

import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.tuple;

import java.util.function.DoubleConsumer;
import org.junit.jupiter.api.Test;
import org.rouse.record.Energy;
import org.rouse.record.RecordLine;
import org.rouse.verification.checks.Check;

/** What the battery table grants to small rules is theirs alone. */
class SmallRulesBatteryTest {
    private static final double DAY_UC = 518_400;

    private final Story story = new Story(Story.PURGE
            + "rule door; when; get a/door/reader (\"badge\", ?id); do; put a/lab/fan (\"speed\", 1); end\n");

    @Test
    void aRuleOnEventsMayCostAllThatItsCommitsAccountFor() {
        threeHundredTimes(this::badge);
        spent(600, 17.5).passes(Check.BATTERY_BOUND);
        spent(1_200, 18).breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void aRuleOnConditionsMayCostSixteenDaysInAnHour() {
        threeHundredTimes(this::purge);
        spent(600, 16.2).passes(Check.BATTERY_BOUND);
        spent(1_200, 16.3).breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void aRuleThatAnEditAddedHasTheLimitOfItsKind() {
        String added = "rule added; when; rd a/lab/co2 (\"ppm\", > 1000); do; put a/lab/fan (\"speed\", 1); end\n";
        story.line(new RecordLine.AddedRules(added));
        threeHundredTimes(ms -> story.txn(ms)
                .rule("added")
                .put(FAN, story.fresh(tuple("speed", 1)))
                .commit());
        spent(600, 16.2).passes(Check.BATTERY_BOUND);
        spent(1_200, 17.1).breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void oneEventDoesNotLiftTheLimitOnClients() {
        badge(500);
        clientsAreStillLimited();
    }

    @Test
    void oneConditionDoesNotLiftTheLimitOnClients() {
        purge(500);
        clientsAreStillLimited();
    }

    private void clientsAreStillLimited() {
        threeHundredTimes(
                ms -> story.txn(ms).put(FAN, story.fresh(tuple("speed", 1))).commit());
        spent(600, 3).passes(Check.BATTERY_BOUND);
        spent(1_200, 3.1).breaks(Check.BATTERY_BOUND, FAN);
    }

    private static void threeHundredTimes(DoubleConsumer commitAtMs) {
        for (int index = 0; index < 300; index++) {
            commitAtMs.accept(1_000 + 100 * index);
        }
    }

    private void badge(double ms) {
        story.txn(ms)
                .rule("door")
                .get(READER, story.publish(ms - 40, READER, tuple("badge", 1)))
                .put(FAN, story.fresh(tuple("speed", 1)))
                .commit();
    }

    private void purge(double ms) {
        story.purge(ms, story.ppm(ms - 40, 1500)).commit();
    }

    private Story spent(long byS, double days) {
        return story.line(new Energy(byS * 1_000_000, FAN, 0, days * DAY_UC, DAY_UC, 0, 0, 0, 0, 0, 0, 0));
    }
}
