package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.COMFORT;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Value;

/** Lesser work fills a device in each way that it can, and {@code safety} still has room. */
class DeviceRoomTest {
    private static final String STOP = "put b1/door ('locked', 0)";

    private final EditedCampus site =
            new EditedCampus("""
            b1/door,locked,actuator,number,,1,
            b1/door,fire,event,number,,,
            b1/fan,v,actuator,number,,0,
            b1/airflow,v,sensor,number,,0,
            """ + lines(5, shift -> "b1/door,s" + shift + ",slot,number,,,"), "");

    @Test
    void slotsLeaveRoomForASafetyCommandAndAnEvent() {
        Decision refusal = fill(40, batch -> lines(8, n -> "put b1/door ('s" + batch % 5 + "', 100000)"));
        assertThat(refusal.getDetail()).contains("no room for a safety command");
        fill(8, n -> "put b1/door ('s4', 100000)");
        site.sample("b1/door", "fire", Value.of(1));
        site.pass(2);

        commit(SAFETY, "get b1/door ('fire', _); put b1/fan ('v', 0); then; " + STOP);

        assertThat(site.moves("b1/door")).endsWith("(\"locked\", 0)");
    }

    @Test
    void aFullSlotRefusesAPutAtOnce() {
        Decision refusal = fill(9, batch -> lines(8, n -> "put b1/door ('s0', 1)"));

        assertThat(refusal.getReason()).isEqualTo(Reason.NOK);
        assertThat(refusal.getDetail()).contains("the slot is full at 64");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "hold"})
    void stagesThatWaitTakeTheRoomOfOne(String verb) {
        for (int count = 0; count < 130; count++) {
            commit(
                    COMFORT,
                    "put b1/notes (1); then when rd b1/airflow ('v', > 5) within 1h; " + verb
                            + " b1/door ('locked', 2)");
        }

        commit(SAFETY, "put b1/fan ('v', 0); then; " + STOP);
        site.pass(5);

        assertThat(site.moves("b1/door")).endsWith("(\"locked\", 0)");
    }

    @Test
    void aDeadDeviceIsOwedAsManyHoldsAsALiveOneTakes() {
        site.device("b1/fan", Action.FAULT, true);
        site.pass(2);
        Decision refusal =
                fill(101, n -> "put b1/notes (" + n + "); hold b1/fan ('v', 50) as client:room-" + n + " if able");
        assertThat(refusal.getDetail()).contains("one more hold");
        assertThat(site.tuples("b1/notes")).hasSize(100);

        commit(SAFETY, "hold b1/fan ('v', 7) if able; " + STOP);
        site.device("b1/fan", Action.FAULT, false);
        site.pass(120);

        assertThat(site.moves("b1/fan")).endsWith("(\"v\", 7)");
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    @KnownBug(name = "full-slot-refuses-a-safety-put", failsWith = "the slot is full")
    void lesserWorkLeavesSafetyRoomInASlot() {
        fill(9, batch -> lines(8, n -> "put b1/door ('s0', 1)"));

        commit(SAFETY, "put b1/door ('s0', 2); " + STOP);
    }

    /** The first of so many {@code comfort} transactions that does not commit. */
    private Decision fill(int most, IntFunction<String> lines) {
        return IntStream.range(0, most)
                .mapToObj(n -> decide(COMFORT, lines.apply(n)))
                .filter(decision -> decision.getOutcome() != Outcome.COMMITTED)
                .findFirst()
                .orElseThrow();
    }

    private void commit(Urgency urgency, String lines) {
        Decision decision = decide(urgency, lines);
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        site.passMs(urgency == SAFETY ? 3_000 : 100);
    }

    private Decision decide(Urgency urgency, String lines) {
        return site.submit("b1", urgency, lines.replace('\'', '"')).getDecision();
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n", "", "\n"));
    }
}
