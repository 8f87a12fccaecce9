package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.MANUAL;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault.Action;

/** What holds do to other transactions lasts through a pause, a rename and a restore, and so does what the answers say of it. */
class HeldThroughRepairsTest {
    private static final String POINTS = """
            b1/fan,speed,actuator,number,,0,
            b1/damper,open,actuator,number,,0,
            b1/lamp,on,actuator,number,,0,
            b1/door,shut,actuator,number,,0,
            """;
    private static final String HOLD = "hold b1/fan (\"speed\", 7) as client:janitor";
    private static final String RELEASE = "release b1/fan (\"speed\") as client:janitor";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRuleThatWaitsForAHoldGoesOnWaitingAndThenMovesBothOutputs(boolean isRestored) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("put b1/purges (1)", "put b2/valve (\"open\", 1); put b1/fan (\"speed\", 80)"));
        shop.commit(HOLD);
        shop.sample("b1/co2", "ppm", 1500);
        if (isRestored) {
            restoreInANewCluster(shop);
        } else {
            shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a drill"));
            shop.resume();
        }
        assertThat(shop.moves()).contains("b1/fan 7").doesNotContain("b2/valve 1");

        shop.commit(RELEASE);
        shop.pass(10);
        assertThat(shop.moves()).containsOnlyOnce("b2/valve 1", "b1/fan 80");
    }

    @Test
    void restoredAnswersStillNameTheHolderAndTheHoldsThatWereEnded() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit(HOLD);
        Decision under = submit(shop, "under", NORMAL, "put b1/fan (\"speed\", 3) under holds; put b1/notes (1)");
        Decision idle = submit(shop, "idle", MANUAL, RELEASE);
        Decision smoke = submit(shop, "smoke", SAFETY, "put b1/fan (\"speed\", 9)");
        assertThat(under.getOps(0))
                .matches(op -> op.getUnderHolds() && op.getHeldBy().getOwner().equals("client:janitor"));
        assertThat(idle.getOps(0).getEndsNothing()).isTrue();
        assertThat(smoke.getOpsList()).extracting(Op::getPreempts).containsExactly(false, true);
        shop.pass(5);

        restoreInANewCluster(shop);

        for (Decision first : List.of(under, idle, smoke)) {
            assertThat(shop.ask("b1", ShardRequest.newBuilder().setLookUp(first.getKey()))
                            .getAnswer()
                            .getDecision())
                    .isEqualTo(first);
        }
        assertThat(shop.holds()).isEmpty();
        assertThat(shop.outputs()).contains("b1/fan (\"speed\", 9)");
        assertThat(shop.alarms("b1")).containsOnlyOnce("hold-ended");
    }

    @Test
    void aRenamedFanStopsATransactionUntilASafetyPutEndsItsHold() {
        EditedCampus site = new EditedCampus(POINTS, "");
        site.commit(HOLD);
        rename(site);
        String pair = "put b1/blower (\"speed\", 80); put b1/damper (\"open\", 1)";

        assertThat(site.submit("b1", NORMAL, pair).getDecision().getDetail()).contains("client:janitor");
        assertThat(site.moves("b1/damper")).isEmpty();

        assertThat(site.submit("b1", SAFETY, pair).getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        site.pass(5);
        assertThat(site.moves("b1/fan")).endsWith("(\"speed\", 80)");
        assertThat(site.alarms("b1", "hold-ended"))
                .extracting(Alarm::getSubject)
                .containsExactly("b1/blower");
    }

    @Test
    void aPendingSafetyPutEndsTheHoldOfAFanThatIsRenamedBeforeItHears() {
        EditedCampus site = new EditedCampus(POINTS, "");
        site.commit(HOLD);
        site.pass(2);
        site.device("b1/damper", Action.JAM, true);
        var answer = site.send("b1", "smoke", SAFETY, "put b1/fan (\"speed\", 80); put b1/damper (\"open\", 1)");
        site.passMs(400);
        site.device("b1/fan", Action.JAM, true);
        site.device("b1/damper", Action.JAM, false);
        site.await(answer);
        site.pass(2);
        assertThat(site.parts("smoke")).contains("b1/fan PENDING");

        rename(site);
        site.device("b1/fan", Action.JAM, false);
        site.pass(30);

        assertThat(site.moves("b1/fan")).endsWith("(\"speed\", 80)");
        assertThat(site.holds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterStageOfARenamedFanGoesUnderAHoldOnlyIfItsLineSaidSo(boolean goesUnder) {
        EditedCampus site = new EditedCampus(POINTS, "");
        String stages = "put b1/door (\"shut\", 1); put b1/damper (\"open\", 1); then; put b1/fan (\"speed\", 80)"
                + (goesUnder ? " under holds" : "") + "; then; put b1/lamp (\"on\", 1)";
        site.commitBehindTheBackOf("b1/door", Action.JAM, "b1/damper", "staged", stages);
        site.submit("b1", SAFETY, HOLD);

        rename(site);
        site.device("b1/door", Action.JAM, false);
        site.pass(40);

        assertThat(site.moves("b1/fan")).containsOnly("(\"speed\", 7)");
        assertThat(site.moves("b1/lamp")).hasSize(goesUnder ? 1 : 0);
    }

    private static void rename(EditedCampus site) {
        site.apply(POINTS.replace("fan", "blower"), "", Map.of("b1/blower", "b1/fan"));
        site.pass(10);
    }

    private static void restoreInANewCluster(Workshop shop) {
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.resume();
    }

    private static Decision submit(Workshop shop, String key, Urgency urgency, String lines) {
        Submit.Builder submit = Submit.newBuilder().setKey(key).setLines(lines).setUrgency(urgency);
        return shop.ask("b1", ShardRequest.newBuilder().setSubmit(submit))
                .getAnswer()
                .getDecision();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "; get b1/notes (_)"})
    void aLatchStandsAfterARestore(String takes) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(
                "put b1/purges (1)",
                "put b1/lamp (\"on\", 1); put b1/fan (\"speed\", 80)",
                "> 1000)",
                "> 1000)" + takes));
        shop.commit(HOLD + "; put b1/notes (1)");
        shop.sample("b1/co2", "ppm", 1500);
        String smoke = Protos.text(
                submit(shop, "smoke", SAFETY, "put b1/fan (\"speed\", 9)").getTxn());
        shop.pass(5);
        restoreInANewCluster(shop);
        assertThat(shop.moves()).doesNotContain("b1/fan 80");

        shop.sample("b1/co2", "ppm", 400);
        shop.sample("b1/co2", "ppm", 1500);
        assertThat(shop.moves()).doesNotContain("b1/fan 80");

        submit(shop, "reset", Urgency.NORMAL, "resets " + smoke + "; put b1/fan (\"speed\", 10)");
        shop.pass(7);
        assertThat(shop.moves()).contains("b1/fan 80");
    }
}
