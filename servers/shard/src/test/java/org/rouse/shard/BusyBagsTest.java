package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;

/** A search takes a round for each room, while clients keep setting the rooms' loads. Both have to get through. */
class BusyBagsTest {
    private static final int BETWEEN_CHANGES_MS = 50;

    /** With 50 rooms, the search of {@code do} and that of its trial take 200 ms each. */
    private static final int UNTIL_THE_SECOND_TRIAL_MS = 750;

    private int changes;

    @ParameterizedTest
    @CsvSource({
        "a/store, b/store, 50, put a/count (2), NORMAL",
        "b/store, a/store, 50, put a/count (2), NORMAL",
        "a/store, b/store, 50, put a/count (2), COMFORT",
        "a/store, b/store, 50, 'put b/lamp (\"v\", 1)', NORMAL",
        "a/store, b/store, 400, put a/count (2), NORMAL"
    })
    void anElseAndAllTheWritersCommit(String rooms, String limits, int size, String otherwise, Urgency writers) {
        TestCampus campus = asking(rooms, limits, size, otherwise);

        keepChanging(campus, rooms, size, writers, 10_000);
        campus.pass(3_000);

        assertThat(campus.outcomes("r")).as("its outcomes").endsWith(COMMITTED);
        assertThat(committedBeforeTheLastChange(campus))
                .anyMatch(each -> each.getRule().equals("r"));
        assertAllChangesCommitted(campus);
    }

    /** After a second its rounds would go in batches, which outrun the writers anyway. */
    @Test
    void aShortSearchIsUndoneOnlyOnce() {
        TestCampus campus = asking("a/store", "b/store", 20, "put a/count (2)");

        keepChanging(campus, "a/store", 20, Urgency.NORMAL, 600);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    /** It has too few rounds for batches, and two such searches take longer than the deadline. */
    @Test
    void aSlowSearchThatWasUndoneCommitsAtItsNextAttempt() {
        TestCampus campus = asking("a/store", "b/store", 6, "put a/count (2)");
        campus.betweenShardsUs = 100_000;

        keepChanging(campus, "a/store", 6, Urgency.NORMAL, 10_000);

        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd", "get"})
    void aJoinWhoseOnlyMatchComesLastAndAllTheWritersCommit(String verb) {
        TestCampus campus = filled("a/store", "b/store", 50);
        campus.submit("join", verb + " a/store (?room, ?load); rd b/store (?most); if ?load < ?most", Urgency.NORMAL);
        for (int turn = 0; turn < 60; turn++) {
            campus.submit("set a/store (" + turn * 7 % 50 + ", " + (201 + turn) + "); set a/store (99, 1)");
            campus.pass(BETWEEN_CHANGES_MS);
        }

        assertThat(campus.decisions).anyMatch(each -> each.getKey().equals("join") && each.getOutcome() == COMMITTED);
    }

    @Test
    void aSafetyWriterIsNeverKeptOut() {
        TestCampus campus = asking("a/store", "b/store", 50, "put a/count (2)");
        for (int turn = 0; turn < 60; turn++) {
            keepChanging(campus, "a/store", 50, Urgency.SAFETY, BETWEEN_CHANGES_MS);

            assertAllChangesCommitted(campus);
        }
    }

    @Test
    void aSearchThatSafetyWritersKeepUndoingDoesNotKeepTheOthersOut() {
        TestCampus campus = filled(
                "a/store",
                "b/store",
                150,
                "rule r; when; get a/tokens (\"ask\"); do; rd a/count (\"n\", ?more); rd a/store (?room, ?load);"
                        + " rd b/store (?most); if ?load + ?more < ?most; put b/count (?room); end");
        campus.submit("put a/store (150, 0); put a/tokens (\"ask\")");
        for (int turn = 1; turn <= 40; turn++) {
            campus.submit("demand-" + turn, "set a/count (\"n\", " + turn + ")", Urgency.SAFETY);
            campus.submit("change-" + ++changes, "put a/store (" + (1_000 + turn) + ", 300)", Urgency.NORMAL);
            campus.pass(400);

            assertThat(campus.decisions).filteredOn(BusyBagsTest::isAChange).hasSizeGreaterThan(changes - 4);
        }
        campus.pass(3_000);

        assertAllChangesCommitted(campus);
    }

    @ParameterizedTest
    @CsvSource({"150, 2000", "400, 2000", "400, 1000", "150, 300"})
    void noWriterWaitsOutItsDeadlineBehindASearchThatSafetyWritersKeepUndoing(int size, int deadlineMs) {
        TestCampus campus = searchingByDemand(size);
        for (int turn = 1; turn <= 50; turn++) {
            campus.submit("demand-" + turn, "set a/count (\"n\", " + turn + ")", Urgency.SAFETY);
            for (String home : List.of("a", "b")) {
                Submit.Builder put = Submit.newBuilder()
                        .setKey("change-" + ++changes)
                        .setLines("put " + home + "/tokens (1); put a/store (" + (1_000 + changes) + ", 300)")
                        .setUrgency(Urgency.NORMAL)
                        .setDeadlineMs(deadlineMs);
                campus.ask(home, ShardRequest.newBuilder().setSubmit(put));
            }
            campus.pass(400);
        }
        campus.pass(3_000);

        assertAllChangesCommitted(campus);
    }

    @Test
    void aFarWriterThatWantsVotesGoesBetweenTwoRoundsOfASearch() {
        TestCampus campus = searchingByDemand(50);
        for (int turn = 1; turn <= 10; turn++) {
            campus.submit("demand-" + turn, "set a/count (\"n\", " + turn + ")", Urgency.SAFETY);
            List<ShardReply> reply =
                    campus.submit("put b/tokens (1); put a/store (" + (1_000 + turn) + ", 300); put b/lamp (\"v\", 1)");
            for (int waitedMs = 0; reply.isEmpty() && waitedMs < 100; waitedMs++) {
                campus.pass(1);
            }

            assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(COMMITTED);
            campus.pass(50);
        }
    }

    @Test
    void aJoinThatFindsNothingLetsInTheWriterOfItsTuple() {
        TestCampus campus = filled("a/store", "b/store", 50);
        campus.submit("put a/store (98, 1)");
        campus.submit("join", "get a/store (?room, ?load); rd b/store (?most); if ?load < ?most", Urgency.NORMAL);
        campus.pass(100);
        campus.submit("undoes it", "set a/store (3, 300)", Urgency.SAFETY);
        campus.pass(200);
        campus.submit("takes its match", "get b/store (100); put b/store (1)", Urgency.SAFETY);
        campus.pass(500);
        campus.submit("put a/store (99, 0)");
        campus.pass(1_500);

        assertThat(campus.decisions)
                .filteredOn(each -> each.getOutcome() == COMMITTED)
                .extracting(Decision::getKey)
                .contains("takes its match")
                .endsWith("join");
    }

    @Test
    void writersGoOnSoonAfterTheSearchersHomeFallsSilent() {
        TestCampus campus = asking("b/store", "a/store", 50, "put a/count (2)");
        keepChanging(campus, "b/store", 50, Urgency.NORMAL, UNTIL_THE_SECOND_TRIAL_MS);
        assertThat(campus.decisions).filteredOn(BusyBagsTest::isAChange).hasSizeLessThan(changes);
        campus.cutOff.add("a");
        campus.pass(2_000);

        assertAllChangesCommitted(campus);
    }

    @ParameterizedTest
    @CsvSource({"a, b, 50", "b, a, 50", "a, b, 400"})
    void anElseCommitsThoughASensorInItsGuardKeepsReporting(String near, String far, int size) {
        assertElseOutrunsTheSensor(near, far, size, 0);
    }

    @Test
    void anElseOverTwoBagsOfManyTuplesCommitsThoughASensorInItsGuardKeepsReporting() {
        assertElseOutrunsTheSensor("a", "b", 50, 50);
    }

    @Test
    void aTrialInTheOtherOrderStillFindsTheChoiceThatMakesTheIfTrue() {
        TestCampus campus = withASensor("a", "b", 50, 0);
        campus.submit("put a/store (99, 1)");
        for (int turn = 0; turn < 40; turn++) {
            campus.gateway("a").sample("a/co2", 2 + turn);
            campus.pass(BETWEEN_CHANGES_MS);
        }
        campus.pass(2_000);

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)", "(1)");
    }

    @ParameterizedTest
    @CsvSource({"a, b, 50, rd", "b, a, 50, get", "a, b, 600, get"})
    void aJoinOnAChangingReadingTakesItsOldestChoiceThatFits(String near, String far, int size, String verb) {
        TestCampus campus = filled(near + "/store", far + "/store", size);
        campus.submit("put " + near + "/store (998, 1); put " + near + "/store (999, 1)");
        campus.gateway(near).sample(near + "/co2", 1);
        campus.pass(100);
        campus.submit("rd a/tokens (_); rd " + near + "/co2 (\"v\", ?more); " + verb + " " + near
                + "/store (?room, ?load); rd " + far + "/store (?most); if ?load + ?more < ?most; put a/count (?room)");
        for (int turn = 0; turn < 40; turn++) {
            campus.gateway(near).sample(near + "/co2", 2 + turn);
            campus.pass(2 * BETWEEN_CHANGES_MS);
        }

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)", "(998)");
    }

    @Test
    void anElseCommitsThoughSafetyWritersKeepChangingItsBag() {
        TestCampus campus = asking("a/store", "b/store", 50, "put a/count (2)");

        keepChanging(campus, "a/store", 50, Urgency.SAFETY, 4_000);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
        assertAllChangesCommitted(campus);
    }

    private static void assertElseOutrunsTheSensor(String near, String far, int size, int moreLimits) {
        TestCampus campus = withASensor(near, far, size, moreLimits);
        for (int turn = 0; turn < 100; turn++) {
            campus.gateway(near).sample(near + "/co2", 2 + turn);
            campus.pass(2 * BETWEEN_CHANGES_MS);
        }

        assertThat(campus.tuples("a/count")).as("while the reading changes").contains("(2)");
    }

    private static TestCampus searchingByDemand(int size) {
        TestCampus campus = filled(
                "a/store",
                "b/store",
                size,
                "rule r; when; get a/tokens (\"ask\"); do; rd a/count (\"n\", ?more); rd a/store (?room, ?load);"
                        + " rd b/store (?most); if ?load + ?more < ?most; put b/count (?room); end");
        campus.submit("put a/store (999, 0); put a/tokens (\"ask\")");
        return campus;
    }

    private static TestCampus withASensor(String near, String far, int size, int moreLimits) {
        TestCampus campus = filled(
                near + "/store",
                far + "/store",
                size,
                "rule r; when; get a/tokens (\"ask\"); do; rd " + near + "/co2 (\"v\", ?more); rd " + near
                        + "/store (?room, ?load); rd " + far + "/store (?most); if ?load + ?more < ?most;"
                        + " put a/count (1); else; put a/count (2); end");
        IntStream.range(0, moreLimits).forEach(limit -> campus.submit("put " + far + "/store (" + limit + ")"));
        campus.gateway(near).sample(near + "/co2", 1);
        campus.pass(100);
        campus.submit("put a/tokens (\"ask\")");
        return campus;
    }

    private static TestCampus asking(String rooms, String limits, int size, String otherwise) {
        TestCampus campus = filled(
                rooms,
                limits,
                size,
                "rule r; when; get a/tokens (\"ask\"); do; rd " + rooms + " (?room, ?load); rd " + limits
                        + " (?most); if ?load < ?most; put a/count (1); else; " + otherwise + "; end");
        campus.submit("put a/tokens (\"ask\")");
        return campus;
    }

    private static TestCampus filled(String rooms, String limits, int size, String... rules) {
        TestCampus campus = new TestCampus(rules);
        campus.betweenShardsUs = 2_000;
        campus.submit("put " + limits + " (100)");
        campus.submit(IntStream.range(0, size)
                .mapToObj(room -> "put " + rooms + " (" + room + ", " + (200 + room) + ")")
                .collect(Collectors.joining("; ")));
        campus.pass(50);
        return campus;
    }

    private void keepChanging(TestCampus campus, String rooms, int size, Urgency urgency, int forMs) {
        for (int ms = 0; ms < forMs; ms += BETWEEN_CHANGES_MS) {
            changes++;
            campus.submit(
                    "change-" + changes,
                    "set " + rooms + " (" + changes * 7 % size + ", " + (200 + changes) + ")",
                    urgency);
            campus.pass(BETWEEN_CHANGES_MS);
        }
    }

    private List<Decision> committedBeforeTheLastChange(TestCampus campus) {
        return campus.decisions.stream()
                .takeWhile(each -> !each.getKey().equals("change-" + changes))
                .filter(each -> each.getOutcome() == COMMITTED)
                .toList();
    }

    private void assertAllChangesCommitted(TestCampus campus) {
        assertThat(campus.decisions)
                .filteredOn(BusyBagsTest::isAChange)
                .extracting(Decision::getOutcome)
                .hasSize(changes)
                .containsOnly(COMMITTED);
    }

    private static boolean isAChange(Decision decision) {
        return decision.getKey().startsWith("change-");
    }
}
