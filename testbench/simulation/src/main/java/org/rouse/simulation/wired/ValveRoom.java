package org.rouse.simulation.wired;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.VirtualClock;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.simulation.WiredCampus;
import org.rouse.simulation.equipment.SimulatedValve;
import org.rouse.simulation.equipment.SimulatedValve.Habits;
import org.rouse.site.SiteFiles;

/** A site of one cell at work: valves over MQTT, named b/valve-0 and so on, and a damper on the radio. */
final class ValveRoom implements Recorder {
    static final int PERIODS_IN_AN_AGE = 3;

    final VirtualClock clock = new VirtualClock(0);
    final SiteFiles files;
    final WiredCampus site;
    final Map<String, SimulatedValve> valves = new TreeMap<>();
    final Map<String, Decided> decisions = new LinkedHashMap<>();
    final Map<PlantHistory.Part, Long> appliedUs = new HashMap<>();
    private int keys;

    /** A decision, and when a coordinator first had it from its log. */
    record Decided(Decision decision, long atUs) {}

    ValveRoom(long seed, List<Habits> habits) {
        files = files(habits);
        site = new WiredCampus(
                clock,
                files,
                Map.of(),
                seed,
                1,
                this,
                decision ->
                        decisions.putIfAbsent(Protos.text(decision.getTxn()), new Decided(decision, clock.nowUs())));
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < habits.size(); index++) {
            valves.put(
                    "b/valve-" + index,
                    new SimulatedValve(clock, random.split(), site.broker(), "bridge-" + index, habits.get(index)));
        }
        site.start();
    }

    /** The answer may never come. */
    CompletableFuture<ShardReply> submit(String lines, Urgency urgency) {
        return ask(ShardRequest.newBuilder()
                .setSubmit(Submit.newBuilder()
                        .setKey("k" + ++keys)
                        .setLines(lines)
                        .setUrgency(urgency)
                        .setDeadlineMs(5_000)));
    }

    CompletableFuture<ShardReply> ask(ShardRequest.Builder request) {
        return site.campus().request(PlantRoom.BUILDING, request.build());
    }

    @Override
    public void write(RecordLine line) {
        if (line instanceof RecordLine.ShownApplied shown) {
            appliedUs.putIfAbsent(new PlantHistory.Part(shown.txn(), shown.device()), clock.nowUs());
        }
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}

    private static SiteFiles files(List<Habits> all) {
        StringBuilder devices = new StringBuilder("""
                device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_command_topic,mqtt_max_age_s,mqtt_stamp,mqtt_command_extras
                b/damper,b/gw,1,yes
                """);
        StringBuilder points = new StringBuilder("""
                device,point,role,type,min,max,initial,mqtt_field,mqtt_command_field
                b/damper,position,actuator,number,0,100,0
                """);
        for (int index = 0; index < all.size(); index++) {
            Habits habits = all.get(index);
            boolean isFlat = habits.style().isZigbee();
            String name = "b/valve-" + index;
            String base = "bridge-" + index;
            devices.append(name + ",b/gw,,," + SimulatedValve.stateTopic(base, habits) + ","
                    + SimulatedValve.commandTopic(base, habits) + ","
                    + PERIODS_IN_AN_AGE * habits.periodUs() / 1_000_000
                    + (isFlat ? ",last_seen\n" : ",fCnt,fPort=2\n"));
            points.append(name + ",position,actuator,number,0,100,,"
                    + (isFlat ? "position\n" : "object.position,object.set\n"));
            points.append(name + ",temperature,sensor,number,,,," + (isFlat ? "" : "object.") + "temperature\n");
        }
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\nb/gw\n", "devices.csv", devices.toString(), "points.csv", points.toString()));
    }
}
