package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.FAR;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.FaultLine.Target;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

class MatchesTest {
    private static final String FOLLOW =
            "rule follow\nwhen\n rd a/lab/co2 (\"ppm\", ?p > 1000)\ndo\n put b/notes (\"note\", ?p)\nend\n";
    private static final String ADMIT =
            "rule admit\nwhen\n get a/door/reader (\"badge\", ?id)\ndo\n put a/lab/fan (\"speed\", ?id)\nend\n";
    private static final String SERVE =
            "rule serve; when; rd a/lab/co2 (\"ppm\", > 1000); get %s; do; put b/notes (1); end\n";

    private final Story story = new Story(Story.PURGE);

    @Test
    void aReadingThatStillFitsIsNoNewMatch() {
        story.purge(1100, story.ppm(1000, 1500)).commit();
        story.purge(2100, story.ppm(2000, 1600)).commit();
        story.breaks(Check.ONCE_A_MATCH, "twice");
    }

    @Test
    void aQuickTrueFalseTrueIsTwoMatchesAndNoMore() {
        story.purge(1100, story.ppm(1000, 1500)).commit();
        story.ppm(1200, 500);
        Entry again = story.ppm(1210, 1500);
        story.breaks(Check.NO_MATCH_FORGOTTEN, "purge matched")
                .purge(1300, again)
                .commit();
        story.passes(Check.ONCE_A_MATCH)
                .passes(Check.NO_MATCH_FORGOTTEN)
                .purge(1400, again)
                .commit();
        story.breaks(Check.ONCE_A_MATCH, "twice");
    }

    @Test
    void aNewValueThatTheActionsUseMustFireAgain() {
        Story follow = new Story(FOLLOW);
        follow(follow, 1100, follow.ppm(1000, 1500));
        follow.passes(Check.NO_MATCH_FORGOTTEN);
        Entry higher = follow.ppm(2000, 1600);
        follow.breaks(Check.NO_MATCH_FORGOTTEN, "follow");
        follow(follow, 2100, higher);
        follow.passes(Check.ONCE_A_MATCH).passes(Check.NO_MATCH_FORGOTTEN);
    }

    @Test
    void aStoreMatchFiresAtInstallAndAgainOnlyAfterAGap() {
        Story store = new Story("rule note\nwhen\n rd a/tokens (\"token\")\ndo\n put b/notes (\"seen\", 1)\nend\n");
        Entry token = new Entry(-1, Tuple.of(Value.of("token")));
        Entry swapped = store.fresh(token.tuple());
        Entry returned = store.fresh(token.tuple());
        store.breaks(Check.NO_MATCH_FORGOTTEN, "note");
        note(store, -500, token);
        store.txn(1000).get(TOKENS, token).put(TOKENS, swapped).commit();
        store.passes(Check.NO_MATCH_FORGOTTEN).txn(2000).get(TOKENS, swapped).commit();
        store.txn(3000).put(TOKENS, returned).commit();
        store.breaks(Check.NO_MATCH_FORGOTTEN, "note");
        note(store, 3100, returned);
        store.passes(Check.ONCE_A_MATCH).passes(Check.NO_MATCH_FORGOTTEN);
        note(store, 1500, swapped);
        store.breaks(Check.ONCE_A_MATCH, "twice");
    }

    @Test
    void aSwapByTheRulesOwnActionsIsNoNewMatch() {
        assertSecondDoseIsARepeat(Attempt.Doubt.NONE);
    }

    /** The room is not asked about a firing that owns up to a doubt, so only what the first commit read can tell. */
    @Test
    void aSwapByAnOrdinaryRulesOwnActionsIsNoGroundForFiringOnADoubt() {
        assertSecondDoseIsARepeat(new Attempt.Doubt(true, false, List.of(CO2)));
    }

    private static void assertSecondDoseIsARepeat(Attempt.Doubt doubt) {
        Story dose = new Story("""
                rule dose
                when
                  rd a/tokens ("n", < 10)
                do
                  get a/tokens ("n", ?n)
                  put a/tokens ("n", ?n + 1)
                end
                """);
        Entry count = dose.fresh(tuple("n", 0));
        dose.txn(500).put(TOKENS, count).commit();
        for (int doses = 1; doses <= 2; doses++) {
            dose.passes(Check.ONCE_A_MATCH);
            Entry next = dose.fresh(tuple("n", doses));
            dose.txn(1000 * doses)
                    .rule("dose")
                    .doubt(doses == 2 ? doubt : Attempt.Doubt.NONE)
                    .rd(TOKENS, count, "(\"n\", < 10)")
                    .get(TOKENS, count)
                    .put(TOKENS, next)
                    .commit();
            count = next;
        }
        dose.breaks(Check.ONCE_A_MATCH, "twice");
    }

    @Test
    void aNoneMatchFiresAgainOnlyAfterSomethingBrokeIt() {
        Story empty = new Story("rule empty\nwhen\n none b/notes (\"note\", _)\ndo\n put a/tokens (\"x\", 1)\nend\n");
        for (int ms : List.of(0, 5000)) {
            empty.txnOf("b", ms)
                    .rule("empty")
                    .none(FAR, "(\"note\", _)")
                    .put(TOKENS, empty.fresh(tuple("x", 1)))
                    .commit();
        }
        empty.breaks(Check.ONCE_A_MATCH, "twice");
        Entry note = empty.fresh(tuple("note", 1));
        empty.txnOf("b", 1000).put(FAR, note).commit();
        empty.txnOf("b", 2000).get(FAR, note).commit();
        empty.passes(Check.ONCE_A_MATCH).passes(Check.NO_MATCH_FORGOTTEN);
    }

    @Test
    void aClockMatchFiresOnceAMinute() {
        Story ticking = new Story("rule tick\nwhen\n rd clock (\"minute\", 1)\ndo\n put b/notes (\"x\", 1)\nend\n");
        ticking.breaks(Check.NO_MATCH_FORGOTTEN, "tick");
        ticking.txnOf("b", 70_000)
                .rule("tick")
                .put(FAR, ticking.fresh(tuple("x", 1)))
                .commit();
        ticking.passes(Check.NO_MATCH_FORGOTTEN).passes(Check.WHOLE_TRANSACTION);
        ticking.txnOf("b", 90_000)
                .rule("tick")
                .put(FAR, ticking.fresh(tuple("x", 1)))
                .commit();
        ticking.breaks(Check.ONCE_A_MATCH, "twice");
    }

    @Test
    void aMatchIsNotForgottenWhileItsDeviceIsAwayButIsOnceItIsBack() {
        story.ppm(1000, 1500);
        story.fault(0, 150_000, "kill", Target.DEVICE, FAN).passes(Check.NO_MATCH_FORGOTTEN);
        story.endsAt(300_000).breaks(Check.NO_MATCH_FORGOTTEN, "purge");
    }

    @Test
    void aGapInAMatchMayBeLostWithTheSamplesThatAJoinAfterAMismatchDrops() {
        story.purge(1100, story.ppm(1000, 1500)).commit();
        story.ppm(1200, 500);
        story.ppm(1400, 1500);
        story.line(DeviceLine.restore(Story.us(1300), Story.CO2, 2, List.of()))
                .breaks(Check.NO_MATCH_FORGOTTEN, "purge matched")
                .fault(1150, 1250, "mismatch", Target.DEVICE, Story.CO2)
                .passes(Check.NO_MATCH_FORGOTTEN);
    }

    @Test
    void anEventIsOwedNothingOnceItsDeviceHasHadCauseToJoinAgain() {
        Story door = new Story("rule admit; when; get a/door/reader (\"badge\", _); do; put b/notes (1); end\n");
        door.publish(1000, Story.READER, tuple("badge", 7));
        door.breaks(Check.NO_MATCH_FORGOTTEN, "admit")
                .line(DeviceLine.restore(Story.us(2000), Story.READER, 1, List.of()))
                .breaks(Check.NO_MATCH_FORGOTTEN, "admit")
                .fault(500, 600, "mismatch", Target.DEVICE, READER)
                .passes(Check.NO_MATCH_FORGOTTEN);
    }

    @Test
    void aTokenBesideASupersededEventIsOwedToTheNextEvent() {
        Story door = new Story(SERVE.formatted("a/door/reader (\"badge\", _); get a/tokens (\"token\")"));
        door.ppm(500, 1500);
        door.publish(1000, READER, tuple("badge", 7));
        door.txn(2000).rule("serve").abort("superseded");
        door.passes(Check.NO_MATCH_FORGOTTEN).publish(130_000, READER, tuple("badge", 7));
        door.breaks(Check.NO_MATCH_FORGOTTEN, "serve");
    }

    @Test
    void aMatchWhoseAttemptsKeepFailingIsNotForgotten() {
        Entry high = story.ppm(1000, 1500);
        for (int ms = 2000; ms < 200_000; ms += 50_000) {
            story.purge(ms, high).abort("nok");
        }
        story.passes(Check.NO_MATCH_FORGOTTEN);
    }

    @Test
    void whatCommitsHaveCostADeviceIsNoExcuseForNeverTryingAgain() {
        story.purge(2000, story.ppm(1000, 1500)).abort("nok");
        story.line(new Energy(1_000_000, FAN, 0, 500_000, 518_400, 0, 0, 0, 0, 0, 0, 0))
                .endsAt(200_000);
        story.breaks(Check.NO_MATCH_FORGOTTEN, "purge");
    }

    @Test
    void aLeadersDeathIsNoExcuseForForgetting() {
        story.purge(1100, story.ppm(1000, 1500)).abort("failover");
        story.fault(1050, 1e9, "kill", Target.COORDINATOR, "coordinator-1").endsAt(40_000);
        story.breaks(Check.NO_MATCH_FORGOTTEN, "purge");
    }

    @Test
    void aMatchThatNoDeviceWouldAcceptOwesNothing() {
        Story admit = new Story(ADMIT);
        admit.publish(1000, READER, tuple("badge", 500));
        admit.passes(Check.NO_MATCH_FORGOTTEN).publish(130_000, READER, tuple("badge", 50));
        admit.breaks(Check.NO_MATCH_FORGOTTEN, "admit");
    }

    @Test
    void aRuleTakesEventsInOrder() {
        Story admit = new Story(ADMIT);
        Entry first = admit.publish(1000, READER, tuple("badge", 1));
        Entry second = admit.publish(1010, READER, tuple("badge", 2));
        admit.txn(1100).rule("admit").get(READER, second).commit();
        admit.passes(Check.MATCH_TIMING)
                .txn(1200)
                .rule("admit")
                .get(READER, first)
                .commit();
        admit.breaks(Check.MATCH_TIMING, "out of order");
    }

    @Test
    void aTimerRunsFromTheLastBreakAndNotFromTheLastReading() {
        Story slow = new Story(Story.PURGE.replace("when", "when for 60s"));
        slow.ppm(1000, 1500);
        slow.purge(61_100, slow.ppm(50_000, 1600)).commit();
        slow.passes(Check.MATCH_TIMING).passes(Check.NO_MATCH_FORGOTTEN).ppm(70_000, 500);
        slow.purge(100_000, slow.ppm(80_000, 1500)).commit();
        slow.breaks(Check.MATCH_TIMING, "only 20000 ms");
    }

    @Test
    void aTimerOnAlternativesNeedsOneThatFittedWhenItBegan() {
        Story slow = new Story(
                Story.PURGE.replace("when", "when for 60s").replace("do", "or a/lab/co2 (\"ppm\", < 100)\ndo"));
        slow.ppm(1000, 500);
        slow.purge(100_000, slow.ppm(80_000, 1500)).commit();
        slow.breaks(Check.MATCH_TIMING, "in the room for only 20000 ms");
    }

    @Test
    void aTimerOnNoneCountsNoTimeWithoutPower() {
        Story slow = new Story(Story.PURGE.replace("when", "when for 60s").replace("rd a/lab/co2", "none a/lab/co2"));
        slow.line(DeviceLine.off(Story.us(20_000), Story.CO2)).line(DeviceLine.boot(Story.us(50_000), Story.CO2));
        slow.txn(61_000).rule("purge").none(Story.CO2, "(\"ppm\", > 1000)").commit();
        slow.breaks(Check.MATCH_TIMING, "had no power");
    }

    @Test
    void servingTooLittleFailsUnlessASaturatedTextbookRunSaysSo() {
        for (int firing = 0; firing < 20; firing++) {
            story.ppm(firing * 1000, 500);
            Story.Txn txn = story.purge(firing * 1000 + 200, story.ppm(firing * 1000 + 100, 1500, "purge"));
            if (firing < 4) {
                txn.commit();
            } else {
                txn.abort("deadline");
            }
        }
        story.breaks(Check.ENOUGH_COMMITTED, "only 4 of 20").textbook().passes(Check.ENOUGH_COMMITTED);
        story.without(line -> line instanceof Attempt attempt && !attempt.committed());
        story.breaks(Check.ENOUGH_COMMITTED, "only 4 of 20").fault(0, 1e9, "kill", Target.DEVICE, FAN);
        story.passes(Check.ENOUGH_COMMITTED);
    }

    private static void follow(Story story, double ms, Entry reading) {
        Entry note = story.fresh(Tuple.point("note", reading.tuple().get(1)));
        story.txn(ms)
                .rule("follow")
                .rd(CO2, reading, reading.tuple().toString())
                .put(FAR, note)
                .commit();
    }

    private static void note(Story story, double ms, Entry token) {
        story.txn(ms)
                .rule("note")
                .rd(TOKENS, token, "(\"token\")")
                .put(FAR, story.fresh(tuple("seen", 1)))
                .commit();
    }
}
