package org.rouse.verification;

import static java.util.Objects.requireNonNull;
import static org.rouse.verification.Story.CO2;
import static org.rouse.verification.Story.READER;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.checks.Check.NO_FALSE_MISS;
import static org.rouse.verification.checks.Check.NO_SILENT_MISS;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class SilentMissTest {
    private static final String CALL =
            "rule call; when; get a/door/reader (\"badge\", > 0); do; put a/lab/fan (\"speed\", 1); end";
    private static final String HOOD = "a/lab/hood";
    private static final Map<String, String> HOODED = Map.of(
            SiteFiles.DEVICES,
            "device,gateway,wake_period_s,on_demand\na/lab/co2,a/gw,10,yes\na/lab/hood,a/gw,10,yes\na/lab/fan,a/gw,10,yes\na/lab/damper,a/gw,10,yes\n",
            SiteFiles.POINTS,
            "device,point,role,type\na/lab/co2,ppm,sensor,number\na/lab/hood,on,sensor,number\na/lab/fan,speed,actuator,number\na/lab/damper,position,actuator,number\n");
    private static final Tuple TOKEN = Tuple.of(Value.of("token"));

    @Test
    void eachBriefMatchNeedsAnAttemptOfItsOwn() {
        Story story = new Story(Story.PURGE);
        readings(story, 50_000, 600, 1500, 600, 1500, 600);
        story.breaks(NO_SILENT_MISS, "no attempt").txn(50_000).rule("purge").abort("missed");
        story.breaks(NO_SILENT_MISS, "no attempt").txn(50_000).rule("purge").abort("missed");
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void anAttemptAfterTheMatchWasKnownToBeOverIsNotItsOwn() {
        Story story = new Story(Story.PURGE);
        readings(story, 50_000, 600, 1500, 600);
        story.txn(60_000).rule("purge").abort("nok");
        story.breaks(NO_SILENT_MISS, "no attempt");
    }

    @Test
    void aMatchNeedsARecordOnlyIfItLastedItsTime() {
        Story story = new Story(Story.PURGE.replace("when", "when for 30s"));
        readings(story, 150_000, 600, 1500, 600);
        story.passes(NO_SILENT_MISS);
        logged(story, 150_000, CO2, story.ppm(60_000, 1500));
        logged(story, 150_000, CO2, story.ppm(120_000, 600));
        story.breaks(NO_SILENT_MISS, "no attempt");
    }

    @Test
    void aSafetyRuleThatMissesItsMatchNeedsAnAlarm() {
        Story story = new Story(Story.PURGE.replace("when", "priority safety\nwhen"));
        readings(story, 50_000, 600, 1500, 600);
        story.txn(50_000).rule("purge").abort("missed");
        story.breaks(NO_SILENT_MISS, "no alarm");
        Tuple alarm = Tuple.of(Value.of("purge"), Value.of("did not act"), Value.of(1), Value.of("missed"));
        story.line(new RecordLine.Bag("a/:alarms", List.of(alarm))).passes(NO_SILENT_MISS);
    }

    @Test
    void eachMatchThatASafetyRuleMissesRaisesItsAlarmAgain() {
        for (String reason : List.of("missed", "nok")) {
            Story story = new Story(Story.PURGE.replace("when", "priority safety\nwhen"));
            readings(story, 50_000, 600, 1500, 600, 1500, 600);
            story.txn(50_000).rule("purge").abort(reason);
            story.txn(50_000).rule("purge").abort(reason);
            story.line(new RecordLine.Acknowledged(0, "a", 1, "missed", "purge", "did not act", 1))
                    .breaks(NO_SILENT_MISS, "2 matches of purge ended without a commit, and its alarms count only 1");
            story.line(new RecordLine.Acknowledged(0, "a", 2, "missed", "purge", "did not act", 1))
                    .passes(NO_SILENT_MISS);
        }
    }

    @Test
    void aCommitOnAValueThatAWipedSensorReadAgainServesTheMatchAfterTheWipe() {
        String points = requireNonNull(HOODED.get(SiteFiles.POINTS))
                .replace("type\n", "type,deadband\n")
                .replace("number\n", "number,\n");
        Story story = new Story(
                Story.PURGE,
                Map.of(
                        SiteFiles.DEVICES, requireNonNull(HOODED.get(SiteFiles.DEVICES)),
                        SiteFiles.POINTS, points.replace("ppm,sensor,number,", "ppm,sensor,number,200")));
        logged(story, 1_100, CO2, story.ppm(1_000, 950));
        Tuple high = tuple("ppm", 1100);
        int row = story.sample(5_000, CO2, high);
        story.line(DeviceLine.wipe(Story.us(10_000), CO2)).line(DeviceLine.sample(Story.us(10_001), CO2, row, high));
        Entry again = story.letOut(10_100, CO2, row, high);
        logged(story, 10_200, CO2, again);
        story.breaks(NO_SILENT_MISS, "no attempt").purge(10_300, again).commit();
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void anEventThatFitsAndExpiresNeedsAnAttempt() {
        Story story = new Story(CALL);
        logged(story, 1_100, READER, story.publish(1_000, READER, tuple("badge", 0)));
        story.passes(NO_SILENT_MISS);
        logged(story, 80_000, READER, story.publish(2_000, READER, tuple("badge", 7)));
        story.breaks(NO_SILENT_MISS, "the event for call")
                .txn(80_000)
                .rule("call")
                .abort("missed");
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void aMissedMatchOfARuleWithAnAlarmLineNeedsAnAlarmAtAnyPriority() {
        Story story = new Story(Story.PURGE.replace("end", "alarm \"stale air\"\nend"));
        readings(story, 50_000, 600, 1500, 600);
        story.txn(50_000).rule("purge").abort("missed");
        story.breaks(NO_SILENT_MISS, "no alarm");
    }

    @Test
    void anEventIsMissedOnceAndNotAfterItsRuleHasTakenIt() {
        Story story = new Story(CALL);
        Entry taken = story.publish(1_000, READER, tuple("badge", 7));
        story.txn(1_100).rule("call").get(READER, taken).commit();
        story.publish(2_000, READER, tuple("badge", 8));
        story.txn(80_000).rule("call").abort("missed");
        story.passes(NO_FALSE_MISS).txn(80_000).rule("call").abort("missed");
        story.breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void anAcknowledgedAlarmDidCallAPersonButOnlyForItsOwnKind() {
        Story story = new Story(Story.PURGE.replace("when", "priority safety\nwhen"));
        readings(story, 50_000, 600, 1500, 600);
        story.txn(50_000).rule("purge").abort("missed");
        story.line(new RecordLine.Acknowledged(0, "a", 1, "blocked", "purge", "cannot act", 1))
                .breaks(NO_SILENT_MISS, "no alarm");
        story.line(new RecordLine.Acknowledged(0, "a", 2, "missed", "purge", "did not act", 1))
                .passes(NO_SILENT_MISS);
    }

    @Test
    void aMatchThatAStoreBagEndsNeedsAnAttempt() {
        Story story = new Story(Story.PURGE.replace("do", "get a/tokens (\"token\")\ndo"));
        logged(story, 1_100, CO2, story.ppm(1_000, 600));
        logged(story, 5_100, CO2, story.ppm(5_000, 1500));
        story.txn(9_000).key("first").get(Story.TOKENS, story.fresh(TOKEN)).commit();
        story.breaks(NO_SILENT_MISS, "no attempt").txn(9_001).rule("purge").abort("missed");
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void changesOfTwoBagsThatMayHaveCrossedMakeNoSureMatch() {
        Story story = new Story(Story.PURGE.replace("do", "get a/tokens (\"token\")\ndo"));
        logged(story, 1_100, CO2, story.ppm(1_000, 600));
        logged(story, 5_100, CO2, story.ppm(5_000, 1500));
        story.txn(5_200).key("first").get(Story.TOKENS, story.fresh(TOKEN)).commit();
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void aMatchAcrossBuildingsNeedsAnAttempt() {
        Story story = new Story(Story.PURGE.replace("do", "rd b/notes (\"token\")\ndo"));
        story.txnOf("b", 500).key("note").put(Story.FAR, story.fresh(TOKEN)).commit();
        readings(story, 50_000, 600);
        logged(story, 60_000, CO2, story.ppm(59_000, 1500));
        logged(story, 60_500, CO2, story.ppm(60_000, 600));
        story.breaks(NO_SILENT_MISS, "no attempt").txn(61_000).rule("purge").abort("missed");
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void anEventNeedsAnAttemptOnlyIfTheOtherLinesWereMetUntilItExpired() {
        Story story = new Story(CALL.replace("do;", "rd a/lab/co2 (\"ppm\", > 1000); do;"));
        logged(story, 1_100, CO2, story.ppm(1_000, 600));
        logged(story, 3_100, READER, story.publish(3_000, READER, tuple("badge", 1)));
        logged(story, 90_100, CO2, story.ppm(90_000, 1500));
        story.passes(NO_SILENT_MISS);
        logged(story, 100_100, READER, story.publish(100_000, READER, tuple("badge", 2)));
        story.breaks(NO_SILENT_MISS, "the event for call")
                .txn(160_000)
                .rule("call")
                .abort("missed");
        story.passes(NO_SILENT_MISS);
    }

    private static void readings(Story story, double loggedMs, long... values) {
        for (int index = 0; index < values.length; index++) {
            logged(story, loggedMs, CO2, story.ppm(1_000 * (index + 1), values[index]));
        }
    }

    private static void logged(Story story, double ms, String device, Entry sample) {
        story.line(new RecordLine.ShownSample(Story.us(ms), device, sample.id()));
    }

    @Test
    void aMatchOfTwoSensorsNeedsAnAttemptInWhicheverOrderTheyWereLogged() {
        Story story = new Story(Story.PURGE.replace("do", "rd a/lab/hood (\"on\", 1)\ndo"), HOODED);
        logged(story, 1_100, CO2, story.ppm(1_000, 600));
        logged(story, 1_100, HOOD, story.publish(1_000, HOOD, tuple("on", 0)));
        logged(story, 85_000, CO2, story.ppm(20_000, 1500));
        logged(story, 86_000, HOOD, story.publish(21_000, HOOD, tuple("on", 1)));
        logged(story, 85_000, CO2, story.ppm(50_000, 600));
        logged(story, 86_000, HOOD, story.publish(60_000, HOOD, tuple("on", 0)));
        story.breaks(NO_SILENT_MISS, "no attempt").txn(86_000).rule("purge").abort("missed");
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void aReadingThatALockHeldBackCountsWhereItWasLogged() {
        Story story = new Story(
                Story.PURGE.replace("do", "rd a/lab/co2 (\"on\", 1)\ndo"),
                Map.of(
                        SiteFiles.DEVICES,
                        HOODED.getOrDefault(SiteFiles.DEVICES, ""),
                        SiteFiles.POINTS,
                        requireNonNull(HOODED.get(SiteFiles.POINTS)) + "a/lab/co2,on,sensor,number\n"));
        logged(story, 1_100, CO2, story.publish(1_000, CO2, tuple("on", 0)));
        logged(story, 2_100, CO2, story.ppm(2_000, 1500));
        int held = story.sample(3_000, CO2, tuple("ppm", 600));
        logged(story, 4_100, CO2, story.publish(4_000, CO2, tuple("on", 1)));
        logged(story, 3_100, CO2, story.letOut(5_000, CO2, held, tuple("ppm", 600)));
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void aTimedMatchNeedsAnAttemptThoughACoordinatorFailed() {
        Story story = new Story(Story.PURGE.replace("when", "when for 30s"));
        story.fault(10_000, 12_000, "kill", FaultLine.Target.COORDINATOR, "coordinator-1");
        readings(story, 2_000, 600);
        logged(story, 150_000, CO2, story.ppm(60_000, 1500));
        logged(story, 150_000, CO2, story.ppm(120_000, 600));
        story.breaks(NO_SILENT_MISS, "no attempt");
    }

    @Test
    void aTimerOnATupleThatTheSiteBeginsWithCountsFromTimeZero() {
        Story story = new Story("rule take; when for 6s; get a/tokens (\"token\"); do; put b/notes (1); end");
        story.txn(2_000).key("first").get(Story.TOKENS, story.fresh(TOKEN)).commit();
        story.passes(NO_SILENT_MISS);
    }

    @Test
    void aTimedMatchOnAStoreBagNeedsAnAttempt() {
        Story story =
                new Story(Story.PURGE.replace("when", "when for 30s").replace("do", "rd a/tokens (\"token\")\ndo"));
        logged(story, 1_100, CO2, story.ppm(1_000, 600));
        logged(story, 5_100, CO2, story.ppm(5_000, 1500));
        story.txn(90_000).key("first").get(Story.TOKENS, story.fresh(TOKEN)).commit();
        story.breaks(NO_SILENT_MISS, "no attempt");
    }
}
