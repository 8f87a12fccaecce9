package org.rouse.verification;

import static org.rouse.verification.Story.TOKENS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.Outcome;
import org.rouse.verification.checks.Check;

class BlockedBagsTest {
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
    void soDoesAnAttemptOnItThatFailedOfSomethingElse() {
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

    private Story fail(String reason, int... atSeconds) {
        for (int second : atSeconds) {
            String key = "k" + second;
            long atUs = second * 1_000_000L;
            story.request(second * 1_000 - 5_000, key, "put a/tokens (1)")
                    .line(new Attempt(
                            "a.1." + second,
                            null,
                            key,
                            atUs - 5_000_000,
                            atUs,
                            Outcome.ABORTED,
                            reason,
                            TOKENS,
                            List.of()));
        }
        return story;
    }
}
