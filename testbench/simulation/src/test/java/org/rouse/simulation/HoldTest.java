package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.ClientAnswer;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Owners;
import org.rouse.verification.Verifier;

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

    private static final String LONG = RULES.replace("for 20s", "for 3m");
    private static final String SHARED = """
        rule smoke; priority safety; when; rd b1/ward/smoke-1 ("smoke", > 5); do; hold b1/ward/fan-1 ("speed", 100); end
        rule clear; priority safety; when; rd b1/ward/smoke-1 ("smoke", 1); do; release b1/ward/fan-1 ("speed") as smoke; end
        rule frost; priority safety; when; rd b1/ward/temp ("celsius", < 5); do; hold b1/ward/fan-1 ("speed", 5); end
        rule thaw; priority safety; when; rd b1/ward/temp ("celsius", > 5); do; release b1/ward/fan-1 ("speed") as frost; end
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
    void aReleaseEndsOnlyItsOwnersHoldAndTheNewestOfAPriorityWins() throws IOException {
        Ward ward = new Ward(folder, SHARED, """
        1000,b1/ward/smoke-1,smoke,9
        4000,b1/ward/temp,celsius,1
        10000,b1/ward/temp,celsius,20
        16000,b1/ward/smoke-1,smoke,1
        """, """
        duration: 20s
        faults:
          - {at: 6s, do: wipe, target: device b1/ward/fan-1, for: 1s}
        """, """
        {"at_ms": 13000, "key": "stranger", "priority": "safety", "ops": "release b1/ward/fan-1 (\\"speed\\")"}
        """, campus -> {});

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.moves(FAN)).containsExactly("100 at 1", "5 at 4", "100 at 10", "0 at 16");
        assertThat(ward.violationsIf(folder, "site/rules/ward.rules", "as frost", "as smoke"))
                .contains("whole-transaction");
        List<Attempt> disowned = ward.record.transactions().stream()
                .map(attempt -> "clear".equals(attempt.rule()) ? madeBy("frost", attempt) : attempt)
                .toList();
        assertThat(ward.violationsWith(disowned, ward.record.bags())).contains("priority-array");
    }

    @Test
    void aRecordFromBeforeOwnersFailsIfOneReleaseEndedTwoRulesHolds() throws IOException {
        Ward ward = new Ward(folder, SHARED.replace("\"speed\", 5", "\"speed\", 100"), """
        1000,b1/ward/smoke-1,smoke,9
        4000,b1/ward/temp,celsius,1
        10000,b1/ward/temp,celsius,20
        """, "duration: 15s\n");
        List<Attempt> ownerless = ward.record.transactions().stream()
                .map(attempt -> madeBy("", attempt))
                .toList();

        assertThat(Verifier.verify(ward.scenario, ward.recordWith(ward.record.devices(), ownerless, ward.record.bags()))
                        .violations())
                .anyMatch(violation -> violation.toString().contains("one release ended the holds of [frost, smoke]"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{at: 50s, do: kill, target: device b1/ward/fan-1, for: 40s}",
                "{at: 20s, do: kill, target: device b1/ward/fan-1, for: 150s}, {at: 175s, do: kill, target: gateway b1/gw, for: 60s}",
                "{at: 50s, do: wipe, target: device b1/ward/fan-1, for: 1s}",
                "{at: 150s, do: wipe, target: device b1/ward/fan-1, for: 1s}, {at: 165s, do: kill, target: device b1/ward/fan-1, for: 1s}",
                "{at: 50s, do: kill, target: leader b1, for: 9s}, {at: 170s, do: kill, target: device b1/ward/fan-1, for: 1s}"
            })
    void aLongHoldOutlastsAPowerCutAndStillEndsOnTime(String faults) throws IOException {
        Ward ward =
                new Ward(folder, LONG, "1000,b1/ward/reader,badge,60\n", "duration: 240s\nfaults: [" + faults + "]\n");

        assertThat(ward.moves(FAN)).hasSize(2).startsWith("60 at 1").last().isIn("0 at 181", "0 at 182");
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 280, 310})
    void aLongHoldWhoseTimeRanOutWithoutAGatewayEndsSoonAfterThatReturns(int backS) throws IOException {
        Ward ward = new Ward(folder, LONG, "1000,b1/ward/reader,badge,60\n", """
        duration: 360s
        faults:
          - {at: 20s, do: kill, target: device b1/ward/fan-1, for: 150s}
          - {at: 165s, do: kill, target: gateway b1/gw, for: %ds}
        """.formatted(backS - 165));

        assertThat(ward.moves(FAN)).hasSize(2).last().asString().matches("0 at " + backS / 10 + "[0-5]");
    }

    /** It is due at 181 s. The outage extends it, unless a join lets the gateway tell the shard what it has counted. */
    @ParameterizedTest
    @CsvSource({"kill, 0 at 18[345]", "wipe, 0 at 181"})
    void noWallClockShortensAHoldThroughAnOutageOfItsWholeShard(String deviceFault, String end) throws IOException {
        Ward ward = new Ward(
                folder, LONG, "1000,b1/ward/reader,badge,60\n", """
        duration: 240s
        faults:
          - {at: 10s, do: kill, target: coordinators, for: 2s}
          - {at: 30s, do: %s, target: device b1/ward/fan-1, for: 20s}
        """.formatted(deviceFault), "", campus -> campus.loop()
                        .after(11_000_000, () -> {
                            for (int node = 1; node <= 3; node++) {
                                campus.jumpWallClock("coordinator-" + node, 86_400_000_000L);
                            }
                        }));

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.moves(FAN)).hasSize(2).last().asString().matches(end);
    }

    @Test
    void aShardThatWasDownLearnsFromTheDeviceThatAHoldHasRunOut() throws IOException {
        Ward ward = new Ward(folder, LONG, "1000,b1/ward/reader,badge,60\n", """
        duration: 320s
        faults:
          - {at: 10s, do: kill, target: coordinators, for: 100s}
          - {at: 200s, do: wipe, target: device b1/ward/fan-1, for: 1s}
        """);

        assertThat(ward.moves(FAN)).containsExactly("60 at 1", "0 at 181");
        assertThat(ward.commits(Owners.TIME_IS_UP)).isEmpty();
    }

    @Test
    void withoutItsShardALongHoldGoesOnForWhatFlashSaysIsLeft() throws IOException {
        Ward ward = new Ward(folder, LONG, "1000,b1/ward/reader,badge,60\n", """
        duration: 240s
        faults:
          - {at: 5s, do: kill, target: gateway b1/gw}
          - {at: 95s, do: kill, target: device b1/ward/fan-1, for: 5s}
        """);

        // The last note before the cut was at 91 s, with just under 90 s left.
        assertThat(ward.moves(FAN)).containsExactly("60 at 1", "0 at 189");
    }

    @Test
    void theEndOfALongHoldSparesTheOneThatReplacedIt() throws IOException {
        Ward ward = new Ward(folder, LONG, """
        1000,b1/ward/reader,badge,60
        180800,b1/ward/reader,badge,70
        """, """
        duration: 240s
        faults:
          - {at: 180700ms, do: jam, target: device b1/ward/fan-1, for: 1200ms}
        """);

        assertThat(ward.moves(FAN).get(ward.moves(FAN).size() - 1)).startsWith("70 at");
    }

    private static Attempt madeBy(String owner, Attempt attempt) {
        List<RecordedOp> ops = attempt.ops().stream()
                .map(op -> op.claim() == null
                        ? op
                        : new RecordedOp(
                                op.verb(),
                                op.bag(),
                                op.tuple(),
                                op.id(),
                                null,
                                op.number(),
                                new RecordedOp.Claim("safety", owner, 0),
                                0))
                .toList();
        return new Attempt(
                attempt.txn(),
                attempt.rule(),
                null,
                attempt.begunUs(),
                attempt.decidedUs(),
                attempt.outcome(),
                attempt.reason(),
                attempt.bag(),
                ops,
                null);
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
    void aPowerCutThatEndsTwoHoldsNeverMovesTheOutputToTheLowerOne() throws IOException {
        Ward ward = new Ward(folder, RULES, "", """
                duration: 15s
                faults:
                  - {at: 5s, do: kill, target: device b1/ward/fan-1, for: 2s}
                """, """
                {"at_ms": 1000, "key": "high", "priority": "manual", "ops": "hold b1/ward/fan-1 (\\"speed\\", 70) for 20s"}
                {"at_ms": 3000, "key": "low", "ops": "hold b1/ward/fan-1 (\\"speed\\", 30) for 20s under holds"}
                """, campus -> {});

        assertThat(ward.record.answers())
                .extracting(ClientAnswer::outcome)
                .containsExactly(Outcome.COMMITTED, Outcome.COMMITTED);
        assertThat(ward.moves(FAN)).containsExactly("70 at 1", "0 at 7");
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
                .extracting(ClientAnswer::outcome)
                .containsExactly(Outcome.COMMITTED, Outcome.COMMITTED, Outcome.COMMITTED, Outcome.REFUSED);
        assertThat(ward.moves(FAN)).containsExactly("70 at 1", "0 at 7");
        assertThat(ward.moves("b1/ward/fan-2")).containsExactly("70 at 1");
    }
}
