package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;

/**
 * A transaction has passed over a choice of tuples, or over all on its way to {@code else}. A rival then makes that choice good. If
 * the rival commits first, the transaction has to take it.
 */
class PassedChoicesTest {
    private static final String SIGN = "put a/lamp (\"v\", 1)";

    /** The rival comes at each of these moments, which are before, between and after the rounds. */
    private static final List<Long> MOMENTS_US =
            List.of(0L, 300L, 600L, 900L, 1_200L, 1_800L, 2_400L, 3_000L, 4_500L, 6_000L, 9_000L, 50_000L);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            put a/store (0) | rd a/store (?n); if ?n > 0 | put a/store (1)
            put b/store (0) | rd b/store (?n); if ?n > 0 | put b/store (1)
            put a/store (0) | get a/store (?n); if ?n > 0 | put a/store (1)
            put a/store (0); put a/store (0) | get a/store (_); get a/store (?n); if ?n > 0 | put a/store (1)
            put a/store (0) | rd a/fan ("v", ?f); rd a/store (?n); if ?n > ?f | put a/store (1)
            put a/store (0); put b/store (0) | rd a/store (?m); rd b/store (?n); if ?m > ?n | put a/store (1)
            put a/store (0); put b/store (0) | rd a/store (?m); rd b/store (?n); if ?m > ?n | put b/store (-1)
            put a/store (0); put a/store (1); put a/tokens (1) | rd a/store (?n); none a/tokens (?n); if ?n > 0 | get a/tokens (1)
            """)
    void elseCommitsOnlyWhileNoChoiceMakesItsIfTrue(String start, String guard, String rival) {
        for (long momentUs : MOMENTS_US) {
            TestCampus campus = new TestCampus("rule r; when; get a/reader (\"v\", _); do; " + guard
                    + "; put a/count (\"took\", 1); else; put a/count (\"took\", 2); " + SIGN + "; end");
            fill(campus, start);
            campus.gateway("a").sample("a/reader", 7);

            assertSerial(campus, momentUs, rival);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            put a/tokens (2) | get a/store (?n); get a/tokens (?n) | put a/tokens (1)
            put b/tokens (2) | get a/store (?n); get b/tokens (?n) | put b/tokens (1)
            put b/tokens (2) | rd a/store (?n); rd b/tokens (?n) | put b/tokens (1)
            put a/tokens (1) | get a/store (?n); none a/tokens (?n) | get a/tokens (1)
            put b/tokens (1) | get a/store (?n); none b/tokens (?n) | get b/tokens (1)
            put a/tokens (2) | get a/store (?n); rd a/tokens (?m); if ?m = ?n | put a/tokens (1)
            put b/store (1, 5); put b/store (2, 6); put a/tokens (6) | get a/store (?n); rd b/store (?n, ?m); get a/tokens (?m) | put a/tokens (5)
            """)
    void aJoinTakesANewerTupleOnlyWhileTheOldestCannotMatch(String start, String join, String rival) {
        for (long momentUs : MOMENTS_US) {
            for (String sign : List.of("", "; " + SIGN)) {
                TestCampus campus = new TestCampus();
                fill(campus, "put a/store (1); put a/store (2); " + start);
                campus.submit(join + "; put a/count (\"took\", ?n)" + sign);

                assertSerial(campus, momentUs, rival);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/tokens", "b/tokens"})
    void aJoinThatPassesOverManyTuplesTakesANewerOneOnlyWhileTheyCannotMatch(String bag) {
        for (long momentUs : List.of(3_000L, 30_000L, 90_000L)) {
            TestCampus campus = new TestCampus();
            fill(
                    campus,
                    IntStream.rangeClosed(0, 20)
                                    .mapToObj(index -> "put a/store (" + (index == 0 ? 1 : 22 - index) + "); ")
                                    .collect(Collectors.joining())
                            + "put " + bag + " (2)");
            campus.submit("get a/store (?n); get " + bag + " (?n); put a/count (\"took\", ?n)");

            assertSerial(campus, momentUs, "put " + bag + " (1)");
        }
    }

    @Test
    void anElseCommitsThoughItsTrialFailedBeforeTheEventsValueCameHome() {
        TestCampus campus =
                new TestCampus("rule r; when; rd a/tokens (\"t\"); get b/reader (\"v\", ?id); do; rd b/store (?who);"
                        + " if ?who = ?id; put b/fan (\"v\", ?who); else; put b/lamp (\"v\", ?id); end");
        fill(campus, "put b/store (1)");
        campus.gateway("b").sample("b/reader", 7);
        campus.pass(1_000);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
        assertThat(campus.tuples("b/lamp")).containsExactly("(\"v\", 7)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ("recount") | ("recount")
            ("recount", _) | ("recount", 1)
            (!= "count", _) | ("recount", 1)
            """)
    void elseCommitsOnlyWhileANoneBelowAGetIsMet(String pattern, String tuple) {
        assertElseWaitsForItsNone(pattern, tuple);
    }

    @Test
    void elseCommitsOnlyWhileANoneThatTheTakenTupleFitsIsMet() {
        assertElseWaitsForItsNone("(\"count\", _)", "(\"count\", 200)");
    }

    @Test
    void elseCommitsOnlyWhileASecondGetHasATupleOfItsOwn() {
        assertOneOfTwoCommits(
                "put a/store (\"count\", 100); put a/store (\"spare\", 1)",
                "get a/store (_, _)",
                "get a/store (\"spare\", 1)");
    }

    @Test
    void elseCommitsOnlyWhileAnRdBelowAGetHasATupleOfItsOwn() {
        assertOneOfTwoCommits(
                "put a/store (\"count\", 100); put a/store (\"spare\", 1)",
                "rd a/store (_, _)",
                "get a/store (\"spare\", 1)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            put b/store (1) | get b/store (?m); none b/store (_) | put b/store (2)
            put b/store (1); put b/store (1) | get b/store (?m); get b/store (?m) | get b/store (1); none b/store (2)
            put b/store (1); put b/store (2) | get b/store (?m); get b/store (_) | get b/store (2)
            put a/slot ("v", 1) | get a/slot ("v", ?m); none a/slot ("v", _) | put a/slot ("v", 2)
            """)
    void elseCommitsOnlyWhileItsLinesInAnotherBuildingOrOnADeviceAreMet(String start, String lines, String rival) {
        assertOneOfTwoCommits("put a/store (\"count\", 100); " + start, lines, rival);
    }

    /** The rival's tuple does not fit the {@code get}, so no search for a better choice has come to rest on it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            put b/store (1, 1) | none b/store (_, _) | put b/store (2, 2)
            put b/store (1, 1); put b/store (2, 2) | rd b/store (_, _) | get b/store (2, 2)
            """)
    void elseHoldsWhatAWiderLineBelowAGetHasFound(String start, String wider, String rival) {
        Set<List<String>> orders = new HashSet<>();
        for (int momentMs = 0; momentMs < 300; momentMs += 10) {
            TestCampus campus = new TestCampus("rule r; when; get a/reader (\"v\", _); do; get b/store (1, ?n); "
                    + wider + "; if ?n < 1; put a/count (\"took\", 1); else; put a/count (\"took\", 2); end");
            fill(campus, start);
            campus.betweenShardsUs = 15_000;
            campus.decisions.clear();
            campus.gateway("a").sample("a/reader", 7);
            campus.pass(momentMs);
            campus.submit("rival", rival, Urgency.NORMAL);
            campus.pass(500);
            orders.add(committed(campus).stream()
                    .map(each -> each.getRule() + each.getKey())
                    .toList());
        }

        assertThat(orders).containsExactlyInAnyOrder(List.of("rival"), List.of("r", "rival"));
    }

    @Test
    void anElseAcrossBuildingsCommitsThoughItsFirstBagKeepsChanging() {
        TestCampus campus = new TestCampus(
                "rule r; when; get a/tokens (\"ask\"); do; rd a/store (?room, ?load);"
                        + " rd b/store (?most); if ?load < ?most; put a/count (\"took\", 1); else; put a/count (\"took\", 2); end");
        campus.betweenShardsUs = 2_000;
        fill(campus, "put b/store (100)");
        IntStream.range(0, 50).forEach(room -> fill(campus, "put a/store (" + room + ", 200)"));
        campus.submit("put a/tokens (\"ask\")");
        campus.pass(2_000);
        assertThat(campus.outcomes("r")).as("while the bag is quiet").containsExactly(COMMITTED);

        campus.submit("put a/tokens (\"ask\")");
        for (int change = 0; change < 240; change++) {
            fill(campus, "set a/store (" + change * 7 % 50 + ", " + (201 + change) + ")");
        }

        assertThat(campus.outcomes("r"))
                .filteredOn(COMMITTED::equals)
                .as("while the loads change")
                .hasSize(2);
    }

    @Test
    void anElseAcrossBuildingsCommitsAtOnceIfItsBusyBagComesLast() {
        TestCampus campus = new TestCampus(
                "rule r; when; get a/tokens (\"ask\"); do; rd b/store (?most);"
                        + " rd a/store (?room, ?load); if ?load < ?most; put a/count (\"took\", 1); else; put a/count (\"took\", 2); end");
        campus.betweenShardsUs = 2_000;
        fill(campus, "put b/store (100)");
        IntStream.range(0, 50).forEach(room -> fill(campus, "put a/store (" + room + ", 200)"));
        campus.submit("put a/tokens (\"ask\")");
        for (int change = 0; change < 20; change++) {
            fill(campus, "set a/store (" + change * 7 % 50 + ", " + (201 + change) + ")");
        }

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    /** The rival is chained after the join by the lamp. It binds first, and never commits, since its fan is silent. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rd a/store (?m); if ?m > ?n | get a/store (5)
            none a/tokens (?n) | get a/tokens ("t"); put a/tokens (4); get a/tokens (9)
            """)
    void aJoinIsNotSwayedByATransactionThatComesAfterIt(String second, String rival) {
        TestCampus campus = new TestCampus();
        fill(campus, "put a/store (4); put a/store (1); put a/store (5); put a/tokens (9)");
        campus.gateway("a").mute.add("a/fan");
        campus.submit(SIGN + "; rd a/store (?n); " + second + "; put a/count (\"took\", ?n)");
        campus.submit(rival + "; " + SIGN + "; put a/fan (\"v\", 1)");
        campus.pass(6_000);

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)", "(\"took\", 4)");
    }

    @Test
    void aNewLeaderKeepsWhatAPreparedBranchHasPassedOver() {
        TestCampus campus = new TestCampus();
        fill(campus, "put b/store (1); put b/store (2); put b/tokens (2)");
        campus.gateway("a").mute.add("a/lamp");
        campus.submit(SIGN + "; get b/store (?n); get b/tokens (?n)");
        campus.pass(50);
        campus.cutOff.add("a");
        campus.log("b").electAnother();
        campus.pass(50);
        campus.submit("rival", "put b/tokens (1)", Urgency.NORMAL);
        campus.submit("bystander", "put b/tokens (1, 1)", Urgency.NORMAL);
        campus.pass(500);

        assertThat(committed(campus))
                .extracting(Decision::getKey)
                .contains("bystander")
                .doesNotContain("rival");
    }

    /** The transaction puts ("took", 1) for the choice that the rival makes good, and ("took", 2) for any other. */
    private static void assertSerial(TestCampus campus, long momentUs, String rival) {
        campus.gateway("a").mute.add("a/lamp");
        campus.clock.advance(momentUs);
        campus.submit("rival", rival + "; none a/count (\"took\", _)", Urgency.NORMAL);
        campus.pass(100);
        campus.gateway("a").mute.clear();
        campus.gateway("a").restart();
        campus.pass(6_000);

        boolean rivalCameFirst =
                committed(campus).stream().anyMatch(each -> each.getKey().equals("rival"));
        assertThat(campus.tuples("a/count"))
                .as("with the rival after %d us", momentUs)
                .containsExactly("(\"n\", 0)", rivalCameFirst ? "(\"took\", 1)" : "(\"took\", 2)");
    }

    private static void assertElseWaitsForItsNone(String pattern, String tuple) {
        assertOneOfTwoCommits("put a/store (\"count\", 100)", "none a/store " + pattern, "put a/store " + tuple);
    }

    /** The rival leaves the guard's second line unmet, and commits only if it comes before the {@code else}. */
    private static void assertOneOfTwoCommits(String start, String second, String rival) {
        for (long momentUs : MOMENTS_US) {
            TestCampus campus =
                    new TestCampus("rule r; when; get a/reader (\"v\", _); do; get a/store (\"count\", ?n); " + second
                            + "; if ?n < 100; put a/count (\"took\", 1); else; put a/count (\"took\", 2); " + SIGN
                            + "; end");
            fill(campus, start);
            campus.gateway("a").mute.add("a/lamp");
            campus.gateway("a").sample("a/reader", 7);
            campus.clock.advance(momentUs);
            campus.submit("rival", rival + "; none a/count (\"took\", _)", Urgency.NORMAL);
            campus.pass(100);
            campus.gateway("a").mute.clear();
            campus.gateway("a").restart();
            campus.pass(6_000);

            assertThat(committed(campus))
                    .filteredOn(each ->
                            each.getKey().equals("rival") || each.getRule().equals("r"))
                    .as("the rival and the else, %d us apart", momentUs)
                    .hasSize(1);
        }
    }

    private static List<Decision> committed(TestCampus campus) {
        return campus.decisions.stream()
                .filter(decision -> decision.getOutcome() == COMMITTED)
                .toList();
    }

    private static void fill(TestCampus campus, String lines) {
        campus.submit(lines);
        campus.pass(50);
    }
}
