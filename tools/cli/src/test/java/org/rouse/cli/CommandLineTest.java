package org.rouse.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.network.Credentials;
import org.rouse.network.NodeCredentials;

/** The commands that need no cluster. */
class CommandLineTest {
    private Path scratch;
    private Path site;

    record Ran(int code, String out, String err) {}

    static Ran rouse(Object... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int code = Main.run(
                new PrintWriter(out, true),
                new PrintWriter(err, true),
                List.of(arguments).stream().map(String::valueOf).toArray(String[]::new));
        return new Ran(code, out.toString(), err.toString());
    }

    static Path writeSite(Path folder) throws IOException {
        Files.createDirectories(folder.resolve("rules"));
        Files.writeString(folder.resolve("gateways.csv"), "gateway,backup\nb1/gw-a,b1/gw-b\nb1/gw-b,\n");
        Files.writeString(
                folder.resolve("devices.csv"), "device,gateway,wake_period_s,on_demand\nb1/fan,b1/gw-a,5,yes\n");
        Files.writeString(
                folder.resolve("points.csv"),
                "device,point,role,type,min,max,initial\nb1/fan,speed,actuator,number,0,100,0\n");
        Files.writeString(folder.resolve("rules/a.rules"), "bag b1/census holds (\"count\", 0)\n");
        return folder;
    }

    @BeforeEach
    void writeSiteFolder(@TempDir Path folder) throws IOException {
        scratch = folder;
        site = writeSite(folder.resolve("site"));
    }

    @Test
    void checkCountsAGoodSite() {
        assertThat(rouse("check", site, "--json"))
                .extracting(Ran::code, ran -> ran.out().contains("\"gateways\":2,\"devices\":1,\"bags\":1"))
                .containsExactly(0, true);
    }

    @Test
    void checkListsEveryMistakeAndExitsWithTwo() throws IOException {
        Files.writeString(
                site.resolve("rules/b.rules"),
                "rule r\nwhen\n  rd b1/censsu (1)\ndo\n  put b1/fen (\"speed\", 1)\nend\n");
        Ran ran = rouse("check", site, "--json");
        assertThat(ran.code()).isEqualTo(2);
        assertThat(ran.err()).contains("rules/b.rules:3", "rules/b.rules:5", "2 mistakes");
        assertThat(ran.out()).startsWith("{\"error\":").contains("did you mean b1/fan");
    }

    @Test
    void initGivesABackupItsNeighboursCellAndLaterIssuesOnlyWhatIsNew() throws IOException {
        Path folder = scratch.resolve("credentials");
        Ran first = rouse("init", folder, "--site", site);
        String token = Credentials.open(folder).adminToken();
        assertThat(first.out()).contains("5 coordinators and 2 gateways").doesNotContain(token);
        assertThat(NodeCredentials.load(Credentials.gatewayFolder(folder, "b1/gw-a"))
                        .cellSecrets())
                .containsOnlyKeys("b1/gw-a");
        assertThat(NodeCredentials.load(Credentials.gatewayFolder(folder, "b1/gw-b"))
                        .cellSecrets())
                .containsOnlyKeys("b1/gw-a", "b1/gw-b");

        assertThat(rouse("init", folder, "--site", site, "--coordinators", 6).out())
                .contains("1 coordinator and 0 gateways");
        assertThat(Credentials.open(folder).adminToken()).isEqualTo(token);
    }

    @Test
    void keysAreGivenForASiteThatOnlyAnEarlierReleaseAccepted() throws IOException {
        Path folder = scratch.resolve("credentials");
        rouse("init", folder, "--site", site);
        Files.writeString(
                site.resolve("points.csv"),
                "device,point,role,type,initial\nb1/fan,speed,actuator,number,0\nb1/fan,press,event,number,\nb1/fan,smoke,sensor,number,0\n");
        Files.writeString(site.resolve("rules/a.rules"), """
                rule reset; priority safety; when; get b1/fan ("press", _); rd b1/fan ("smoke", 0); do; put b1/fan ("speed", 0); end
                """);
        assertThat(rouse("check", site).err()).contains("early events");

        assertThat(rouse("keys", "b1/fan", "--site", site, "--credentials", folder)
                        .code())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"if able", "under holds", "as smoke", "for 5s"})
    void checkSaysThatWhereComesLast(String ending) throws IOException {
        Files.writeString(site.resolve("rules/a.rules"), """
                rule r; when; rd b1/fan ("speed", 1); do; hold b1/* ("speed", 0) where kind = "fan" %s; end
                """.formatted(ending));

        assertThat(rouse("check", site).err()).contains("where comes last on its line");
    }

    @Test
    void keysFromAFolderWarnUnlessItNamesTheUnit() throws IOException {
        Path folder = scratch.resolve("credentials");
        rouse("init", folder, "--site", site);
        assertThat(rouse("keys", "b1/fan", "--site", site, "--credentials", folder)
                        .err())
                .contains("the first unit's keys");

        Files.writeString(
                site.resolve("devices.csv"),
                "device,gateway,wake_period_s,on_demand,hardware_id\nb1/fan,b1/gw-a,5,yes,f4:ce:36:00:1a:2b:3c:4d\n");
        Ran named = rouse("keys", "b1/fan", "--site", site, "--credentials", folder);
        assertThat(named.out()).contains("f4:ce:36");
        assertThat(named.err()).isEmpty();
    }

    @Test
    void anInitThatFailsHalfwayDoesNotSayThatNothingChanged() throws IOException {
        Path folder = scratch.resolve("credentials");
        assertThat(rouse("init", folder, "--site", site).code()).isZero();
        Files.createDirectories(Credentials.gatewayFolder(folder, "b1/gw-a").resolve("cells.secret.new/in-the-way"));

        Ran ran = rouse("init", folder, "--site", site, "--stolen", "b1/gw-a");

        assertThat(Credentials.open(folder).renewals("b1/gw-a")).isOne();
        assertThat(ran.code()).isEqualTo(1);
        assertThat(ran.err()).contains("changed in part");
    }

    @Test
    void renewingAGatewayThatIsNamedLikeANumberLeavesThatCoordinatorAlone() throws IOException {
        Files.writeString(site.resolve("gateways.csv"), "gateway,backup\nb1/gw-a,\n2,\n");
        Path folder = scratch.resolve("credentials");
        assertThat(rouse("init", folder, "--site", site).code()).isZero();

        assertThat(rouse("init", folder, "--renew", "2").code()).isZero();

        assertThat(Stream.of("2", "coordinator-2").map(Credentials.open(folder)::renewals))
                .containsExactly(1, 0);
    }

    @Test
    void aCoordinatorWhoseFolderWasTakenAwayIsStillRenewed() throws IOException {
        Path folder = scratch.resolve("credentials");
        assertThat(rouse("init", folder).code()).isZero();
        Files.move(Credentials.coordinatorFolder(folder, 3), scratch.resolve("on its machine"));

        assertThat(rouse("init", folder, "--renew", "coordinator-3").err()).contains("--host");
        assertThat(rouse("init", folder, "--renew", "coordinator-3", "--host", "c3.example.org")
                        .code())
                .isZero();
        assertThat(Credentials.open(folder).renewals("coordinator-3")).isOne();
    }

    @Test
    void initWithBadInputWritesNothing() {
        Path folder = scratch.resolve("credentials");
        assertThat(rouse("init", folder, "--host", "no such host").code()).isEqualTo(2);
        assertThat(rouse("init", folder, "--site", scratch.resolve("absent")).code())
                .isEqualTo(2);
        assertThat(folder).doesNotExist();
        assertThat(rouse("init", site).err()).contains("not empty");
    }

    @Test
    void aMisspeltCommandIsBadInputWithASuggestion() {
        Ran ran = rouse("stauts");
        assertThat(ran.code()).isEqualTo(2);
        assertThat(ran.err()).contains("status");
    }

    @Test
    void aTupleCannotBringASecondLine() {
        Ran ran = rouse("put", "b1/log", "(1); get b1/census (_, _)", "--credentials", scratch.resolve("absent"));
        assertThat(ran.code()).isEqualTo(2);
        assertThat(ran.err()).contains("one bag and one tuple");
    }

    @Test
    void everyCommandOfTheRehearsalSucceeds() {
        assertThatCode(() -> ClassArchiveRun.main(new String[0])).doesNotThrowAnyException();
    }

    @Test
    void textCannotDriveTheTerminal() {
        assertThat(rouse("check", "\u001b[2J").err()).contains("\\u001b[2J").doesNotContain("\u001b");
    }
}
