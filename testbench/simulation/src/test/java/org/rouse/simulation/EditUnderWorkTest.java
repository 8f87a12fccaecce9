package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;

/** Edits that meet a transaction, a kept lock or a waiting stage on what they change. */
class EditUnderWorkTest {
    private static final String LAMP = "b1/lamp,on,actuator,number,,0,\n";
    private static final String FAN = "b2/fan,speed,actuator,number,,0,\n";

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 30, 50, 70, 90})
    void aRenameLosesNoCommitOfADeviceWhoseLockIsKept(int afterMs) {
        String points = "b1/vav,temp,sensor,number,,21,\nb1/vav,valve,actuator,number,,0,\n";
        EditedCampus site = new EditedCampus(points, "");
        for (int read = 0; read < 4; read++) {
            site.await(site.send("read-" + read, "rd b1/vav (\"temp\", > 0)"));
        }
        CompletableFuture<ShardReply> answer = site.send("k", "put b1/vav (\"valve\", 100)");
        while (!answer.isDone()) {
            site.clock.advance(50);
        }
        site.device("b1/vav", Action.JAM, true);
        site.clock.after((afterMs + 30) * 1_000L, () -> site.device("b1/vav", Action.JAM, false));
        site.passMs(afterMs);
        site.apply(points.replace("b1/vav", "b1/box"), "", Map.of("b1/box", "b1/vav"));
        site.pass(30);

        assertThat(site.moves("b1/vav")).containsExactly("(\"valve\", 100)");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 8, 12, 16, 20, 24, 28})
    void aSensorThatSwapsNamesWhileItIsReadKeepsItsOwnFloor(int afterMs) {
        String points = "b1/east,ppm,sensor,number,,3,\nb1/west,ppm,sensor,number,,3,\n";
        EditedCampus site = new EditedCampus(points, "");
        for (int read = 0; read < 13; read++) {
            site.commit("rd b1/" + (read < 12 ? "west" : "east") + " (\"ppm\", _)");
        }
        var unused = site.send("k", "rd b1/east (\"ppm\", _)");
        site.passMs(afterMs);
        site.apply(points, "", Map.of("b1/east", "b1/west", "b1/west", "b1/east"));
        site.pass(20);

        site.commit("rd b1/west (\"ppm\", _); rd b1/east (\"ppm\", _)");
    }

    @Test
    void aUnitThatTakesAPromisedNameMovesOnlyForCommits() {
        EditedCampus site = new EditedCampus(LAMP + FAN + "b2/spare,speed,actuator,number,,0,\n", "");
        for (int speed = 1; speed <= 3; speed++) {
            site.commit("put b1/notes (1); put b2/fan (\"speed\", " + speed + ")");
        }
        commitDuring(
                site, "put b2/fan (\"speed\", 80)", EditedCampus.files(LAMP + FAN, "", Map.of("b2/fan", "b2/spare")));
        assertThat(site.moves("b2/spare")).containsExactly("(\"speed\", 80)");

        site.device("b1/lamp", Action.JAM, true);
        for (int speed = 11; speed <= 16; speed++) {
            site.submit("b1", Urgency.NORMAL, "put b1/lamp (\"on\", 2); put b2/fan (\"speed\", " + speed + ")");
        }
        assertThat(site.moves("b2/spare")).containsExactly("(\"speed\", 80)");
    }

    @Test
    void aPointIsNotRemovedUnderAPromise() {
        EditedCampus site = new EditedCampus(LAMP + FAN + "b2/fan,boost,actuator,number,,0,\n", "");
        SiteFiles edit = EditedCampus.files(LAMP + FAN, "", Map.of());
        commitDuring(site, "put b2/fan (\"boost\", 1)", edit);

        assertThat(site.moves("b2/fan")).containsExactly("(\"boost\", 1)");
        assertThat(site.tuples("b2/fan")).containsExactly("(\"speed\", 0)");
        site.campus.reinstall(requireNonNull(SiteLoader.load(edit).device("b2/fan")));
        site.pass(30);
        site.commit("put b1/notes (1); put b2/fan (\"speed\", 5)");
    }

    @Test
    void aHomeThatDoesNotAnswerKeepsNoOtherBagOfTheEditClosed() {
        String valve = "b2/valve,open,actuator,number,,0,\n";
        EditedCampus site = new EditedCampus(LAMP + FAN + valve, "");
        site.device("b1/lamp", Action.JAM, true);
        var unused = site.send("k", "put b1/lamp (\"on\", 1); put b2/fan (\"speed\", 80)");
        site.passMs(400);
        site.campus.network().meddle((from, mailbox) -> mailbox.startsWith("shard/") ? List.of() : List.of(0L));
        var applied = site.apply(EditedCampus.files(LAMP + (FAN + valve).replace(",,0,", ",,1,"), "", Map.of()), false);
        site.pass(3);

        assertThat(site.submit("b2", Urgency.NORMAL, "put b2/valve (\"open\", 7)")
                        .getDecision()
                        .getOutcome())
                .isEqualTo(Outcome.COMMITTED);
        assertThat(applied).isNotDone();
        site.delayMessagesBetweenShards(0);
        site.await(applied);
    }

    @Test
    void aDeviceIsRemovedWhileAFiringHasReadItsHealth() {
        String kept = LAMP + "b1/button,pressed,event,number,,,\nb1/fan-2,speed,actuator,number,,0,\n";
        String rule = """
                rule test; when; get b1/button ("pressed", _); rd b1/health (_, "silent"); do; put b1/lamp ("on", 1); end
                """;
        EditedCampus site = new EditedCampus("b1/fan-1,speed,actuator,number,,0,\n" + kept, rule);
        for (String fan : List.of("b1/fan-1", "b1/fan-2")) {
            site.device(fan, Action.KILL, true);
            site.submit("b1", Urgency.NORMAL, "put " + fan + " (\"speed\", 1)");
        }
        site.device("b1/lamp", Action.JAM, true);
        site.stimulate("b1/button", "pressed", Value.of(1));
        for (int look = 0; look < 1_000 && site.tuples("b1/button").isEmpty(); look++) {
            site.passMs(10);
        }
        assertThat(site.tuples("b1/button")).hasSize(1);
        site.passMs(100);
        site.apply(kept, rule, Map.of());
        site.device("b1/lamp", Action.JAM, false);
        site.pass(10);

        assertThat(site.moves("b1/lamp")).containsExactly("(\"on\", 1)");
    }

    @Test
    void aRuleOfAnotherBuildingFollowsANameToItsNewDevice() {
        String old = LAMP + "b2/outside,temp,sensor,number,,10,\n";
        String spare = "b2/spare,temp,sensor,number,,10,\n";
        String rule =
                "rule heat; when; rd b1/notes (1); rd b2/outside (\"temp\", ?t); do; put b1/lamp (\"on\", ?t); end\n";
        EditedCampus site = new EditedCampus(old + spare, rule);
        site.commit("put b1/notes (1)");
        site.apply(old, rule, Map.of());
        site.apply(old + spare, rule, Map.of("b2/spare", "b2/outside", "b2/outside", "b2/spare"));
        site.pass(30);
        site.sample("b2/spare", "temp", Value.of(5));

        assertThat(site.moves("b1/lamp")).endsWith("(\"on\", 5)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"number,,,", "number,1,0,", "boolean,,false,"})
    void aStageThatAnEditMakesImpossibleIsGivenUp(String rest) {
        String fan = "b1/fan,speed,actuator,";
        EditedCampus site = new EditedCampus(LAMP + fan + "number,,0,\n", "");
        site.commitBehindTheBackOf(
                "b1/lamp",
                Action.KILL,
                "b1/fan",
                "k",
                "put b1/lamp (\"on\", 1); then; hold b1/fan (\"speed\", 2) for 1h; then; put b1/notes (1)");
        site.await(site.apply(site.files(LAMP + fan + rest + "\n", "", Map.of()), rest.startsWith("boolean")));
        site.device("b1/lamp", Action.KILL, false);
        site.pass(60);

        assertThat(site.tuples("b1/notes")).isEmpty();
        assertThat(site.parts("k")).contains("b1/fan SUPERSEDED", "b1/notes PENDING");
    }

    @Test
    void theRestOfALastStageWaitsWithACommandThatAnEditMakesImpossible() {
        String fan = LAMP + "b1/damper,open,actuator,number,,0,\nb1/fan,speed,actuator,number,";
        EditedCampus site = new EditedCampus(fan + ",0,\n", "");
        site.commitBehindTheBackOf(
                "b1/lamp",
                Action.KILL,
                "b1/fan",
                "k",
                "put b1/lamp (\"on\", 1); then; put b1/fan (\"speed\", 2); put b1/damper (\"open\", 1)");
        site.apply(fan + "1,0,\n", "", Map.of());
        site.device("b1/lamp", Action.KILL, false);
        site.pass(60);

        assertThat(site.parts("k")).contains("b1/fan SUPERSEDED", "b1/damper PENDING");
    }

    @Test
    void aHoldThatIsStillOwedIsNotStranded() {
        String points = LAMP + "b1/button,pressed,event,number,,,\nb1/heater,level,actuator,number,,0,\n";
        String start = """
                rule start; when; get b1/button ("pressed", 1); do; rd b1/heater ("level", _); put b1/lamp ("on", 1); then; hold b1/heater ("level", 9); end
                """;
        String stop = "rule stop; when; get b1/button (\"pressed\", 0); do; release b1/heater (\"level\"); end\n";
        EditedCampus site = new EditedCampus(points, start + stop);
        site.device("b1/lamp", Action.JAM, true);
        site.stimulate("b1/button", "pressed", Value.of(1));
        site.passMs(500);
        site.device("b1/heater", Action.KILL, true);
        site.device("b1/lamp", Action.JAM, false);
        site.pass(5);
        assertThat(site.moves("b1/lamp")).hasSize(1);
        assertThat(site.holds()).isEmpty();

        assertThatThrownBy(() -> site.apply(points, start, Map.of()))
                .hasMessageContaining("start holds level of b1/heater, and no rule would be left to release it");
    }

    /** b2 promises at once and b1 waits for its lamp, so the edit comes between b2's promise and its word of the commit. */
    private static void commitDuring(EditedCampus site, String line, SiteFiles edit) {
        site.device("b1/lamp", Action.JAM, true);
        CompletableFuture<ShardReply> answer = site.send("k", "put b1/lamp (\"on\", 1); " + line);
        site.passMs(300);
        site.device("b1/lamp", Action.JAM, false);
        site.delayMessagesBetweenShards(600);
        site.await(site.apply(edit, false));
        assertThat(site.await(answer).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        site.delayMessagesBetweenShards(0);
        site.pass(40);
    }
}
