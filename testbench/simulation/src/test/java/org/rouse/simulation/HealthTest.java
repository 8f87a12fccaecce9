package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class HealthTest {
    private static final String RULES = """
    bag b2/seen
    rule watch for device fan in b1/ward/fan-1
    when
      rd b2/hall/sign ("shows", 0)
      rd health ("{fan}", ?state)
    do
      put b2/seen (?state)
    end
    rule fire
      priority safety
    when
      rd b2/hall/smoke-1 ("smoke", > 5)
    do
      put b1/ward/fan-1 ("speed", 100)
      alarm "smoke in the hall"
    end
    """;

    @TempDir
    Path folder;

    @Test
    void aRuleInAnotherBuildingSeesEachConditionAndTheSafetyRuleIsAlarmedBeforeItIsNeeded() throws IOException {
        Ward ward = new Ward(folder, RULES, "", """
    duration: 50s
    faults:
    - {at: 5s, do: override, target: device b1/ward/fan-1, for: 10s}
    - {at: 8s, do: kill, target: device b1/ward/fan-1, for: 1s}
    - {at: 20s, do: fault, target: device b1/ward/fan-1, for: 5s}
    - {at: 30s, do: low-battery, target: device b1/ward/fan-1}
    """, 3, 7, 18, 22);

        assertThat(ward.bag("b2/seen"))
                .containsExactly(
                        "(\"ok\")", "(\"override\")", "(\"ok\")", "(\"fault\")", "(\"ok\")", "(\"low-battery\")");
        assertThat(ward.alarmsAt(3)).isEmpty();
        assertThat(ward.alarmsAt(7)).containsExactly("override b1/ward/fan-1", "safety fire");
        assertThat(ward.alarmsAt(18)).isEmpty();
        assertThat(ward.alarmsAt(22)).containsExactly("fault b1/ward/fan-1", "safety fire");
        assertThat(ward.bag("b1/health")).contains("(\"b1/ward/fan-3\", \"out-of-service\")");
        assertThat(ward.record.devices())
                .noneMatch(line ->
                        line.event() == DeviceLine.Event.LOCK && line.device().startsWith("b1"));
    }

    @Test
    void aDeadDeviceThatNobodyAsksGoesSilentDespiteElectionsAndHeartbeatsCostAlmostNothing() throws IOException {
        Ward ward = new Ward(folder, RULES, "", """
    duration: 30m
    faults:
    - {at: 5s, do: kill, target: device b1/ward/fan-1}
    - {at: 14m, do: kill, target: leader b1, for: 5s}
    """, 800, 1700);

        assertThat(ward.bag("b2/seen")).containsExactly("(\"ok\")", "(\"silent\")");
        assertThat(ward.alarmsAt(800)).containsExactly("silent b1/ward/fan-1", "safety fire");
        assertThat(ward.alarmsAt(1700)).isEqualTo(ward.alarmsAt(800));
        assertThat(ward.bag("b1/health"))
                .filteredOn(tuple -> tuple.contains("\"ok\""))
                .hasSize(5);
        assertThat(ward.record.energy())
                .filteredOn(energy ->
                        energy.atUs() > 1_700_000_000L && energy.device().contains("b1/ward/smoke"))
                .isNotEmpty()
                .allSatisfy(energy -> {
                    assertThat(energy.framesSent()).isBetween(3L, 15L);
                    assertThat(energy.extraUc()).isLessThan(energy.allowanceUcADay() / 48 / 10);
                });
        Tuple lie = Tuple.point("b1/ward/fan-1", Value.of("ok"));
        assertThat(ward.violationsWith(ward.record.transactions(), replaced(ward, "b1/health", List.of(lie))))
                .containsExactly("true-health");
    }

    @Test
    void aDeadGatewayIsOneAlarmAndItsReturnBlamesNoDevice() throws IOException {
        Ward ward = new Ward(
                folder,
                RULES,
                "",
                "duration: 20m\nfaults:\n- {at: 5s, do: kill, target: gateway b1/gw, for: 14m}\n",
                800,
                850,
                1150);

        assertThat(ward.alarmsAt(800)).containsExactly("unserved b1/gw");
        assertThat(ward.alarmsAt(850)).isEmpty();
        assertThat(ward.alarmsAt(1150)).isEmpty();
        assertThat(ward.bag("b2/seen")).containsExactly("(\"ok\")", "(\"unreachable\")", "(\"ok\")");
    }

    @Test
    void anAlarmOutlivesItsMatchAndEveryCoordinator() throws IOException {
        Ward ward = new Ward(
                folder,
                RULES,
                smoke(),
                "duration: 40s\nfaults:\n- {at: 8s, do: kill, target: coordinators, for: 3s}\n",
                30);

        assertThat(ward.alarmsAt(30)).containsExactly("raised fire");
        assertThat(ward.bag("b2/:alarms")).containsExactly("(\"fire\", \"smoke in the hall\", 2)");
        assertThat(ward.violationsWith(ward.record.transactions(), replaced(ward, "b2/:alarms", List.of())))
                .containsExactly("alarms-kept");
    }

    @Test
    void anAcknowledgedAlarmStaysClosedAfterAFailoverAndIsNewWhenRaisedAgain() throws IOException {
        List<ShardReply> replies = new ArrayList<>();
        ShardRequest request = ShardRequest.newBuilder()
                .setAcknowledge(Acknowledge.newBuilder().setAlarm(1).setBy("night shift"))
                .build();
        Ward ward = new Ward(
                folder,
                RULES,
                smoke() + "20000,b2/hall/smoke-1,smoke,9\n",
                "duration: 30s\nfaults:\n- {at: 10s, do: kill, target: leader b2, for: 3s}\n",
                "",
                campus -> List.of(9, 25)
                        .forEach(second -> campus.loop().after(second * 1_000_000L, () -> campus.client()
                                .request("b2", request)
                                .thenAccept(replies::add)
                                .isDone())),
                8,
                18);

        assertThat(replies)
                .extracting(ShardReply::getKindCase)
                .containsExactly(ShardReply.KindCase.STATUS, ShardReply.KindCase.NOT_FOUND);
        assertThat(ward.alarmsAt(8)).containsExactly("raised fire");
        assertThat(ward.alarmsAt(18)).isEmpty();
        assertThat(ward.bag("b2/:alarms")).containsExactly("(\"fire\", \"smoke in the hall\", 1)");
        assertThat(ward.violationsWith(ward.record.transactions(), ward.record.bags()))
                .isEmpty();
        assertThat(ward.violationsWith(ward.record.transactions(), replaced(ward, "b2/:alarms", List.of())))
                .containsExactly("alarms-kept");
    }

    @Test
    void twoMatchesInOneAlarmOrOneMatchInTwoFailTheCheck() throws IOException {
        Ward ward = new Ward(folder, """
        rule fire
        when
          rd b2/hall/smoke-1 ("smoke", ?level)
          if ?level > 5
        do
          alarm "smoke at", measured ?level
        end
        """, """
        1000,b2/hall/smoke-1,smoke,7
        6000,b2/hall/smoke-1,smoke,8
        11000,b2/hall/smoke-1,smoke,0
        16000,b2/hall/smoke-1,smoke,9
        """, "duration: 30s\n");

        assertThat(violationsWithAlarms(ward, smokeAt(7, 2), smokeAt(9, 1))).isEmpty();
        assertThat(ward.violationsWith(ward.record.transactions(), ward.record.bags()))
                .isEmpty();
        assertThat(violationsWithAlarms(ward, smokeAt(7, 3))).containsOnly("alarms-kept");
        assertThat(violationsWithAlarms(ward, smokeAt(7, 1), smokeAt(8, 1), smokeAt(9, 1)))
                .containsOnly("alarms-kept");
    }

    /** Soak seed 86019486 had the counter. */
    @ParameterizedTest
    @CsvSource({"?count, 1, 2", "?level, 7, 8"})
    void anUndeclaredNumberThatJoinsAnothersAlarmFailsTheCheck(String shown, int first, int second) throws IOException {
        Ward ward = new Ward(folder, """
        bag b2/count holds (1)
        bag b2/last
        rule fire
        when
          rd b2/hall/smoke-1 ("smoke", ?level > 5)
        do
          get b2/count (?count)
          put b2/count (?count + 1)
          put b2/last (?level)
          alarm "smoke at", %s
        end
        """.formatted(shown), """
        1000,b2/hall/smoke-1,smoke,7
        6000,b2/hall/smoke-1,smoke,8
        """, "duration: 30s\n");

        assertThat(ward.violationsWith(ward.record.transactions(), ward.record.bags()))
                .isEmpty();
        assertThat(violationsWithAlarms(ward, smokeAt(first, 1), smokeAt(second, 1)))
                .isEmpty();
        assertThat(violationsWithAlarms(ward, smokeAt(first, 2))).containsOnly("alarms-kept");
    }

    private static List<String> violationsWithAlarms(Ward ward, Tuple... alarms) {
        return ward.violationsWith(ward.record.transactions(), replaced(ward, "b2/:alarms", List.of(alarms)));
    }

    private static Tuple smokeAt(int level, int count) {
        return Tuple.of(Value.of("fire"), Value.of("smoke at " + level), Value.of(count));
    }

    private static String smoke() {
        return "1000,b2/hall/smoke-1,smoke,9\n3000,b2/hall/smoke-1,smoke,0\n5000,b2/hall/smoke-1,smoke,9\n7000,b2/hall/smoke-1,smoke,0\n";
    }

    private static List<RecordLine.Bag> replaced(Ward ward, String name, List<Tuple> tuples) {
        return ward.record.bags().stream()
                .map(bag -> bag.bag().equals(name) ? new RecordLine.Bag(name, tuples) : bag)
                .toList();
    }
}
