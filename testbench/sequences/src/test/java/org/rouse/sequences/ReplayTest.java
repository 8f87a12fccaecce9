package org.rouse.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.rules.Priority;
import org.rouse.rules.RuleText;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

class ReplayTest {
    private static final Instant START = Instant.parse("2027-01-04T00:00:00Z");
    private static final String RULES = """
        bag b/demand
        rule high; when; rd b/co2 ("ppm", > 1000); do; put b/demand (80); end
        rule low; when; rd b/co2 ("ppm", < 600); do; put b/demand (0); end
        rule drive; when; get b/demand (?speed); do; put b/fan ("speed", ?speed); end
        rule light; when; rd b/co2 ("ppm", > 700); do; put b/lamp ("on", 1); end
        """;

    @Test
    void anEditsScopeHasTheRulesThatItFeedsAndNotThoseThatOnlyShareItsSensor() {
        assertThat(ReplayScope.between(site(RULES), site("# a comment\n" + RULES), Renaming.NONE, List.of()))
                .isEmpty();
        assertThat(ReplayScope.between(site(RULES), site(RULES.replace("1000", "800")), Renaming.NONE, List.of()))
                .singleElement()
                .extracting(ReplayScope::names)
                .isEqualTo(Set.of("rule high", "rule low", "rule drive"));
    }

    /** The model is a switch with two thresholds, which a seed gives a reading each minute. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLowerThresholdRunsTheFanForAsMuchLongerAsTheReadingsSay(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<ReplayRun.Input> inputs = new ArrayList<>();
        boolean runs = false;
        boolean wouldRun = false;
        long apartMs = 0;
        for (int minute = 0; minute < 240; minute++) {
            int ppm = minute == 0 ? 400 : random.nextInt(400, 1_200);
            inputs.add(new ReplayRun.Reported(START.plusSeconds(60L * minute), "b/co2", "ppm", Value.of(ppm)));
            runs = ppm > 1_000 || (runs && ppm >= 600);
            wouldRun = ppm > 800 || (wouldRun && ppm >= 600);
            apartMs += runs == wouldRun ? 0 : 60_000;
        }
        assertThat(outputs(inputs).get(0).apartMs()).isBetween(apartMs - 1_000, apartMs + 1_000);
    }

    @Test
    void anOutputThatAPersonHeldDiffersOnlyOnceTheHoldIsOver() {
        assertThat(outputs(List.of(
                        new ReplayRun.Commanded(
                                START.plusSeconds(60),
                                Priority.MANUAL,
                                RuleText.parseLines("hold b/fan (\"speed\", 5) for 1h as client")),
                        new ReplayRun.Reported(START.plusSeconds(120), "b/co2", "ppm", Value.of(900)))))
                .singleElement()
                .satisfies(found -> {
                    assertThat(found.first()).startsWith("2027-01-04T01:01:0");
                    assertThat(found.wasValue() + " " + found.editedValue()).isEqualTo("0 80");
                });
    }

    @Test
    void aTransactionIsPlayedWholeWithItsStoreBagsAndStages() {
        String rules = """
            bag b/mode
            bag b/log
            never dark; b/fan ("speed", > 0); b/lamp ("on", 0); end
            rule note; when; rd b/mode (1); rd b/fan ("speed", > 10); do; put b/log (1); end
            """;
        List<ReplayRun.Input> inputs =
                List.of(command("set b/mode (1); put b/lamp (\"on\", 1); then; put b/fan (\"speed\", 20)"));

        List<ReplayRun> runs = runs(site(rules), site(rules.replace("> 10", "> 30")), Renaming.NONE, inputs);

        assertThat(runs.get(0).unplayed()).isEmpty();
        assertThat(runs.get(0).against(runs.get(1)))
                .extracting(ReplayRun.Difference::subject)
                .containsExactly("note");
    }

    @Test
    void theDiscardOfAnEventIsNoFiring() {
        String rules = """
            rule go; discard early events; when; get b/lamp ("press", _); rd b/co2 ("ppm", > 1000); do; put b/fan ("speed", 80); end
            """;
        UnaryOperator<String> withAButton =
                text -> text.replace("b/lamp,on,actuator,number,0", "b/lamp,press,event,number,");
        List<ReplayRun> runs = runs(
                site(rules, withAButton),
                site(rules.replace("1000", "300"), withAButton),
                Renaming.NONE,
                List.of(new ReplayRun.Reported(START.plusSeconds(60), "b/lamp", "press", Value.of(1))));

        assertThat(runs.get(0).against(runs.get(1)))
                .filteredOn(found -> found.kind().equals("rule"))
                .extracting(ReplayRun.Difference::subject)
                .containsExactly("go");
    }

    @Test
    void aNewInterlockStopsAllOfATransactionAndARefusalIsTold() {
        String rules = "bag b/mode\nrule note; when; get b/mode (1); do; put b/mode (2); end\n";
        List<ReplayRun> runs = runs(
                site(rules),
                site(rules + "never dark; b/fan (\"speed\", > 0); b/lamp (\"on\", 0); end"),
                Renaming.NONE,
                List.of(command("put b/mode (1); put b/fan (\"speed\", 20)")));

        assertThat(runs.get(0).against(runs.get(1)))
                .extracting(ReplayRun.Difference::kind)
                .contains("output", "rule", "transaction");
        assertThat(runs.get(1).unplayed()).singleElement().asString().contains("put b/mode (1); put b/fan", "dark");
    }

    @Test
    void aPersonsResetOfALatchIsPlayed() {
        String rules =
                "rule purge; priority safety; when; rd b/co2 (\"ppm\", > 1000); do; put b/fan (\"speed\", 80); end";
        List<ReplayRun> runs = runs(
                site(rules),
                site(rules.replace("1000", "900")),
                Renaming.NONE,
                List.of(
                        new ReplayRun.Reported(START.plusSeconds(10), "b/co2", "ppm", Value.of(1_100)),
                        command("put b/fan (\"speed\", 20)")));

        assertThat(runs).allSatisfy(run -> assertThat(run.unplayed()).isEmpty());
    }

    @Test
    void renamedDevicesAndRulesDoTheSame() {
        Renaming renaming = new Renaming(Map.of("b/co2", "b/air", "b/fan", "b/vent"), Map.of("high", "stale"));
        List<ReplayRun> runs = runs(
                site(RULES),
                site(RULES, text -> text.replace("b/co2", "b/air")
                        .replace("b/fan", "b/vent")
                        .replace("high", "stale")),
                renaming,
                List.of(
                        command("put b/fan (\"speed\", 20)"),
                        new ReplayRun.Reported(START.plusSeconds(120), "b/co2", "ppm", Value.of(1_100))));

        assertThat(runs.get(0).against(runs.get(1))).isEmpty();
    }

    @Test
    void aRenamedSensorKeepsItsLimitAlarm() {
        assertThat(differences(
                        limited("b/co2", "1m"),
                        limited("b/air", "1m"),
                        new Renaming(Map.of("b/co2", "b/air"), Map.of())))
                .isEmpty();
    }

    @Test
    void anAlarmThatComesLaterDiffers() {
        String rule = "rule stale; when for 1m; rd b/co2 (\"ppm\", > 1000); do; alarm \"stale\"; end";

        assertThat(differences(limited("b/co2", "1m"), limited("b/co2", "6m"), Renaming.NONE))
                .containsExactly("raised 300.0 s later");
        assertThat(differences(site(rule), site(rule.replace("1m", "6m")), Renaming.NONE))
                .singleElement()
                .asString()
                .endsWith("300.0 s later");
    }

    @Test
    void anotherTupleInAStoreBagDiffers() {
        String rule = "bag b/orders\nrule order; when; rd b/co2 (\"ppm\", > 1000); do; put b/orders (7); end";

        assertThat(differences(site(rule), site(rule.replace("7", "9")), Renaming.NONE))
                .containsExactly("put b/orders (9)");
        assertThat(differences(site(rule), site(rule.replace("1000", "900")), Renaming.NONE))
                .isEmpty();
    }

    @Test
    void aNewTimeZoneMovesASchedule() {
        String rules =
                "schedule b/hours holds \"mon-sun 08:00-18:00\"\nrule open; when; rd b/hours (true); do; put b/lamp (\"on\", 1); end";

        assertThat(differences(
                        site(rules),
                        site(rules, text -> text, Map.of(SiteFiles.SETTINGS, "time_zone: Asia/Tokyo\n")),
                        Renaming.NONE))
                .contains("1");
    }

    /** What the edited site does instead, if the air turns stale after two minutes. */
    private static List<String> differences(Site inForce, Site edited, Renaming renaming) {
        List<ReplayRun> runs = runs(
                inForce,
                edited,
                renaming,
                List.of(new ReplayRun.Reported(START.plusSeconds(120), "b/co2", "ppm", Value.of(1_100))));
        return runs.get(0).against(runs.get(1)).stream()
                .map(found -> String.valueOf(found.editedValue()))
                .toList();
    }

    private static Site limited(String sensor, String delay) {
        return site(
                "bag b/log",
                text -> text.replace("b/co2", sensor),
                Map.of(SiteFiles.ALARMS, "alarm,for,point,above,delay\nstale,b/co2,ppm,1000," + delay));
    }

    @ParameterizedTest
    @ValueSource(longs = {20, 900, 5_000})
    void aCommandIsPlayedHoweverSoonAfterItTheReplayEnds(long endMs) {
        Instant at = START.plusMillis(20);
        List<ReplayRun.Input> inputs =
                List.of(new ReplayRun.Commanded(at, Priority.NORMAL, RuleText.parseLines("put b/demand (30)")));
        List<ReplayRun> runs = Stream.of(10, 90)
                .map(level -> site("bag b/demand\nbag b/log\nrule note; when; get b/demand (_); do; put b/log (" + level
                                + "); end\n")
                        .only(Set.of("b/demand", "b/log"), Set.of("rule note"), Map.of()))
                .map(site -> new ReplayRun(site, Renaming.NONE, inputs, at, START.plusMillis(endMs)))
                .toList();
        assertThat(runs.get(0).against(runs.get(1)))
                .extracting(ReplayRun.Difference::subject)
                .containsExactly("note");
    }

    @Test
    @KnownBug(name = "replay-ignores-out-of-service", failsWith = "what going on without the lamp changes")
    void aDeviceThatWasOutOfServiceTakesNoPart() {
        String rule =
                "rule stale; when; rd b/co2 (\"ppm\", > 1000); do; put b/fan (\"speed\", 80); put b/lamp (\"on\", 1); end";
        List<ReplayRun> runs = runs(
                site(rule),
                site(rule.replace("1); end", "1) if able; end")),
                Renaming.NONE,
                List.of(
                        new ReplayRun.Reported(START.plusSeconds(14_300), "b/lamp", null, Value.of("out-of-service")),
                        new ReplayRun.Reported(START.plusSeconds(14_340), "b/co2", "ppm", Value.of(1_100))));

        assertThat(runs.get(0).against(runs.get(1)))
                .as("what going on without the lamp changes")
                .anyMatch(found -> found.subject().equals("b/fan.speed"));
    }

    @Test
    @KnownBug(name = "replay-lets-commands-pass-a-new-latch", failsWith = "the commands that the new latch stops")
    void aCommandThatResetNothingIsStoppedByALatchOfTheEditedSite() {
        String rule = "rule purge; when; rd b/co2 (\"ppm\", > 1000); do; put b/fan (\"speed\", 80); end";
        List<ReplayRun> runs = runs(
                site(rule),
                site(rule.replace("purge;", "purge; priority safety;")),
                Renaming.NONE,
                List.of(
                        new ReplayRun.Reported(START.plusSeconds(10), "b/co2", "ppm", Value.of(1_100)),
                        command("put b/fan (\"speed\", 20)")));

        assertThat(runs.get(0).unplayed()).isEmpty();
        assertThat(runs.get(1).unplayed())
                .as("the commands that the new latch stops")
                .hasSize(1);
    }

    private static ReplayRun.Input command(String lines) {
        return new ReplayRun.Commanded(START.plusSeconds(60), Priority.NORMAL, RuleText.parseLines(lines));
    }

    private static List<ReplayRun> runs(Site inForce, Site edited, Renaming renaming, List<ReplayRun.Input> inputs) {
        List<ReplayRun.Commanded> commands = inputs.stream()
                .filter(ReplayRun.Commanded.class::isInstance)
                .map(ReplayRun.Commanded.class::cast)
                .toList();
        ReplayScope scope =
                ReplayScope.between(inForce, edited, renaming, commands).get(0);
        ReplayScope renamed = scope.edited(renaming);
        Instant end = START.plusSeconds(240 * 60);
        return List.of(
                new ReplayRun(inForce.only(scope.bags(), scope.names(), Map.of()), Renaming.NONE, inputs, START, end),
                new ReplayRun(edited.only(renamed.bags(), renamed.names(), Map.of()), renaming, inputs, START, end));
    }

    private static List<ReplayRun.Difference> outputs(List<ReplayRun.Input> inputs) {
        List<ReplayRun> runs = runs(site(RULES), site(RULES.replace("1000", "800")), Renaming.NONE, inputs);
        return runs.get(0).against(runs.get(1)).stream()
                .filter(found -> found.kind().equals("output"))
                .toList();
    }

    private static Site site(String rules) {
        return site(rules, text -> text);
    }

    private static Site site(String rules, UnaryOperator<String> edit) {
        return site(rules, edit, Map.of());
    }

    private static Site site(String rules, UnaryOperator<String> edit, Map<String, String> more) {
        Map<String, String> files = new HashMap<>(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\nb/gw\n",
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand,allowance_ua\nb/co2,b/gw,5,yes,6000\nb/fan,b/gw,5,yes,6000\nb/lamp,b/gw,5,yes,6000\n",
                SiteFiles.POINTS,
                "device,point,role,type,initial\nb/co2,ppm,sensor,number,400\nb/fan,speed,actuator,number,0\nb/lamp,on,actuator,number,0\n",
                "rules/a.rules",
                rules));
        files.putAll(more);
        files.replaceAll((name, text) -> edit.apply(text));
        return SiteLoader.load(SiteFiles.of(files));
    }
}
