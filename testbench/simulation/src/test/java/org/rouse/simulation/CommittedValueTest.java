package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.scenario.Fault.Action;

/** A command that was left out counts from its commit, for reads, for rules and for stages. */
class CommittedValueTest {
    /** A returning fan stays behind for as long as the lamp is on. */
    private static final String KEEPS_THE_FAN_BEHIND =
            "never dark; b1/fan (\"speed\", < 10); b1/lamp (\"on\", 1); end\n";

    private final EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "hold | rd b1/fan (\"speed\", > 30)",
                "put  | rd b1/fan (\"speed\", > 30)",
                "put  | rd b1/fan (\"speed\", > 30) under holds",
                "hold | none b1/fan (\"speed\", < 30)",
                "put  | rd b1/fan (\"speed\", ?speed); put b1/notes (?speed)"
            })
    void aReadIsNotMetByAValueThatALeftOutCommandHasReplaced(String verb, String read) {
        leaveTheFanBehind(verb, "");

        Decision reader = site.submit("b1", NORMAL, read + "; put b1/damper (\"open\", 100)")
                .getDecision();

        assertThat(reader.getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(site.moves("b1/damper")).isEmpty();
    }

    @Test
    void aReadThatBothValuesMeetCommits() {
        leaveTheFanBehind("hold", "");

        site.commit("rd b1/fan (\"speed\", < 90); put b1/damper (\"open\", 100)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hold", "put"})
    void aRuleDoesNotMatchOnSuchAValue(String verb) {
        leaveTheFanBehind(
                verb,
                "rule open; when; get b1/notes (1); rd b1/fan (\"speed\", > 30); do; put b1/damper (\"open\", 100); end\n");

        site.commit("put b1/notes (1)");
        site.pass(60);

        assertThat(site.moves("b1/damper")).isEmpty();
        assertThat(site.alarms("b1", "blocked")).isEmpty();
    }

    @Test
    void aWaitingStageDoesNotPassALeftOutHold() {
        site.apply(IfAbleTest.POINTS, KEEPS_THE_FAN_BEHIND, Map.of());
        site.commit("put b1/fan (\"speed\", 20); then; put b1/lamp (\"on\", 1)");
        site.pass(2);
        site.commitBehindTheBackOf(
                "b1/door",
                Action.JAM,
                "b1/lamp",
                "k",
                "put b1/door (\"pulse\", 0); put b1/lamp (\"on\", 1); then; put b1/fan (\"speed\", 80); put b1/damper (\"open\", 100)");
        site.device("b1/fan", Action.FAULT, true);
        site.pass(5);
        assertThat(site.submit("b1", SAFETY, "hold b1/fan (\"speed\", 0) if able")
                        .getDecision()
                        .getOutcome())
                .isEqualTo(Outcome.COMMITTED);

        site.device("b1/fan", Action.FAULT, false);
        site.device("b1/door", Action.JAM, false);
        site.pass(60);

        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 20)");
        assertThat(site.moves("b1/damper")).isEmpty();
    }

    /** It runs at 80, is back, and is owed 0. */
    private void leaveTheFanBehind(String verb, String rules) {
        site.apply(IfAbleTest.POINTS, KEEPS_THE_FAN_BEHIND + rules, Map.of());
        site.commit("put b1/fan (\"speed\", 80); then; put b1/lamp (\"on\", 1)");
        site.pass(2);
        site.device("b1/fan", Action.FAULT, true);
        site.pass(5);
        site.commit(verb + " b1/fan (\"speed\", 0) if able");
        site.device("b1/fan", Action.FAULT, false);
        site.pass(10);
        assertThat(site.alarms("b1", "left-out")).hasSize(1);
    }
}
