package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shelve;
import org.rouse.scenario.Fault;
import org.rouse.site.SiteFiles;

class LimitAlarmOutageTest {
    private static final String TABLE = "alarm,for,point,above,delay,deadband\nstuffy,b1/co2,ppm,800,1m,50\n";

    @Test
    void anExcursionThatBeganAndEndedWithoutAGatewayRaisesItsAlarmAfterwards(@TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.withoutGateways(() -> {
            for (int seconds : List.of(30, 90, 30)) {
                shop.sample("b1/co2", "ppm", 900);
                shop.pass(seconds);
                shop.sample("b1/co2", "ppm", 400);
            }
        });
        shop.pass(60);
        assertThat(alarms(shop))
                .singleElement()
                .extracting(Alarm::getCount, Alarm::getCauseEnded)
                .containsExactly(1L, true);
    }

    @Test
    void shortExcursionsThatAnOutageHeldUpRaiseNoAlarm(@TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.withoutGateways(() -> {
            for (int reading = 1; reading <= 28; reading++) {
                shop.sample("b1/co2", "ppm", reading % 7 == 0 ? 400 : 900 + 100 * reading);
            }
            shop.pass(120);
        });
        shop.pass(120);

        assertThat(alarms(shop)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"stuffy", "b1/co2"})
    void aShelvedAlarmComesBackFromABackupAndItsWholeLifeIsInTheAudit(String name, @TempDir Path folder)
            throws IOException {
        Workshop shop = withTheTable(folder);
        shop.sample("b1/co2", "ppm", 900);
        shop.pass(60);
        Acknowledge.Builder order = Acknowledge.newBuilder()
                .setAlarm(alarms(shop).get(0).getId())
                .setBy("ann")
                .setWhy("a party");
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setShelve(Shelve.newBuilder().setAlarm(order).setForMs(300_000)));
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Fault.Action.WIPE);
        shop.restore(backup);
        shop.resume();
        shop.pass(100);
        assertThat(alarms(shop))
                .singleElement()
                .extracting(Alarm::getCount, alarm -> alarm.getShelved().getWhy())
                .containsExactly(1L, "a party");

        shop.pass(200);
        shop.sample("b1/co2", "ppm", 400);
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setAcknowledge(order.setAlarm(alarms(shop).get(0).getId())));
        assertThat(shop.ask(
                                "b1",
                                ShardRequest.newBuilder()
                                        .setAudit(AuditQuery.newBuilder().setName(name)))
                        .getAudit()
                        .getRecordsList())
                .extracting(record ->
                        record.getAlarm().getChange() + record.getAction().getVerb())
                .containsExactly("raised", "shelve", "restored", "unshelve", "returned", "acknowledge", "closed");
    }

    @Test
    void aReadingThatOnlyTheBackupHasRaisesNoAlarmAfterARestore(@TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.sample("b1/co2", "ppm", 900);
        byte[] backup = shop.backUp();
        shop.sample("b1/co2", "ppm", 400);
        shop.pass(120);

        shop.restore(backup);
        shop.resume();
        shop.pass(120);

        assertThat(alarms(shop)).isEmpty();
    }

    @Test
    void aNormalReadingThatOnlyTheBackupHasEndsNoAlarmAfterARestore(@TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.sample("b1/co2", "ppm", 500);
        byte[] backup = shop.backUp();
        shop.sample("b1/co2", "ppm", 900);
        shop.pass(120);

        shop.restore(backup);
        shop.resume();

        assertThat(alarms(shop))
                .singleElement()
                .extracting(Alarm::getCount, Alarm::getCauseEnded)
                .containsExactly(1L, false);
    }

    @Test
    void anExcursionThatBeginsInAPauseGetsItsWholeDelay(@TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
        shop.pass(120);
        shop.sample("b1/co2", "ppm", 900);

        shop.resume();
        assertThat(alarms(shop)).isEmpty();
        shop.pass(70);

        assertThat(alarms(shop)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, 20, 0", "false, 70, 1", "true, 20, 0", "true, 70, 1"})
    void anExcursionThatEndsInAPauseRaisesItsAlarmOnlyIfItLastedItsDelay(
            boolean beginsBefore, int lastsS, int raised, @TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.sample("b1/co2", "ppm", beginsBefore ? 900 : 500);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
        shop.sample("b1/co2", "ppm", 900);
        shop.pass(lastsS);
        shop.sample("b1/co2", "ppm", 400);
        shop.pass(120);
        shop.resume();

        assertThat(alarms(shop)).hasSize(raised).allMatch(Alarm::getCauseEnded);
    }

    @ParameterizedTest
    @CsvSource({"false, 0, 900", "true, 0, 950", "true, 3600, 900"})
    void aNewExcursionDoesNotHideUnderABackupsAcknowledgement(
            boolean isANewCluster, int liesS, int ppm, @TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        shop.ask("b1", ShardRequest.newBuilder().setAcknowledge(raiseAndName(shop)));
        byte[] backup = shop.backUp();
        shop.sample("b1/co2", "ppm", 400);
        shop.pass(liesS);
        if (isANewCluster) {
            shop.loseCoordinators(Fault.Action.WIPE);
        }
        shop.restore(backup);
        shop.sample("b1/co2", "ppm", ppm);
        shop.resume();

        assertThat(alarms(shop)).singleElement().matches(alarm -> !alarm.hasAcknowledged() && !alarm.getCauseEnded());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aShelvingThatHasEndedDoesNotComeBackFromABackup(boolean ranOut, @TempDir Path folder) throws IOException {
        Workshop shop = withTheTable(folder);
        Shelve.Builder order = Shelve.newBuilder().setAlarm(raiseAndName(shop));
        shop.ask("b1", ShardRequest.newBuilder().setShelve(order.setForMs(300_000)));
        byte[] backup = shop.backUp();
        if (ranOut) {
            shop.pass(310);
            shop.loseCoordinators(Fault.Action.WIPE);
        } else {
            shop.ask("b1", ShardRequest.newBuilder().setShelve(order.clearForMs()));
        }
        shop.restore(backup);
        shop.resume();

        assertThat(alarms(shop)).singleElement().matches(alarm -> !alarm.hasShelved());
    }

    @Test
    void aNewExcursionToTheSameReadingDoesNotHideUnderAFreshBackupsAcknowledgement(@TempDir Path folder)
            throws IOException {
        aNewExcursionDoesNotHideUnderABackupsAcknowledgement(true, 0, 900, folder);
    }

    private static Acknowledge.Builder raiseAndName(Workshop shop) {
        shop.sample("b1/co2", "ppm", 900);
        shop.pass(60);
        return Acknowledge.newBuilder()
                .setAlarm(alarms(shop).get(0).getId())
                .setBy("ann")
                .setWhy("a party");
    }

    private static Workshop withTheTable(Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        Map<String, String> files = new HashMap<>(shop.files().files());
        files.put(SiteFiles.ALARMS, TABLE);
        shop.apply(SiteFiles.of(files));
        return shop;
    }

    private static List<Alarm> alarms(Workshop shop) {
        return shop.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("limit"))
                .toList();
    }
}
