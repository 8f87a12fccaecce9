package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** What a restore does to the rules' moments, rests and disables. Each test begins just after 08:00 UTC. */
@SuppressWarnings("NullAway.Init")
class RestoredRulesTest {
    private Workshop shop;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMomentBetweenTheBackupAndANewClusterIsMissed(boolean breaksOffOnce) {
        shop.apply(daily(10, "UTC"));
        byte[] backup = shop.backUp();
        loseFor(Duration.ofHours(4));
        if (breaksOffOnce) {
            assertThatThrownBy(() -> shop.restore(backup, piece -> {
                        throw new IllegalStateException("cut off");
                    }))
                    .hasMessageContaining("cut off");
            shop.pass(90);
        }

        shop.restore(backup);
        shop.resume();

        assertThat(shop.alarms("b1")).contains("missed");
        assertThat(shop.tuples("b1/notes")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 24})
    void aRuleThatHadFiredForItsHourFiresAgainOnlyOnAnotherDay(int hours) {
        shop.apply(daily(8, "UTC"));
        byte[] backup = shop.backUp();
        loseFor(Duration.ofHours(hours));

        shop.restore(backup);
        shop.resume();

        assertThat(shop.tuples("b1/notes")).hasSize(1 + hours / 24);
        assertThat(shop.alarms("b1")).doesNotContain("missed");
    }

    @Test
    void theHoursThatTheSiteIsAheadOfUtcHaveNotPassed() {
        shop.apply(daily(12, "Asia/Tokyo"));
        byte[] backup = shop.backUp();
        loseFor(Duration.ZERO);

        shop.restore(backup);
        shop.resume();

        assertThat(shop.alarms("b1")).doesNotContain("missed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/co2 (\"ppm\", > 1000)", "b1/notes (7)", "b1/fan (\"speed\", 7)"})
    void aRuleThatFollowsAnotherBuildingHasMissedNothingByARestore(String farLine) {
        String rule = "rule far; priority safety; when; rd b2/notes (1); rd %s; do; put b2/notes (2); end\n";
        shop.apply(shop.edited("rule purge\n", rule.formatted(farLine) + "rule purge\n"));
        shop.commit("put b2/notes (1)");
        shop.commit("put b1/notes (1)");
        shop.pass(5);

        shop.restore(shop.backUp());
        shop.resume();
        shop.pass(30);

        assertThat(shop.alarms("b1")).doesNotContain("missed");
        assertThat(shop.alarms("b2")).doesNotContain("missed");
    }

    @Test
    void aRunningClusterHasMissedNoMomentThatItFired() {
        shop.apply(daily(9, "UTC"));
        byte[] backup = shop.backUp();
        for (int hour = 0; hour < 2; hour++) {
            shop.stepClocks(Duration.ofHours(1));
            shop.pass(5);
        }
        assertThat(shop.tuples("b1/notes")).hasSize(1);

        shop.restore(backup);
        shop.resume();

        assertThat(shop.alarms("b1")).doesNotContain("missed");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 55})
    void aRestGoesOnInANewClusterAndEndsOnTime(int minutesLost) {
        shop.apply(shop.edited("rule purge\n", "rule purge\nat most every 1h\n"));
        breathe();
        byte[] backup = shop.backUp();
        loseFor(Duration.ofMinutes(minutesLost));
        shop.restore(backup);
        shop.resume();

        breathe();
        shop.pass((58 - minutesLost) * 60);
        assertThat(shop.tuples("b1/purges")).hasSize(1);
        shop.pass(120);
        assertThat(shop.tuples("b1/purges")).hasSize(2);
    }

    @Test
    void aRestoreEndsNoRestSinceThePlantHasActed() {
        shop.apply(shop.edited("rule purge\n", "rule purge\nat most every 1h\n"));
        byte[] backup = shop.backUp();
        breathe();
        shop.restore(backup);
        shop.resume();

        breathe();

        assertThat(shop.tuples("b1/purges")).isEmpty();
    }

    @Test
    void aRestoreThatADisableStandsInTheWayOfPausesNothing() {
        shop.apply(perDevice("b1/fan"));
        byte[] backup = shop.backUp();
        shop.apply(perDevice("b1/lamp"));
        disable("check:b1/lamp", 3_600_000);

        assertThatThrownBy(() -> shop.restore(backup))
                .hasCauseInstanceOf(MistakeException.class)
                .hasMessageContaining("check:b1/lamp is disabled");
        shop.assertServes();

        disable("check:b1/lamp", 0);
        shop.restore(backup);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rd b1/mode (\"new\")",
                "rd b2/mode (\"new\")",
                "rd b1/fan (\"speed\", 0)",
                "none b1/co2 (\"ppm\", _)"
            })
    void whatABagHoldsUntilItIsLoadedCallsNobody(String line) {
        shop.apply(shop.edited(
                "bag b1/purges\n", "bag b1/purges\nbag b1/mode holds (\"new\")\nbag b2/mode holds (\"new\")\n"));
        shop.commit("get b1/mode (_); get b2/mode (_); put b1/fan (\"speed\", 5)");
        shop.apply(shop.edited("bag b1/purges\n", """
                bag b1/purges
                bag b1/mode holds ("new")
                bag b2/mode holds ("new")
                rule setup; priority safety; when; rd b2/valve ("open", 0); %s; do; put b2/valve ("open", 1); put b2/notes (1); end
                """.formatted(line)));
        byte[] backup = shop.backUp();
        loseFor(Duration.ZERO);

        shop.restore(backup, piece -> shop.pass(3));
        shop.resume();

        assertThat(shop.alarms("b1")).isEmpty();
        assertThat(shop.alarms("b2")).isEmpty();
        assertThat(shop.tuples("b2/notes")).isEmpty();
    }

    @Test
    void whatABagHoldsUntilItIsLoadedEndsNoMatchThatHadFired() {
        shop.commit("put b1/fan (\"speed\", 5)");
        shop.apply(shop.edited("bag b1/purges\n", """
                bag b1/purges
                rule note; when; rd b2/valve ("open", 0); rd b1/fan ("speed", 5); do; put b2/shelf ("box", 1); put b2/notes (1); end
                """));
        byte[] backup = shop.backUp();
        loseFor(Duration.ZERO);

        shop.restore(backup, piece -> shop.pass(3));
        shop.resume();

        assertThat(shop.tuples("b2/notes")).hasSize(1);
    }

    @Test
    void aBuildingThatIsLoadedLongAfterAnotherCallsNobody() {
        shop.commit("put b1/fan (\"speed\", 5)");
        shop.apply(shop.edited("bag b1/purges\n", """
                bag b1/purges
                rule idle; priority safety; when; rd b2/valve ("open", 0); rd b1/fan ("speed", 0); do; put b2/valve ("open", 1); put b2/notes (1); end
                """));
        byte[] backup = shop.backUp();
        loseFor(Duration.ZERO);

        BackupReader reader = new BackupReader(new ByteArrayInputStream(backup));
        shop.await(new Backups(loadingLate("b1", 20_000_000))
                .restore(
                        new BackupReader(new ByteArrayInputStream(backup)).checkWhole(),
                        () -> CompletableFuture.completedFuture(reader.next()),
                        "ann",
                        shop.clock.wallUs()));
        shop.pass(3);
        shop.resume();

        assertThat(shop.tuples("b2/notes")).isEmpty();
        assertThat(shop.alarms("b2"))
                .as("the alarms of a rule that never matched")
                .doesNotContain("blocked", "missed");
    }

    /** A node whose order to complete this building's load is that long on its way. */
    private Coordinator loadingLate(String building, long delayUs) {
        Coordinator node = shop.node();
        return (Coordinator) Proxy.newProxyInstance(
                Coordinator.class.getClassLoader(), new Class<?>[] {Coordinator.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("request")
                            && building.equals(arguments[0])
                            && ((ShardRequest) arguments[1]).getMend().hasLoad()) {
                        return shop.clock.after(delayUs, new FutureTask<>(() -> method.invoke(node, arguments)));
                    }
                    return method.invoke(node, arguments);
                });
    }

    private void disable(String rule, long forMs) {
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule(rule).setForMs(forMs)));
    }

    private void breathe() {
        shop.sample("b1/co2", "ppm", 400);
        shop.sample("b1/co2", "ppm", 1500);
    }

    private void loseFor(Duration time) {
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(time);
    }

    private SiteFiles perDevice(String device) {
        return shop.edited("bag b1/purges\n", """
                bag b1/purges
                rule check for device unit in %s
                when
                  rd health ("{unit}", "fault")
                do
                  put b1/notes (1)
                end
                """.formatted(device));
    }

    private SiteFiles daily(int hour, String zone) {
        SortedMap<String, String> texts = new TreeMap<>(shop.files().files());
        texts.put(SiteFiles.SETTINGS, "time_zone: " + zone + "\n");
        texts.put("rules/daily.rules", """
                rule flush
                priority safety
                when
                  rd clock ("hour", %d)
                do
                  put b1/notes ("flushed")
                end
                """.formatted(hour));
        return new SiteFiles(texts);
    }
}
