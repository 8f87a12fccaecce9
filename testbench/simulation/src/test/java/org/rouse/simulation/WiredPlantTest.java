package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.platform.VirtualClock;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.MemoryRecorder;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.DrivePoint.Kind;
import org.rouse.simulation.equipment.DrivePoint.Table;
import org.rouse.simulation.equipment.SimulatedBridge;
import org.rouse.simulation.equipment.SimulatedDrive;
import org.rouse.site.SiteFiles;

/** An air handler on Modbus, with the actuators {@code out-N} and the sensors {@code in-N}, as its operator sees it. */
class WiredPlantTest {
    private static final String AHU = "b/ahu";

    private final VirtualClock clock = new VirtualClock(0);
    private final List<String> writes = new ArrayList<>();
    private int keys;

    @Test
    void aDriveThatLostItsCommandInAPowerCutShowsWhereItStandsAndIsHandedBack() {
        AirHandler ahu = new AirHandler(1, 1);
        ahu.commit("put b/ahu (\"out-0\", 80)");
        ahu.drive.cutPower(true);
        pass(10);
        assertThat(ahu.bag().getHealth()).isEqualTo("silent");
        assertThat(ahu.standing()).isEmpty();
        assertThat(ahu.handBack().getMistake()).contains("does not answer");

        ahu.drive.cutPower(false);
        pass(5);
        assertThat(ahu.tuples()).contains("(\"out-0\", 80)");
        assertThat(ahu.standing()).containsExactly("(\"out-0\", 0)");
        assertThat(ahu.alarms()).singleElement().matches(alarm -> alarm.getText()
                .contains("rouse hand-back b/ahu"));
        assertThat(ahu.drive.value("out-0")).as("an order that was refused").isZero();

        assertThat(ahu.handBack().getExplanation().getFactsList()).containsExactly(AHU);
        pass(2);
        assertThat(ahu.drive.value("out-0")).isEqualTo(80);
        assertThat(ahu.standing()).containsExactly("(\"out-0\", 80)");
        assertThat(ahu.alarms()).isEmpty();
        assertThat(ahu.handBack().getExplanation().getFactsList()).isEmpty();
    }

    @Test
    void whereADriveStandsOutlastsAFailoverAndEachChangeOfItIsNewsToABridge() {
        AirHandler ahu = new AirHandler(1, 1);
        ahu.drive.set("out-0", 33);
        pass(5);
        ahu.site
                .campus()
                .fault(Target.COORDINATOR, String.valueOf(ahu.site.campus().leaderOf("b")), Action.KILL, true);
        pass(10);
        assertThat(ahu.standing()).containsExactly("(\"out-0\", 33)");
        Inspect.Builder changed = Inspect.newBuilder().setLimit(10).setChangedWithinMs(3_000);
        assertThat(ahu.ask(ShardRequest.newBuilder().setInspect(changed))
                        .getInspection()
                        .getDevicesList())
                .isEmpty();

        ahu.drive.set("out-0", 44);
        pass(2);
        assertThat(ahu.ask(ShardRequest.newBuilder().setInspect(changed))
                        .getInspection()
                        .getDevicesList())
                .singleElement()
                .matches(row -> Protos.tuple(row.getStanding(0)).toString().equals("(\"out-0\", 44)"));
    }

    /** The smaller one has enough samples to go round its journal's ring. */
    @ParameterizedTest
    @CsvSource({"34, 200, 90", "100, 1900, 2"})
    void manyPointsJoinReportAndActThroughRestartsOfTheirGateway(int actuators, int sensors, int rounds) {
        AirHandler ahu = new AirHandler(actuators, sensors);
        assertThat(ahu.tuples()).hasSize(actuators + sensors);
        assertThat(writes).hasSize(actuators);
        writes.clear();

        for (int round = 1; round <= rounds; round++) {
            for (int sensor = 0; sensor < sensors; sensor++) {
                ahu.drive.set("in-" + sensor, round);
            }
            pass(1 + sensors / 300);
            if (round % (rounds / 2) == 0) {
                ahu.commit("rd b/ahu (\"in-199\", " + round + "); put b/ahu (\"out-33\", " + round + ")");
                ahu.site.campus().fault(Target.GATEWAY, "b/gw", Action.KILL, true);
                ahu.site.campus().fault(Target.GATEWAY, "b/gw", Action.KILL, false);
                pass(15);
            }
        }

        assertThat(writes).containsExactly("out-33", "out-33");
        assertThat(ahu.tuples())
                .hasSize(actuators + sensors)
                .contains("(\"in-0\", " + rounds + ")", "(\"out-33\", " + rounds + ")", "(\"out-25\", 5)");
        assertThat(ahu.alarms()).isEmpty();
    }

    @Test
    void theFirstPartsOfLargeEquipmentReplaceOnlyTheirOwnTuples() {
        AirHandler ahu = new AirHandler(20, 240);
        for (int part = 0; part < 4; part++) {
            ahu.commit("put b/ahu (\"out-" + part + "\", 9)");
        }

        assertThat(ahu.bag().getEntriesList())
                .hasSize(260)
                .extracting(entry -> entry.getId())
                .doesNotHaveDuplicates();
    }

    @Test
    @KnownBug(name = "dead-drive-still-stands-while-out-of-service", failsWith = "where the dead drive stands")
    void aDeadDriveStandsNowhereThoughItIsOutOfService() {
        AirHandler ahu = new AirHandler(1, 1);
        ahu.commit("put b/ahu (\"out-0\", 80)");
        pass(5);
        ahu.ask(ShardRequest.newBuilder()
                .setService(ServiceOrder.newBuilder()
                        .setDevice(AHU)
                        .setForMs(3_600_000)
                        .setBy("ann")
                        .setWhy("new belt")));
        ahu.drive.cutPower(true);
        pass(60);

        assertThat(ahu.bag().getHealth()).isEqualTo("out-of-service");
        assertThat(ahu.standing()).as("where the dead drive stands").isEmpty();
    }

    private void pass(int seconds) {
        clock.advance(seconds * 1_000_000L);
    }

    private final class AirHandler implements SimulatedDrive.Observer {
        final SimulatedDrive drive;
        final WiredCampus site;

        AirHandler(int actuators, int sensors) {
            List<DrivePoint> points = new ArrayList<>();
            StringBuilder rows = new StringBuilder("device,point,role,type,initial,register\n");
            for (int index = 0; index < actuators; index++) {
                points.add(DrivePoint.plain("out-" + index, Kind.OUTPUT, Table.HOLDING, index));
                rows.append(AHU + ",out-" + index + ",actuator,number,5,holding " + index + "\n");
            }
            for (int index = 0; index < sensors; index++) {
                points.add(DrivePoint.plain("in-" + index, Kind.SENSOR, Table.INPUT, index));
                rows.append(AHU + ",in-" + index + ",sensor,number,,input " + index + "\n");
            }
            drive = new SimulatedDrive(clock, new SplittableRandom(1), points, SimulatedDrive.Habits.SOUND, this);
            SimulatedBridge bridge = new SimulatedBridge(clock, new SplittableRandom(1), SimulatedBridge.Habits.SOUND);
            bridge.attach(1, drive);
            SiteFiles files = SiteFiles.of(Map.of(
                    "gateways.csv", "gateway\nb/gw\n",
                    "devices.csv", "device,gateway,wake_period_s,on_demand,modbus_host\nb/ahu,b/gw,,,ahu\n",
                    "points.csv", rows.toString()));
            site = new WiredCampus(clock, files, Map.of("ahu", bridge), 1, 3, new MemoryRecorder(), decision -> {});
            site.start();
            pass(10 + actuators / 30);
        }

        void commit(String lines) {
            Submit.Builder submit =
                    Submit.newBuilder().setKey("k" + ++keys).setLines(lines).setDeadlineMs(5_000);
            assertThat(ask(ShardRequest.newBuilder().setSubmit(submit))
                            .getAnswer()
                            .getDecision())
                    .matches(decision -> decision.getOutcome() == Outcome.COMMITTED);
            pass(1);
        }

        ShardReply handBack() {
            return ask(
                    ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice(AHU)));
        }

        BagContents.Bag bag() {
            return ask(ShardRequest.newBuilder()
                            .setRead(ReadBag.newBuilder().setBag(AHU).setLimit(5_000)))
                    .getContents()
                    .getBags(0);
        }

        List<String> tuples() {
            return bag().getEntriesList().stream()
                    .map(entry -> Protos.tuple(entry.getTuple()).toString())
                    .toList();
        }

        List<String> standing() {
            return bag().getStandingList().stream()
                    .map(tuple -> Protos.tuple(tuple).toString())
                    .toList();
        }

        List<Alarm> alarms() {
            return ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList();
        }

        ShardReply ask(ShardRequest.Builder request) {
            return site.await(site.campus().request("b", request.build()));
        }

        @Override
        public void written(String point, long sentUs, double written, double stands) {
            writes.add(point);
        }

        @Override
        public void changed(String point, double stands) {}

        @Override
        public void shown(DrivePoint point, long readUs) {}
    }
}
