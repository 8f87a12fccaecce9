package org.rouse.sequences;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteMistakes;
import org.w3c.dom.Document;

class SiteTestsTest {
    private static final String RULES = """
            bag a/log holds ("nights", 0)
            rule cool; when; rd a/room ("temp", > 25); do; put a/fan ("speed", 80); end
            rule warn; when for 5m; rd a/room ("temp", > 30); do; alarm "too # warm"; end
            rule help; when for 1h; rd a/room ("temp", > 35); rd b/room ("temp", < 25); do; put b/fan ("speed", 50); put a/fan ("speed", 100); end
            rule count; when; rd clock ("hour", 2); rd clock ("minute", 30); do; get a/log ("nights", ?n); put a/log ("nights", ?n + 1); end
            """;

    @TempDir
    Path folder;

    @BeforeEach
    void writeTheSite() throws IOException {
        write("gateways.csv", "gateway\na/gw\nb/gw\nc/gw\n");
        write(
                "devices.csv",
                "device,gateway,wake_period_s,on_demand\na/room,a/gw,5,yes\na/fan,a/gw,5,yes\nb/room,b/gw,5,yes\nb/fan,b/gw,5,no\nc/room,b/gw,5,yes\nc/fan,c/gw,5,yes\n");
        write(
                "points.csv",
                "device,point,role,type,min,max,initial\n"
                        + Stream.of("a", "b", "c")
                                .map(building -> building + "/room,temp,sensor,number,0,50,20\n" + building
                                        + "/fan,speed,actuator,number,0,100,0\n")
                                .collect(Collectors.joining()));
        write("site.yaml", "time_zone: Europe/Berlin\n");
        write("rules/a.rules", RULES);
    }

    @Test
    void eachHospitalExampleHasTestsThatPass() throws IOException {
        try (Stream<Path> examples = Files.list(Path.of("../../examples/hospital"))) {
            assertThat(examples.filter(Files::isDirectory)
                            .flatMap(example -> SiteTests.run(example.resolve("site"), "").stream()))
                    .hasSizeGreaterThan(20)
                    .allSatisfy(outcome ->
                            assertThat(outcome.passed()).as(outcome.text(true)).isTrue());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"wired-fan", "bacnet-fan"})
    void aWiredExampleLeavesNoDamperWideOpenWithoutItsFan(String example) {
        assertThat(SiteTests.run(Path.of("../../examples", example, "site"), ""))
                .hasSize(4)
                .allSatisfy(outcome ->
                        assertThat(outcome.passed()).as(outcome.text(true)).isTrue());
    }

    @Test
    void aLabDoesWhatAnEngineerExpectsWhenPlantFailsOrAResetComesEarly() {
        assertThat(SiteTests.run(Path.of("src/test/resources/surprises"), ""))
                .hasSize(6)
                .allSatisfy(outcome ->
                        assertThat(outcome.passed()).as(outcome.text(true)).isTrue());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "given a/room ('temp', 31) | expect no alarm for 299s | expect alarm 'too # warm' within 1s",
                "given a/room ('temp', 36) | expect b/fan ('speed', 0) for 59m | expect b/fan ('speed', 50) within 1m",
                "wait 3d | given a/room ('temp', 36) | wait 50m | given b/room ('temp', 26) | expect no firing of help for 1d",
                "at 2027-03-27 12:00 | at 2027-03-28 03:01 | expect a/log ('nights', 1) | wait 7d | expect a/log ('nights', 8)",
                "at 2027-10-30 12:00 | at 2027-10-31 02:31 +01:00 | expect a/log ('nights', 1) for 23h",
                "at 2:29 | expect no firing of count for 58s | expect firing of count within 1s",
                "given c/room is dead | expect health ('c/room', 'ok') for 11m | expect alarm silent c/room within 2m",
                "given a/fan is dead | put a/fan ('speed', 5) | expect refusal",
                "given a/fan is dead | put a/fan ('speed', 5) if able; put c/fan ('speed', 6) | expect c/fan ('speed', 6) | expect alarm left-out a/fan"
                        + " | wait 1d | given a/fan is ok | expect a/fan ('speed', 5) within 10s | expect no alarm within 10s",
                "given a/fan is out-of-service | put a/fan ('speed', 5) | expect refusal | given a/fan is left-out | put a/fan ('speed', 6)"
                        + " | expect a/fan ('speed', 0) for 1d | given a/fan is in-service | expect a/fan ('speed', 6) within 2s",
                "priority safety put a/fan ('speed', 1) | priority manual put a/fan ('speed', 5) | expect refusal",
                "priority safety put a/fan ('speed', 1) | given a/room ('temp', 26) | expect alarm latched a/fan within 10s"
                        + " | priority manual resetting put a/fan ('speed', 5) | expect no refusal | expect a/fan ('speed', 80) within 10s",
                "given a/fan is dead | given a/room ('temp', 26) | wait 1h | given a/fan is ok | expect a/fan ('speed', 80) within 10s",
                "given a/room is dead | given a/room ('temp', 26) | expect nothing for 1m | given a/room is ok | expect a/fan ('speed', 80)",
                "priority manual hold a/fan ('speed', 5) for 2h | given a/room ('temp', 26) | expect a/fan ('speed', 5) for 119m | expect a/fan ('speed', 80) within 1m",
                "put a/fan ('speed', 5); put c/fan ('speed', 6) | expect none c/fan ('speed', != 6) | expect no alarm for 30d",
            })
    void aTrueTestPasses(String lines) throws IOException {
        TestOutcome outcome = play(lines);

        assertThat(outcome.passed()).as(outcome.text(true)).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            given a/room ('temp', 26) | expect a/fan ('speed', 0) => a/fan is at ("speed", 80)
            given a/room ('temp', 26) | expect a/fan ('speed', 0) within 1m => a/fan is at ("speed", 80)
            given a/room ('temp', 26) | expect */fan ('speed', 80) => b/fan is at ("speed", 0)
            given a/room ('temp', 36) | expect a/fan ('speed', 80) for 2h => a/fan is at ("speed", 100)
            given a/room ('temp', 31) | expect alarm 'warm' within 299s => no alarm is open
            given a/room ('temp', 31) | expect no alarm for 6m => raised warn
            given a/room ('temp', 31) | expect no alarm within 6m => raised warn
            given a/room ('temp', 26) | expect no firing of cool => it fired
            given a/room ('temp', 26) | expect firing of cool | expect firing of cool within 1h => it did not fire
            given a/room ('temp', 26) | expect nothing for 1s => expect nothing for 1s, but
            expect nothing for 1d => a rule fired
            expect a/log ('nights', 0) for 1d => a/log has ("nights", 1)
            expect health ('a/fan', 'silent') => health has ("a/fan", "ok")
            put a/fan ('speed', 5) | expect refusal => no such refusal
            given a/fan is faulty | put a/fan ('speed', 5) | expect a/fan ('speed', 0) => it was refused
            wait 1h | at 2027-01-04 12:30 | expect no alarm => has passed
            """)
    void aFalseTestFailsAndSaysWhatWasSo(String lines, String failure) throws IOException {
        assertThat(play(lines).failure()).contains(failure);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            wait 1m => a.test:1: this test has no expect line
            expect none a/fan ('sped', 1) => a.test:2: there is no point
            expect a/fun ('speed', 1) => did you mean a/fan?
            expect none */pump ('speed', 1) => no device that matches
            expect none a/fan ('speed', 'off') => holds a number
            expect none a/fan ('speed', 800) => above the max
            expect none health ('a/fan', 'dead') => no state of health
            expcet nothing for 1m => did you mean expect?
            expect no firing of cols => there is no rule
            expect no alarm blokced => did you mean blocked?
            expect no alarm blocked a/fan => name a rule
            expect no alarm silent cool => name a device
            expect no alarm 'too cold' => could never fail
            expect refusal by nobody => there is no interlock
            expect nothing => say for how long
            expect no alarm for 5 => not a length of time
            given a/fan ('speed', 1) => no sensor or event
            given a/room ('temp', > 1) => one value
            given a/room is gone => is dead
            put a/fan ('sped', 1) | expect refusal => did you mean speed?
            at 2027-03-28 02:30 => skip
            at 18/01/2027 07:00 => not a time such as
            expect no alarm | test 'next' | expect no alarm => a.test:1: this test has no end line
            """)
    void aMistakeIsToldWithItsPlaceAndCause(String lines, String mistake) {
        assertThatThrownBy(() -> play(lines)).isInstanceOf(SiteMistakes.class).hasMessageContaining(mistake);
    }

    @Test
    void aForbiddenTupleIsSeenThoughARuleTakesItAtOnce() throws IOException {
        write("rules/b.rules", """
                bag a/calls
                rule call; when for 1m; rd a/log (0); do; put a/calls (1); end
                rule answer; when; get a/calls (1); do; put a/log (1); end
                """);

        assertThat(play("put a/log (0) | expect none a/calls (1) for 5m").failure())
                .contains("a/calls has (1)");
        assertThat(play("put a/log (0) | expect none a/calls (2) for 5m").passed())
                .isTrue();
    }

    @Test
    void aTupleThatIsGoneOrThereForOneCommitIsSeenToBeSo() throws IOException {
        write("rules/b.rules", """
                bag a/turn holds ("mine")
                rule lend; when for 1m; rd a/log (0); do; get a/turn ("mine"); put a/turn ("lent"); end
                rule back; when; get a/turn ("lent"); do; put a/turn ("mine"); end
                """);

        assertThat(play("put a/log (0) | expect a/turn ('mine') for 5m").failure())
                .contains("a/turn has (\"lent\")");
        assertThat(play("put a/log (0) | expect a/turn ('lent') within 5m").failure())
                .isNull();
        assertThat(play("put a/log (0) | expect none a/turn ('mine') within 5m").failure())
                .isNull();
        assertThat(play("put a/log (0) | expect a/turn (_) for 5m").failure()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "given c/room ('temp', 41) | expect no firing of trial for 59s | expect firing of trial within 2s | expect no firing of trial for 1h | expect none c/jobs (_)",
                "put c/jobs (1); put c/jobs (2) | expect firing of taker | expect firing of taker | expect no firing of taker | expect c/jobs (1)",
                "expect c/fan ('speed', 20) within 1m | put c/fan ('speed', 9) | expect c/fan ('speed', 20) within 1m | expect nothing for 1d",
                "wait 2m | given c/room is faulty | put c/fan ('speed', 9) | expect c/fan ('speed', 9) for 1h",
                "priority manual hold b/fan ('speed', 99) for 5h | put b/on (1) | expect b/fan ('speed', in 1..3) within 302m | expect b/fan ('speed', < 9) for 5m",
            })
    void loopsAndRulesThatOnlyWatchDoAsTheManualSays(String lines) throws IOException {
        write("rules/b.rules", """
                bag c/jobs
                bag b/on
                rule trial; watch only; when for 1m; rd c/room ("temp", > 40); do; put c/jobs (1); end
                rule taker; watch only; when; get c/jobs (?n); do; put c/fan ("speed", ?n); end
                rule steady; every 1m; when; none c/room ("temp", > 45); do; put c/fan ("speed", 20); end
                rule ramp; every 1m; when; rd b/on (1); do
                  let ?speed = pi(1, gain 1, integral 1m, min 0, max 50); put b/fan ("speed", round(?speed))
                end
                """);

        aTrueTestPasses(lines);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "at 2027-10-30 12:00 | at 2027-10-31 02:41 +02:00 | expect nothing for 12h | expect c/begun (1) | expect c/begun (2)",
                "at 2027-03-27 12:00 | at 2027-03-28 03:00 | expect c/night (false) | expect c/flush (false) for 9m"
                        + " | expect c/flush (true) within 1m | expect c/flush (true) for 9m | expect c/flush (false) within 2m"
            })
    void aSpanOfAScheduleComesOnceOnTheDaysThatTheClocksChange(String lines) throws IOException {
        write("rules/b.rules", """
                bag c/begun
                schedule c/night holds "mon-sun 22:00-02:40"
                schedule c/flush holds "mon-sun 02:10-02:20"
                rule night; when; rd c/night (true); do; put c/begun (1); end
                rule flush; when; rd c/flush (true); do; put c/begun (2); end
                """);

        aTrueTestPasses(lines);
    }

    @Test
    void aRuleThatAnInterlockRefusesDoesNotStandInForACommandThatCommits() throws IOException {
        write("rules/b.rules", """
                never too-fast
                  a/fan ("speed", > 70)
                  a/damper ("open", false)
                end
                """);
        Files.writeString(folder.resolve("devices.csv"), "a/damper,a/gw,5,yes\n", StandardOpenOption.APPEND);
        Files.writeString(
                folder.resolve("points.csv"), "a/damper,open,actuator,boolean,,,false\n", StandardOpenOption.APPEND);
        String lines = "given a/room ('temp', 26) | wait 20s | put a/log (1) | expect refusal by too-fast";

        assertThat(play(lines).failure()).contains("it committed");
        assertThat(play(lines + " within 1s").passed()).isTrue();
    }

    @Test
    void aFileAsAWindowsEditorSavesItIsReadLikeAnyOther() throws IOException {
        write(
                "Tests/A.TEST",
                "\uFEFFtest \"one\"\r\n\tgiven\u00A0a/room(\"temp\",26) # hot\r\n\r\n expect  a/fan (\"speed\", 80)  within 1 s \r\nend");

        assertThat(SiteTests.run(folder, "")).singleElement().matches(TestOutcome::passed);
    }

    @Test
    void aSiteWithoutTestsOrWithAMisnamedFileDoesNotPass() throws IOException {
        assertThatThrownBy(() -> SiteTests.run(folder, "")).hasMessageContaining("it has no tests");
        write("tests/b.test.txt", "");
        assertThatThrownBy(() -> play("expect no alarm")).hasMessageContaining("rename this file");
    }

    @Test
    void aTestFileIsNoPartOfTheSiteThatIsApplied() throws IOException {
        SiteFiles before = SiteFiles.read(folder);
        play("expect no alarm");

        assertThat(SiteFiles.read(folder)).isEqualTo(before);
    }

    @Test
    void theJunitReportIsWellFormedWhateverATestIsCalled() throws Exception {
        TestOutcome failed = new TestOutcome("a.test", 3, "<b> & \"ü\"\1", "]]>", List.of("a < b"));

        Document report = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new ByteArrayInputStream(
                        JunitReport.of(List.of(failed, play("expect no alarm"))).getBytes(StandardCharsets.UTF_8)));

        assertThat(report.getDocumentElement().getAttribute("tests")).isEqualTo("2");
        assertThat(report.getDocumentElement().getAttribute("failures")).isEqualTo("1");
        assertThat(report.getElementsByTagName("failure").item(0).getTextContent())
                .isEqualTo("a < b");
    }

    @Test
    @KnownBug(name = "rule-tests-see-a-false-no-backup-alarm", failsWith = "no-backup")
    void aCellWithABackupRaisesNoAlarm() throws IOException {
        write("gateways.csv", "gateway,backup\na/gw,a/spare\na/spare,\nb/gw,\nc/gw,\n");
        TestOutcome outcome = play("given a/room ('temp', 21) | expect no alarm for 1m");

        assertThat(outcome.passed()).as(outcome.text(true)).isTrue();
    }

    private TestOutcome play(String lines) throws IOException {
        write("rules/a.test", "test \"one\"\n" + lines.replace('\'', '"').replace('|', '\n') + "\nend\n");
        return SiteTests.run(folder, "").get(0);
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        Files.writeString(folder.resolve(name), text);
    }
}
