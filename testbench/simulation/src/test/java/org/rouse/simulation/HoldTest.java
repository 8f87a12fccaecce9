package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Answer;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;

class HoldTest {
    private static final String FAN = "b1/ward/fan-1";
    private static final String RULES = """
            rule smoke
              priority safety
            when
              rd b1/ward/smoke-1 ("smoke", > 5)
            do
              hold b1/ward/fan-1 ("speed", 100)
            end
            rule clear
              priority safety
            when
              rd b1/ward/smoke-1 ("smoke", 1)
            do
              release b1/ward/fan-1 ("speed")
            end
            rule boost
              priority manual
            when
              get b1/ward/reader ("badge", ?speed)
            do
              hold b1/ward/fan-1 ("speed", ?speed) for 20s
            end
            rule cool
              priority comfort
            when
              rd b1/ward/temp ("celsius", ?t > 20)
            do
              put b1/ward/fan-1 ("speed", ?t)
            end
            """;

    @TempDir
    Path folder;

    @Test
    void theHighestHoldDrivesTheOutputAndTheLatestPutTakesOverAfterTheLast() throws IOException {
        Ward ward = new Ward(folder, RULES, """
                1000,b1/ward/temp,celsius,25
                4000,b1/ward/smoke-1,smoke,9
                7000,b1/ward/temp,celsius,30
                10000,b1/ward/reader,badge,60
                15000,b1/ward/smoke-1,smoke,1
                """, "duration: 40s\n");

        assertThat(ward.moves(FAN)).containsExactly("25 at 1", "100 at 4", "60 at 15", "30 at 30");
        assertThat(ward.bag(FAN)).containsExactly("(\"speed\", 30)");
        assertThat(ward.violationsIf(folder, "site/rules/ward.rules", "priority manual", "priority normal"))
                .contains("priority-array");
        assertThat(ward.violationsIf(folder, "site/rules/ward.rules", "for 20s", "for 10s"))
                .contains("whole-transaction");
        assertThat(ward.violationsWithout(line -> line.event() == DeviceLine.Event.ACT && line.number() == 0))
                .containsExactly("priority-array");
        assertThat(ward.violationsWithout(
                        line -> line.number() == 0 && line.device().equals(FAN) && line.atUs() > 0))
                .containsExactly("priority-array");
    }

    @Test
    void aTimedHoldEndsWhileTheGatewayIsDead() throws IOException {
        Ward ward = new Ward(folder, RULES, "1000,b1/ward/reader,badge,60\n", """
                duration: 30s
                faults:
                  - {at: 5s, do: kill, target: gateway b1/gw}
                """);

        assertThat(ward.moves(FAN)).containsExactly("60 at 1", "0 at 21");
    }

    @Test
    void aPowerCutEndsATimedHoldAndKeepsOneThatHasNoTime() throws IOException {
        Ward ward = new Ward(folder, RULES, """
                1000,b1/ward/reader,badge,60
                10000,b1/ward/smoke-1,smoke,9
                20000,b1/ward/smoke-1,smoke,1
                """, """
                duration: 30s
                faults:
                  - {at: 3s, do: kill, target: device b1/ward/fan-1, for: 2s}
                  - {at: 13s, do: kill, target: device b1/ward/fan-1, for: 2s}
                """);

        assertThat(ward.moves(FAN)).containsExactly("60 at 1", "0 at 5", "100 at 10", "0 at 20");
    }

    @Test
    void aWipedDeviceGetsItsHoldsBackApartFromTimedOnes() throws IOException {
        Ward ward = new Ward(folder, RULES, """
                1000,b1/ward/reader,badge,60
                3000,b1/ward/smoke-1,smoke,9
                12000,b1/ward/temp,celsius,25
                15000,b1/ward/smoke-1,smoke,1
                """, """
                duration: 30s
                faults:
                  - {at: 5s, do: wipe, target: device b1/ward/fan-1, for: 1s}
                  - {at: 4s, do: kill, target: leader b1, for: 5s}
                """);

        assertThat(ward.moves(FAN)).containsExactly("60 at 1", "100 at 3", "25 at 15");
    }

    @Test
    void aClientOfAnotherBuildingHoldsAtItsOwnPriorityAndReadsTheBaseValue() throws IOException {
        Ward ward = new Ward(folder, RULES, "", "duration: 20s\n", """
                {"at_ms": 1000, "key": "on", "priority": "manual", "ops": "put b2/hall/sign (\\"shows\\", 1); hold b1/ward/fan-* (\\"speed\\", 70)"}
                {"at_ms": 4000, "key": "low", "ops": "release b1/ward/fan-1 (\\"speed\\"); rd b1/ward/fan-1 (\\"speed\\", 0)"}
                {"at_ms": 7000, "key": "off", "priority": "manual", "ops": "release b1/ward/fan-1 (\\"speed\\")"}
                {"at_ms": 9000, "key": "sensor", "ops": "hold b1/ward/temp (\\"celsius\\", 1)"}
                """, campus -> {});

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.record.answers())
                .extracting(Answer::outcome)
                .containsExactly(Outcome.COMMITTED, Outcome.COMMITTED, Outcome.COMMITTED, Outcome.REFUSED);
        assertThat(ward.moves(FAN)).containsExactly("70 at 1", "0 at 7");
        assertThat(ward.moves("b1/ward/fan-2")).containsExactly("70 at 1");
    }
}
