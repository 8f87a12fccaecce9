package org.rouse.verification;

import static java.util.stream.Collectors.joining;
import static org.rouse.rules.Priority.NORMAL;
import static org.rouse.rules.Priority.SAFETY;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;
import org.rouse.verification.checks.Check;

/** Legal and spoiled histories in which a safety command shuts a valve at 10 s, and something lesser commands it at 20 s. */
class SafetyChecksTest {
    private static final String SHUT = "put a/valve ('v', 0)";
    private static final String OPEN = "put a/valve ('v', 1)";
    private static final String LEAK = """
            rule leak for b in a; priority safety; when; rd {b}/s ('v', 1); do; put {b}/valve ('v', 0); end
            rule lea; priority safety; when; rd a/t ('v', 9); do; put a/valve ('v', 0); end
            """;
    private static final String UNDONE = "had a safety put undone";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "5000  | NORMAL | put a/valve ('v', 1)  | false",
                "9900  | MANUAL | hold a/valve ('v', 1) | false",
                "11000 | NORMAL | put a/valve ('v', 1)  | false",
                "5000  | NORMAL | put a/valve ('v', 0)  | true",
                "5000  | SAFETY | put a/valve ('v', 1)  | true"
            })
    void aLesserRequestThatDoesNotNameASafetyPutDoesNotUndoIt(
            int sentMs, Priority priority, String lines, boolean isLegal) {
        PlantStory plant = new PlantStory("");
        plant.client(10_000, SAFETY, SHUT);
        plant.client(sentMs, 20_000, priority, lines);

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"rule client, true", "rule, false", "client, false", "rule older, false"})
    void aClientMustNameTheNewestPutOfEachSource(String named, boolean isLegal) {
        PlantStory plant = new PlantStory(LEAK);
        Map<String, String> ids = Map.of(
                "older", plant.client(8_000, SAFETY, SHUT).txn(),
                "rule", plant.fires(9_000, "leak:a", plant.sample(8_500, 1)).txn(),
                "client", plant.client(10_000, SAFETY, SHUT).txn());
        plant.client(15_000, NORMAL, SHUT);
        String names = Stream.of(named.split(" ")).map(ids::get).collect(joining(", "));
        plant.client(20_000, NORMAL, "resets " + names + "; " + OPEN);
        plant.client(21_000, NORMAL, "put a/valve ('v', 2)");

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({
        "resets leak;, false, true",
        "resets leak:a;, false, true",
        "resets lea;, false, false",
        "'', false, false",
        "resets leak;, true, false"
    })
    void aRuleMustNameTheRuleAndResetsNoClientsPut(String option, boolean byHandToo, boolean isLegal) {
        PlantStory plant =
                new PlantStory(LEAK + "rule cook; " + option + " when; rd a/s ('v', 2); do; " + OPEN + "; end\n");
        plant.fires(9_000, "leak:a", plant.sample(8_500, 1));
        if (byHandToo) {
            plant.client(10_000, SAFETY, SHUT);
        }
        plant.fires(20_000, "cook", plant.sample(19_000, 2));

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @Test
    void aHoldThatNamesThePutLeavesItsLatch() {
        PlantStory plant = new PlantStory("");
        String shut = plant.client(10_000, SAFETY, SHUT).txn();
        plant.client(15_000, NORMAL, "resets " + shut + "; hold a/valve ('v', 1) for 1s");
        plant.judge(true, Check.SAFETY_STANDS, UNDONE);
        plant.client(20_000, NORMAL, OPEN);

        plant.judge(false, Check.SAFETY_STANDS, UNDONE);
    }

    @ParameterizedTest
    @CsvSource({"5000, false", "15000, true"})
    void aRulesStageResetsOnlyAPutFromBeforeItsCommit(int committedMs, boolean isLegal) {
        PlantStory plant = new PlantStory(LEAK
                + "rule cook; resets leak; when; rd a/t ('v', 2); do; put a/fan ('v', 1); then; " + OPEN + "; end\n");
        plant.fires(10_000, "leak:a", plant.sample(9_000, 1));
        plant.carriesOut(20_000, plant.fires(committedMs, "cook", plant.sample(4_000, "a/t", 2)), 1, "a/valve");

        plant.judge(isLegal, Check.SAFETY_STANDS, UNDONE);
    }

    @Test
    void itSupersedesNoFiring() {
        PlantStory plant = new PlantStory("rule cook; when; rd a/s ('v', 2); do; " + OPEN + "; end\n");
        plant.client(10_000, SAFETY, SHUT);
        plant.aborts(11_000, "cook", null, "superseded", "a/valve");

        plant.judge(false, Check.ONE_RESULT, "without a reason");
    }

    @Test
    void aWaitingStageDoesNotUndoASafetyPut() {
        PlantStory plant = new PlantStory("");
        Attempt origin = plant.client(5_000, NORMAL, "put a/fan ('v', 1); then; hold a/valve ('v', 1)");
        plant.client(10_000, SAFETY, SHUT);
        plant.carriesOut(20_000, origin, 1, "a/valve");

        plant.judge(false, Check.SAFETY_STANDS, UNDONE);
    }
}
