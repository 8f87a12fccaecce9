package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.messages.proto.Outcome.REFUSED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;

/** Valid lines in the corners of the language. */
class LanguageTest {
    private static final String ADMIT = """
            rule admit
            when
              get a/reader ("v", _)
            do
              get BAYS (?bay, ?free)
              if ?free > 0
              get a/tokens ("gate")
              put BAYS (?bay, ?free - 1)
              put a/fan ("v", 1)
            else
              put a/count ("full")
            end
            """;

    private TestCampus campus = new TestCampus();

    @ParameterizedTest
    @ValueSource(strings = {"none a/store (?x, ?x)", "drop a/store (?x, ?x)", "none a/store (?x = 1, ?x)"})
    void aNewVariableTwiceDeniesOnlyEqualFields(String line) {
        run("put a/store (1, 2)");

        assertThat(run(line).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.tuples("a/store")).containsExactly("(1, 2)");
    }

    @Test
    void aVariableOfANoneEndsWithItsLine() {
        campus = new TestCampus("""
                rule purge
                when
                  rd a/co2 ("v", > 10)
                  none a/store ("level", ?n > 2)
                do
                  rd a/count ("n", ?n)
                  put a/fan ("v", ?n + 80)
                end
                """);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(500);

        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 80)");
    }

    @Test
    void aNoneThatHoldsAnywayPassesAStageThatIsOwed() {
        campus.gateway("a").asleep.add("a/lamp");
        run("put a/lamp (\"v\", 1); then; put a/fan (\"v\", 1)");

        assertThat(run("rd a/count (\"n\", ?n); none a/slot (\"v\", ?n > 5)").getOutcome())
                .isEqualTo(COMMITTED);
        assertThat(campus.tuples("a/fan")).as("still owed").containsExactly("(\"v\", 0)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void linesThatAGlobMakesTooManyAreRefused(String building) {
        campus = new TestCampus(0, 3);
        String lines = "put a/store (1); put b/damper-* (\"v\", 1)" + "; get b/tokens (_)".repeat(1_998);

        assertThat(run(lines.replace("b/", building + "/")).getOutcome()).isEqualTo(REFUSED);
    }

    @Test
    void theLimitIsOfTheWholeTransactionAndNotOfEachBuildingsShare() {
        campus = new TestCampus(0, 3);

        assertThat(run("put a/store (1); put b/damper-* (\"v\", 1)" + "; put a/store (1)".repeat(1_998))
                        .getOutcome())
                .isEqualTo(REFUSED);
    }

    @Test
    void aClientsNoneIsNotNarrowedByALaterLineThatIsBoundFirst() {
        run("put a/store (5)");
        campus.submit("none a/store (?n); rd a/lamp (\"v\", ?n); put a/count (?n)");
        campus.pass(1_000);

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)");
    }

    @Test
    void aGlobCannotMakeAMessageOfAnySize() {
        campus = new TestCampus(0, 40);
        String longest = ", \"" + "x".repeat(4_000) + "\"";

        assertThat(run("put a/store (1); put b/damper-* (\"v\"" + longest.repeat(30) + ")")
                        .getDetail())
                .contains("expand to more than");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/store", "b/store"})
    void elseWaitsForAMissingTupleWhileSomeChoiceMakesTheIfTrue(String bays) {
        campus = new TestCampus(ADMIT.replace("BAYS", bays));
        run("put BAYS (\"south\", 0); put BAYS (\"north\", 5)".replace("BAYS", bays));
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(2_000);
        run("put a/tokens (\"gate\")");

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)");
        assertThat(campus.tuples(bays)).containsExactly("(\"south\", 0)", "(\"north\", 4)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if ?n <= 26",
                "rd b/count (_, ?more); if 26 + ?more > ?n; set b/count (\"n\", ?more)",
                "get b/tokens (?t); none b/tokens (?t); if ?n < 26; put b/tokens (?t)",
                "if ?n > 0; rd b/tokens (_); if ?n < 26"
            })
    void elseRunsForAValueThatIsNotANumber(String guard) {
        campus = new TestCampus("rule r; when; get a/store (?n); do; " + guard
                + "; put a/count (?n, \"set\"); else; put a/count (?n, \"refused\"); end");
        run("put a/store (40); put a/store (\"22\"); put a/store (true); put a/store (23)");
        campus.pass(2_000);

        assertThat(campus.tuples("a/count"))
                .containsExactly(
                        "(\"n\", 0)",
                        "(40, \"refused\")",
                        "(\"22\", \"refused\")",
                        "(true, \"refused\")",
                        "(23, \"set\")");
    }

    @Test
    void dividingByTheOldestTuplesZeroAbortsInAnotherBuilding() {
        assertDivisionAborts("b/count");
    }

    @Test
    void dividingByTheOldestTuplesZeroAbortsInItsOwnBuilding() {
        assertDivisionAborts("a/count");
    }

    @ParameterizedTest
    @CsvSource({
        "0, 'if 10 / ?n > 1'",
        "'\"five\"', 'put a/count (?n + 1)'",
        "99999999999999999999, 'put a/store (?n + 1)'",
        "0, 'put a/fan (\"v\", 10 / ?n)'",
        "0, 'rd b/count (_, ?more); rd a/count (_, ?most); if 10 / ?n > ?more + ?most'",
        "0, 'put a/count (10 / ?n); if ?n > 0'",
        "0, 'put a/count (10 / ?n); if ?n > 0; put a/fan (\"v\", 1)'",
        "0, 'put a/count (10 / ?n); rd b/count (_, ?least); if ?n > ?least'"
    })
    void anyLineThatCannotBeWorkedOutWithTheOldestTupleAborts(String oldest, String lines) {
        assertAbortsOn(oldest, lines);
    }

    @Test
    void aFaultInALineThatIsBoundBeforeAnIfAboveItAborts() {
        assertAbortsOn("0", "rd a/count (_, ?least); if ?n >= ?least; put a/fan (\"v\", 10 / ?n)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if ?n != 0; put a/count (10 / ?n)",
                "rd b/count (_, ?least); if ?n > ?least; put a/count (10 / ?n)",
                "rd a/count (_, ?least); if ?n > ?least; put a/fan (\"v\", 10 / ?n)",
                "rd b/count (_, ?least); if ?n > ?least; put a/fan (\"v\", 10 / ?n)",
                "none b/count (_, ?n); put a/fan (\"v\", 10 / ?n)"
            })
    void aZeroThatALineAboveRulesOutAbortsNothing(String lines) {
        takeFromTwo("0", lines);

        assertThat(campus.tuples("a/store")).containsExactly("(0)");
    }

    @Test
    void aWhenIsNotStuckBehindAZero() {
        campus = new TestCampus("rule r; when; get a/store (?n); if 10 / ?n > 1; do; put a/count (?n); end");
        run("put a/store (0); put a/store (5)");
        campus.pass(2_000);

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)", "(5)");
    }

    private void assertAbortsOn(String oldest, String lines) {
        takeFromTwo(oldest, lines);

        assertThat(campus.tuples("a/store")).as("what is left").containsExactly("(" + oldest + ")", "(5)");
        assertThat(campus.decisions)
                .filteredOn(each -> each.getKey().equals("taker"))
                .extracting(Decision::getReason)
                .containsExactly(Reason.NOK);
    }

    private void takeFromTwo(String oldest, String lines) {
        campus = new TestCampus();
        run("put a/store (" + oldest + "); put a/store (5)");
        campus.submit("taker", "get a/store (?n); " + lines, Urgency.NORMAL);
        campus.pass(500);
    }

    private void assertDivisionAborts(String bag) {
        campus = new TestCampus();
        run("put a/store (0); put a/store (5)");
        campus.submit("get a/store (?n); put " + bag + " (10 / ?n)");
        campus.pass(500);

        assertThat(campus.tuples(bag)).as("the quotients").containsExactly("(\"n\", 0)");
    }

    @Test
    void elseRunsAfterALongSearchThoughATupleBelowTheIfIsMissing() {
        campus = new TestCampus(ADMIT.replace("BAYS", "a/store").replace("\"gate\"", "\"t\""));
        run("put a/store (1, 0); ".repeat(1_500));
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(2_000);
        run("get a/tokens (_)");
        campus.gateway("a").sample("a/reader", 8);
        campus.pass(2_000);

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 0)", "(\"full\")", "(\"full\")");
    }

    @Test
    void elseBindsAfreshWhatDoBindsBetweenItsIfs() {
        campus = new TestCampus("""
                rule admit
                when
                  get a/reader ("v", ?id)
                do
                  if ?id > 0
                  rd a/count ("n", ?n)
                  if ?n > 0
                  put a/fan ("v", 1)
                else
                  get a/tokens (?n)
                  put a/store (?n, ?id)
                end
                """);
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(500);

        assertThat(campus.tuples("a/store")).containsExactly("(\"t\", 7)");
    }

    @Test
    void elseTriesEachChoiceOfADoThatNamesItsBagAgain() {
        campus = new TestCampus("""
                rule pair
                when
                  get a/reader ("v", _)
                do
                  get a/store (?first)
                  get a/store (?second)
                  if ?first + ?second > 9
                  put a/fan ("v", 1)
                else
                  if ?first = 2
                  put a/count ("low")
                end
                """);
        run("put a/store (1); put a/store (2)");
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(2_000);

        assertThat(campus.tuples("a/count")).as("else has run").contains("(\"low\")");
    }

    @Test
    void elseTriesChoicesInTwoBuildingsThatOnlyItsOwnLinesLink() {
        campus = new TestCampus("""
                rule pair
                when
                  get a/reader ("v", _)
                do
                  get a/store (?first)
                  get a/store (_)
                  rd b/store (?other)
                  if ?other > 9
                  put a/fan ("v", 1)
                else
                  if ?first + ?other = 7
                  put a/count ("sum", ?first, ?other)
                end
                """);
        run("put a/store (1); put a/store (2); put b/store (3); put b/store (5)");
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(2_000);

        assertThat(campus.tuples("a/count")).contains("(\"sum\", 2, 5)");
        assertThat(campus.tuples("a/store")).containsExactly("(1)", "(2)");
    }

    @Test
    void anElseThatWaitsGoesThroughItsChoicesOnlyOnceUntilThereIsNews() {
        campus = new TestCampus("""
                rule pair
                when
                  get a/reader ("v", _)
                do
                  get a/store (?first)
                  get a/store (_)
                  rd b/store (?other)
                  if ?other > 9
                  put a/fan ("v", 1)
                else
                  rd a/tokens ("permit", ?first)
                  put a/count ("sum", ?first)
                end
                """);
        run("put a/store (1); put a/store (2); put a/store (3); put b/store (3); put b/store (4); put b/store (5)");
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(1_000);
        campus.messagesBetweenShards = 0;
        campus.pass(2_000);
        assertThat(campus.messagesBetweenShards).isLessThan(600);

        run("put a/tokens (\"permit\", 3)");
        assertThat(campus.tuples("a/count")).contains("(\"sum\", 3)");
    }

    private Decision run(String lines) {
        List<ShardReply> reply = campus.submit(lines);
        campus.pass(1_000);
        return decision(reply);
    }
}
