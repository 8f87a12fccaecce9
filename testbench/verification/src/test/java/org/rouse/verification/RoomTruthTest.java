package org.rouse.verification;

import static org.rouse.verification.WardRecord.BOTH;
import static org.rouse.verification.WardRecord.EITHER;
import static org.rouse.verification.WardRecord.ONE;
import static org.rouse.verification.WardRecord.TWO;
import static org.rouse.verification.checks.Check.HONEST_DOUBT;
import static org.rouse.verification.checks.Check.MATCH_TIMING;
import static org.rouse.verification.checks.Check.NO_FALSE_MISS;
import static org.rouse.verification.checks.Check.NO_SILENT_MISS;
import static org.rouse.verification.checks.Check.ONCE_A_MATCH;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.RecordLine;
import org.rouse.site.SiteFiles;

/** Legal and illegal records of histories with faults, for the checks that judge a rule by its room. */
class RoomTruthTest {
    @Test
    void aSecondCommitForAMatchThatAJammedDetectorCarriedMustSayThatItMayBeARepeat() {
        lateHandover("priority safety; ").commits(60.1, ONE).alarm("repeat").breaks(ONCE_A_MATCH, "twice");
        lateHandover("priority safety; ").mayRepeat(60.1, ONE, TWO).isLegal();
    }

    @Test
    void belowSafetyTooARepeatMustSaySoThoughItsAlarmFollows() {
        lateHandover("").commits(60.1, ONE).alarm("repeat").breaks(ONCE_A_MATCH, "twice");
        lateHandover("").mayRepeat(60.1, ONE, TWO).isLegal();
        handover(-3).commits(31, TWO).alarm("repeat").breaks(ONCE_A_MATCH, "twice");
    }

    @Test
    void aSafetyRuleMayDoubtABreakOnlyUntilItsAlternativesHaveHadTimeToAnswer() {
        WardRecord quick = new WardRecord("priority safety; when; " + EITHER)
                .shows(10, ONE, 1)
                .commits(10.1, ONE);
        quick.shows(30, ONE, 0).shows(30.2, ONE, 1).mayRepeat(30.3, ONE, TWO).isLegal();
        quick.shows(50, ONE, 0).shows(60, ONE, 1).mayRepeat(60.1, ONE, TWO).breaks(HONEST_DOUBT, "nothing kept it");
    }

    @Test
    void doubtEndsWhenTheJammedDetectorReports() {
        breakFilledUnheard(61, 30.2).mayRepeat(30.3, ONE, ONE, TWO).isLegal();
        breakFilledUnheard(25, 30.2).mayRepeat(30.3, ONE, ONE, TWO).breaks(HONEST_DOUBT, "names a/one");
    }

    @Test
    void doubtHasATimeLimit() {
        breakFilledUnheard(61, 30.2).mayRepeat(30.3, ONE, ONE, TWO).isLegal();
        breakFilledUnheard(61, 40).mayRepeat(40.1, ONE, ONE, TWO).breaks(HONEST_DOUBT, "names a/one");
    }

    private static WardRecord breakFilledUnheard(double heardS, double againS) {
        return new WardRecord("priority safety; when; " + EITHER)
                .shows(10, ONE, 1)
                .commits(10.1, ONE)
                .jam(15, heardS - 1, TWO)
                .shows(20, TWO, 1, heardS)
                .shows(30, ONE, 0)
                .shows(againS, ONE, 1);
    }

    @Test
    void anotherRuleMayDoubtABreakOnlyUntilItsAlternativesHaveHadAWindow() {
        WardRecord quick = new WardRecord("when; " + EITHER).shows(10, ONE, 1).commits(10.1, ONE);
        quick.shows(30, ONE, 0).shows(34, ONE, 1).mayRepeat(34.1, ONE, TWO).isLegal();
        quick.shows(50, ONE, 0).shows(60, ONE, 1).mayRepeat(60.1, ONE, TWO).breaks(HONEST_DOUBT, "nothing kept it");
    }

    @Test
    void onlyASafetyRuleMayFirePastACarrierThatIsMerelySilent() {
        silentCarrier("priority safety; ").mayRepeat(41, TWO, ONE).isLegal();
        silentCarrier("").mayRepeat(41, TWO, ONE).breaks(ONCE_A_MATCH, "twice");
        silentCarrier("").mayHaveMissed(55, ONE).isLegal();
    }

    @Test
    void aBreakTooShortForTwoClocksToTellMayBeOneMatchOrTwo() {
        handover(0.3).isLegal().commits(30.4, TWO).isLegal();
        handover(3).breaks(NO_SILENT_MISS, "no attempt").commits(33.1, TWO).isLegal();
        handover(-3).isLegal().commits(31, TWO).breaks(ONCE_A_MATCH, "twice");
    }

    @Test
    void aFireAfterADetectorDiedShowingSmokeNeedsACommitOrARecord() {
        deadDetector("")
                .breaks(NO_SILENT_MISS, "no attempt")
                .mayHaveMissed(115, ONE)
                .isLegal();
        deadDetector("priority safety; ").mayRepeat(101, TWO, ONE).isLegal();
    }

    @Test
    void aMatchThatNoSensorHadPowerToSeeIsOwedNothing() {
        new WardRecord("when; " + EITHER)
                .dies(5, ONE)
                .unseen(10, ONE, 1)
                .unseen(30, ONE, 0)
                .isLegal();
    }

    @Test
    void twoMatchesInOneOutageOfAllCoordinatorsNeedARecordEach() {
        WardRecord ward = new WardRecord("when; " + BOTH).shows(5, ONE, 1);
        for (int number = 1; number <= 3; number++) {
            ward.story.fault(8_000, 60_000, "kill", Target.COORDINATOR, "coordinator-" + number);
        }
        ward.shows(10, TWO, 1, 61).shows(20, TWO, 0, 61).shows(30, TWO, 1, 61).shows(40, TWO, 0, 61);
        ward.missed(61.1).breaks(NO_SILENT_MISS, "no attempt").missed(61.1).isLegal();
        ward.missed(61.2).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void readingsThatOnlyArrivedTogetherAreNoMissedMatch() {
        WardRecord ward = new WardRecord("when; " + BOTH).jam(8, 50, ONE).jam(8, 50, TWO);
        ward.shows(10, ONE, 1, 51).shows(20, ONE, 0, 53).shows(25, TWO, 1, 52).shows(35, TWO, 0, 52);
        ward.isLegal().missed(52.1).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aMatchShorterThanItsTimerIsNotMissed() {
        WardRecord ward =
                new WardRecord("when for 12s; " + BOTH).shows(5, ONE, 1).jam(8, 50, TWO);
        ward.shows(10, TWO, 1, 51).shows(18, TWO, 0, 51).isLegal().missed(51.1).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aRecordThatALaterCommitTakesBackIsFalse() {
        WardRecord ward = new WardRecord("when; " + EITHER).jam(5, 60, ONE).jam(5, 62, TWO);
        ward.shows(10, ONE, 1, 61).shows(50, ONE, 0, 61).shows(40, TWO, 1, 63);
        ward.commits(63.1, TWO).shows(100, TWO, 0).isLegal().missed(61.1).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aMatchThatCommittedIsNotMissedAtItsEnd() {
        handover(-3).isLegal().missed(60.1).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aMatchThatStillLastsIsNotMissedYet() {
        WardRecord ward = new WardRecord("when; " + BOTH)
                .shows(5, ONE, 1)
                .shows(10, TWO, 1)
                .shows(50, TWO, 0);
        ward.missed(30).breaks(NO_FALSE_MISS, "no match");
    }

    @Test
    void aTimerThatAJammedDetectorOnlySeemedToCarryIsEarly() {
        WardRecord ward = new WardRecord("when for 60s; " + EITHER).jam(18, 90, ONE);
        ward.shows(10, ONE, 1).shows(20, ONE, 0, 91).shows(30, TWO, 1);
        ward.commits(70.1, TWO).breaks(MATCH_TIMING, "in the room for only 40100 ms");
    }

    @Test
    void alternativesThatTakeTurnsCarryATimer() {
        WardRecord ward = new WardRecord("when for 60s; " + EITHER);
        ward.shows(10, ONE, 1)
                .shows(30, TWO, 1)
                .shows(40, ONE, 0)
                .commits(70.1, TWO)
                .isLegal();
    }

    @Test
    void aDoubtMustNameADeviceOfTheRuleThatReallyWasUnheard() {
        silentCarrier("").mayHaveMissed(55, TWO).breaks(HONEST_DOUBT, "nothing kept it from being heard");
        silentCarrier("").mayHaveMissed(55, Story.FAN).breaks(HONEST_DOUBT, "does not read");
        silentCarrier("").mayHaveMissed(55).breaks(HONEST_DOUBT, "names nobody");
    }

    @Test
    void aSilenceThatWasOverLongBeforeExcusesNoDoubt() {
        WardRecord ward = new WardRecord("when; " + BOTH)
                .jam(5, 10, ONE)
                .shows(100, TWO, 1)
                .shows(110, TWO, 0);
        ward.mayHaveMissed(125, ONE).breaks(HONEST_DOUBT, "nothing kept it from being heard");
    }

    @Test
    void eventsThatWereLostInAPauseExcuseNoDoubtLongAfterIt() {
        WardRecord ward = new WardRecord("when; " + BOTH).shows(100, TWO, 1).shows(110, TWO, 0);
        String text = "it reported in a pause that it had lost events";
        ward.story.line(new RecordLine.Acknowledged(Story.us(20_000), "a", 1, "overflow", ONE, text, 1));
        ward.mayHaveMissed(125, ONE).breaks(HONEST_DOUBT, "nothing kept it from being heard");
    }

    @Test
    void anOverflowExcusesADoubtOnlyNearTheSampleThatWasLost() {
        for (int lostS : List.of(20, 105)) {
            WardRecord ward = new WardRecord("when; " + BOTH).shows(100, TWO, 1).shows(110, TWO, 0);
            ward.story.sample(lostS * 1000, ONE, Story.tuple("v", 1));
            ward.story.line(new RecordLine.Acknowledged(0, "a", 1, "overflow", ONE, "it ran out of room", 1));
            ward.shows(lostS + 1, ONE, 0).mayHaveMissed(125, ONE);
            if (lostS == 105) {
                ward.story.passes(HONEST_DOUBT);
            } else {
                ward.breaks(HONEST_DOUBT, "nothing kept it from being heard");
            }
        }
    }

    @Test
    void aLossyPathOrNoReceiverExcusesADoubtOnlyNearARealSilence() {
        String rule = "rule r; when; rd a/lab/co2 (\"ppm\", > 1000); do; put a/lab/fan (\"speed\", 1); end";
        String devices = "device,gateway,wake_period_s,on_demand\na/lab/co2,a/gw,10,no\na/lab/fan,a/gw,10,yes\n";
        String points = "device,point,role,type\na/lab/co2,ppm,sensor,number\na/lab/fan,speed,actuator,number\n";
        Story story = new Story(rule, Map.of(SiteFiles.DEVICES, devices, SiteFiles.POINTS, points));
        story.line(new RecordLine.ShownSample(
                Story.us(1_100), Story.CO2, story.ppm(1_000, 600).id()));
        story.txn(125_000)
                .rule("r")
                .doubt(new Attempt.Doubt(false, true, List.of(Story.CO2)))
                .abort("missed");
        story.line(new RecordLine.Silence(Story.us(10_000), Story.us(20_000), Story.CO2));
        story.breaks(HONEST_DOUBT, "nothing kept it from being heard");
        story.line(new RecordLine.Silence(Story.us(110_000), Story.us(124_000), Story.CO2));
        story.passes(HONEST_DOUBT);
    }

    @Test
    void aTimerOnTheAbsenceOfEventsMayBeDoubtedOnlyJustAfterTheirDeviceFirstJoined() {
        Story story = new Story(
                "rule r; when for 2s; none a/door/reader (\"badge\", _); do; put a/lab/fan (\"speed\", 1); end");
        story.line(DeviceLine.restore(0, Story.READER, 1, List.of()));
        Attempt.Doubt doubt = new Attempt.Doubt(false, true, List.of(Story.READER));
        story.txn(3_000).rule("r").doubt(doubt).abort("missed");
        story.passes(HONEST_DOUBT).txn(60_000).rule("r").doubt(doubt).abort("missed");
        story.breaks(HONEST_DOUBT, "nothing kept it from being heard");
    }

    /** As in soak seed 230. A rule that reads an actuator has no room timeline. */
    @Test
    void aMatchBesideAnOutputMayBeDoubtedOnlyAsItsSensorFirstJoins() {
        Story story = new Story("rule r; when; rd a/lab/fan (\"speed\", < 50); rd a/lab/co2 (\"ppm\", > 1000);"
                + " do; put a/lab/fan (\"speed\", 100); end");
        story.line(DeviceLine.restore(0, Story.CO2, 1, List.of()));
        Attempt.Doubt doubt = new Attempt.Doubt(false, true, List.of(Story.CO2));
        story.txn(30).rule("r").doubt(doubt).abort("missed");
        story.passes(HONEST_DOUBT).txn(2_100).rule("r").doubt(doubt).abort("missed");
        story.breaks(HONEST_DOUBT, "nothing kept it from being heard");
    }

    @Test
    void aTimerMayBeEarlyOnlyByTheRateOfAClock() {
        for (String lines : List.of(EITHER, "rd a/one (\"v\", > 0)")) {
            new WardRecord("when for 10s; " + lines)
                    .shows(10, ONE, 1)
                    .commits(19.85, ONE)
                    .story
                    .passes(MATCH_TIMING);
            new WardRecord("when for 10s; " + lines)
                    .shows(10, ONE, 1)
                    .commits(19.75, ONE)
                    .breaks(MATCH_TIMING, "only 9750 ms");
        }
    }

    @Test
    void aSilentDeviceExcusesNoDoubtThatTheOthersSettle() {
        new WardRecord("when; " + BOTH).jam(5, 90, ONE).mayHaveMissed(50, ONE).breaks(HONEST_DOUBT, "rule one out");
    }

    @Test
    void aFirstCommitCannotBeARepeat() {
        WardRecord ward = new WardRecord("priority safety; when; " + EITHER)
                .jam(5, 90, ONE)
                .shows(10, TWO, 1);
        ward.mayRepeat(10.1, TWO, ONE).breaks(HONEST_DOUBT, "never committed");
    }

    @Test
    void aRepeatAlarmNeedsAMatchThatDidCommitTwice() {
        lateHandover("").mayRepeat(60.1, ONE, TWO).alarm("repeat").isLegal();
        handover(3).commits(33.1, TWO).alarm("repeat").breaks(HONEST_DOUBT, "a match of its own");
    }

    @Test
    void anEditedRuleMayFireAgainForTheMatchThatLasts() {
        WardRecord ward = new WardRecord("when; " + EITHER)
                .shows(10, ONE, 1)
                .commits(10.1, ONE)
                .commits(30.1, ONE);
        ward.breaks(ONCE_A_MATCH, "twice").story.fault(30_000, 30_050, "edit", Target.RULE, "smoke");
        ward.isLegal();
    }

    /** The first detector clears at 50 s and fits again at 60 s. The second has fitted since 40 s, unheard. */
    private static WardRecord lateHandover(String options) {
        WardRecord ward = new WardRecord(options + "when; " + EITHER)
                .jam(30, 85, TWO)
                .shows(10, ONE, 1)
                .commits(10.1, ONE);
        return ward.shows(40, TWO, 1, 86).shows(50, ONE, 0).shows(60, ONE, 1);
    }

    /** The first detector has fired and is jammed, when the second comes to fit at 40 s. */
    private static WardRecord silentCarrier(String options) {
        WardRecord ward =
                new WardRecord(options + "when; " + EITHER).shows(10, ONE, 1).commits(10.1, ONE);
        return ward.jam(20, 90, ONE).shows(40, TWO, 1);
    }

    /** The first detector has fired and clears at 30 s, so long before the second comes to fit. */
    private static WardRecord handover(double gapS) {
        WardRecord ward = new WardRecord("when; " + EITHER).shows(10, ONE, 1).commits(10.1, ONE);
        return ward.shows(30, ONE, 0).shows(30 + gapS, TWO, 1).shows(60, TWO, 0);
    }

    /** The first detector has fired and dies, its fire goes out, and the second sees another at 100 s. */
    private static WardRecord deadDetector(String options) {
        WardRecord ward =
                new WardRecord(options + "when; " + EITHER).shows(10, ONE, 1).commits(10.1, ONE);
        return ward.dies(20, ONE).unseen(30, ONE, 0).shows(100, TWO, 1);
    }
}
