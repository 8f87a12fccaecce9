package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.PointStateRow;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.VirtualClock;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.MemoryRecorder;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.WiredCampus;
import org.rouse.simulation.equipment.Coding;
import org.rouse.simulation.equipment.DrivePoint;
import org.rouse.simulation.equipment.SimulatedBridge;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedController.Support;
import org.rouse.simulation.equipment.SimulatedDrive;
import org.rouse.simulation.equipment.SimulatedObject;
import org.rouse.site.BacnetType;
import org.rouse.site.SiteFiles;
import org.rouse.site.UdpAddress;

/** One wired fan, {@code b/fan}, with a whole campus behind it. A test can act just before any request reaches it. */
final class FanOnTrial<E> {
    final VirtualClock clock;
    final E equipment;
    final Watch watch;
    private final WiredCampus site;
    private final Map<String, String> files;
    private int keys;

    /** What the equipment has been written, and the moments at which a test acts. */
    static final class Watch implements SimulatedDrive.Observer {
        final List<Double> writes = new ArrayList<>();
        Runnable beforeRequest = () -> {};
        Runnable atDecision = () -> {};

        @Override
        public void asked() {
            beforeRequest.run();
        }

        @Override
        public void written(String point, long sentUs, double written, double stands) {
            writes.add(written);
        }
    }

    private FanOnTrial(VirtualClock clock, E equipment, Watch watch, SiteFiles files, WiredCampus site) {
        this.files = new HashMap<>(files.files());
        this.clock = clock;
        this.equipment = equipment;
        this.watch = watch;
        this.site = site;
        site.start();
        pass(5);
    }

    /** A drive that has only function 6. */
    static FanOnTrial<SimulatedDrive> onModbus(Coding coding, DrivePoint.Rounding rounding, String tolerance) {
        VirtualClock clock = new VirtualClock(0);
        Watch watch = new Watch();
        DrivePoint.Address at = new DrivePoint.Address(DrivePoint.Table.HOLDING, 0);
        SimulatedDrive drive = new SimulatedDrive(
                clock,
                new SplittableRandom(1),
                List.of(new DrivePoint("speed", DrivePoint.Kind.OUTPUT, at, at, coding, rounding)),
                new SimulatedDrive.Habits(SimulatedDrive.Writes.SINGLE, false, 0, 125, 5_000),
                watch);
        SimulatedBridge bridge = new SimulatedBridge(clock, new SplittableRandom(1), SimulatedBridge.Habits.SOUND);
        bridge.attach(1, drive);
        SiteFiles files = SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,modbus_host\nb/fan,b/gw,,,fan\n",
                "points.csv",
                """
                device,point,role,type,min,max,register,data_type,scale,word_order,tolerance
                b/fan,speed,actuator,number,0,100,holding 0,%s,%s,%s,%s
                """.formatted(
                                coding.type().name().toLowerCase(Locale.ROOT),
                                coding.scale(),
                                coding.lowWordFirst() ? "low-first" : "high-first",
                                tolerance)));
        return new FanOnTrial<>(clock, drive, watch, files, campus(clock, files, watch, Map.of("fan", bridge)));
    }

    /** A controller that is polled. Its sensor {@code temp} puts a tuple into {@code b/cold} each time it falls below zero. */
    static FanOnTrial<SimulatedController> onBacnet(Support readsMany) {
        return onBacnet(readsMany, Support.REJECTS);
    }

    static FanOnTrial<SimulatedController> onBacnet(Support readsMany, Support subscribes) {
        VirtualClock clock = new VirtualClock(0);
        Watch watch = new Watch();
        BacnetAddress address = BacnetAddress.of(new UdpAddress("10.0.0.1", UdpAddress.BACNET_PORT));
        SimulatedController controller = new SimulatedController(
                clock,
                new SplittableRandom(1),
                1_000,
                List.of(
                        new SimulatedObject("speed", BacnetType.ANALOG_OUTPUT, 1, true),
                        new SimulatedObject("damper", BacnetType.ANALOG_OUTPUT, 2, true),
                        new SimulatedObject("mode", BacnetType.MULTI_STATE_OUTPUT, 1, true),
                        new SimulatedObject("temp", BacnetType.ANALOG_INPUT, 1, false)),
                new SimulatedController.Habits(
                        readsMany, subscribes, 10, Apdu.LARGEST_BYTES, Apdu.LARGEST_BYTES, true, false, 0, 2_000),
                watch);
        SiteFiles files = SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_slots,bacnet_host\nb/fan,b/gw,,,1000,13 12 11 10 3,"
                        + address,
                "points.csv",
                """
                device,point,role,type,bacnet_object
                b/fan,speed,actuator,number,AO1
                b/fan,damper,actuator,number,AO2
                b/fan,temp,sensor,number,AI1
                """,
                "rules/cold.rules",
                "bag b/cold\nrule cold; when; rd b/fan (\"temp\", < 0); do; put b/cold (1); end"));
        WiredCampus site = campus(clock, files, watch, Map.of());
        site.bacnet().attach(address, controller);
        return new FanOnTrial<>(clock, controller, watch, files, site);
    }

    /** Runs {@code begin} before the request of that number from now, and {@code end} before the one that is {@code count} later. */
    void duringRequests(int first, int count, Runnable begin, Runnable end) {
        int[] seen = {0};
        watch.beforeRequest = () -> {
            if (++seen[0] == first) {
                begin.run();
            } else if (seen[0] == first + count) {
                end.run();
            }
        };
    }

    void pass(int seconds) {
        clock.advance(seconds * 1_000_000L);
    }

    void editSite(UnaryOperator<String> edit) {
        files.replaceAll((name, text) -> edit.apply(text));
        site.await(site.campus().apply(SiteFiles.of(files)));
        pass(20);
    }

    void addFile(String name, String text) {
        files.put(name, text);
        editSite(UnaryOperator.identity());
    }

    void restartGateway() {
        site.campus().fault(Target.GATEWAY, "b/gw", Action.KILL, true);
        site.campus().fault(Target.GATEWAY, "b/gw", Action.KILL, false);
    }

    Decision submit(Urgency urgency, String lines) {
        return submitTogether(urgency, lines).get(0);
    }

    List<Decision> submitTogether(Urgency urgency, String... transactions) {
        List<CompletableFuture<ShardReply>> replies = new ArrayList<>();
        for (String lines : transactions) {
            Submit.Builder submit = Submit.newBuilder()
                    .setKey("k" + ++keys)
                    .setLines(lines)
                    .setUrgency(urgency)
                    .setDeadlineMs(10_000);
            replies.add(site.campus()
                    .request("b", ShardRequest.newBuilder().setSubmit(submit).build()));
            clock.advance(500);
        }
        return replies.stream()
                .map(reply -> site.await(reply).getAnswer().getDecision())
                .toList();
    }

    Decision put(Object speed) {
        return submit(Urgency.NORMAL, "put b/fan (\"speed\", " + speed + ")");
    }

    void apply(Object speed) {
        Decision decision = put(speed);
        assertThat(decision.getOutcome()).as(decision.getDetail()).isEqualTo(Outcome.COMMITTED);
        pass(6);
        assertThat(lastPart()).isEqualTo(PartState.State.APPLIED);
    }

    PartState.State lastPart() {
        return ask(ShardRequest.newBuilder().setLookUp("k" + keys))
                .getAnswer()
                .getParts(0)
                .getState();
    }

    List<String> tuplesIn(String bag) {
        ShardReply reply = ask(ShardRequest.newBuilder()
                .setRead(ReadBag.newBuilder().setBag(bag).setLimit(100)));
        return reply.getContents().getBagsList().stream()
                .flatMap(each -> each.getEntriesList().stream())
                .map(entry -> Protos.tuple(entry.getTuple()).toString())
                .toList();
    }

    PointStateRow speedRow() {
        return ask(ShardRequest.newBuilder()
                        .setInspect(Inspect.newBuilder()
                                .setView(Inspect.View.POINTS)
                                .setUnder("b/fan")
                                .setLimit(1)))
                .getInspection()
                .getPoints(0);
    }

    List<String> alarms() {
        return ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }

    long conditionId(String kind) {
        return ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .findFirst()
                .orElseThrow()
                .getConditionId();
    }

    private ShardReply ask(ShardRequest.Builder request) {
        return site.await(site.campus().request("b", request.build()));
    }

    private static WiredCampus campus(
            VirtualClock clock, SiteFiles files, Watch watch, Map<String, SimulatedBridge> bridges) {
        return new WiredCampus(clock, files, bridges, 1, 1, new MemoryRecorder(), decision -> watch.atDecision.run());
    }
}
