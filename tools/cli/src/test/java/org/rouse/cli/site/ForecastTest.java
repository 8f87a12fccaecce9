package org.rouse.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.knownbugs.KnownBug;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Fitness;
import org.rouse.site.Site;
import org.rouse.site.SiteDifference;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** The air is stale in the lab h/a, and fresh in h/b. */
class ForecastTest {
    private static final Site BEFORE = labs("h/a", "h/b");

    @Test
    void aRuleWhoseMatchFollowsItsLabDoesNotFire() {
        assertThat(firing(labs("h/c", "h/b"), List.of())).isEmpty();
        assertThat(firing(labs("h/b", "h/a"), List.of())).isEmpty();
    }

    @Test
    void anAggregateCountsARenamedDeviceByItsFormerReading() {
        Site after = labs("h/c", "h/b", "rule top; when; if max of h/*/co2 (\"ppm\") > 600; do; put h/log (2); end");
        Map<String, List<Tuple>> bags = Map.of(
                "h/a/co2", List.of(Tuple.point("ppm", Value.of(700))),
                "h/health", List.of(Tuple.point("h/a/co2", Value.of("ok"))));
        Forecast.Before before = new Forecast.Before(BEFORE, Map.of("h/a/co2", "h/c/co2"), Set.of(), Set.of());

        Forecast forecast = Forecast.of(
                after,
                SiteDifference.of(BEFORE, after, List.of()),
                before,
                Instant.EPOCH,
                Map.of(),
                bag -> bags.getOrDefault(bag, List.of()));

        assertThat(forecast.rules())
                .filteredOn(Forecast.Prospect::firesAtOnce)
                .extracting(Forecast.Prospect::rule)
                .containsExactly("top");
    }

    @Test
    void aRuleThatStaysDisabledDoesNotFire() {
        assertThat(firing(labs("h/c", "h/b"), List.of("purge:h/a"))).isEmpty();
        assertThat(firing(labs("h/c", "h/b"), List.of("purge"))).isEmpty();
    }

    @Test
    void onlyADeviceOnTheRadioHasToBeInstalledAgainAfterAnEdit() {
        Site before = wiredAndNot("1", "number");
        SiteChangePreview deadband = new SiteChangePreview(before, wiredAndNot("2", "number"), List.of());
        SiteChangePreview type = new SiteChangePreview(before, wiredAndNot("", "boolean"), List.of());

        assertThat(deadband.otherSettings()).containsExactly("h/co2");
        assertThat(type.otherPoints()).containsExactly("h/co2");
    }

    @Test
    void rulesOnTheClockAreJudgedByTheNewTimeZone() {
        String kept = atHours("old-nine", "9") + atHours("all-morning", "in 0..11");
        Site before = zoned("UTC", kept);
        Site after = zoned("Asia/Tokyo", kept + atHours("new-midnight", "0") + atHours("new-nine", "9"));

        Forecast forecast = Forecast.of(
                after,
                SiteDifference.of(before, after, List.of()),
                new Forecast.Before(before, Map.of(), Set.of(), Set.of()),
                Instant.EPOCH,
                Map.of(),
                bag -> ClockFace.at(LocalDateTime.of(1970, 1, 1, 0, 0)));

        assertThat(forecast.rules())
                .filteredOn(Forecast.Prospect::firesAtOnce)
                .extracting(Forecast.Prospect::rule)
                .containsExactlyInAnyOrder("old-nine", "new-nine");
    }

    @Test
    void rulesOnHealthAreJudgedAsTheEditLeavesIt() {
        assertThat(firingOnHealth(fan("h/blower", "no", 100))).containsExactly("runs");
        assertThat(firingOnHealth(fan("h/fan", "yes", 100))).containsExactly("lost");
        assertThat(firingOnHealth(fan("h/fan", "no", 99))).containsExactly("lost");
    }

    @Test
    void aScheduleIsJudgedByTheNewTimeZone() {
        String rules =
                "schedule h/hours holds \"mon-sun 08:00-18:00\"\nrule follow; when; rd h/hours (?on); do; put h/log (?on); end";

        assertThat(firingOn(zoned("UTC", rules), zoned("Asia/Tokyo", rules), Value.of(false), false))
                .containsExactly("follow");
        assertThat(firingOn(zoned("UTC", rules), zoned("Europe/Paris", rules), Value.of(false), false))
                .isEmpty();
    }

    @Test
    void aNewSetpointFiresARuleOnlyIfItChangesTheLetThatItUses() {
        String rules =
                "setpoint h/sp holds 24 in 0..99 \"C\"\nrule cool; when; let ?hot = 26 > setpoint h/sp; do; put h/log (?hot); end";
        Site before = zoned("UTC", rules);

        assertThat(firingOn(before, zoned("UTC", rules.replace("24", "22")), Value.of(24), false))
                .isEmpty();
        assertThat(firingOn(before, zoned("UTC", rules.replace("24", "28")), Value.of(24), false))
                .containsExactly("cool");
    }

    @Test
    void aWaitingRuleFiresIfANewSetpointMeetsItsActions() {
        String rules =
                "setpoint h/sp holds 95 in 0..99 \"C\"\nrule drain; when; rd h/log (_); do; if 90 > setpoint h/sp; put h/log (1); end";
        Site before = zoned("UTC", rules);

        assertThat(firingOn(before, zoned("UTC", rules.replace("95", "60")), Value.of(95), true))
                .containsExactly("drain");
        assertThat(firingOn(before, zoned("UTC", rules.replace("95", "92")), Value.of(95), true))
                .isEmpty();
        assertThat(firingOn(before, zoned("UTC", rules.replace("95", "60")), Value.of(95), false))
                .isEmpty();
    }

    @Test
    void aWaitingRuleFiresIfItsInterlockGoes() {
        String interlock = "never dry; h/pump (\"v\", > 0); h/valve (\"v\", < 1); end\n";

        assertThat(firingOn(pump(interlock), pump(""), Value.of(1), true)).containsExactly("drain");
        assertThat(firingOn(pump(interlock), pump(""), Value.of(1), false)).isEmpty();
        assertThat(firingOn(pump(interlock), pump(interlock + "bag h/more"), Value.of(1), true))
                .isEmpty();
    }

    @Test
    void aRenamedLabKeepsTheSetpointThatAPersonGaveIt() {
        String rules = """
            setpoint {z}/sp for z in h/* holds 24 in 0..99 "C"
            rule follow for z in h/*; when; let ?wanted = setpoint {z}/sp; do; put h/log (?wanted); end
            """;
        Map<String, List<Tuple>> bags =
                Map.of("h/a/sp", List.of(Tuple.of(Value.of(21)), Tuple.point("value", Value.of(21))));

        assertThat(firingOn(labs("h/a", "h/b", rules), labs("h/c", "h/b", rules), bags))
                .isEmpty();
    }

    @Test
    void aRenameThatReordersAlternativesKeepsTheirValue() {
        String rules = "rule note; when; rd any h/*/co2 (\"ppm\", ?ppm); do; put h/log (?ppm); end";
        Map<String, List<Tuple>> bags = Map.of(
                "h/a/co2",
                List.of(Tuple.point("ppm", Value.of(700))),
                "h/b/co2",
                List.of(Tuple.point("ppm", Value.of(500))));

        assertThat(firingOn(labs("h/a", "h/b", rules), labs("h/c", "h/b", rules), bags))
                .isEmpty();
    }

    @Test
    void aSensorThatReturnsToServiceCountsInItsAggregate() {
        String rules = "rule top; when; if max of h/*/co2 (\"ppm\") > 600; do; put h/log (2); end";
        Map<String, List<Tuple>> bags = Map.of(
                "h/a/co2",
                List.of(Tuple.point("ppm", Value.of(700))),
                "h/health",
                List.of(Fitness.OUT_OF_SERVICE.tuple("h/a/co2")));

        assertThat(firingOn(BEFORE, labs("h/a", "h/b", rules), bags)).containsExactly("top");
    }

    @Test
    @KnownBug(name = "plan-omits-a-firing-that-resets-frees", failsWith = "the rules that fire at once")
    void aWaitingRuleFiresIfItMayNowResetItsLatch() {
        String rules = """
                rule trip; priority safety; when; get h/log ("leak"); do; put h/valve ("v", 0); end
                rule open; when; rd h/log (1); do; put h/valve ("v", 100); end
                """;

        assertThat(firingOn(pump(rules), pump(rules.replace("open;", "open; resets trip;")), Value.of(1), true))
                .as("the rules that fire at once")
                .contains("open");
    }

    private static List<String> firingOn(Site before, Site after, Map<String, List<Tuple>> bags) {
        return Forecast.of(
                        after,
                        SiteDifference.of(before, after, List.of()),
                        Forecast.Before.of(before, new SiteChangePreview(before, after, List.of()), Map.of()),
                        Instant.EPOCH,
                        Map.of(),
                        bag -> bags.getOrDefault(bag, List.of()))
                .rules()
                .stream()
                .filter(Forecast.Prospect::firesAtOnce)
                .map(Forecast.Prospect::rule)
                .toList();
    }

    private static Site pump(String more) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\nh/gw\n",
                "devices.csv", "device,gateway,wake_period_s,on_demand\nh/pump,h/gw,5,yes\nh/valve,h/gw,5,yes\n",
                "points.csv",
                        "device,point,role,type,initial\nh/pump,v,actuator,number,0\nh/valve,v,actuator,number,0\n",
                "rules/a.rules",
                        "bag h/log\nrule drain; when; rd h/log (_); do; put h/pump (\"v\", 80); end\n" + more)));
    }

    /** Every store bag and setting holds the one value. */
    private static List<String> firingOn(Site before, Site after, Value stored, boolean hasYetToFire) {
        return Forecast.of(
                        after,
                        SiteDifference.of(before, after, List.of()),
                        Forecast.Before.of(before, new SiteChangePreview(before, after, List.of()), Map.of())
                                .asking(rule -> hasYetToFire),
                        Instant.EPOCH,
                        Map.of(),
                        bag -> before.device(bag) == null ? List.of(Tuple.of(stored)) : List.of())
                .rules()
                .stream()
                .filter(Forecast.Prospect::firesAtOnce)
                .map(Forecast.Prospect::rule)
                .toList();
    }

    private static List<String> firingOnHealth(Site after) {
        Site before = fan("h/fan", "no", 100);
        SiteChangePreview preview = new SiteChangePreview(before, after, List.of());
        return Forecast.of(
                        after,
                        SiteDifference.of(before, after, List.of()),
                        new Forecast.Before(before, preview.renames(), Set.of(), Set.copyOf(preview.otherPoints())),
                        Instant.EPOCH,
                        Map.of(),
                        bag -> List.of(Fitness.OK.tuple("h/fan")))
                .rules()
                .stream()
                .filter(Forecast.Prospect::firesAtOnce)
                .map(Forecast.Prospect::rule)
                .toList();
    }

    private static Site fan(String name, String isOutOfService, int max) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,hardware_id,out_of_service\n%s,h/gw,5,yes,00000000000000a1,%s\n"
                        .formatted(name, isOutOfService),
                "points.csv",
                "device,point,role,type,max\n%s,v,sensor,number,%d\n".formatted(name, max),
                "rules/a.rules",
                """
                bag h/log
                rule runs; when; rd health ("%1$s", "ok"); do; put h/log (1); end
                rule lost; when; none health ("%1$s", "ok"); do; put h/log (0); end
                """.formatted(name))));
    }

    private static String atHours(String rule, String hours) {
        return "rule %s; when; rd clock (\"hour\", %s); do; put h/log (1); end\n".formatted(rule, hours);
    }

    private static Site zoned(String zone, String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "site.yaml", "time_zone: " + zone + "\n",
                "gateways.csv", "gateway\n",
                "devices.csv", "device,gateway,wake_period_s,on_demand\n",
                "points.csv", "device,point,role,type\n",
                "rules/a.rules", "bag h/log\n" + rules)));
    }

    private static Site wiredAndNot(String deadband, String type) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,modbus_host\nh/co2,h/gw,5,yes,\nh/fan,h/gw,,,drive.example\n",
                "points.csv",
                "device,point,role,type,deadband,register\nh/co2,v,sensor,%1$s,%2$s,\nh/fan,v,sensor,%1$s,%2$s,input 0\n"
                        .formatted(type, deadband))));
    }

    private static List<String> firing(Site after, List<String> disabled) {
        SiteChangePreview preview = new SiteChangePreview(BEFORE, after, List.of());
        Forecast.Before before = Forecast.Before.of(BEFORE, preview, Map.of("h", disabled));
        Map<String, List<Tuple>> bags = Map.of(
                "h/a/co2", List.of(Tuple.point("ppm", Value.of(1500))),
                "h/b/co2", List.of(Tuple.point("ppm", Value.of(500))));
        return Forecast.of(
                        after,
                        SiteDifference.of(BEFORE, after, List.of()),
                        before,
                        Instant.EPOCH,
                        Map.of(),
                        bag -> bags.getOrDefault(bag, List.of()))
                .rules()
                .stream()
                .filter(Forecast.Prospect::firesAtOnce)
                .map(Forecast.Prospect::rule)
                .toList();
    }

    private static Site labs(String first, String second) {
        return labs(first, second, "");
    }

    private static Site labs(String first, String second, String moreRules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                """
                device,gateway,wake_period_s,on_demand,hardware_id
                %s/co2,h/gw,5,yes,f4ce360000000001
                %s/co2,h/gw,5,yes,f4ce360000000002
                """.formatted(first, second),
                "points.csv",
                "device,point,role,type\n%s/co2,ppm,sensor,number\n%s/co2,ppm,sensor,number\n".formatted(first, second),
                "rules/a.rules",
                "bag h/log\nrule purge for lab in h/*; when; rd {lab}/co2 (\"ppm\", > 1000); do; put h/log (1); end\n"
                        + moreRules)));
    }
}
