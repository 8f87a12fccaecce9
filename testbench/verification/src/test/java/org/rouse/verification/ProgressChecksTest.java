package org.rouse.verification;

import static org.rouse.verification.Story.FAN;

import java.util.Map;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.rouse.record.Energy;
import org.rouse.record.FaultLine;
import org.rouse.site.SiteFiles;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories of a rule that keeps being expected. */
class ProgressChecksTest {
    private final Story story = new Story(Story.PURGE);

    @Test
    void aRuleThatServesNothingForOverAMinuteIsStarved() {
        unservedEveryTenSeconds(7);
        story.passes(Check.NO_RULE_STARVED);
        story.ppm(80_000, 1500, "purge");
        story.breaks(Check.NO_RULE_STARVED, "purge served none of its 8 firings");
    }

    @Test
    void aBudgetThatTheMetersDoNotShowIsNoExcuse() {
        unservedEveryTenSeconds(10);
        story.txn(45_000).rule("purge").abort("budget");
        story.breaks(Check.NO_RULE_STARVED, "served none");
    }

    @Test
    void aRuleOnReadingsWithASpentDeviceHasFiveMinutes() {
        story.endsAt(400_000).line(new Energy(Story.us(400_000), FAN, 9000, 54_000, 12_000, 4, 8, 8, 0, 0, 0, 0));
        unservedEveryTenSeconds(31);
        story.passes(Check.NO_RULE_STARVED);
        story.ppm(320_000, 1500, "purge");
        story.breaks(Check.NO_RULE_STARVED, "served none");
    }

    @Test
    void aSafetyRuleWithASpentDeviceHasOnlyAQuietMinuteMore() {
        Story safety = new Story(Story.PURGE.replace("when", "priority safety\nwhen"));
        safety.endsAt(400_000).line(new Energy(Story.us(400_000), FAN, 9000, 54_000, 12_000, 4, 8, 8, 0, 0, 0, 0));
        for (int atMs = 10_000; atMs <= 130_000; atMs += 10_000) {
            safety.ppm(atMs, 1500, "purge");
        }
        safety.passes(Check.NO_RULE_STARVED);
        safety.ppm(140_000, 1500, "purge");
        safety.breaks(Check.NO_RULE_STARVED, "served none");
    }

    @Test
    void anExplicitOverloadEndsTheCount() {
        unservedEveryTenSeconds(10);
        story.txn(45_000).rule("purge").abort("overload");
        story.passes(Check.NO_RULE_STARVED);
    }

    @Test
    void onlyARuleThatAsksMuchOfItsCellMayBeRefusedAsTooWide() {
        refusedAtOnce(16).breaks(Check.NO_RULE_STARVED, "served none");
        refusedAtOnce(200).passes(Check.NO_RULE_STARVED);
    }

    @Test
    void anOutageExcusesOnlyItsOwnTime() {
        story.fault(5_000, 30_000, "kill", FaultLine.Target.DEVICE, FAN);
        unservedEveryTenSeconds(11);
        story.passes(Check.NO_RULE_STARVED);
        story.ppm(150_000, 1500, "purge");
        story.breaks(Check.NO_RULE_STARVED, "served none");
    }

    @Test
    void waitsThatStayHighAfterAFaultFail() {
        aroundAFault(firing -> firing % 15 == 0 ? 70 : 40);
        story.breaks(Check.WAITS_RETURN, "and 70");
    }

    @Test
    void aFewLateFiringsMayBeChance() {
        aroundAFault(firing -> firing % 80 == 0 ? 70 : 40);
        story.passes(Check.WAITS_RETURN);
    }

    @Test
    void waitsWithinATenthHaveReturned() {
        aroundAFault(firing -> 43);
        story.passes(Check.WAITS_RETURN);
    }

    private static Story refusedAtOnce(int dampers) {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand\na/lab/co2,a/gw,10,yes\n");
        StringBuilder points = new StringBuilder("device,point,role,type,initial\na/lab/co2,ppm,sensor,number,600\n");
        for (int damper = 0; damper < dampers; damper++) {
            devices.append("a/lab/d-%d,a/gw,10,yes\n".formatted(damper));
            points.append("a/lab/d-%d,position,actuator,number,0\n".formatted(damper));
        }
        Story wide = new Story(
                "rule purge; when; rd a/lab/co2 (\"ppm\", > 1000); do; put a/lab/d-* (\"position\", 100); end\n",
                Map.of(SiteFiles.DEVICES, devices.toString(), SiteFiles.POINTS, points.toString()));
        for (int firing = 1; firing <= 10; firing++) {
            wide.ppm(10_000 * firing, 1500, "purge");
            wide.txn(10_000 * firing + 50).rule("purge").abort("deadline");
            wide.ppm(10_000 * firing + 2_000, 500);
        }
        return wide;
    }

    private void unservedEveryTenSeconds(int count) {
        for (int firing = 1; firing <= count; firing++) {
            story.ppm(10_000 * firing, 1500, "purge");
            story.ppm(10_000 * firing + 2_000, 500);
        }
    }

    /** 600 firings wait 40 ms, a coordinator is killed, and from 35 s after its return 600 more wait as given. */
    private void aroundAFault(IntToDoubleFunction waitMs) {
        story.fault(70_000, 75_000, "kill", FaultLine.Target.COORDINATOR, "coordinator-1");
        for (int firing = 0; firing < 1200; firing++) {
            double atMs = (firing < 600 ? 1_000 : 50_000) + 100 * firing;
            story.purge(atMs + 30, story.ppm(atMs, 1500, "purge"))
                    .appliesAt(FAN, atMs + (firing < 600 ? 40 : waitMs.applyAsDouble(firing)))
                    .commit();
            story.ppm(atMs + 80, 500);
        }
    }
}
