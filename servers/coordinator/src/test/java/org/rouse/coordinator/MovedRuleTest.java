package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.TxnId;
import org.rouse.site.SiteFiles;

/** The rule runs in b1, and in b2 while that is kept at another site. */
class MovedRuleTest {
    private static final String RULE =
            "bag b2/mode holds (1)\nrule r; %s; rd clock (%s); do; put b1/notes (%s); rd b2/mode (1); end";
    private static final List<String> NORTH =
            IntStream.rangeClosed(4, 6).mapToObj(TestCluster::name).toList();
    private static final String ALWAYS = "\"year\", > 1900";

    @Test
    void aMatchThatHasFiredDoesNotFireAgainOnTheWayThereOrBack() {
        SiteFiles site = Sites.of(2, RULE.formatted("when", ALWAYS, 1));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site);

        for (String row : List.of("b2,north,", "b2,,", "b2,south,")) {
            operator.waitS(20);
            assertThat(operator.notes(1, "b1")).isEqualTo(1);
            operator.apply(1, Sites.kept(site, row));
        }
    }

    @Test
    void anAlarmWhoseCauseLastsOpensInTheNewHome() {
        SiteFiles site = Sites.of(2, RULE.formatted("when", ALWAYS, 1).replace("; end", "; alarm \"leak\"; end"));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site);
        operator.waitS(20);

        operator.apply(1, Sites.kept(site, "b2,north,"));

        operator.waitS(20);
        var status = operator.cluster.node(1).status();
        operator.waitS(2);
        assertThat(status.join().buildings())
                .flatExtracting(building -> requireNonNull(building.status()).getAlarmsList())
                .filteredOn(alarm -> alarm.getText().equals("leak") && !alarm.getCauseEnded())
                .hasSize(1);
    }

    @Test
    void aMatchWithSeveralNamesFiresForNoneAgain() {
        SiteFiles site = Sites.of(
                2,
                RULE.formatted("when", "\"year\", ?n); or clock (\"monthday\", ?n", 1)
                        .replace("; end", "; alarm named ?n; end"));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site);
        operator.waitS(20);
        assertThat(operator.notes(1, "b1")).as("for year and monthday").isEqualTo(2);

        operator.apply(1, Sites.kept(site, "b2,north,"));

        operator.waitS(20);
        assertThat(operator.notes(1, "b1")).isEqualTo(2);
    }

    @Test
    void aTimerRunsOn() {
        SiteFiles site = Sites.of(2, RULE.formatted("when for 100s", ALWAYS, 1));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site);
        operator.waitS(50);

        operator.apply(1, Sites.kept(site, "b2,north,"));

        operator.waitS(30);
        assertThat(operator.notes(1, "b1")).isZero();
        operator.waitS(35);
        assertThat(operator.notes(1, "b1")).isEqualTo(1);
    }

    @Test
    void aMatchThatFallsDueWhileTheOldHomeHasYetToInstallTheEditFiresOnce() {
        SiteFiles site = Sites.of(2, RULE.formatted("when for 20s", ALWAYS, 1));

        for (int earlyMs = 0; earlyMs <= 500; earlyMs += 50) {
            TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, Sites.kept(Sites.of(2, ""), "b2,north,"));
            operator.apply(1, Sites.kept(site, "b2,north,"));
            operator.waitS(20 - earlyMs / 1000.0);
            operator.cluster.delayUs = (from, mailbox) -> NORTH.contains(from) ? 100_000 : 0;

            operator.apply(1, site);

            operator.cluster.delayUs = (from, mailbox) -> 0;
            operator.waitS(20);
            assertThat(operator.notes(1, "b1")).as("%d ms early", earlyMs).isEqualTo(1);
        }
    }

    @Test
    void aMatchThatFallsDueWhileTheOldHomeIsCutOffInTheMiddleOfTheEditFiresOnce() {
        SiteFiles site = Sites.of(2, RULE.formatted("when for 20s", ALWAYS, 1));
        for (int cutMs = 50; cutMs <= 500; cutMs += 100) {
            TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, Sites.kept(site, "b2,north,"));
            operator.waitS(5);
            operator.cluster.delayUs = (from, mailbox) -> NORTH.contains(from) ? 100_000 : 0;

            var unused = operator.cluster.node(1).apply(site, "ann", "a move");
            operator.waitS(cutMs / 1000.0);
            operator.cluster.linesDown.add("north");
            operator.cluster.delayUs = (from, mailbox) -> 0;
            operator.waitS(30);
            operator.cluster.linesDown.clear();
            operator.waitS(30);

            assertThat(operator.notes(1, "b1"))
                    .as("firings of one match, cut after %d ms", cutMs)
                    .isEqualTo(1);
        }
    }

    @Test
    void aMatchFiresOnceThoughTheOldHomeHearsLateThatTheEditIsInForce() {
        assertFiresOnceThroughACutOf(30);
    }

    /** long-cut-repeats-a-moved-rule. */
    @Test
    void aMatchFiresOnceThroughALongCut() {
        assertFiresOnceThroughACutOf(660);
    }

    @Test
    void aRuleThatIsDueWhileItMayHaveMovedIsBlockedInItsOldHome() {
        TestOperator operator = cutAsItMoves("when for 20s");
        operator.waitS(700);

        var status = operator.cluster.node(4).status();
        operator.waitS(10);
        assertThat(status.join().buildings())
                .filteredOn(building -> building.status() != null)
                .flatExtracting(building -> requireNonNull(building.status()).getAlarmsList())
                .anyMatch(alarm ->
                        alarm.getKind().equals("blocked") && alarm.getText().contains("moving it"));
    }

    @Test
    void aSafetyRuleThatFiresInBothHomesMarksBothFirings() {
        assertThat(commitsThroughACutOf(60, "priority safety; when for 20s"))
                .extracting(Decision::getMayBeRepeat)
                .containsExactly(true, true);
    }

    @Test
    void aMovedSafetyRuleMarksOnlyItsFirstFiringInTheNewHome() {
        SiteFiles site = Sites.of(2, RULE.formatted("priority safety; when", "\"minute\", ?m", "?m"));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, Sites.kept(site, "b2,north,"));
        operator.waitS(5);
        operator.apply(1, site);
        Map<TxnId, Decision> commits = commitsFromNowOn(operator);

        for (int node = 1; node <= 3; node++) {
            operator.cluster.kill(node);
            operator.waitS(2);
            operator.cluster.start(node);
            operator.waitS(3);
        }
        operator.waitS(130);

        assertThat(commits.values())
                .extracting(Decision::getMayBeRepeat)
                .containsOnlyOnce(true)
                .containsSequence(true, false);
    }

    private static void assertFiresOnceThroughACutOf(int seconds) {
        assertThat(commitsThroughACutOf(seconds, "when for 20s"))
                .as("firings of one match")
                .hasSize(1);
    }

    private static Map<TxnId, Decision> commitsFromNowOn(TestOperator operator) {
        Map<TxnId, Decision> commits = new LinkedHashMap<>();
        operator.cluster.onDecision(decision -> {
            if (decision.getOutcome() == Outcome.COMMITTED
                    && decision.getRule().equals("r")
                    && !decision.hasFollows()) {
                commits.put(decision.getTxn(), decision);
            }
        });
        return commits;
    }

    /** The line fails as the catalog commits the edit. */
    private static TestOperator cutAsItMoves(String heading) {
        SiteFiles site = Sites.of(2, RULE.formatted(heading, ALWAYS, 1));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, Sites.kept(site, "b2,north,"));
        operator.waitS(5);
        long before = operator.cluster.node(1).siteVersion();
        operator.cluster.delayUs = (from, mailbox) -> 100_000;

        var unused = operator.cluster.node(1).apply(site, "ann", "a move");
        operator.cluster.runUntil(
                () -> IntStream.rangeClosed(1, 3)
                        .anyMatch(node -> operator.cluster.node(node).siteVersion() > before),
                10);
        operator.cluster.linesDown.add("north");
        operator.cluster.delayUs = (from, mailbox) -> 0;
        return operator;
    }

    private static Collection<Decision> commitsThroughACutOf(int seconds, String heading) {
        TestOperator operator = cutAsItMoves(heading);
        Map<TxnId, Decision> commits = commitsFromNowOn(operator);
        operator.waitS(seconds);
        operator.cluster.linesDown.clear();
        operator.waitS(30);

        assertThat(operator.notes(1, "b1")).isEqualTo(commits.size());
        return commits.values();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aMatchFiresOnceWhicheverCoordinatorDiesInTheMiddleOfTheEdit(int node) {
        SiteFiles site = Sites.of(2, RULE.formatted("when for 8s", ALWAYS, 1));
        for (int killMs = 50; killMs <= 650; killMs += 150) {
            TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, Sites.kept(Sites.of(2, ""), "b2,north,"));
            operator.apply(1, Sites.kept(site, "b2,north,"));
            operator.waitS(5);
            operator.cluster.delayUs = (from, mailbox) -> NORTH.contains(from) ? 100_000 : 0;
            var unused = operator.cluster.node(Math.min(node, 3)).apply(site, "ann", "a move");
            operator.waitS(killMs / 1000.0);
            operator.cluster.kill(node);
            operator.waitS(30);

            assertThat(operator.notes(node == 1 ? 2 : 1, "b1"))
                    .as("killed after %d ms", killMs)
                    .isEqualTo(1);
        }
    }

    @Test
    void aSafetyRuleThatMayHaveMovedFiresAndSaysSo() {
        SiteFiles site = Sites.of(2, RULE.formatted("priority safety; when for 20s", ALWAYS, 1));
        List<Decision> all = new ArrayList<>();
        for (int cutMs = 50; cutMs <= 1_500; cutMs += 100) {
            TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, Sites.kept(site, "b2,north,"));
            List<Decision> decided = new ArrayList<>();
            operator.cluster.onDecision(decided::add);
            operator.waitS(5);
            operator.cluster.delayUs = (from, mailbox) -> NORTH.contains(from) ? 100_000 : 0;
            var unused = operator.cluster.node(1).apply(site, "ann", "a move");
            operator.waitS(cutMs / 1000.0);
            operator.cluster.linesDown.add("north");
            operator.cluster.delayUs = (from, mailbox) -> 0;
            operator.waitS(30);

            List<Decision> commits = decided.stream()
                    .filter(decision -> decision.getOutcome() == Outcome.COMMITTED
                            && decision.getRule().equals("r"))
                    .distinct()
                    .toList();
            // The new home can only try, while its line to b2 is down.
            assertThat(decided)
                    .as("cut after %d ms", cutMs)
                    .extracting(Decision::getRule)
                    .contains("r");
            assertThat(commits)
                    .as("cut after %d ms", cutMs)
                    .filteredOn(commit -> !commit.getMayBeRepeat())
                    .hasSizeLessThan(2);
            all.addAll(commits);
        }
        assertThat(all)
                .anyMatch(
                        commit -> commit.getMayBeRepeat() && commit.getDetail().contains("may be a repeat"));
    }

    @Test
    void aRestRunsOn() {
        SiteFiles site = Sites.of(2, RULE.formatted("at most every 200s; when", "\"minute\", ?m", "?m"));
        TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site);
        operator.waitS(100);

        operator.apply(1, Sites.kept(site, "b2,north,"));

        operator.waitS(70);
        assertThat(operator.notes(1, "b1")).isEqualTo(1);
        operator.waitS(50);
        assertThat(operator.notes(1, "b1")).isEqualTo(2);
    }
}
