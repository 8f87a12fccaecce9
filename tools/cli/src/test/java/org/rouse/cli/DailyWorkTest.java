package org.rouse.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.cli.CommandLineTest.Ran;
import org.rouse.launch.demo.Demo;
import org.rouse.site.SiteFiles;

/** An engineer's commands, on the demo's real processes. */
@TestInstance(PER_CLASS)
@Timeout(300)
class DailyWorkTest {
    private final List<String> printed = new CopyOnWriteArrayList<>();
    private final ExecutorService demo = Executors.newSingleThreadExecutor();

    @BeforeAll
    @Timeout(300)
    void startTheDemo() throws InterruptedException {
        var running = demo.submit(() -> {
            Demo.run(Duration.ofMinutes(10), false, printed::add);
            return true;
        });
        while (!running.isDone() && !String.join("\n", printed).contains("COMMITS purge")) {
            Thread.sleep(100);
        }
        assertThat(running).isNotDone();
    }

    @AfterAll
    void stopTheDemo() throws InterruptedException {
        demo.shutdownNow();
        assertThat(demo.awaitTermination(2, TimeUnit.MINUTES)).isTrue();
    }

    @Test
    void whyNamesTheLineThatIsNotMetAndWhoLastWrote() {
        assertThat(rouse("why", "purge:b01/c01/lab-2").out())
                .contains("It does not match", "co2", "not met", "by the device", "\nthen put b01/c01/lab-2/damper-a");

        String txn = rouse("put", "b01/c02/lab-2/fan", "(\"speed\", 41)", "--key", "by-hand", "--json")
                .out()
                .replaceAll("(?s).*\"txn\":\"([^\"]+)\".*", "$1");
        assertThat(rouse("why", "b01/c02/lab-2/fan").out())
                .contains("(\"speed\", 41)", "by by-hand in " + txn, "purge:b01/c02/lab-2");
        assertThat(rouse("why", txn).out()).contains(txn + " committed", "put b01/c02/lab-2/fan");
        assertThat(rouse("why", "nothing").code()).isNotZero();
        assertThat(rouse("why", "purge", "--json").out()).contains("such as purge:b0");
        assertThat(rouse("why", "b02/c01/lab-2/fna", "--json").out()).contains("did you mean b02/c01/lab-2/fan?");
    }

    @Test
    void aHoldShowsWithItsOwnerUntilItIsReleased() {
        String damper = "b02/c01/lab-2/damper-b";
        rouse("txn", "--wait", "hold " + damper + " (\"position\", 70)");
        rouse("txn", "--wait", "--priority", "manual", "hold " + damper + " (\"position\", 90) for 1h");
        assertThat(rouse("why", damper).out())
                .contains(
                        "Its health is ok",
                        "70) is held by client at the priority normal",
                        "90) is held by client at the priority manual");
        assertThat(rouse("rd", damper).out()).startsWith("(\"position\", 90)  # held by client at the priority manual");
        assertThat(rouse("holds", damper).out())
                .containsPattern("90\\) +client +manual +yes")
                .containsPattern("70\\) +client +normal +no .* its release");

        assertThat(rouse("holds", damper, "--release", "client", "--why", "she has left")
                        .out())
                .contains("Released 2 of the 2 holds");
        assertThat(rouse("audit", damper).out()).contains("she has left");
        assertThat(rouse("why", damper).out()).doesNotContain("is held");
    }

    @Test
    void aChangeIsPlannedAppliedOnItsBaseAndRolledBack(@TempDir Path site) throws IOException, InterruptedException {
        copyTheDemosSite(site);
        Files.writeString(site.resolve("rules/extra.rules"), """
                rule now
                when
                  rd b02/c01/lab-2/hood ("running", _)
                do
                  put b02/c01/lab-2/fan ("speed", 33)
                  alarm "look at the fan"
                end
                rule never
                when
                  rd b02/c01/lab-2/co2 ("ppm", > 9000)
                do
                  put b02/c01/lab-2/fan ("speed", 34)
                end
                """);

        assertThat(rouse("plan", site).out()).contains("Adds: 2 rules", "Fires at once: 1 rule\n  now\n", "--base 1");
        Files.writeString(site.resolve("site.yaml"), "time_zone: Asia/Tokyo\n");
        assertThat(rouse("plan", site).out()).contains("time zone Asia/Tokyo");
        assertThat(rouse("apply", site, "--base", 7).err()).contains("version 1 is in force");
        assertThat(rouse("apply", site, "--base", 1, "--why", "a trial").code()).isZero();
        while (!rouse("alarms").out().contains("look at the fan")) {
            Thread.sleep(100);
        }
        String id = rouse("alarms")
                .out()
                .lines()
                .filter(line -> line.contains("look at the fan"))
                .findFirst()
                .orElseThrow()
                .replaceFirst(" .*", "");
        for (String bad : List.of("--unshelve=3", "--shelve=" + id + " --for=soon", "--shelve=3 --for=1h --why=x")) {
            assertThat(rouse((Object[]) ("alarms --acknowledge " + id + " " + bad).split(" ", -1))
                            .code())
                    .isEqualTo(2);
            assertThat(rouse("alarms").out()).as(bad).containsPattern("active .* look at the fan");
        }
        assertThat(rouse("alarms", "--shelve", id, "--for=1h", "--why=x", "--unshelve=b02:x")
                        .code())
                .isEqualTo(1);
        assertThat(rouse("status").out()).containsPattern("look at the fan.*\\(shelved\\)");
        assertThat(rouse("alarms", "--unshelve", id).code()).isZero();
        assertThat(rouse("alarms", "--acknowledge", id).out()).contains("look at the fan (acknowledged by admin");
        assertThat(rouse("rollback").out()).contains("Version 3", "version 1");
        assertThat(rouse("rollback").err()).contains("'rouse rollback 1'", "'rouse rollback 2'");
        assertThat(rouse("rollback", "1").out()).contains("Version 3");
        assertThat(rouse("replace", "b01/c01/lab-2/fan", "--unit=100", "--disarm=*")
                        .err())
                .contains("at most 50 above");
        assertThat(rouse("rollback", "--list").out()).contains("a trial", "back to version 1");
        assertThat(rouse("why", "now").code()).isNotZero();
    }

    @Test
    void planWarnsOfASafetyRuleWhoseVotesCannotComeInTime(@TempDir Path site) throws IOException {
        copyTheDemosSite(site);
        assertThat(rouse("plan", site).err()).doesNotContain("unlikely");
        Files.writeString(site.resolve("rules/extra.rules"), """
                rule hasty
                  priority safety
                  deadline 50ms
                when
                  rd b02/c01/lab-2/co2 ("ppm", > 9000)
                do
                  put b02/c01/lab-2/fan ("speed", 100)
                end
                """);

        assertThat(rouse("plan", site).err())
                .contains(
                        "the safety rule hasty is unlikely to commit",
                        "2 devices in the cell b02/c01/gw",
                        "lengthen the deadline");
    }

    @Test
    void planWarnsOfAnyRuleThatIsTooWideForItsDeadline(@TempDir Path site) throws IOException {
        copyTheDemosSite(site);
        Files.writeString(site.resolve("rules/extra.rules"), """
                rule wide
                  deadline 50ms
                when
                  rd b02/c01/lab-2/co2 ("ppm", > 9000)
                do
                  rd all */*/*/co2 ("ppm", > 0)
                  rd all */*/*/hood ("running", _)
                end
                """);

        assertThat(rouse("plan", site).err()).contains("the rule wide is unlikely to commit");
    }

    @Test
    void planRefusesARuleWhoseVotesNoProtocolCouldGatherInTime(@TempDir Path site) throws IOException {
        copyTheDemosSite(site);
        Files.writeString(site.resolve("rules/extra.rules"), """
                rule wide
                  deadline 10ms
                when
                  rd b02/c01/lab-2/co2 ("ppm", > 9000)
                do
                  rd all */*/*/co2 ("ppm", > 0)
                  rd all */*/*/hood ("running", _)
                end
                """);

        var refused = rouse("plan", site);

        assertThat(refused.code()).isEqualTo(2);
        assertThat(refused.err()).contains("the rule wide can never commit", "take at least");
    }

    @Test
    void planRefusesAWideRuleThatWouldOftenRunOutOfTime(@TempDir Path site) throws IOException {
        copyTheDemosSite(site);
        for (Path table : List.of(site.resolve("devices.csv"), site.resolve("points.csv"))) {
            List<String> rows = new ArrayList<>(Files.readAllLines(table));
            String fan = rows.stream()
                    .filter(row -> row.startsWith("b02/c01/lab-2/fan,"))
                    .findAny()
                    .orElseThrow();
            for (int more = 0; more < 20; more++) {
                rows.add(fan.replace("lab-2/fan", "hall/fan-" + more));
            }
            Files.write(table, rows);
        }
        Files.writeString(site.resolve("rules/extra.rules"), """
                rule wide
                  deadline 100ms
                when
                  rd b02/c01/lab-2/co2 ("ppm", > 9000)
                do
                  put b02/c01/hall/fan-* ("speed", 100)
                end
                """);

        var refused = rouse("plan", site);

        assertThat(refused.code()).isEqualTo(2);
        assertThat(refused.err()).contains("the rule wide is too wide for its cell", "lengthen the deadline");
    }

    @Test
    void planShowsWhatShorterHeartbeatsCost(@TempDir Path site) throws IOException {
        copyTheDemosSite(site);
        Path devices = site.resolve("devices.csv");
        Files.writeString(
                devices,
                Files.readString(devices)
                        .replace("allowance_ua", "allowance_ua,heartbeat_s")
                        .replace(",600", ",600,20"));

        assertThat(rouse("plan", site).out())
                .contains(
                        "Heartbeats: 40 devices, at up to 1% of a battery allowance and 40 a minute in the busiest cell.");
    }

    @Test
    void historyShowsADevicesDecisionsAndKeepsAKeyAsTextInASpreadsheet() {
        rouse("put", "b02/c02/lab-2/fan", "(\"speed\", 42)", "--key", "=1+1");

        assertThat(rouse("history", "b02/c02/lab-2").out())
                .contains("=1+1  committed", "(\"speed\", 42)")
                .doesNotContain("b01/");
        assertThat(rouse("history", "b02/c02/lab-2/fan", "--csv").out())
                .startsWith("\uFEFFdecided,txn")
                .contains(",'=1+1,committed", ",admin,,");
        assertThat(rouse("history", "apply", "--csv").out()).contains(",admin,apply,site version 1");
    }

    @Test
    void anEmptyHistoryTellsAMisspeltPathFromAQuietOne() {
        assertThat(rouse("history", "purge:b01/c01/lab-99")).satisfies(misspelt -> {
            assertThat(misspelt.err()).contains("Check the name", "did you mean purge:b01/c01/lab-");
            assertThat(misspelt.code()).isOne();
        });
        for (String quiet : List.of("purge:b01/c01/lab-1", "b01/c01/lab-1", "b01/c01/lab-1/fan", "purge", "a-key")) {
            Ran ran = rouse("history", quiet, "--since", "3d", "--until", "2d");
            assertThat(ran.out()).contains("Nothing in that time has the name '" + quiet);
            assertThat(ran.code()).as(quiet + ran.err()).isZero();
        }
    }

    @Test
    void theTrendOfAStoreBagPointsToItsHistory() {
        assertThat(rouse("trend", "b01/notes").err()).contains("is a store bag", "'rouse history b01/notes'");
    }

    @Test
    void anExportIsWholeOrSaysThatItWasCutShort() {
        for (int number = 0; number < 51; number++) {
            rouse("put", "b01/notes", "(\"exported\", " + number + ")");
        }

        assertThat(rouse("history", "--csv").out().lines().filter(row -> row.contains("exported")))
                .hasSize(51);
        assertThat(rouse("history", "--csv", "--limit", "50")).satisfies(cut -> {
            assertThat(cut.err()).contains("stops at the newest 50");
            assertThat(cut.code()).isOne();
        });
    }

    @Test
    void aDisabledTemplateIsAnAlarmUntilItIsEnabled() {
        assertThat(rouse("disable", "settle", "--for", "8h").out()).contains("8 rules disabled");
        assertThat(rouse("alarms").out()).containsOnlyOnce("has disabled it");
        assertThat(rouse("disable", "settle:b01/c01/lab-1", "--for", "0").err()).contains("all of settle is disabled");
        assertThat(rouse("disable", "settle", "--for", "0").code()).isZero();
        assertThat(rouse("alarms").out()).doesNotContain("has disabled it");
    }

    @Test
    void aBackupIsRestoredComparedAndResumed(@TempDir Path folder) throws IOException, InterruptedException {
        Path file = folder.resolve("campus.backup");
        String fan = "b01/c02/lab-2/fan";
        assertThat(rouse("backup", file).code()).isZero();
        assertThat(rouse("put", fan, "(\"speed\", 33)").code()).isZero();
        while (rouse("status", "--json").out().matches("(?s).*\"pending_parts\":[1-9].*")) {
            Thread.sleep(100);
        }
        assertThat(rouse("restore", Files.writeString(folder.resolve("junk"), "junk"), "--yes")
                        .code())
                .isEqualTo(2);
        assertThat(rouse("restore", file).code()).as("without --yes").isEqualTo(2);

        assertThat(rouse("restore", file, "--yes").out()).containsPattern(fan + " +differs +speed");
        assertThat(rouse("resume").code()).as("without --yes").isEqualTo(1);
        assertThat(rouse("resume", "--yes").out()).contains("Resumed b01");

        assertThat(rouse("compare").out()).contains("Nothing is paused");
        assertThat(rouse("rd", fan).out()).doesNotContain("33");
    }

    private Ran rouse(Object... arguments) {
        List<Object> all = new ArrayList<>(List.of(arguments));
        all.addAll(List.of(
                "--credentials", after("export ROUSE_CREDENTIALS="), "--server", after("export ROUSE_SERVER=")));
        return CommandLineTest.rouse(all.toArray());
    }

    private String after(String label) {
        String line = String.join("\n", printed)
                .lines()
                .filter(each -> each.contains(label))
                .findFirst()
                .orElseThrow();
        return line.substring(line.indexOf(label) + label.length()).strip();
    }

    private void copyTheDemosSite(Path site) throws IOException {
        for (Map.Entry<String, String> file :
                SiteFiles.read(Path.of(after("  site "))).files().entrySet()) {
            Files.createDirectories(site.resolve(file.getKey()).getParent());
            Files.writeString(site.resolve(file.getKey()), file.getValue());
        }
    }
}
