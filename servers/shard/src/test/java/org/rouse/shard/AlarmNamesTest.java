package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;

/** Each name in a match has an alarm of its own: second-call-raises-no-alarm and compared-number-hides-under-another. */
class AlarmNamesTest extends RuleAlarmFixture {
    private static final String CALLS = "rule hot; when; rd a/store (?bed); do; alarm \"bed\", ?bed; end";
    private static final String UNCLEAR = "rule hot; when; rd a/co2 (\"v\", ?n < 100); do; alarm \"at\", ?n; end";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "rd a/store (?bed); do | a/store (%d)",
                "rd a/store (0); rd b/store (?bed); do | b/store (%d)",
                "rd a/store (\"bed\", ?bed < 100); do | a/store (\"bed\", %d)",
                "rd a/store (\"bed\", ?bed); or b/store (\"bed\", ?bed); do | b/store (\"bed\", %d)",
                "rd a/store (\"call\", ?n); do; rd a/store (?n, \"is\", ?bed) | a/store (\"call\", %1$d); put a/store (%1$d, \"is\", %1$d)"
            })
    void eachCallHasItsAlarmWhileTheOthersStand(String lines, String call) {
        install("rule hot; when; " + lines + "; alarm \"bed\", ?bed; end");
        if (lines.contains("(0)")) {
            submit("put a/store (0)");
        }
        IntStream.rangeClosed(1, 5).forEach(bed -> submit("put " + call.formatted(bed)));
        campus.log("a").electAFollower();
        campus.pass(10_000);

        assertThat(shown()).containsExactly("1 bed 1", "2 bed 2", "3 bed 3", "4 bed 4", "5 bed 5");
        assertThat(alarms("raised")).extracting(Alarm::getCount).containsOnly(1L);
    }

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCallsThatStandAreTheAlarmsThatLastAndEachCommitsOnce(int seed) {
        Random random = new Random(seed);
        install(
                seed % 2 == 0
                        ? CALLS
                        : CALLS.replace("(?bed)", "(?bed, ?t > 8)").replace("?bed; end", "?bed, measured ?t; end"));
        String rest = seed % 2 == 0 ? ")" : ", 9)";
        Set<Integer> calling = new TreeSet<>();
        long calls = 0;
        for (int step = 0; step < 30; step++) {
            StringBuilder lines = new StringBuilder();
            for (int bed :
                    random.ints(1, 7).distinct().limit(1 + random.nextInt(3)).toArray()) {
                boolean begins = calling.add(bed) || !calling.remove(bed);
                lines.append(begins ? "put" : "get").append(" a/store (" + bed + rest + "; ");
                calls += begins ? 1 : 0;
            }
            campus.submit(lines.toString());
            campus.pass(1_000);
            if (random.nextInt(4) == 0) {
                campus.log("a").electAFollower();
            }
            campus.pass(3_000);

            assertThat(alarms("raised").stream().filter(alarm -> !alarm.getCauseEnded()))
                    .extracting(alarm -> Integer.valueOf(alarm.getText().split(" ", -1)[1]))
                    .containsExactlyInAnyOrderElementsOf(calling);
            assertThat(alarms("raised").stream().mapToLong(Alarm::getCount).sum())
                    .isEqualTo(calls);
        }
        assertThat(alarms("missed")).isEmpty();
    }

    @Test
    void aBedThatCallsAgainAtOnceIsNotCoveredByItsAcknowledgement() {
        install(CALLS);
        submit("put a/store (1); put a/store (2)");
        acknowledge(1);
        acknowledge(2);

        campus.submit("get a/store (2)");
        campus.pass(50);
        submit("put a/store (2)");

        assertThat(shown()).hasSize(2).contains("1 bed 1, acknowledged").anyMatch(alarm -> alarm.endsWith(" bed 2"));
    }

    @Test
    void eachCallWaitsItsOwnTime() {
        install(CALLS.replace("when;", "when for 20s;"));
        submit("put a/store (1)");
        campus.pass(14_000);
        submit("put a/store (2)");
        campus.pass(15_000);
        assertThat(shown()).containsExactly("1 bed 1");

        campus.pass(5_000);
        assertThat(shown()).containsExactly("1 bed 1", "2 bed 2");
    }

    @Test
    void aCallThatCannotCommitKeepsNoOtherWaiting() {
        install(CALLS.replace("do;", "do; if ?bed != 1;"));
        submit("put a/store (1); put a/store (2)");
        campus.pass(10_000);

        assertThat(shown()).containsExactly("1 bed 2");
    }

    @Test
    void aCallThatEndsBeforeItsCommitIsMissed() {
        install(CALLS);
        submit("put a/store (1)");
        disable(30_000);
        submit("put a/store (2)");
        submit("get a/store (2)");

        assertThat(alarms("missed")).singleElement().matches(alarm -> alarm.getText()
                .contains("bed 2"));
    }

    @Test
    void aSignShowsNoCallThatHasEnded() {
        install(CALLS.replace("do;", "do; set a/store (\"sign\", ?bed);"));
        submit("put a/store (1)");
        submit("put a/store (2)");
        acknowledge(1);
        submit("get a/store (2)");

        submit("rd a/store (\"sign\", 1); alarm \"the sign shows 1\"");
        assertThat(shown())
                .containsExactly("1 bed 1, acknowledged", "2 bed 2, returned", "3 the sign shows 1, returned");
    }

    @Test
    void aCallThatWaitedUnderTheLastReleaseIsRaisedAfterTheUpgrade() {
        campus = new TestCampus(1_800_000_000_000_000L, 0, 5, CALLS);
        submit("put a/store (1); put a/store (2)");
        assertThat(shown()).containsExactly("1 bed 1");

        campus.clusterVersion = 6;
        campus.pass(3_000);

        assertThat(shown()).containsExactly("1 bed 1", "2 bed 2");
        assertThat(alarms("raised")).extracting(Alarm::getCount).containsOnly(1L);
    }

    @Test
    void anUndeclaredNumberHidesUnderNoAcknowledgement() {
        install(UNCLEAR);
        for (int zone = 1; zone <= 5; zone++) {
            sample(zone);
            assertThat(shown()).containsExactly(zone + " at " + zone);
            acknowledge(zone);
        }
    }

    @Test
    void anUndeclaredNumberCallsThreeTimesUntilSomebodyAnswers() {
        install(UNCLEAR);
        IntStream.of(1, 2, 3, 4, 5, 1, 2, 6).forEach(this::sample);
        assertThat(shown()).containsExactly("1 at 1, returned", "2 at 2, returned", "3 at 3, now at 6");

        acknowledge(3);
        sample(3);
        assertThat(shown()).contains("3 at 3");
    }

    @Test
    void anUndeclaredNumberThatTogglesCallsNobodyAgain() {
        install(UNCLEAR);
        IntStream.of(1, 2).forEach(this::sample);
        List<Long> calledUs = alarms("raised").stream().map(Alarm::getRaisedUs).toList();

        IntStream.of(1, 2, 1, 2, 1).forEach(this::sample);

        assertThat(shown()).containsExactly("1 at 1, returned", "2 at 2, now at 1");
        assertThat(alarms("raised")).extracting(Alarm::getRaisedUs).isEqualTo(calledUs);
    }

    @Test
    void theAlarmOfAnUndeclaredNumberEndsWithItsTuple() {
        install("rule hot; when; rd a/store (\"bed\", ?bed < 100); do; alarm \"bed\", ?bed; end");
        submit("put a/store (\"bed\", 1); put a/store (\"bed\", 2)");

        submit("get a/store (\"bed\", 1)");

        assertThat(shown()).containsExactly("1 bed 1, returned", "2 bed 2");
    }

    @Test
    void aNamedNumberNeverJoinsAnother() {
        install(UNCLEAR.replace(", ?n;", ", named ?n;"));
        IntStream.rangeClosed(1, 5).forEach(this::sample);

        assertThat(shown()).hasSize(5).contains("5 at 5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hot", "other"})
    void aFullListCallsOnlyTheRouteOfTheRuleThatFoundNoRoom(String routed) {
        BuildingPlan.Builder plan =
                planOf(CALLS).addRules("rule other; when; rd a/store (1, 1); do; alarm \"fire\"; end");
        plan.addAlarmPoliciesBuilder().setAlarm(routed).setPlace("*").setRoute("desk");
        campus.installWith(plan);
        for (int batch = 0; batch < 21; batch++) {
            submit("put a/store (0, 0, 0)"
                    + IntStream.range(0, 100)
                            .mapToObj(badge -> "; alarm \"badge\", " + badge)
                            .collect(Collectors.joining()));
        }

        submit("put a/store (9)");

        assertThat(alarms("raised").stream()
                        .filter(alarm -> alarm.getRoute().equals("desk")
                                || alarm.getAlsoRoutesList().contains("desk")))
                .extracting(Alarm::getSubject)
                .isEqualTo(routed.equals("hot") ? List.of("hot") : List.of());
    }

    private List<Alarm> alarms(String kind) {
        return campus.status("a").getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .toList();
    }
}
