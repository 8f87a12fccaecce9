package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.simulation.wired.PlantHistory.Awaited;
import org.rouse.simulation.wired.PlantHistory.Command;
import org.rouse.simulation.wired.PlantHistory.Move;
import org.rouse.simulation.wired.PlantHistory.Part;
import org.rouse.simulation.wired.PlantHistory.PointName;
import org.rouse.simulation.wired.PlantHistory.Trouble;
import org.rouse.simulation.wired.PlantHistory.Trouble.Kind;
import org.rouse.simulation.wired.PlantHistory.Verb;

/** Made-up histories of one fan. Each begins with 20 put at 1 s, written and applied, and ends at 100 s. */
class PlantJudgeTest {
    private static final String FAN = "fan";
    private static final PointName SPEED = new PointName(FAN, "speed");

    private final PlantHistory history = new PlantHistory();

    @BeforeEach
    void begin() {
        history.outputs.add(new PlantHistory.Output(SPEED, 0, 0.1, 0));
        history.endUs = us(100);
        applied(put(1, 20), 1.2);
        written(1.1, 20);
    }

    @Test
    void aCommitThatIsWrittenRoundedAndAppliedIsLegal() {
        applied(put(10, 42.5), 10.2);
        history.moves.add(new Move(SPEED, us(10.1), 42.4, new PlantHistory.Write(us(10.1), 42.5)));
        show(50, "ok", 42.4);

        assertThat(broken()).isEmpty();
    }

    @Test
    void aWriteBeforeItsCommitIsIllegal() {
        applied(put(10, 80), 10.2);
        written(9.9, 80);

        assertThat(broken()).contains("only-committed");
    }

    @Test
    void anOldValueThatIsWrittenAfterANewerWasAppliedIsIllegal() {
        applied(put(10, 80), 10.2);
        written(10.1, 80);
        written(10.3, 20);
        written(10.4, 80);

        assertThat(broken()).contains("only-committed");
    }

    @Test
    void aPartThatIsShownAppliedBeforeItsWriteIsIllegal() {
        applied(put(10, 80), 10.2);
        written(10.21, 80);

        assertThat(broken()).contains("applied-means-taken");
    }

    @Test
    void aCommitThatIsNeverWrittenIsIllegal() {
        put(10, 80);

        assertThat(broken()).containsExactly("settles", "every-part-ends");
    }

    @Test
    void aWriteThatWaitsForAnOutageIsLegalUntilTheBoundAfterIt() {
        trouble(Kind.OUTAGE, 10, 40);
        applied(put(10, 80), 50.1);
        written(50, 80);
        assertThat(broken()).isEmpty();

        history.troubles.clear();
        trouble(Kind.OUTAGE, 10, 38);
        assertThat(broken()).containsExactly("settles");
    }

    @Test
    void aPutUnderAHoldMovesNothingUntilTheHoldEnds() {
        holdStands(10, 80, 5);
        applied(put(11, 40), 11.1);
        written(15.2, 40);

        assertThat(broken()).isEmpty();
    }

    @Test
    void aLowerHoldThatIsWrittenOverAHigherIsIllegal() {
        holdStands(10, 80, 0);
        applied(command(11, Verb.HOLD, 40, 0, 0), 11.2);
        written(11.1, 40);

        assertThat(broken()).contains("only-committed", "settles");
    }

    @Test
    void aHoldThatEndsEarlyIsIllegalUnlessTheGatewayLostItsFiles() {
        holdStands(10, 80, 5);
        written(14, 20);
        assertThat(broken()).contains("only-committed");

        trouble(Kind.WIPE, 12, 13);
        assertThat(broken()).isEmpty();
    }

    @Test
    void aHungDiskExcusesALateCommitButNotTheLateEndOfAHold() {
        trouble(Kind.HUNG_DISK, 12, 30);
        holdStands(10, 80, 5);
        written(30.1, 20);
        trouble(Kind.OUTAGE, 12, 12.5);
        assertThat(broken()).containsExactly("settles");

        history.troubles.add(new Trouble(Kind.OUTAGE, null, us(12), us(12.5)));
        assertThat(broken()).as("after a restart of the gateway").isEmpty();
    }

    @Test
    void twoHangsOfTheDiskThatOverlapExcuseWhatOneWould() {
        trouble(Kind.HUNG_DISK, 12, 20);
        trouble(Kind.HUNG_DISK, 19, 50);
        history.troubles.add(new Trouble(Kind.OUTAGE, null, us(12), us(12.5)));
        holdStands(10, 80, 5);
        written(50.1, 20);

        assertThat(broken()).as("the findings after two hangs").isEmpty();
    }

    @Test
    void aHangThatBeginsAfterTheGatewayHasHadItsDiskExcusesNoLateEndOfAHold() {
        trouble(Kind.HUNG_DISK, 12, 20);
        trouble(Kind.HUNG_DISK, 25, 50);
        history.troubles.add(new Trouble(Kind.OUTAGE, null, us(12), us(12.5)));
        holdStands(10, 80, 5);
        written(50.1, 20);

        assertThat(broken()).containsExactly("settles");
    }

    @Test
    void aTimedHoldThatNeverStoodIsLegalOnlyAsDropped() {
        Part part = command(10, Verb.HOLD, 80, 1, 2);
        applied(part, 13);
        assertThat(broken()).contains("applied-means-taken");

        history.dropped.add(part);
        trouble(Kind.OUTAGE, 10, 13);
        assertThat(broken()).isEmpty();
    }

    @Test
    void aWriteOverAPersonIsLegalOnlyAfterAHandBack() {
        personSets(10, 55);
        written(20, 20);
        assertThat(broken()).containsExactly("override-is-left-alone");

        history.handBacks.add(new PlantHistory.HandBack(FAN, us(19.9)));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aPersonsChangeThatNobodyIsShownIsIllegal() {
        personSets(10, 55);
        show(40, "ok", 20);

        assertThat(broken()).containsExactly("settles", "shown-as-it-stands");
    }

    @Test
    void anOverrideThatOutlastsTheRunIsIllegal() {
        personSets(10, 55);
        for (int second = 11; second <= 100; second++) {
            show(second, "override", 55);
        }

        assertThat(broken()).containsExactly("hand-back");
    }

    @Test
    void anOverrideAfterASignalledRestartIsIllegal() {
        trouble(Kind.SIGNALLED_RESTART, 30, 32);
        show(33, "override", 20);

        assertThat(broken()).containsExactly("no-false-override");
    }

    @Test
    void aValueThatIsWrittenAgainAndAgainIsIllegal() {
        List.of(20, 21, 22).forEach(second -> written(second, 20));

        assertThat(broken()).containsExactly("written-once");
    }

    @Test
    void anotherUnitsReadingIsIllegal() {
        history.sensed.put(new PointName(FAN, "load"), Set.of(1.0, 2.0));
        history.showings.add(new PlantHistory.Showing(FAN, us(30), "ok", Map.of("load", 2.0), Map.of()));
        assertThat(broken()).isEmpty();

        history.showings.add(new PlantHistory.Showing(FAN, us(31), "ok", Map.of("load", 12.0), Map.of()));
        assertThat(broken()).containsExactly("own-readings");
    }

    @Test
    void aDriveThatIsUnreachableForItsNeighboursFaultIsIllegal() {
        history.troubles.add(new Trouble(Kind.OUTAGE, "neighbour", 0, us(100)));
        history.unreached.add(new PlantHistory.Unreached(FAN, "clear", us(30), us(35), Awaited.VOTE));

        assertThat(broken()).containsExactly("sound-is-served");
    }

    @ParameterizedTest
    @CsvSource({
        "fan, clear, 30, VOTE, clear, 39.9, BREAKER, true",
        "fan, clear, 30, VOTE, clear, 40.1, BREAKER, false",
        "fan, clear, 30, VOTE, clear, 39.9, VOTE, false",
        "fan, clear, 30, VOTE, clear, 39.9, OTHER, false",
        "fan, clear, 30, BREAKER, clear, 39.9, BREAKER, false",
        "fan, clear, 38, VOTE, clear, 44, BREAKER, false",
        "fan, smoke, 30, VOTE, clear, 39.9, BREAKER, false",
        "pump, clear, 30, VOTE, clear, 39.9, BREAKER, false",
        "fan, '', 30, VOTE, '', 39.9, BREAKER, false"
    })
    void aBreakerMayBlameADriveOnlyForTenSecondsAfterItsRuleMissedAVoteForAReason(
            String firstDevice,
            String firstRule,
            double firstAt,
            Awaited first,
            String rule,
            double at,
            Awaited awaited,
            boolean isLegal) {
        trouble(Kind.OUTAGE, 10, 18);
        history.unreached.add(new PlantHistory.Unreached(firstDevice, firstRule, us(firstAt - 5), us(firstAt), first));
        history.unreached.add(new PlantHistory.Unreached(FAN, rule, us(at - 5), us(at), awaited));

        assertThat(broken()).isEqualTo(isLegal ? List.of() : List.of("sound-is-served"));
    }

    @Test
    void aDeviceMayShowUnreachableForTwentySecondsAfterItsCellHasReturned() {
        trouble(Kind.OUTAGE, 10, 30);
        show(49, "unreachable", 20);
        assertThat(broken()).isEmpty();

        show(51, "unreachable", 20);
        assertThat(broken()).containsExactly("sound-is-served");
    }

    @Test
    void aStartThatIsMadeAgainAfterItsGatewayDiedAtItIsIllegalBeforeAHandBack() {
        applied(put(5, 0), 5.2);
        written(5.1, 0);
        applied(put(10, 80), 15.2);
        written(10.1, 80);
        history.unsavedStarts.add(history.moves.get(2));
        history.moves.add(new Move(SPEED, us(10.2), 0, null));
        trouble(Kind.INTERFERENCE, 10.1, 14);
        written(15.1, 80);
        assertThat(broken()).containsExactly("started-once");

        history.handBacks.add(new PlantHistory.HandBack(FAN, us(15)));
        assertThat(broken()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 10.1, true, true", "0, 10.1, false, false", "0, 8, true, false", "40, 10.1, true, false"})
    void aDeathExcusesAnOverrideOnlyAtTheStartOfAnOutputThatWaits(
            double before, double diedAt, boolean waits, boolean isLegal) {
        applied(put(5, before), 5.2);
        written(5.1, before);
        applied(put(10, 80), 15.2);
        written(15.1, 80);
        trouble(Kind.OUTAGE, diedAt, 12);
        history.deathsUs.add(us(diedAt));
        if (waits) {
            history.waiting.put(SPEED, true);
        }
        show(14, "override", before);

        assertThat(broken()).isEqualTo(isLegal ? List.of() : List.of("no-false-override"));
    }

    private List<String> broken() {
        return PlantJudge.findings(history).stream()
                .map(finding -> finding.substring(0, finding.indexOf(':')))
                .distinct()
                .toList();
    }

    private Part put(double second, double value) {
        return command(second, Verb.PUT, value, 1, 0);
    }

    private void holdStands(double second, double value, double lastsSeconds) {
        applied(command(second, Verb.HOLD, value, 1, lastsSeconds), second + 0.2);
        written(second + 0.1, value);
    }

    private Part command(double second, Verb verb, double value, int rank, double lastsSeconds) {
        Command command = new Command("t" + second, SPEED, verb, value, rank, "client", us(lastsSeconds), us(second));
        history.commands.add(command);
        return command.part();
    }

    private void applied(Part part, double second) {
        history.appliedUs.put(part, us(second));
    }

    private void written(double second, double value) {
        history.moves.add(new Move(SPEED, us(second), value, new PlantHistory.Write(us(second), value)));
    }

    private void personSets(double second, double value) {
        trouble(Kind.INTERFERENCE, second, second);
        history.moves.add(new Move(SPEED, us(second), value, null));
        history.takeovers.add(new PlantHistory.Takeover(FAN, "speed", us(second), us(second + 1)));
    }

    private void trouble(Kind kind, double fromSecond, double toSecond) {
        history.troubles.add(new Trouble(kind, FAN, us(fromSecond), us(toSecond)));
    }

    private void show(double second, String health, double standing) {
        history.showings.add(new PlantHistory.Showing(FAN, us(second), health, Map.of(), Map.of("speed", standing)));
    }

    private static long us(double seconds) {
        return Math.round(seconds * 1e6);
    }
}
