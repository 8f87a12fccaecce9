package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.NORMAL;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Value;

/** An operator takes a device out of service with no edit of the site. */
class OutOfServiceTest {
    private static final String POINTS =
            IfAbleTest.POINTS + "b1/smoke-1,alarm,sensor,number,,0,\nb1/smoke-2,alarm,sensor,number,,0,\n";
    private static final String SMOKE = """
            rule smoke; priority safety; when; rd any b1/smoke-* ("alarm", 1); do; hold b1/damper ("open", 7); hold b1/fan ("speed", 7); end
            rule reset; priority safety; when; get b1/notes (2); do; release b1/fan ("speed") as smoke; then; release b1/damper ("open") as smoke; end
            """;

    @Test
    void nothingMovesTheDeviceUntilItsTimeIsUp() {
        EditedCampus site = new EditedCampus(POINTS, "");
        order(site, out("b1/damper", 60));

        assertThat(site.tuples("b1/health")).contains("(\"b1/damper\", \"out-of-service\")");
        assertThat(site.submit("b1", NORMAL, "put b1/damper (\"open\", 1); put b1/lamp (\"on\", 1)")
                        .getDecision()
                        .getDetail())
                .isEqualTo("ann has taken the device out of service");
        site.commit("put b1/damper (\"open\", 2) if able; put b1/lamp (\"on\", 2)");
        site.pass(45);
        assertThat(site.moves("b1/damper")).isEmpty();
        assertThat(site.alarms("b1", "out-of-service"))
                .extracting(Alarm::getText)
                .containsExactly("ann has taken it out of service: new motor");

        site.pass(20);
        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 2)");
        assertThat(site.alarms("b1", "out-of-service")).isEmpty();
        assertThat(site.ask(
                                "b1",
                                ShardRequest.newBuilder()
                                        .setActions(Recall.newBuilder().setLimit(10)))
                        .getActions()
                        .getActionsList())
                .extracting(action -> action.getVerb() + " " + action.getBy() + ": " + action.getWhy())
                .containsExactlyInAnyOrder("out-of-service ann: new motor", "in-service : its time was up");
    }

    @Test
    void aFloorResetsWithoutItsDeadDamperWhoseHoldDoesNotComeBack() {
        EditedCampus site = smoky();
        site.device("b1/damper", Action.JAM, true);
        site.sample("b1/smoke-1", "alarm", Value.of(0));
        site.commit("put b1/notes (2)");
        site.pass(20);
        assertThat(site.holds()).hasSize(2);

        order(site, out("b1/damper", 3600).setLeaveOut(true).setMayDisarm(true));
        site.pass(10);
        assertThat(site.holds()).containsExactly("b1/damper smoke");

        site.device("b1/damper", Action.JAM, false);
        site.pass(60);
        assertThat(order(site, out("b1/damper", 0)).getExplanation().getFactsList())
                .anyMatch(fact -> fact.contains("is held by smoke"))
                .anyMatch(fact -> fact.contains("went ahead without 'release b1/damper"));
        site.pass(5);
        assertThat(site.holds()).isEmpty();
        assertThat(site.moves("b1/damper")).endsWith("(\"open\", 0)");
        assertThat(site.alarms("b1", "returned")).isEmpty();
    }

    @Test
    void aHoldThatNobodyHasReleasedIsShownWhenTheDeviceReturns() {
        EditedCampus site = smoky();
        order(site, out("b1/damper", 10).setMayDisarm(true));

        site.pass(15);

        assertThat(site.alarms("b1", "returned")).singleElement().matches(alarm -> alarm.getText()
                .contains("held by smoke"));
    }

    @Test
    void aDetectorThatIsOutSetsNothingOffAndHidesNoOther() {
        EditedCampus site = new EditedCampus(POINTS, SMOKE);
        order(site, out("b1/smoke-1", 3600).setMayDisarm(true));

        site.sample("b1/smoke-1", "alarm", Value.of(1));
        site.pass(30);
        assertThat(site.holds()).isEmpty();

        site.sample("b1/smoke-2", "alarm", Value.of(1));
        site.pass(2);
        assertThat(site.holds()).hasSize(2);
    }

    @Test
    void anOrderNeedsAReasonAndForASafetyRulesDeviceTheRightToDisarm() {
        EditedCampus site = new EditedCampus(POINTS, SMOKE);

        assertThat(order(site, out("b1/lamp", 60).clearWhy()).getMistake()).contains("reason");
        assertThat(order(site, out("b1/fan", 60)).getMistake()).contains("the safety rule");
        assertThat(order(site, out("b1/nothing", 60)).getNotFound()).contains("no device");
        assertThat(site.alarms("b1", "out-of-service")).isEmpty();
    }

    @Test
    void anInterlockTakesTheDeviceAtItsWorst() {
        EditedCampus site = new EditedCampus(POINTS, IfAbleTest.INTERLOCK);
        site.commit("put b1/fan (\"speed\", 80)");
        site.pass(2);

        order(site, out("b1/fan", 60));

        assertThat(site.submit("b1", NORMAL, "put b1/damper (\"open\", 100)")
                        .getDecision()
                        .getInterlock())
                .isEqualTo("draught");
    }

    @Test
    void theMarkAndWhatIsOwedFollowARenameAndOnlyTheMarkOutlastsARemoval() {
        String a = "b1/a,open,actuator,number,,0,\n";
        String d = a.replace("/a", "/d");
        EditedCampus site = new EditedCampus(a + a.replace("/a", "/c"), "");
        order(site, out("b1/a", 3600));
        order(site, out("b1/c", 3600));
        site.commit("put b1/a (\"open\", 1) if able; put b1/c (\"open\", 3) if able");

        site.await(site.apply(EditedCampus.files(d, "", Map.of("b1/d", "b1/c")), true));
        site.apply(a + d, "", Map.of("b1/d", "b1/c"));
        site.pass(30);
        assertThat(site.alarms("b1", "out-of-service"))
                .extracting(Alarm::getSubject)
                .containsExactlyInAnyOrder("b1/a", "b1/d");
        assertThat(site.alarms("b1", "left-out")).extracting(Alarm::getSubject).containsExactly("b1/d");

        order(site, out("b1/d", 0));
        site.pass(5);
        assertThat(site.moves("b1/c")).containsExactly("(\"open\", 3)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"failover", "restore", "replace"})
    void aMarkAndWhatIsOwedOutlastTheLossOfALeaderOrOfEveryDisk(String meanwhile, @TempDir Path folder)
            throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("hold b1/fan (\"speed\", 7)");
        shop.pass(2);
        shop.ask("b1", ShardRequest.newBuilder().setService(out("b1/fan", 3600)));
        shop.commit("put b2/notes (1); release b1/fan (\"speed\") if able; put b1/fan (\"speed\", 30) if able");
        shop.pass(2);

        switch (meanwhile) {
            case "failover" -> shop.restartLeaderOf("b1");
            case "replace" -> shop.replace("b1/fan");
            default -> {
                byte[] backup = shop.backUp();
                shop.loseCoordinators(Action.WIPE);
                shop.restore(backup);
                shop.resume();
            }
        }
        shop.pass(30);
        assertThat(shop.alarms("b1")).contains("out-of-service", "left-out");
        assertThat(shop.outputs()).contains("b1/fan (\"speed\", 7)");

        shop.ask("b1", ShardRequest.newBuilder().setService(out("b1/fan", 0)));
        shop.pass(10);
        assertThat(shop.holds()).isEmpty();
        assertThat(shop.outputs()).contains("b1/fan (\"speed\", 30)");
        assertThat(shop.alarms("b1")).doesNotContain("out-of-service", "left-out");
    }

    private static EditedCampus smoky() {
        EditedCampus site = new EditedCampus(POINTS, SMOKE);
        site.sample("b1/smoke-1", "alarm", Value.of(1));
        site.pass(5);
        return site;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "b1/damper | put b1/damper (\"open\", 1)",
                "b1/smoke-1 | rd b1/smoke-1 (\"alarm\", 0); put b1/damper (\"open\", 1)"
            })
    void aTransactionThatOnlyWaitsForAnotherBuildingDoesNotCommitAfterTheOrder(String device, String lines) {
        EditedCampus site = new EditedCampus(POINTS + "b2/valve,open,actuator,number,,0,\n", "");
        site.device("b2/valve", Action.JAM, true);
        CompletableFuture<ShardReply> answer = site.send("k", lines + "; put b2/valve (\"open\", 1)");
        site.passMs(400);

        order(site, out(device, 60));
        site.device("b2/valve", Action.JAM, false);

        assertThat(site.await(answer).getAnswer().getDecision().getDetail())
                .isEqualTo("ann has taken the device out of service");
        assertThat(site.moves("b1/damper")).isEmpty();
    }

    private static ServiceOrder.Builder out(String device, long seconds) {
        return ServiceOrder.newBuilder()
                .setDevice(device)
                .setForMs(seconds * 1000)
                .setBy("ann")
                .setWhy("new motor");
    }

    private static ShardReply order(EditedCampus site, ServiceOrder.Builder order) {
        return site.ask("b1", ShardRequest.newBuilder().setService(order));
    }
}
