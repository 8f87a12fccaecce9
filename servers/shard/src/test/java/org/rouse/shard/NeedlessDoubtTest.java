package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;

/** A second match may be a repeat for just as long as the other alternative has not been heard since the first one ended. */
class NeedlessDoubtTest {
    private static final String NEAR = "a/temp-0";
    private static final String FAR = "b/temp-0";

    private final TestCampus campus = new TestCampus(0, 2);
    private String rule = "";
    private String other = "";

    @ParameterizedTest
    @ValueSource(strings = {NEAR, FAR})
    void aSensorThatHasAnsweredIsNotBlamedAfterAnEdit(String sensor) {
        endAMatchUnheardBy(sensor);
        answer();
        campus.install(rule);

        assertThat(unheardAtTheNextMatch()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {NEAR, FAR})
    void norByTheNextLeader(String sensor) {
        endAMatchUnheardBy(sensor);
        answer();
        campus.log("a").electAFollower();

        assertThat(unheardAtTheNextMatch()).isEmpty();
    }

    @Test
    void norAfterAnEditIfItAnsweredWhenTheRuleHadGivenUp() {
        endAMatchUnheardBy(NEAR);
        campus.pass(20_000);
        answer();
        campus.install(rule);

        assertThat(unheardAtTheNextMatch()).isEmpty();
    }

    @Test
    void aSensorThatReturnsFromALongPowerCutIsAskedAgain() {
        endAMatchUnheardBy(NEAR);
        campus.pass(20_000);
        gatewayOfTheOther().boot(NEAR, 0);
        gatewayOfTheOther().sample(NEAR, 0);
        gatewayOfTheOther().answersEveryProbe = true;
        gatewayOfTheOther().answerAllAtOnce();
        campus.pass(6_000);

        assertThat(unheardAtTheNextMatch()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {NEAR, FAR})
    void aSensorThatHasNotAnsweredIsBlamedAfterAnEditAndAFailover(String sensor) {
        endAMatchUnheardBy(sensor);
        campus.install(rule);
        campus.pass(500);
        campus.log("a").electAFollower();

        assertThat(unheardAtTheNextMatch()).containsExactly(sensor);
    }

    @Test
    void aWordInTheMiddleOfABacklogIsNoAnswerThoughAnEditComesBetween() {
        endAMatchUnheardBy(NEAR);
        gatewayOfTheOther().lateSample(NEAR, 0, 2_000);
        campus.pass(10);
        campus.install(rule);
        campus.pass(10);
        answer();

        assertThat(unheardAtTheNextMatch()).containsExactly(NEAR);
    }

    @Test
    void aWordDoesNotPassWithItsNameToAnotherUnit() {
        beginAMatchBeside(NEAR);
        answer();
        campus.installWithNamesExchanged(NEAR, "a/temp-1", rule);
        campus.pass(100);
        campus.gateway("a").lateSample("a/co2", 0, 3_000);
        campus.pass(3_000);

        assertThat(unheardAtTheNextMatch()).containsExactly(NEAR);
    }

    @Test
    void aSensorThatAnswersDuringASlowVoteIsNotBlamed() {
        beginASlowVote();
        answer();

        assertThat(unheardOnceTheFanVotes()).isEmpty();
    }

    @Test
    void aSensorThatStaysSilentThroughASlowVoteIsBlamed() {
        beginASlowVote();
        campus.pass(1_000);

        assertThat(unheardOnceTheFanVotes()).containsExactly(NEAR);
    }

    @Test
    void soIsOneThatTellsOfAPowerCutMeanwhile() {
        beginASlowVote();
        gatewayOfTheOther().boot(NEAR, 0);
        gatewayOfTheOther().sample(NEAR, 0);
        campus.pass(1_500);
        answer();

        assertThat(unheardOnceTheFanVotes()).containsExactly(NEAR);
    }

    private void endAMatchUnheardBy(String sensor) {
        beginAMatchBeside(sensor);
        campus.gateway("a").sample("a/co2", 0);
        campus.pass(500);
    }

    private void beginAMatchBeside(String sensor) {
        other = sensor;
        rule = "rule r; when; rd a/co2 (\"v\", 1); or " + sensor + " (\"v\", 1); do; put a/fan (\"v\", 1); end";
        campus.install(rule);
        campus.pass(2_000);
        gatewayOfTheOther().sample(sensor, 0);
        gatewayOfTheOther().mute.add(sensor);
        campus.pass(3_000);
        campus.gateway("a").sample("a/co2", 1);
        campus.pass(3_000);
    }

    /** One word, after which it sleeps again. */
    private void answer() {
        gatewayOfTheOther()
                .send(other, GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
        campus.pass(1_500);
    }

    private void beginASlowVote() {
        endAMatchUnheardBy(NEAR);
        campus.pass(2_000);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 1);
        campus.pass(500);
    }

    private List<String> unheardOnceTheFanVotes() {
        assertThat(campus.outcomes("r")).containsExactly(Outcome.COMMITTED);
        campus.gateway("a").mute.remove("a/fan");
        return unheardByTheSecondCommit();
    }

    private List<String> unheardAtTheNextMatch() {
        campus.pass(2_000);
        campus.gateway("a").sample("a/co2", 1);
        return unheardByTheSecondCommit();
    }

    private List<String> unheardByTheSecondCommit() {
        campus.pass(1_000);
        assertThat(campus.outcomes("r")).containsExactly(Outcome.COMMITTED, Outcome.COMMITTED);
        return campus.decisions.get(campus.decisions.size() - 1).getUnheardList();
    }

    private TestGateway gatewayOfTheOther() {
        return campus.gateway(other.substring(0, 1));
    }
}
