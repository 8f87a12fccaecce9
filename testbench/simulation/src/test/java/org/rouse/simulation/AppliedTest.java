package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Fault.Action;

/** A part shows as applied only if its device has acted on it. */
class AppliedTest {
    private static final String LAMP = "b1/lamp,on,actuator,number,,0,\n";
    private static final String FAN = "b1/fan,speed,actuator,number,,0,\n";
    private static final String BOTH = "put b1/lamp (\"on\", 1); put b1/fan (\"speed\", 80)";

    @Test
    void aPartInASnapshotIsPendingUntilItsDeviceHasActed() {
        EditedCampus site = new EditedCampus(LAMP + FAN, "");
        site.commitBehindTheBackOf("b1/fan", Action.WIPE, "b1/lamp", "k", BOTH);
        site.device("b1/fan", Action.WIPE, false);
        // Its count of joined devices drops as the shard logs the join, before the snapshot leaves.
        while (joined(site) == 2) {
            site.clock.advance(100);
        }
        site.device("b1/fan", Action.KILL, true);
        site.pass(30);
        assertThat(site.moves("b1/fan")).isEmpty();
        assertThat(site.parts("k")).contains("b1/fan OVERDUE");

        site.device("b1/fan", Action.KILL, false);
        site.pass(30);
        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 80)");
        assertThat(site.parts("k")).contains("b1/fan APPLIED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"put b1/bolt (\"throw\", 1)", "put b2/bolt (\"throw\", 1)", "hold b1/bolt (\"mode\", 1) for 30s"
            })
    void aCommandThatAWipeLosesIsDroppedAndLaterStagesWaitForAPerson(String line) {
        String bolt = line.substring(line.indexOf(' ') + 1, line.indexOf(" ("));
        String building = bolt.substring(0, 2);
        EditedCampus site = new EditedCampus(
                LAMP + bolt + ",throw,actuator,number,,0,yes\n" + bolt + ",mode,actuator,number,,0,\n", "");
        site.commitBehindTheBackOf(
                bolt, Action.WIPE, "b1/lamp", "k", "put b1/lamp (\"on\", 1); " + line + "; then; put b1/notes (1)");
        site.device(bolt, Action.WIPE, false);
        site.pass(60);
        assertThat(site.lines(DeviceLine.Event.RESTORE)
                        .filter(join -> join.device().equals(bolt)))
                .hasSize(2);
        assertThat(site.moves(bolt)).isEmpty();
        assertThat(site.parts("k")).contains(bolt + " DROPPED");
        assertThat(site.tuples("b1/notes")).isEmpty();

        Alarm alarm = site.alarms(building, "dropped").get(0);
        site.ask(
                building,
                ShardRequest.newBuilder()
                        .setAcknowledge(Acknowledge.newBuilder().setAlarm(alarm.getId())));
        site.pass(5);
        assertThat(site.tuples("b1/notes")).containsExactly("(1)");
        assertThat(site.parts("k")).contains(bolt + " DROPPED");
    }

    @Test
    void aDeviceWithAPendingPartLeavesOnlyIfThatIsAbandoned() {
        EditedCampus site = new EditedCampus(LAMP + FAN, "");
        site.commitBehindTheBackOf("b1/fan", Action.KILL, "b1/lamp", "k", BOTH);
        assertThatThrownBy(() -> site.apply(LAMP, "", Map.of()))
                .hasMessageContaining("b1/fan has yet to apply its part");

        site.await(site.apply(EditedCampus.files(LAMP, "", Map.of()), true));
        assertThat(site.parts("k")).containsExactly("b1/lamp APPLIED", "b1/fan DROPPED");
        assertThat(site.alarms("b1", "dropped")).hasSize(1);
        Inspect.Builder timeline = Inspect.newBuilder()
                .setView(Inspect.View.TIMELINE)
                .setSearch(Protos.text(site.lookUp("k").getDecision().getTxn()));
        assertThat(site.ask("b1", ShardRequest.newBuilder().setInspect(timeline))
                        .getInspection()
                        .getTimelines(0)
                        .getDroppedList())
                .containsExactly("b1/fan");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1", "b2"})
    void aPendingPartStaysPendingThroughARename(String building) {
        String fan = building + "/fan";
        EditedCampus site = new EditedCampus(LAMP + FAN.replace("b1/fan", fan), "");
        site.commitBehindTheBackOf(fan, Action.KILL, "b1/lamp", "k", BOTH.replace("b1/fan", fan));
        site.apply(LAMP + FAN.replace("b1/fan", building + "/blower"), "", Map.of(building + "/blower", fan));
        site.pass(3);
        assertThat(site.parts("k")).contains(fan + " PENDING");

        site.device(fan, Action.KILL, false);
        site.pass(30);
        assertThat(site.parts("k")).contains(fan + " APPLIED");
    }

    @Test
    void aWaitingCommandThatGivesWayShowsAsSuperseded() {
        EditedCampus site = new EditedCampus(LAMP + FAN, "");
        site.commitBehindTheBackOf("b1/lamp", Action.KILL, "b1/fan", "k", BOTH.replace(";", "; then;"));
        site.pass(30);
        site.commit("put b1/fan (\"speed\", 5)");

        assertThat(site.moves("b1/fan")).containsExactly("(\"speed\", 5)");
        assertThat(site.parts("k")).contains("b1/fan SUPERSEDED");
    }

    private static long joined(EditedCampus site) {
        var status = site.campus.request(
                "b1", ShardRequest.newBuilder().setStatus(true).build());
        while (!status.isDone()) {
            site.clock.advance(100);
        }
        return status.join().getStatus().getJoined();
    }
}
