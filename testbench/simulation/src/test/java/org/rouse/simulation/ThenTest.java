package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.Attempt;
import org.rouse.record.ClientAnswer;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;

class ThenTest {
    private static final String FAN = "b1/ward/fan-1";
    private static final String SIGN = "b2/hall/sign";
    private static final String SUPPLY = "b1/ward/fan-2";
    private static final String PRESS = "1000,b1/ward/reader,badge,60\n";
    private static final String RULES = """
            bag b1/tokens holds ("free")
            rule start
            when
              get b1/ward/reader ("badge", ?speed)
              get b1/tokens ("free")
            do
              put b1/ward/fan-1 ("speed", ?speed)
            then
              put b2/hall/sign ("shows", ?speed)
            then
              put b1/ward/fan-2 ("speed", ?speed)
              put b1/ward/fan-1 ("speed", ?speed + 1)
            then
              put b1/tokens ("free")
            end
            """;

    @TempDir
    Path folder;

    @Test
    void stagesActInTheirOrderAcrossShardsAndTheTokenReturnsLast() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS + "1001,b1/ward/reader,badge,20\n", "duration: 20s\n");

        assertThat(acts(ward).stream().filter(act -> !act.startsWith(SUPPLY)))
                .containsExactly(FAN + " 60", SIGN + " 60", FAN + " 61", FAN + " 20", SIGN + " 20", FAN + " 21");
        assertThat(acts(ward).indexOf(SUPPLY + " 60")).isBetween(2, 3);
        assertThat(ward.commits("start")).hasSize(2);
        assertThat(ward.bag("b1/tokens")).hasSize(1);
    }

    @Test
    void aStageDoesNotWaitForALazyAcknowledgement() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS, "duration: 10s\n");

        assertThat(ward.record
                                .transactions()
                                .get(ward.record.transactions().size() - 1)
                                .decidedUs()
                        - ward.commits("start").get(0).decidedUs())
                .isLessThan(4_050_000);
    }

    @Test
    void theCheckFindsAStageThatCameEarlyTwiceOrNever() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS, "duration: 60s\n");
        List<Attempt> before =
                ward.record.transactions().subList(0, ward.record.transactions().size() - 1);
        Attempt token = ward.record.transactions().get(before.size());
        Attempt again = new Attempt(
                "b1.9.9",
                null,
                null,
                token.begunUs(),
                token.decidedUs(),
                token.outcome(),
                null,
                null,
                token.ops(),
                token.follows());
        long earlyUs = before.get(before.size() - 1).decidedUs();

        Attempt triedOnce = new Attempt(
                token.txn(),
                null,
                null,
                token.begunUs(),
                token.decidedUs(),
                Outcome.ABORTED,
                "deadline",
                token.ops().get(0).bag(),
                List.of(),
                token.follows());

        for (List<Attempt> last : List.of(
                List.of(token.timed(earlyUs, earlyUs)),
                List.of(token, again),
                List.<Attempt>of(),
                List.of(triedOnce))) {
            assertThat(ward.violationsWith(
                            Stream.concat(before.stream(), last.stream()).toList(), ward.record.bags()))
                    .contains("then-order");
        }
    }

    @Test
    void laterStagesWaitForADeadDeviceWithAnAlarmAndOutliveEveryLeader() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS, """
                duration: 90s
                faults:
                  - {when: decided start, do: kill, target: device b1/ward/fan-1, for: 60s}
                  - {at: 10s, do: kill, target: leader b2, for: 5s}
                  - {at: 30s, do: kill, target: coordinators, for: 5s}
                """, 25, 85);

        assertThat(ward.alarmsAt(25))
                .contains("overdue " + FAN, "waiting " + SIGN, "waiting " + SUPPLY, "waiting b1/tokens");
        assertThat(ward.alarmsAt(85)).isEmpty();
        assertThat(ward.moves(SIGN)).singleElement().asString().matches("60 at 6.");
        assertThat(acts(ward)).startsWith(FAN + " 60", SIGN + " 60").hasSize(4);
        assertThat(ward.bag("b1/tokens")).hasSize(1);
    }

    @Test
    void aWaitingPartKeepsItsPointForAWhileAndIsThenSuperseded() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS, """
                duration: 80s
                faults:
                  - {when: decided start, do: kill, target: device b1/ward/fan-1, for: 50s}
                """, """
                {"at_ms": 5000, "key": "early", "ops": "put b2/hall/sign (\\"shows\\", 1)"}
                {"at_ms": 12000, "key": "urgent", "priority": "safety", "ops": "put b1/ward/fan-2 (\\"speed\\", 3)"}
                {"at_ms": 20000, "key": "patient", "deadline_ms": 20000, "ops": "put b2/hall/sign (\\"shows\\", 2)"}
                """, campus -> {});

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.record.answers())
                .extracting(ClientAnswer::outcome)
                .containsExactly(Outcome.ABORTED, Outcome.COMMITTED, Outcome.COMMITTED);
        assertThat(ward.moves(SIGN)).singleElement().asString().matches("2 at 2[67]");
        assertThat(ward.moves(SUPPLY)).containsExactly("3 at 12");
        assertThat(acts(ward)).endsWith(FAN + " 60").doesNotContain(FAN + " 61");
        List<Attempt> superseded = ward.record.transactions().stream()
                .filter(attempt -> "superseded".equals(attempt.reason()))
                .toList();
        assertThat(superseded).extracting(Attempt::bag).containsExactly(SUPPLY, SIGN);
        List<Attempt> others = new ArrayList<>(ward.record.transactions());
        others.removeAll(superseded);
        assertThat(ward.violationsWith(others, ward.record.bags())).containsExactly("then-order");
    }

    @Test
    void aRuleThatItsLastStageSetsOffIsThrottledAndStarvesNobody() throws IOException {
        Ward ward = new Ward(folder, """
            rule loop
            when
              rd b1/ward/fan-1 ("speed", ?speed < 5)
            do
              put b1/ward/fan-1 ("speed", 2 - ?speed)
            then
              put b1/ward/fan-1 ("speed", 9)
            then
              put b1/ward/fan-1 ("speed", 0)
            end
            rule other
            when
              get b2/wishes (_)
            do
              put b1/ward/fan-1 ("speed", 1)
            end
            bag b2/wishes holds (1), (2), (3)
            """, "", "duration: 90s\n", 89);

        assertThat(ward.alarmsAt(89)).contains("throttled loop");
        assertThat(ward.secondsOf("other")).hasSize(3).allMatch(second -> second < 5);
    }

    @Test
    void twoRulesThatWaitedForOnePromiseBothGetTheirTurn() throws IOException {
        Ward ward = new Ward(
                folder, RULES + """
            rule next for device detector in b1/ward/smoke-*
            when
              rd {detector} ("smoke", 9)
              rd b1/ward/fan-2 ("speed", _)
            do
              put b2/hall/sign ("shows", 1)
            then
              put b1/ward/fan-2 ("speed", 1)
            end
            """, PRESS + "2000,b1/ward/smoke-1,smoke,9\n2000,b1/ward/smoke-2,smoke,9\n", """
            duration: 30s
            faults:
              - {when: decided start, do: kill, target: device b1/ward/fan-1, for: 2s}
            """);

        assertThat(ward.commits("next:b1/ward/smoke-1")).hasSize(1);
        assertThat(ward.commits("next:b1/ward/smoke-2")).hasSize(1);
    }

    @Test
    void aSnapshotCountsAsAppliedOnlyOnceTheDeviceHasIt() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS, """
                duration: 30s
                faults:
                  - {when: decided start, do: wipe, target: device b1/ward/fan-1, for: 5s}
                """);

        assertThat(acts(ward)).startsWith(FAN + " 60", SIGN + " 60").hasSize(4);
    }

    @Test
    void nothingCommitsWhileADeviceOfALaterStageIsDead() throws IOException {
        Ward ward = new Ward(folder, RULES, PRESS, """
                duration: 20s
                faults:
                  - {at: 0s, do: kill, target: device b2/hall/sign}
                """);

        assertThat(acts(ward)).isEmpty();
        assertThat(ward.record.transactions()).isNotEmpty().allMatch(attempt -> "unreachable".equals(attempt.reason()));
    }

    private static List<String> acts(Ward ward) {
        return ward.record.devices().stream()
                .filter(line -> line.event() == DeviceLine.Event.ACT && line.atUs() > 0)
                .map(line -> line.device() + " " + requireNonNull(line.tuple()).get(1))
                .toList();
    }
}
