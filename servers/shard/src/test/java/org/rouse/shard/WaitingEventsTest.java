package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;

/** What becomes of waiting events in the cases that a simulated site cannot show: stored rules, older versions and exact ages. */
class WaitingEventsTest {
    private static final long WALL_US = 1_800_000_000_000_000L;

    @Test
    void aStoredRuleDiscardsAPressThatMeetsAFarHold() {
        TestCampus campus = campus(
                7,
                "rule light; discard early events; when; get a/reader ('v', _); rd b/fan ('v', 0); do; put a/lamp ('v', 1); end");
        campus.submit("stop", "hold b/fan (\"v\", 5)", Urgency.SAFETY);
        campus.pass(2_000);
        campus.gateway("a").sample("a/reader", 1);
        campus.pass(1_000);
        campus.submit("go", "release b/fan (\"v\")", Urgency.SAFETY);
        campus.pass(10_000);

        assertThat(campus.outcomes("light")).isNotEmpty().doesNotContain(Outcome.COMMITTED);
        assertThat(campus.decisions).extracting(Decision::getReason).contains(Reason.DISCARDED);
    }

    @Test
    void aNewLeaderDatesTheEventsOfVersion6() {
        TestCampus campus = campus(
                6,
                "rule call; discard early events; when; get a/reader ('v', ?n); rd a/tokens ('t'); do; rd a/store (1); put a/fan ('v', ?n); end");
        campus.submit("get a/tokens (\"t\"); put a/tokens (\"t\")");
        campus.pass(2_000);
        campus.gateway("a").sample("a/reader", 1, 2, 3);
        campus.pass(1_000);
        campus.log("a").electAFollower();
        campus.pass(2_000);
        campus.submit("put a/store (1)");
        campus.pass(10_000);

        assertThat(campus.outcomes("call"))
                .filteredOn(Outcome.COMMITTED::equals)
                .hasSize(3);
    }

    @Test
    void anEditDoesNotBringBackAStartThatWasLeftToAnotherRule() {
        String start = "rule start; when; get a/reader ('v', 1); rd a/store (1); do; put a/fan ('v', %d); end";
        String stop = "rule stop; when; get a/reader ('v', 0); do; put a/fan ('v', 0); end";
        String note = "rule note; when; get a/reader ('v', 1); rd a/store (2); do; put a/lamp ('v', 1); end";
        TestCampus campus = campus(7, start.formatted(50), stop, note);
        campus.gateway("a").sample("a/reader", 1, 0);
        campus.pass(2_000);
        campus.install(quoted(start.formatted(60), stop, note));
        campus.submit("put a/store (1)");
        campus.pass(2_000);

        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 0)");
        assertThat(campus.tuples("a/reader")).hasSize(1);

        campus.install(quoted(start.formatted(60), stop));
        campus.pass(2_000);

        assertThat(campus.tuples("a/reader")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000, false", "1100, true"})
    void anEventThatComesAfterTooManyChangesNamesTheCap(int changes, boolean isTooMany) {
        TestCampus campus = campus(
                7,
                "rule door; discard early events; when; get a/reader ('v', ?n); rd a/store (?n); do; put a/fan ('v', ?n); end");
        campus.submit("put a/store (0)");
        campus.pass(30_000);
        for (int change = 1; change <= changes; change++) {
            campus.submit("put a/store (" + change + ")");
            campus.pass(10);
        }
        campus.gateway("a").lateSample("a/reader", 0, 10L * changes + 1_000);
        campus.pass(2_000);

        assertThat(campus.outcomes("door")).containsExactly(isTooMany ? Outcome.ABORTED : Outcome.COMMITTED);
        assertThat(campus.status("a").getAlarmsList().toString().contains("changed more than 1024 times"))
                .isEqualTo(isTooMany);
    }

    @ParameterizedTest
    @CsvSource({"5000, true", "61000, false"})
    void anOfferCountsOnlyIfItsEventWouldOutlastADelayOfItsAge(long ageMs, boolean counts) {
        TestCampus campus = campus(7, "rule door; when; get a/reader ('v', ?n); do; put a/store (?n); end");
        campus.gateway("a").mute.add("a/reader");
        campus.gateway("a").offer("a/reader", 1, ageMs);
        campus.pass(1_000);

        assertThat(campus.tuples("a/store")).hasSize(counts ? 1 : 0);
    }

    private static TestCampus campus(int clusterVersion, String... rules) {
        return new TestCampus(WALL_US, 0, clusterVersion, quoted(rules));
    }

    private static String[] quoted(String... rules) {
        return Arrays.stream(rules).map(rule -> rule.replace('\'', '"')).toArray(String[]::new);
    }
}
