package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.PURGE;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;
import static org.rouse.verification.checks.Check.DEADBAND;
import static org.rouse.verification.checks.Check.HONEST_DOUBT;
import static org.rouse.verification.checks.Check.MATCH_TIMING;
import static org.rouse.verification.checks.Check.NO_FALSE_MISS;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;

/** Matches on readings that were never published, or before a sensor's first join, excuse the records that are theirs and no others. */
class FaintMatchesTest {
    private static final String POINTS = """
            device,point,role,type,initial,deadband
            a/lab/co2,ppm,sensor,number,600,100
            a/lab/fan,speed,actuator,number,,
            a/lab/damper,position,actuator,number,,
            a/door/reader,badge,event,number,,
            a/door/slot,count,slot,number,0,
            """;

    @Test
    void readingsBehindALockAreAMatchOnlyBeyondTheDeadband() {
        missedBehindALock(1200).passes(NO_FALSE_MISS);
        missedBehindALock(1050).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aMatchBehindALockExcusesOneRecord() {
        Story story = missedBehindALock(1200);
        story.txn(20_001).rule("purge").abort("missed");
        story.breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aReadingThatALaterOneDisplacedIsAMatchOnlyIfItUsedANumberAndOnlyOnce() {
        missedBetweenTwoPublishes(1200, 1).passes(NO_FALSE_MISS);
        missedBetweenTwoPublishes(1200, 0).breaks(NO_FALSE_MISS, "no match");
        missedBetweenTwoPublishes(1050, 1).breaks(NO_FALSE_MISS, "no match");

        Story twice = missedBetweenTwoPublishes(1200, 1);
        twice.txn(20_001).rule("purge").abort("missed");
        twice.breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void twoPublishesMayBeCloseOnlyIfADisplacedReadingWasNot() {
        betweenTwoPublishes(1200, 1, 980).passes(DEADBAND);
        betweenTwoPublishes(1200, 0, 980).breaks(DEADBAND, "within its deadband");
        betweenTwoPublishes(1050, 1, 980).breaks(DEADBAND, "within its deadband");
    }

    @Test
    void aTimerOnAReadingThatWasKeptThroughAJoinRunsFromItsOwnSample() {
        firedOnAKeptReading(100_100).passes(MATCH_TIMING);
        firedOnAKeptReading(90_000).breaks(MATCH_TIMING, "lasted only 50000 ms");
    }

    @Test
    void aSensorIsUnheardOnlyIfItFirstJoinsAfterTheCommitThatEndsTheMatch() {
        doubted(blocked(joinsAt(-2_000)), -1_990).passes(HONEST_DOUBT);
        doubted(blocked(joinsAt(-8_000)), -1_990).breaks(HONEST_DOUBT, "nothing kept it");
    }

    @Test
    void aFirstJoinExcusesNoDoubtByItselfOrLongAfterwards() {
        doubted(joinsAt(-2_000), -1_990).breaks(HONEST_DOUBT, "nothing kept it");
        doubted(blocked(joinsAt(-2_000)), 60_000).breaks(HONEST_DOUBT, "nothing kept it");
    }

    private static Story missedBehindALock(int peak) {
        Story story = new Story(PURGE, Map.of(SiteFiles.POINTS, POINTS));
        story.purge(1_100, story.ppm(1_000, 1500)).commit();
        story.ppm(10_000, 990);
        story.line(DeviceLine.lock(us(10_001), CO2, 2));
        story.sample(10_100, CO2, tuple("ppm", peak));
        story.sample(10_200, CO2, tuple("ppm", 600));
        story.txn(20_000).rule("purge").abort("missed");
        return story;
    }

    private static Story missedBetweenTwoPublishes(int peak, int unpublishedNumbers) {
        Story story = betweenTwoPublishes(peak, unpublishedNumbers, 600);
        story.txn(20_000).rule("purge").abort("missed");
        return story;
    }

    private static Story betweenTwoPublishes(int peak, int unpublishedNumbers, int last) {
        Story story = new Story(PURGE, Map.of(SiteFiles.POINTS, POINTS));
        story.purge(1_100, story.ppm(1_000, 1500)).commit();
        long id = story.ppm(10_000, 990).id();
        story.line(DeviceLine.lock(us(10_002), CO2, 2));
        story.sample(10_100, CO2, tuple("ppm", peak));
        int row = story.sample(10_200, CO2, tuple("ppm", last));
        story.line(DeviceLine.unlock(us(11_000), CO2, 2));
        story.line(DeviceLine.publish(us(11_000), CO2, row, tuple("ppm", last), id - 1 - unpublishedNumbers));
        return story;
    }

    private static Story firedOnAKeptReading(double ms) {
        Story story = new Story(PURGE.replace("when", "when for 60s"));
        story.line(DeviceLine.restore(us(-2_000), CO2, 1, List.of()));
        story.ppm(1_000, 1500);
        story.ppm(20_000, 500);
        story.ppm(40_000, 1500);
        story.line(DeviceLine.restore(us(70_000), CO2, 1, List.of()));
        long id = -100;
        for (int ppm : new int[] {1500, 500, 1500}) {
            story.line(DeviceLine.publish(us(70_000), CO2, 0, tuple("ppm", ppm), --id));
        }
        story.purge(ms, new Entry(id, tuple("ppm", 1500))).commit();
        return story;
    }

    private static Story joinsAt(double ms) {
        return new Story(PURGE.replace("do\n", "none a/tokens (\"stop\", _)\ndo\n"))
                .lossless()
                .line(DeviceLine.restore(us(ms), CO2, 1, List.of()));
    }

    private static Story blocked(Story story) {
        story.txn(-5_000).put(TOKENS, story.fresh(tuple("stop", 1))).commit();
        return story;
    }

    private static Story doubted(Story story, double ms) {
        story.txn(ms)
                .rule("purge")
                .doubt(new Attempt.Doubt(false, true, List.of(CO2)))
                .abort("missed");
        return story;
    }
}
