package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.BackupWriter;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A new cluster knows what the lost one knew of its devices: their health, and those that had left. */
@SuppressWarnings("NullAway.Init")
class RestoredDevicesTest {
    private static final String ON_HEALTH = """
            bag b1/purges
            rule dose
            when
              rd health ("b1/fan", "ok")
              rd health ("b2/valve", "ok")
            do
              put b1/notes ("dose")
            end
            rule standby
            when
              none health ("b1/fan", "ok")
            do
              put b2/notes ("standby")
            end
            """;

    private Workshop shop;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @CsvSource({"true,0,0", "true,30,0", "true,0,1500", "false,30,1500"})
    void noRuleOnHealthFiresForDevicesThatWereWellThroughout(boolean lost, int withoutGatewayS, int pausedS) {
        shop.apply(shop.edited("bag b1/purges\n", ON_HEALTH));
        byte[] backup = shop.backUp();
        if (lost) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        shop.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        shop.pass(withoutGatewayS);
        shop.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, false);
        shop.pass(5 + pausedS);

        shop.resume();
        shop.pass(120);

        assertThat(shop.tuples("b2/notes")).isEmpty();
        assertThat(shop.tuples("b1/notes")).containsExactly("(\"dose\")");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRuleOnHealthFiresForWellDevicesAfterABackupThatHasNoHealth(boolean isBackedUpAgain) {
        shop.apply(shop.edited("bag b1/purges\n", ON_HEALTH));
        restoreWithoutHealth(shop.backUp());
        assertThat(shop.tuples("b1/health")).isEmpty();
        if (isBackedUpAgain) {
            byte[] again = shop.backUp();
            shop.restore(again);
            shop.loseCoordinators(Action.WIPE);
            shop.restore(again);
        }

        shop.resume();

        assertThat(shop.tuples("b2/notes"))
                .as("what the rule on a failed fan put")
                .isEmpty();
        assertThat(shop.tuples("b1/notes")).containsExactly("(\"dose\")");
        assertThat(shop.tuples("b1/health")).hasSize(4).allMatch(tuple -> tuple.contains("ok"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterSuchABackupAFailedDeviceFiresItsRuleOnce(boolean failedBeforeIt) {
        shop.apply(shop.edited("bag b1/purges\n", ON_HEALTH));
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        shop.pass(failedBeforeIt ? 90 : 0);
        assertThat(shop.tuples("b2/notes")).hasSize(failedBeforeIt ? 1 : 0);
        restoreWithoutHealth(shop.backUp());

        shop.resume();

        assertThat(shop.tuples("b2/notes")).containsExactly("(\"standby\")");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutputThatIsPutBackKeepsItsLastCommand(boolean withItsBuilding) {
        shop.commit("put b1/fan (\"speed\", 7); put b1/door (\"mode\", 3); put b2/valve (\"open\", 5)");
        shop.apply(
                withItsBuilding
                        ? shop.edited(
                                "b2/valve,b2/gw,2,no\nb2/shelf,b1/gw,5,yes\n", "",
                                "b2/valve,open,actuator,number,0,\nb2/shelf,box,slot,number,,\n", "",
                                "b2/gw,\n", "",
                                "bag b2/notes\n", "")
                        : shop.edited(
                                "b1/fan,b1/gw,5,yes\n", "",
                                "b1/fan,speed,actuator,number,0,\n", "",
                                "b1/door,mode,actuator,number,0,\n", ""));
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.await(shop.repairs().compare(shop.node().buildings(), false))
                .forEach((name, found) ->
                        shop.await(shop.repairs().resume(name, found.getPause().getEpoch(), "ann")));
        shop.pass(30);

        shop.apply(shop.files());
        shop.pass(60);

        assertThat(shop.moves()).containsOnly("b1/fan 7", "b1/door 3", "b2/valve 5");
        shop.assertServes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aUnitThatABackupsSiteLacksComesBackLatchedAndOutOfService(boolean wasLatchedBefore) {
        SiteFiles without = shop.edited("b1/fan,b1/gw,5,yes\n", "", "b1/fan,speed,actuator,number,0,\n", "");
        if (wasLatchedBefore) {
            latchAndTakeOutTheFan();
        }
        shop.apply(without, true);
        byte[] backup = shop.backUp();
        if (wasLatchedBefore) {
            shop.loseCoordinators(Action.WIPE);
        } else {
            shop.apply(shop.files());
            shop.pass(60);
            latchAndTakeOutTheFan();
        }
        shop.restore(backup);
        shop.resume();

        shop.apply(shop.files());
        shop.pass(60);
        assertThat(shop.alarms("b1")).contains("out-of-service");
        orderForTheFan(0);
        shop.pass(60);

        assertThat(shop.submit("put b1/fan (\"speed\", 1)")
                        .getAnswer()
                        .getDecision()
                        .getLatchedByList())
                .hasSize(1);
    }

    private void latchAndTakeOutTheFan() {
        shop.await(shop.send("put b1/fan (\"speed\", 7)", Urgency.SAFETY));
        shop.pass(2);
        orderForTheFan(3_600_000);
    }

    private void orderForTheFan(long forMs) {
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setService(ServiceOrder.newBuilder()
                                .setDevice("b1/fan")
                                .setForMs(forMs)
                                .setBy("ann")
                                .setWhy("new belt")));
    }

    @Test
    void aRuleOnTheHealthOfAWholeBuildingWaitsForItsLastDevice() {
        shop.apply(shop.edited("bag b1/purges\n", """
                bag b1/purges
                rule all-well
                when
                  none b1/health (_, != "ok")
                do
                  put b2/notes ("all well")
                end
                """));
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.KILL, true);
        shop.pass(90);
        restoreWithoutHealth(shop.backUp());

        shop.resume();
        assertThat(shop.tuples("b2/notes")).hasSize(1);

        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.KILL, false);
        shop.pass(60);
        assertThat(shop.tuples("b2/notes")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"before", "never", "too soon"})
    void aLastingEventThatOccursInAPauseIsKeptAndTakenOnce(String compared) {
        press();
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        if (compared.equals("too soon")) {
            assertThat(shop.findings()).containsExactly("b1/co2 WAITING press 7");
        }
        shop.sample("b1/co2", "press", 8);
        shop.pass(5);
        shop.restartLeaderOf("b1");
        if (compared.equals("before")) {
            assertThat(shop.findings()).containsExactly("b1/co2 WAITING press 7", "b1/co2 WAITING press 8");
        }
        resumeUnasked();

        assertTakenOnce(7, 8);
        assertThat(shop.alarms("b1")).doesNotContain("overflow");
    }

    /** restore-drops-waiting-events-in-silence */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aWaitingEventOutlastsARestoreAndIsTakenOnce(boolean lost, boolean compares) {
        press();
        byte[] backup = shop.backUp();
        if (lost) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        if (compares) {
            assertThat(shop.findings()).containsExactly("b1/co2 WAITING press 7");
        }
        resumeUnasked();

        assertTakenOnce(7);
        assertThat(shop.alarms("b1")).doesNotContain("overflow");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreBringsBackNoEventThatWasTakenAfterItsBackup(boolean lost) {
        press();
        shop.sample("b1/co2", "press", 8);
        byte[] backup = shop.backUp();
        shop.commit("get b1/co2 (\"press\", 7)");
        shop.pass(5);
        if (lost) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        shop.resume();

        assertTakenOnce(8);
    }

    @ParameterizedTest
    @CsvSource({"never,false", "never,true", "3600,true"})
    void anEventThatOnlyALostClusterKnewOfIsNotLostInSilence(String expires, boolean compares) {
        SiteFiles withButton = withButton(expires);
        shop.apply(withButton);
        shop.reinstall(withButton, "b1/co2");
        byte[] backup = shop.backUp();
        shop.sample("b1/co2", "press", 7);
        shop.pass(10);
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        if (compares) {
            assertThat(shop.findings()).containsExactly("b1/co2 DIFFERS");
        }
        resumeUnasked();

        assertThat(shop.alarms("b1")).contains("overflow");
    }

    @Test
    void aRuleServesTheEventsOfBeforeAndDuringARestoreOnceEach() {
        press();
        SortedMap<String, String> texts = new TreeMap<>(withButton("never").files());
        texts.put("rules/dispatch.rules", """
                bag b1/porters
                rule dispatch
                when
                  get b1/co2 ("press", ?what)
                  get b1/porters (_)
                do
                  put b1/notes (?what)
                end
                """);
        shop.apply(new SiteFiles(texts));
        shop.commit("put b1/porters (1); put b1/porters (2); put b1/porters (3)");
        shop.pass(10);
        shop.restore(shop.backUp());
        shop.sample("b1/co2", "press", 8);
        shop.sample("b1/co2", "press", 9);
        shop.sample("b1/co2", "press", 10);
        shop.pass(10);
        shop.resume();
        assertThat(shop.tuples("b1/notes")).containsExactly("(7)", "(8)", "(9)");

        shop.restore(shop.backUp());
        shop.resume();
        shop.commit("put b1/porters (4); put b1/porters (5)");
        shop.pass(10);

        assertThat(shop.tuples("b1/notes")).containsExactly("(7)", "(8)", "(9)", "(10)");
    }

    /** With no device in reach, so that no comparison has an answer before the resumption. */
    private void resumeUnasked() {
        shop.withoutGateways(shop::resume);
        shop.pass(60);
    }

    private void assertTakenOnce(int... presses) {
        for (int press : presses) {
            shop.commit("get b1/co2 (\"press\", " + press + ")");
        }
        shop.commit("none b1/co2 (\"press\", _); put b1/notes (1)");
    }

    /** wipe-drops-logged-events */
    @Test
    void aWipeThatDropsALoggedEventRaisesAnAlarm() {
        press();

        shop.wipe("b1/co2");

        assertThat(shop.tuples("b1/co2")).noneMatch(tuple -> tuple.contains("press"));
        assertThat(shop.alarms("b1")).contains("overflow");
    }

    @Test
    void aWipeWithNoWaitingEventRaisesNoAlarm() {
        press();
        shop.commit("get b1/co2 (\"press\", _)");

        shop.wipe("b1/co2");

        assertThat(shop.alarms("b1")).doesNotContain("overflow");
    }

    @Test
    void aBriefHoldThatARestoreDropsIsAFinding() {
        var backup = shop.backUp();
        shop.commit("hold b1/fan (\"speed\", 7) for 60s");
        shop.restore(backup);

        assertThat(shop.findings()).containsExactly("b1/fan HELD");
    }

    @Test
    void aBriefHoldThatAResumeWouldEndIsAFindingWhileItLasts() {
        shop.commit("hold b1/fan (\"speed\", 7) for 60s");
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        assertThat(shop.findings()).containsExactly("b1/fan HELD");

        shop.pass(25);
        assertThat(shop.findings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSafetyMatchThatWaitsForADevicesHealthCallsAPerson(boolean beginsInThePause) {
        shop.apply(shop.edited(
                "b2/shelf,b1/gw,5,yes\n", "b2/shelf,b1/gw,5,yes\nb1/slow,b1/gw,60,no\n",
                "b1/fan,speed,", "b1/slow,v,sensor,number,,\nb1/fan,speed,",
                "rule purge\nwhen\n", "rule purge\npriority safety\nwhen\nnone b1/health (_, \"fault\")\n"));
        restoreWithoutHealth(shop.backUp());
        if (beginsInThePause) {
            shop.sample("b1/co2", "ppm", 1500);
        }
        shop.resume();
        shop.sample("b1/co2", "ppm", 1600);
        assertThat(shop.alarms("b1")).contains("blocked").doesNotContain("missed");

        shop.sample("b1/co2", "ppm", 400);

        assertThat(shop.alarms("b1")).contains("missed");
        assertThat(shop.tuples("b1/purges")).isEmpty();
    }

    @Test
    void aTimedSafetyMatchThatCameAndWentWithoutAGatewayCallsAPerson() {
        shop.apply(shop.edited(
                "b2/shelf,b1/gw,5,yes\n", "b2/shelf,b1/gw,5,yes\nb1/slow,b1/gw,60,no\n",
                "b1/fan,speed,", "b1/slow,v,sensor,number,,\nb1/fan,speed,",
                "rule purge\nwhen\n", "rule purge\npriority safety\nwhen for 5s\nnone b1/health (_, \"fault\")\n"));
        restoreWithoutHealth(shop.backUp());
        shop.resume();

        shop.withoutGateways(() -> {
            shop.sample("b1/co2", "ppm", 1600);
            shop.pass(6);
            shop.sample("b1/co2", "ppm", 400);
        });

        assertThat(shop.alarms("b1")).contains("missed");
        assertThat(shop.tuples("b1/purges")).isEmpty();
    }

    @Test
    void aSafetyRuleThatWaitedForHealthAndHadNoMatchCallsNobody() {
        shop.apply(
                shop.edited("bag b1/purges\n", ON_HEALTH.replace("rule standby\n", "rule standby\npriority safety\n")));
        restoreWithoutHealth(shop.backUp());
        shop.pass(60);

        shop.resume();

        assertThat(shop.alarms("b1")).isEmpty();
        assertThat(shop.alarms("b2")).isEmpty();
    }

    private void restoreWithoutHealth(byte[] backup) {
        shop.loseCoordinators(Action.WIPE);
        shop.restore(withoutHealth(backup));
    }

    private static byte[] withoutHealth(byte[] backup) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (BackupReader reader = new BackupReader(new ByteArrayInputStream(backup));
                BackupWriter writer = new BackupWriter(file)) {
            BackupPiece piece = reader.next();
            for (; piece.hasPage(); piece = reader.next()) {
                writer.add(piece.getPage());
            }
            Backup.Builder rest = piece.getRest().toBuilder();
            rest.getBuildingsBuilderList().forEach(image -> image.clearOversight());
            writer.finish(rest.build());
        }
        return file.toByteArray();
    }

    @Test
    void oneFiresForADeviceThatDiedAfterTheBackup() {
        shop.apply(shop.edited("bag b1/purges\n", ON_HEALTH));
        byte[] backup = shop.backUp();
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);

        shop.resume();
        shop.pass(20);

        assertThat(shop.tuples("b2/notes")).containsExactly("(\"standby\")");
    }

    @Test
    void devicesThatLeftBeforeTheBackupAreServedWhenTheyArePutBack() {
        shop.assertServes();
        shop.apply(without("b1/door", "b1/fan", "b1/lamp", "b2/valve"));
        loseAndRestore();

        shop.apply(shop.files());
        shop.pass(60);

        assertThat(shop.alarms("b1")).doesNotContain("halted");
        shop.assertServes();
        shop.assertNothingRepeated();
    }

    @Test
    void aUnitThatWasShutOutStaysSoWhenItsDeviceIsPutBack() {
        shop.replace("b1/fan");
        shop.apply(without("b1/fan"));
        loseAndRestore();
        loseAndRestore();

        shop.apply(shop.files());
        shop.pass(60);

        assertThat(shop.await(shop.repairs().unit("b1/fan"))).isEqualTo(2);
        shop.assertServes();
    }

    @Test
    void aBuildingThatTheBackupLacksLeavesTheSiteAndNoneOfItsOutputsMoves() {
        SortedMap<String, String> texts =
                new TreeMap<>(without("b2/valve", "b2/shelf").files());
        texts.replaceAll((name, text) -> text.replace("bag b2/notes\n", ""));
        shop.apply(new SiteFiles(texts));
        byte[] backup = shop.backUp();
        shop.apply(shop.files());
        shop.pass(60);
        shop.commit("hold b2/valve (\"open\", 7)");
        shop.pass(10);
        List<String> moves = shop.moves();
        assertThat(moves).endsWith("b2/valve 7");

        shop.restore(backup);
        shop.resume();
        shop.pass(120);

        assertThat(shop.node().buildings()).containsExactly("b1");
        assertThat(shop.moves()).isEqualTo(moves);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventThatNobodyHasTakenOutlastsAPauseAndIsTakenOnce(boolean failsOver) {
        press();
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        assertThat(shop.findings()).containsExactly("b1/co2 WAITING press 7");
        if (failsOver) {
            shop.restartLeaderOf("b1");
        }
        shop.resume();

        assertThat(shop.tuples("b1/co2")).as("the bag after the join").contains("(\"press\", 7)");

        for (int value = 10; value < 20; value++) {
            shop.sample("b1/co2", "press", value);
            shop.commit("get b1/co2 (\"press\", " + value + ")");
        }
        shop.commit("none b1/co2 (\"press\", > 7); get b1/co2 (\"press\", 7)");
        shop.commit("none b1/co2 (\"press\", 7); put b1/notes (1)");
        assertThat(shop.alarms("b1")).doesNotContain("overflow");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventThatALostCommitTookDoesNotComeBack(boolean compares) {
        press();
        shop.campus.copyDisks();
        shop.commit("get b1/co2 (\"press\", 7)");
        shop.loseCoordinators(Action.ROLLBACK);
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "old disks"));
        if (compares) {
            assertThat(shop.findings()).contains("b1/co2 DIFFERS press 7");
        }
        shop.resume();

        assertThat(shop.tuples("b1/co2")).doesNotContain("(\"press\", 7)");
        assertThat(shop.alarms("b1")).contains("overflow");
    }

    private SiteFiles withButton() {
        return withButton("never");
    }

    private SiteFiles withButton(String expires) {
        String points = requireNonNull(shop.files().files().get(SiteFiles.POINTS));
        return shop.edited(
                points,
                points.replace("\n", ",\n").replace("momentary,", "momentary,expires_s")
                        + "b1/co2,press,event,number,,," + expires + "\n");
    }

    private void press() {
        SiteFiles withButton = withButton();
        shop.apply(withButton);
        shop.reinstall(withButton, "b1/co2");
        shop.sample("b1/co2", "press", 7);
        shop.pass(300);
        assertThat(shop.tuples("b1/co2")).contains("(\"press\", 7)");
    }

    private void loseAndRestore() {
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.resume();
    }

    private SiteFiles without(String... devices) {
        SortedMap<String, String> texts = new TreeMap<>(shop.files().files());
        for (String device : devices) {
            texts.replaceAll((name, text) -> text.replaceAll("(?m)^" + device + ",.*\n", ""));
        }
        return new SiteFiles(texts);
    }
}
