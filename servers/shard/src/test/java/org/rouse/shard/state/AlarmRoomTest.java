package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Names;
import org.rouse.shard.proto.Decided;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** No number of limit alarms takes the room of the others. */
class AlarmRoomTest {
    private static final int LIMIT_ALARMS = 6_000;

    private final RaisedAlarms alarms = new RaisedAlarms();

    AlarmRoomTest() {
        for (int point = 0; point < LIMIT_ALARMS; point++) {
            raise(Excursions.ALARM_KIND, "t:a/probe-" + point, "above");
        }
    }

    @Test
    void safetyHasItsOwnRoomWhichHasAnEnd() {
        for (int room = 0; room < 3_100; room++) {
            Decision.Builder commit = Decision.newBuilder().setRule("smoke");
            commit.addOpsBuilder()
                    .setVerb(Verb.PUT)
                    .setBag(Names.ALARMS)
                    .setEntry(Protos.data(new Entry(1, Tuple.of(Value.of("smoke in " + room)))));
            alarms.raise(
                    Decided.newBuilder()
                            .setDecision(commit)
                            .setUrgency(Urgency.SAFETY)
                            .build(),
                    new Plan(BuildingPlan.getDefaultInstance()),
                    Release.NEWEST_VERSION,
                    new ShardState.Listener() {});
        }

        assertThat(alarms.all().stream()
                        .filter(alarm -> alarm.getText().startsWith("smoke in"))
                        .count())
                .isEqualTo(3_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {RaisedAlarms.BLOCKED, "dropped", RaisedAlarms.ERROR})
    void rousesOwnKindsKeepTheirWords(String kind) {
        raise(kind, "smoke", "first");
        raise(kind, "smoke", "second");

        assertThat(alarms.all().stream().skip(LIMIT_ALARMS).map(Alarm::getText)).containsExactly("first", "second");
    }

    private void raise(String kind, String subject, String text) {
        alarms.raise(
                Alarm.newBuilder()
                        .setKind(kind)
                        .setSubject(subject)
                        .setText(text)
                        .build(),
                Release.NEWEST_VERSION);
    }
}
