package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;

/** One commit changes two of a rule's bags, in two buildings. The rule's home hears of one change before the other. */
class HalfShownTest {
    private static final String EITHER =
            "rule dose; when; rd a/tokens (\"t\"); or b/store (\"t\"); do; put a/store (1); end";
    private static final String BOTH =
            "rule both; priority safety; when; rd a/store (\"t\"); rd b/tokens (\"t\"); do; put a/lamp (\"v\", 1); end";

    @ParameterizedTest
    @ValueSource(strings = {"get a/tokens (\"t\"); put b/store (\"t\")", "put b/store (\"t\"); get a/tokens (\"t\")"})
    void aMatchThatMovesToTheOtherBuildingAndBackIsOneMatch(String move) {
        TestCampus campus = started(EITHER);
        commit(campus, move);
        commit(campus, "get b/store (\"t\"); put a/tokens (\"t\")");
        commit(campus, move);
        commit(campus, "put a/tokens (\"t\"); get b/store (\"t\")");

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a/store (\"t\"); get b/tokens (\"t\")", "get b/tokens (\"t\"); put a/store (\"t\")"})
    void aMatchThatNeverBeganIsNotMissed(String move) {
        TestCampus campus = started(BOTH);
        commit(campus, move);
        commit(campus, "put b/tokens (\"t\"); get a/store (\"t\")");

        assertThat(campus.outcomes("both")).isEmpty();
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aNewLeaderWaitsForTheOtherHalfHoweverLongItTakes() {
        TestCampus campus = started(EITHER);
        commitUnheard(campus, "get a/tokens (\"t\"); put b/store (\"t\")");
        campus.log("a").electAnother();
        campus.pass(20_000);
        campus.deaf.clear();
        campus.pass(3_000);

        assertThat(campus.tuples("b/store")).hasSize(1);
        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED);
    }

    @Test
    void aShareWhoseOutcomeHadToBeAskedForStillComesWithTheOtherHalf() {
        TestCampus campus = started(EITHER);
        commit(campus, "get a/tokens (\"t\"); put b/store (\"t\")");
        campus.dropsFeeds = true;
        int before = campus.decisions.size();
        campus.submit("get b/store (\"t\"); put a/tokens (\"t\")");
        while (campus.decisions.size() == before) {
            campus.clock.advance(100);
        }
        campus.deaf.add("a");
        campus.pass(100);
        campus.deaf.clear();
        campus.pass(3_000);
        campus.dropsFeeds = false;
        campus.pass(2_000);

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED);
    }

    @Test
    void aShareWhoseOutcomeHadToBeAskedForShowsNoMatchThatNeverWas() {
        TestCampus campus = started(BOTH);
        campus.dropsFeeds = true;
        int before = campus.decisions.size();
        campus.submit("get b/tokens (\"t\"); put a/store (\"t\")");
        while (campus.decisions.size() == before) {
            campus.clock.advance(100);
        }
        campus.deaf.add("a");
        campus.pass(20);
        campus.deaf.clear();
        campus.log("a").electAFollower();
        campus.pass(3_000);
        campus.dropsFeeds = false;
        campus.pass(2_000);
        assertThat(campus.tuples("a/store")).hasSize(1);
        assertThat(campus.outcomes("both")).isEmpty();
    }

    @Test
    void aHalfThatDoesNotComeKeepsNoNewMatchFromFiring() {
        TestCampus campus = started(EITHER);
        commit(campus, "get a/tokens (\"t\")");
        commitUnheard(campus, "put a/tokens (\"t\"); put b/store (\"u\")");
        campus.pass(3_500);

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void aHalfThatTheFeedHasPassedOverIsNotAwaitedForEver() {
        TestCampus campus = started(EITHER);
        commitUnheard(campus, "get a/tokens (\"t\"); put b/store (\"t\")");
        campus.deaf.clear();
        campus.deaf.add("a");
        campus.pass(3_000);
        for (int batch = 0; batch < 3; batch++) {
            commit(campus, "put b/store (1);".repeat(1_500));
        }
        campus.deaf.clear();
        commit(campus, "get b/store (\"t\")");
        commit(campus, "put b/store (\"t\")");

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED, ABORTED, COMMITTED);
        assertThat(campus.mayHaveMissed("dose")).containsExactly("b/store");
    }

    @Test
    void anAwaitedWriteDoesNotHideTheEndThatCameBeforeIt() {
        TestCampus campus = started(BOTH);
        commit(campus, "put a/store (\"t\")");
        for (int round = 0; round < 3; round++) {
            campus.dropsFeeds = true;
            commit(campus, "get b/tokens (\"t\")");
            commit(campus, "put a/store (1); put b/tokens (\"t\")");
            campus.dropsFeeds = false;
            campus.pass(2_000);
        }

        assertThat(campus.outcomes("both")).containsExactly(COMMITTED, COMMITTED, COMMITTED, COMMITTED);
    }

    @Test
    void anEndThatComesAfterTheMatchWhichAnAwaitedWriteBeganIsNotItsEnd() {
        TestCampus campus = started(BOTH);
        campus.dropsFeeds = true;
        commit(campus, "get b/tokens (\"t\")");
        commit(campus, "put a/store (\"t\"); put b/tokens (\"t\")");
        campus.dropsFeeds = false;
        campus.pass(2_000);

        assertThat(campus.outcomes("both")).containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alternativesSeeTheCommitsOfTheirOwnBuildingInOrder(boolean failsOver) {
        TestCampus campus = started(EITHER);
        campus.dropsFeeds = true;
        commit(campus, "rd a/tokens (\"t\"); put b/store (\"t\")");
        if (failsOver) {
            campus.log("a").electAnother();
            campus.pass(1_000);
        }
        commit(campus, "get a/tokens (\"t\")");
        campus.dropsFeeds = false;
        campus.pass(2_000);
        assertThat(campus.outcomes("dose")).as("handed over").containsExactly(COMMITTED);

        campus.dropsFeeds = true;
        commit(campus, "none a/tokens (\"t\"); get b/store (\"t\")");
        commit(campus, "put a/tokens (\"t\")");
        campus.dropsFeeds = false;
        campus.pass(2_000);
        assertThat(campus.outcomes("dose")).as("ended and begun").containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void aMatchThatItsOwnBuildingHasHandedOverLastsWithNoWordFromTheFeed() {
        TestCampus campus = started(EITHER);
        campus.dropsFeeds = true;
        commit(campus, "rd a/tokens (\"t\"); put b/store (\"t\")");
        commit(campus, "get a/tokens (\"t\")");
        commit(campus, "put a/tokens (\"t\")");
        campus.pass(5_000);

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED);
    }

    @Test
    void alternativesSeeACommitOfAnotherBuildingWhoseFeedIsLateInOrder() {
        TestCampus campus = started(EITHER);
        campus.dropsFeeds = true;
        commit(campus, "put b/store (\"t\")");
        commit(campus, "get a/tokens (\"t\")");
        campus.dropsFeeds = false;
        campus.pass(2_000);

        assertThat(campus.outcomes("dose")).as("commits for one match").containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 3_000})
    void aMatchHandedToABuildingWhoseFeedIsHeldUpOnItsWayIsOneMatch(int stallMs) {
        TestCampus campus = started(EITHER);
        campus.stalledUntilUs.put("b", campus.clock.nowUs() + stallMs * 1000L);
        commitInTurn(campus, "put b/store (\"t\")", "get a/tokens (\"t\")");
        campus.pass(6_000);

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 3_000})
    void aBreakOfAFewMillisecondsBetweenTwoBuildingsPartsTwoMatches(int stallMs) {
        TestCampus campus = started(EITHER);
        commitInTurn(campus, "put b/store (\"t\")", "get a/tokens (\"t\")");
        campus.pass(1_000);
        campus.stalledUntilUs.put("b", campus.clock.nowUs() + stallMs * 1000L);
        commitInTurn(campus, "get b/store (\"t\")", "put a/tokens (\"t\")");
        campus.pass(6_000);

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED, COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"get b/tokens (\"t\")", "none a/store (\"t\"); get b/tokens (\"t\")"})
    void aMatchThatOnlyAHeldUpFeedShowedIsNotMissed(String ending) {
        TestCampus campus = started(BOTH);
        campus.betweenShardsUs = 20_000;
        campus.pass(5_000);
        int before = campus.decisions.size();
        var reply = campus.submit(ending);
        while (campus.decisions.size() == before) {
            campus.stalledUntilUs.put("b", campus.clock.nowUs() + (ending.contains("a/") ? 0 : 200_000));
            campus.clock.advance(100);
        }
        campus.stalledUntilUs.put("b", campus.clock.nowUs() + 200_000);
        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(COMMITTED);
        commitInTurn(campus, "put a/store (\"t\")");
        campus.pass(3_000);

        assertThat(campus.decisions)
                .filteredOn(Decision::hasRule)
                .as("it may have been tried while b was silent")
                .allMatch(attempt -> attempt.getReason() == Reason.UNREACHABLE);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aMatchHandedOverByACommitWhoseFirstWordIsLostIsOneMatch() {
        assertThat(handedBack(false, campus -> {}).outcomes("dose")).containsExactly(COMMITTED);
        assertThat(handedBack(true, campus -> {}).outcomes("dose"))
                .as("after a lost word")
                .containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aMatchHandedOverByACommitWhoseWordIsLostInAFailoverIsOneMatch(String building) {
        assertThat(handedBack(true, campus -> campus.log(building).electAFollower())
                        .outcomes("dose"))
                .containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aMatchHandedOverByACommitWhoseWordIsLostInAnOutageIsOneMatch(String building) {
        assertThat(handedBack(true, campus -> campus.log(building).goDownFor(5_000))
                        .outcomes("dose"))
                .containsExactly(COMMITTED);
    }

    /** Building b decides to put the flag in a, and then takes its own. */
    private static TestCampus handedBack(boolean losesTheWord, Consumer<TestCampus> meanwhile) {
        TestCampus campus = started(EITHER);
        commit(campus, "get a/tokens (\"t\"); put b/store (\"t\")");
        int before = campus.decisions.size();
        campus.submit("rd b/tokens (\"t\"); put a/tokens (\"t\")");
        while (campus.decisions.size() == before) {
            campus.clock.advance(100);
        }
        if (losesTheWord) {
            campus.deaf.add("a");
        }
        campus.pass(20);
        meanwhile.accept(campus);
        campus.pass(20);
        campus.deaf.clear();
        commitInTurn(campus, "get b/store (\"t\")");
        campus.pass(6_000);
        assertThat(campus.tuples("a/tokens")).hasSize(1);
        return campus;
    }

    /** Each is sent as soon as the one before has been answered. */
    private static void commitInTurn(TestCampus campus, String... transactions) {
        for (String lines : transactions) {
            var reply = campus.submit(lines);
            while (reply.isEmpty()) {
                campus.clock.advance(100);
            }
            assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(COMMITTED);
        }
    }

    private static TestCampus started(String rule) {
        TestCampus campus = new TestCampus(rule);
        campus.pass(1_000);
        return campus;
    }

    private static void commit(TestCampus campus, String lines) {
        var reply = campus.submit(lines);
        campus.pass(1_000);
        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    /** Building b is left deaf, with its half prepared. */
    private static void commitUnheard(TestCampus campus, String lines) {
        int before = campus.decisions.size();
        campus.submit(lines);
        while (campus.decisions.size() == before) {
            campus.clock.advance(100);
        }
        campus.deaf.add("b");
        campus.pass(100);
    }
}
