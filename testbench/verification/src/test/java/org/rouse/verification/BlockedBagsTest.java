package org.rouse.verification;

import static java.util.stream.Collectors.joining;
import static org.rouse.verification.Story.TOKENS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.record.Attempt;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.rules.Priority;
import org.rouse.verification.checks.Check;

class BlockedBagsTest {
    private static final String NARROW = "put a/tokens (1)";
    private static final String WIDE = IntStream.range(0, 15)
            .mapToObj(bag -> "; put a/other-" + bag + " (1)")
            .collect(joining("", NARROW, ""));

    private final Story story = new Story("");

    @Test
    void aBagThatTurnsEveryoneAwayForLongerThanAnyHolderLastsIsBlocked() {
        fail("deadline", 10, 20, 30).passes(Check.NO_BAG_BLOCKED);
        fail("deadline", 45).breaks(Check.NO_BAG_BLOCKED, "a/tokens turned 4 attempts away");
    }

    @Test
    void aCommitOnTheBagShowsThatItWasHeld() {
        fail("deadline", 10, 20, 30, 45);
        story.txn(25_000).put(TOKENS, story.fresh(Story.tuple("t", 1))).commit();
        story.passes(Check.NO_BAG_BLOCKED);
    }

    @Test
    void anAttemptOnTheBagThatFailedOfSomethingElseShowsThatItWasHeld() {
        fail("deadline", 10, 20, 30, 45);
        fail("unreachable", 25).passes(Check.NO_BAG_BLOCKED);
    }

    @Test
    void quickCommitsOnOtherBagsAreNoExcuseButABacklogIs() {
        fail("deadline", 10, 20, 30, 45);
        story.txn(25_000).put(Story.FAR, story.fresh(Story.tuple("t", 1))).commit();
        story.breaks(Check.NO_BAG_BLOCKED, "nobody held it");

        for (int ms : List.of(26_000, 27_000)) {
            story.txn(ms)
                    .begun(ms - 3_000)
                    .put(Story.FAR, story.fresh(Story.tuple("t", 1)))
                    .commit();
        }
        story.passes(Check.NO_BAG_BLOCKED);
    }

    @Test
    void aWideRequestThatIsTurnedAwayAtOnceHasWaitedForNobodyAndExcusesNobody() {
        fail(WIDE, 5_000, "deadline", 11, 21, 31, 46).passes(Check.NO_BAG_BLOCKED);
        fail("deadline", 10, 20, 30, 45).breaks(Check.NO_BAG_BLOCKED, "turned 4 attempts away");
    }

    @Test
    void aWideRequestThatHasWaitedCounts() {
        fail(WIDE, 50_000, "deadline", 10, 20, 30, 45).breaks(Check.NO_BAG_BLOCKED, "turned 4 attempts away");
    }

    @Test
    void aNarrowRequestThatIsTurnedAwayAtOnceCounts() {
        fail(NARROW, 5_000, "deadline", 10, 20, 30, 45).breaks(Check.NO_BAG_BLOCKED, "turned 4 attempts away");
    }

    @ParameterizedTest
    @CsvSource({
        "SAFETY, 1, 90, normal, true",
        "NORMAL, 1, 90, normal, false",
        "SAFETY, 2, 90, normal, false",
        "SAFETY, 1, 45, normal, false",
        "SAFETY, 1, 90, safety, false"
    })
    void aSafetyPutKeepsItsDeviceUntilTheLossOfAStageAboveIsAcknowledged(
            Priority priority, int lostStage, int acknowledgedS, String waiting, boolean isLegal) {
        PlantStory plant = new PlantStory(
                "rule other; priority " + waiting + "; when; rd a/s ('v', 1); do; put a/damper ('v', 2); end");
        String txn = plant.client(
                        1_000,
                        priority,
                        "put a/valve ('v', 1); then; put a/fan ('v', 1); then; put a/fan ('v', 2); put a/damper ('v', 1)")
                .txn();
        plant.aborts(2_000, null, new Attempt.Stage(txn, lostStage), "superseded", "a/fan");
        plant.story.line(new RecordLine.Acknowledged(
                Story.us(acknowledgedS * 1_000), "a", 1, "dropped", "a/fan", "of its part of " + txn + ", a put", 1));
        for (int ms : List.of(50_000, 70_000, 85_000)) {
            plant.aborts(ms, "other", null, "deadline", "a/damper");
        }

        plant.judge(isLegal, Check.NO_BAG_BLOCKED, "a/damper turned 3 attempts away");
    }

    private Story fail(String reason, int... atSeconds) {
        return fail(NARROW, 5_000_000, reason, atSeconds);
    }

    private Story fail(String lines, long tookUs, String reason, int... atSeconds) {
        for (int second : atSeconds) {
            String key = "k" + second;
            long atUs = second * 1_000_000L;
            story.request(second * 1_000 - 5_000, key, lines)
                    .line(new Attempt(
                            "a.1." + second,
                            null,
                            key,
                            atUs - tookUs,
                            atUs,
                            Outcome.ABORTED,
                            reason,
                            TOKENS,
                            List.of()));
        }
        return story;
    }
}
