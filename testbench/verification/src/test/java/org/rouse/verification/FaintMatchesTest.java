package org.rouse.verification;

import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.PURGE;
import static org.rouse.verification.Story.TOKENS;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;
import static org.rouse.verification.checks.Check.HONEST_DOUBT;
import static org.rouse.verification.checks.Check.NO_FALSE_MISS;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.site.SiteFiles;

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
