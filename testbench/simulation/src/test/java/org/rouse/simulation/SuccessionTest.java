package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shelve;
import org.rouse.messages.proto.Submit;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Value;

/** What rules, orders and outputs become in edits that rename or move them. */
class SuccessionTest {
    private static final String LAB = "b1/a/co2,ppm,sensor,number,,400,\nb1/a/fan,speed,actuator,number,,0,\n";
    private static final String PURGE =
            "rule purge for z in b1/*; when; rd {z}/co2 (\"ppm\", > 1000); do; put {z}/fan (\"speed\", 80); end\n";
    private static final String PLAIN =
            PURGE.replace("purge for z in b1/*", "purge-b1/a").replace("{z}", "b1/a");
    private static final Map<String, String> A_TO_B = Map.of("b1/b/co2", "b1/a/co2", "b1/b/fan", "b1/a/fan");

    static Stream<Arguments> rulesAndOrders() {
        return Stream.of(
                        "put {z}/fan (\"speed\", 80)",
                        "hold {z}/fan (\"speed\", 80) for 10m",
                        "alarm \"stale air in {z}\"; put {z}/fan (\"speed\", 80)",
                        "put {z}/log (1); put {z}/fan (\"speed\", 80)")
                .map(action -> PURGE.replace("put {z}/fan (\"speed\", 80)", action + "; put b1/notes (1)"))
                .flatMap(rule -> Stream.of(
                        Arguments.of(rule, "purge"),
                        Arguments.of(rule, "purge:b1/a"),
                        Arguments.of(rule.replace(" for z in b1/*", "").replace("{z}", "b1/a"), "purge")));
    }

    @ParameterizedTest
    @MethodSource("rulesAndOrders")
    void aRuleThatIsRenamedWithItsRoomStaysDisabled(String rule, String order) {
        String rules = "bag {z}/log for z in b1/*\n" + rule;
        EditedCampus site = disabledAndMatching(rules, order);

        site.apply(LAB.replace("b1/a", "b1/b"), rules.replace("purge", "flush").replace("b1/a", "b1/b"), A_TO_B);
        site.pass(30);

        assertThat(site.tuples("b1/notes")).isEmpty();
        disable(site, "flush", 0);
        assertThat(site.tuples("b1/notes")).hasSize(1);
        assertThat(site.alarms("b1", "disabled")).isEmpty();
    }

    @Test
    void aDisabledRuleWhoseHeirIsInDoubtStopsTheEdit() {
        for (List<String> ruleAndOrder :
                List.of(List.of(PLAIN, "purge-b1/a"), List.of(PURGE, "purge"), List.of(PURGE, "purge:b1/a"))) {
            EditedCampus site = disabledAndMatching(ruleAndOrder.get(0), ruleAndOrder.get(1));
            String renamed = ruleAndOrder.get(0).replace("purge", "flush");

            assertThatThrownBy(() -> site.apply(LAB, renamed.replace("1000", "900"), Map.of()))
                    .hasMessageContaining("is disabled, and");
            assertThatThrownBy(() -> site.apply(LAB.replace("b1/a", "b1/b"), renamed.replace("b1/a", "b1/b"), Map.of()))
                    .hasMessageContaining("is disabled, and");
            site.apply(LAB, "rule other; when; rd b1/a/co2 (\"ppm\", < 1); do; put b1/notes (1); end", Map.of());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRenamedTemplateStaysDisabledForTheRulesThatItGains(boolean inOneEdit) {
        EditedCampus site = disabledAndMatching(PURGE, "purge");

        if (!inOneEdit) {
            site.apply(LAB, PURGE.replace("purge", "flush"), Map.of());
        }
        site.apply(LAB + LAB.replace("b1/a", "b1/b"), PURGE.replace("purge", "flush"), Map.of());
        site.pass(5);

        assertThat(site.alarms("b1", "disabled")).extracting(Alarm::getSubject).containsExactly("flush");
    }

    @Test
    void aUnitThatIsPutBackUnderAnotherNameKeepsItsLastCommand() {
        String lamp = "b1/lamp,on,actuator,number,,0,\n";
        EditedCampus site = new EditedCampus(LAB + lamp, "");
        site.apply(LAB.replace("b1/a", "b1/b") + lamp, "", A_TO_B);
        site.commit("put b1/b/fan (\"speed\", 70)");
        site.pass(10);

        site.apply(lamp, "", Map.of());
        site.apply(LAB + lamp, "", Map.of());
        site.pass(30);

        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 70)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "get {z}/token (1)",
                "put {z}/token (2)",
                "rd {z}/most (900)",
                "rd {z}/open (true)",
                "alarm \"stale air in {z}.\""
            })
    void aRoomIsRenamedWithItsBagsSettingsAndWordsAndNoRuleFiresAgain(String line) {
        String rules = """
                bag {z}/token for z in b1/* holds (1), (1)
                setpoint {z}/most for z in b1/* holds 800 in 0..1000 "ppm"
                schedule {z}/open for z in b1/* holds "mon-sun 00:00-24:00"
                """ + PURGE.replace("do;", "do; " + line + ";");
        EditedCampus site = new EditedCampus(LAB, rules);
        Submit.Builder order = Submit.newBuilder()
                .setKey("k")
                .setDeadlineMs(5_000)
                .setWhy("works")
                .setLines("set b1/a/most (\"value\", 900)");
        site.ask("b1", ShardRequest.newBuilder().setSubmit(order));
        site.sample("b1/a/co2", "ppm", Value.of(1500));
        site.pass(10);
        site.commit("rd b1/a/fan (\"speed\", 80); put b1/a/fan (\"speed\", 0)");
        List<List<String>> before = Stream.of("token", "most", "open")
                .map(bag -> site.tuples("b1/a/" + bag))
                .toList();

        site.apply(LAB.replace("b1/a", "b1/b"), rules, A_TO_B);
        site.pass(30);

        assertThat(site.tuples("b1/b/fan")).containsExactly("(\"speed\", 0)");
        assertThat(Stream.of("token", "most", "open").map(bag -> site.tuples("b1/b/" + bag)))
                .isEqualTo(before);
        assertThat(site.alarms("b1", "kept")).isEmpty();
    }

    @Test
    void alarmsThatNameARenamedRoomLastAndStayShelvedInTheirNewWords() {
        String rules = "rule air for z in b1/*; when; rd {z}/co2 (\"ppm\", ?p > 1000); do;"
                + " alarm \"{z} reads\", measured ?p; alarm \"call the engineer\"; end";
        EditedCampus site = new EditedCampus(LAB, rules);
        site.sample("b1/a/co2", "ppm", Value.of(1500));
        site.pass(10);
        Shelve.Builder shelve = Shelve.newBuilder().setForMs(3_600_000);
        shelve.getAlarmBuilder()
                .setAlarm(site.alarms("b1", "raised").get(0).getId())
                .setWhy("works");
        site.ask("b1", ShardRequest.newBuilder().setShelve(shelve));

        site.apply(LAB.replace("b1/a", "b1/b"), rules, A_TO_B);
        site.pass(30);

        assertThat(site.alarms("b1", "raised"))
                .extracting(Alarm::getText, Alarm::getCauseEnded, Alarm::hasShelved)
                .containsExactly(tuple("b1/b reads 1500", false, true), tuple("call the engineer", false, false));
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/a/fan", "b2/fan"})
    void aPutThatWaitsAfterThenFollowsItsBagToTheRoomsNewName(String fan) {
        String points = LAB + "b1/lamp,on,actuator,number,,0,\nb2/fan,speed,actuator,number,,0,\n";
        String rules = "bag b1/a/token";
        EditedCampus site = new EditedCampus(points, rules);
        String lines = "put b1/lamp (\"on\", 1); put " + fan + " (\"speed\", 5); then; put b1/a/token (1)";
        site.commitBehindTheBackOf(fan, Action.JAM, "b1/lamp", "k", lines);

        site.apply(points.replace("b1/a", "b1/b"), rules.replace("b1/a", "b1/b"), A_TO_B);
        assertThat(site.tuples("b1/b/token")).isEmpty();
        site.device(fan, Action.JAM, false);
        site.pass(60);

        assertThat(site.tuples("b1/b/token")).containsExactly("(1)");
        assertThat(site.parts("k")).contains("b1/a/token APPLIED");
    }

    @Test
    void aLoopKeepsItsIntegralThroughARenameOfItsRoom() {
        String loop = "rule air for z in b1/*; every 10s; do; rd {z}/co2 (\"ppm\", ?p);"
                + " let ?x = pi(?p - 399, gain 1, integral 10s, min 0, max 100); put {z}/fan (\"speed\", ?x); end";
        EditedCampus site = new EditedCampus(LAB, loop);
        site.pass(1_200);
        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 100)");

        site.apply(LAB.replace("b1/a", "b1/b"), loop, A_TO_B);
        site.pass(40);

        assertThat(site.tuples("b1/b/fan")).containsExactly("(\"speed\", 100)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b0", "b2"})
    void aRuleKeepsItsMatchThroughARenameInAnotherBuilding(String home) {
        String rules =
                "bag HOME/mode holds (1)\nrule far; when; rd HOME/mode (1); rd b1/a/co2 (\"ppm\", > 300); do; put b1/a/fan (\"speed\", 80); end"
                        .replace("HOME", home);
        EditedCampus site = new EditedCampus(LAB, rules);
        site.commit("rd b1/a/fan (\"speed\", 80); put b1/a/fan (\"speed\", 0)");

        site.apply(LAB.replace("b1/a", "b1/b"), rules.replace("b1/a", "b1/b"), A_TO_B);
        site.pass(30);

        assertThat(site.tuples("b1/b/fan")).containsExactly("(\"speed\", 0)");
    }

    private static EditedCampus disabledAndMatching(String rules, String order) {
        EditedCampus site = new EditedCampus(LAB, rules);
        disable(site, order, 3_600_000);
        site.sample("b1/a/co2", "ppm", Value.of(1500));
        return site;
    }

    private static void disable(EditedCampus site, String rule, long forMs) {
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule(rule).setForMs(forMs)));
        site.pass(10);
    }
}
