package org.rouse.sequences;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;

/** A sensor that is faulty, overridden or out of service does not count by its last reading. The rules run in building a. */
class DisbelievedSensorTest {
    private static final String EITHER =
            "when; rd a/armed ('v', false); rd any %s/leak-* ('v', true); do; put a/valve ('v', 0)";
    private static final String FIRST_TRIPS =
            "given %s/leak-1 ('v', true) | expect firing of r | given %s/leak-1 is %s | wait 5s";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"a, faulty", "a, overridden", "a, out-of-service", "b, faulty", "b, overridden", "b, out-of-service"})
    void aSafetyRuleFiresForTheNextSensor(String building, String state) throws IOException {
        play(
                "priority safety; " + EITHER.formatted(building),
                FIRST_TRIPS.formatted(building, building, state),
                "given %s/leak-2 ('v', true) | expect firing of r within 7s".formatted(building));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void anyRuleFiresPastOneThatIsOutOfService(String building) throws IOException {
        play(
                EITHER.formatted(building),
                FIRST_TRIPS.formatted(building, building, "out-of-service"),
                "given %s/leak-2 ('v', true) | expect firing of r | expect no alarm missed for 1m".formatted(building));
    }

    @ParameterizedTest
    @CsvSource({"a, faulty", "a, overridden", "b, faulty"})
    void aLesserRuleSaysThatItMayHaveMissedTheNextSensor(String building, String state) throws IOException {
        play(
                EITHER.formatted(building) + "; alarm 'leak'",
                FIRST_TRIPS.formatted(building, building, state),
                "given %s/leak-2 ('v', true) | expect alarm missed within 30s | expect no firing of r"
                        .formatted(building));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void oneThatIsTestedWhileOutOfServiceSetsNothingOff(String building) throws IOException {
        play(
                "priority safety; " + EITHER.formatted(building),
                "given @ is out-of-service | wait 5s | given @ ('v', true) | expect no alarm blocked for 40s"
                        .replace("@", building + "/leak-1"),
                "given @ ('v', false) | expect no alarm missed for 30s | given @ is in-service | wait 5s"
                        .replace("@", building + "/leak-1"),
                "given %s/leak-1 ('v', true) | expect firing of r".formatted(building));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void itsReturnDoesNotFireAMatchAgain(String building) throws IOException {
        play(
                EITHER.formatted(building),
                FIRST_TRIPS.formatted(building, building, "out-of-service"),
                "given %s/leak-1 is in-service | expect no firing of r for 1m".formatted(building));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void itsReturnDoesNotFireANoneAgain(String building) throws IOException {
        play(
                "priority safety; when; rd a/armed ('v', true); none @ ('v', true); do; put a/valve ('v', 0)"
                        .replace("@", building + "/leak-1"),
                "given a/armed ('v', true) | expect firing of r | given @ is out-of-service | wait 1m"
                        .replace("@", building + "/leak-1"),
                "given @ is in-service | expect no firing of r for 1m | expect no alarm missed"
                        .replace("@", building + "/leak-1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void takingItOutInAlarmMeetsNoNone(String building) throws IOException {
        play(
                "priority safety; when; rd a/armed ('v', true); none @ ('v', true); do; put a/valve ('v', 0)"
                        .replace("@", building + "/leak-1"),
                "given @ ('v', true) | wait 5s | given a/armed ('v', true) | given @ is out-of-service"
                        .replace("@", building + "/leak-1"),
                "expect no alarm blocked for 1m");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aStuckOneHidesNoneThatReturnsInAlarm(String building) throws IOException {
        play(
                EITHER.formatted(building),
                FIRST_TRIPS.formatted(building, building, "out-of-service"),
                "given @ is out-of-service | wait 5s | given @ ('v', true) | wait 5s | given @ is in-service"
                        .replace("@", building + "/leak-2"),
                "expect firing of r within 7s");
    }

    @Test
    void aStuckOneHidesNoneThatTrippedWhileAnotherLineWasOut() throws IOException {
        play(
                EITHER.formatted("a"),
                FIRST_TRIPS.formatted("a", "a", "out-of-service"),
                "given a/armed is out-of-service | wait 5s | given a/leak-2 ('v', true) | wait 5s",
                "given a/armed is in-service | expect firing of r within 7s");
    }

    @Test
    void aMatchDoesNotLingerOnOneThatNeverCarriedIt() throws IOException {
        play(
                EITHER.formatted("a"),
                "given a/leak-2 is out-of-service | wait 5s | given a/leak-2 ('v', true) | wait 5s",
                "given a/leak-1 ('v', true) | expect firing of r | given a/leak-1 ('v', false) | wait 1m",
                "given a/leak-2 is in-service | expect firing of r within 7s");
    }

    @Test
    void aRuleInAnotherBuildingThatCannotDoWithoutItCallsAPersonToo() throws IOException {
        play(
                "priority safety; when; rd a/leak-1 ('v', true); rd b/leak-1 ('v', false); do; put a/valve ('v', 0)",
                "given b/leak-1 is out-of-service | expect no alarm missed for 30s",
                "given a/leak-1 ('v', true) | expect alarm missed");
    }

    @Test
    void aRuleThatCannotDoWithoutItStillCallsAPerson() throws IOException {
        play(
                "priority safety; " + EITHER.formatted("a"),
                "given a/armed is out-of-service | expect no alarm missed for 30s",
                "given a/leak-1 ('v', true) | expect alarm missed | given a/armed is in-service",
                "expect firing of r within 7s");
    }

    @ParameterizedTest
    @CsvSource({
        "a, faulty, ok",
        "a, overridden, ok",
        "a, out-of-service, in-service",
        "b, faulty, ok",
        "b, out-of-service, in-service"
    })
    void aTimerStartsAgainAtItsReturn(String building, String state, String back) throws IOException {
        for (String line : new String[] {"rd @ ('v', true)", "none @ ('v', false)"}) {
            play(
                    ("when for 5m; rd a/armed ('v', false); " + line + "; do; put a/valve ('v', 0)")
                            .replace("@", building + "/leak-1"),
                    "given @ ('v', true) | wait 1m | given @ is %s | wait 3m | given @ is %s"
                            .formatted(state, back)
                            .replace("@", building + "/leak-1"),
                    "expect no firing of r for 290s | expect firing of r within 20s");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "a, faulty, ok",
        "a, overridden, ok",
        "a, out-of-service, in-service",
        "b, faulty, ok",
        "b, out-of-service, in-service"
    })
    void aResetThatWasPressedMeanwhileNeverActs(String building, String state, String back) throws IOException {
        for (String guard : new String[] {"rd @ ('v', false)", "none @ ('v', true)"}) {
            play(
                    ("discard early events; when; get a/panel ('v', _); " + guard + "; do; put a/valve ('v', 0)")
                            .replace("@", building + "/leak-1"),
                    "given @ is %s | wait 5s | given a/panel ('v', true) | wait 10s | given @ is %s"
                            .formatted(state, back)
                            .replace("@", building + "/leak-1"),
                    "expect no firing of r for 30s | given a/panel ('v', true) | expect firing of r");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aLineStillUsesOneThatOnlyTheSiteHasOutOfService(String building) throws IOException {
        play(
                "when; rd %s/spare ('v', true); do; put a/valve ('v', 0)".formatted(building),
                "given %s/spare ('v', true) | expect firing of r".formatted(building));
    }

    @Test
    @KnownBug(name = "tested-call-point-fires-on-its-return", failsWith = "expect no firing of r")
    void aButtonThatIsTestedWhileOutOfServiceSetsNothingOff() throws IOException {
        play(
                "priority safety; when; get a/panel ('v', _); do; put a/valve ('v', 0)",
                "given a/panel is out-of-service | wait 5s | given a/panel ('v', true) | wait 10s",
                "given a/panel is in-service | expect no firing of r for 1m");
    }

    private void play(String rule, String... steps) throws IOException {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,out_of_service\n");
        StringBuilder points = new StringBuilder("device,point,role,type,initial\n");
        for (String sensor : "a/armed a/leak-1 a/leak-2 b/leak-1 b/leak-2 a/spare b/spare".split(" ", -1)) {
            devices.append(
                    sensor + "," + sensor.charAt(0) + "/gw,5,yes," + (sensor.endsWith("spare") ? "yes" : "") + "\n");
            points.append(sensor + ",v,sensor,boolean,false\n");
        }
        write("gateways.csv", "gateway\na/gw\nb/gw\n");
        write("devices.csv", devices + "a/valve,a/gw,5,yes,\na/panel,a/gw,5,yes,\n");
        write("points.csv", points + "a/valve,v,actuator,number,100\na/panel,v,event,boolean,\n");
        write("rules/a.rules", "rule r; " + rule + "; end\n");
        write("rules/a.test", "test 'one'\nwait 1m\n" + String.join("|", steps).replace('|', '\n') + "\nend\n");

        TestOutcome outcome = SiteTests.run(folder, "").get(0);
        assertThat(outcome.passed()).as(rule + "\n" + outcome.text(true)).isTrue();
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(folder.resolve("rules"));
        Files.writeString(folder.resolve(name), text.replace('\'', '"'));
    }
}
