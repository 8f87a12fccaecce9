package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.hardware.Flash;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.wire.HardwareId;

/**
 * A running site whose devices share one cell, and are made from their rows of points.csv: device, point, role, type, max, initial
 * and momentary. The simulated hardware goes by the name that it had at first. Clients' transactions have their home in b1.
 */
final class EditedCampus extends OperatedCampus {
    static final String CELL = "b1/gw";

    EditedCampus(String points, String rules) {
        this(files(points, rules, Map.of()), id -> new MemoryFlash());
    }

    EditedCampus(SiteFiles files, LongFunction<Flash> flash) {
        this(files, flash, List.of());
    }

    /** The {@code unpowered} devices never join until their fault is ended. */
    EditedCampus(SiteFiles files, LongFunction<Flash> flash, List<String> unpowered) {
        super(files, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), flash);
        campus.startCoordinators();
        pass(3);
        await(campus.apply(files));
        campus.startGateways();
        pass(3);
        campus.powerDevicesOn();
        unpowered.forEach(name -> device(name, Action.KILL, true));
        pass(24);
    }

    /** {@code units} gives, for a device's name, the name whose hardware it has. */
    static SiteFiles files(String points, String rules, Map<String, String> units) {
        String devices = points.lines()
                .map(row -> row.substring(0, row.indexOf(',')))
                .distinct()
                .map(name -> "%s,%s,5,yes,%016x\n".formatted(name, CELL, HardwareId.of(units.getOrDefault(name, name))))
                .collect(Collectors.joining());
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\n" + CELL + "\nb1/gw-2\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,hardware_id\n" + devices,
                "points.csv",
                "device,point,role,type,max,initial,momentary\n" + points,
                "rules/a.rules",
                "bag b1/notes\n" + rules));
    }

    void apply(String points, String rules, Map<String, String> units) {
        await(apply(files(points, rules, units), false));
    }

    CompletableFuture<InstalledSite> apply(SiteFiles files, boolean abandons) {
        return node().apply(files, "ann", "an edit", 0, List.of(), abandons ? EditWaivers.ALL : EditWaivers.NONE);
    }

    void commit(String lines) {
        assertThat(submit("b1", Urgency.NORMAL, lines).getDecision())
                .satisfies(decision -> assertThat(decision.getOutcome())
                        .as(decision.toString())
                        .isEqualTo(Outcome.COMMITTED));
    }

    CompletableFuture<ShardReply> send(String key, String lines) {
        return send("b1", key, Urgency.NORMAL, lines);
    }

    /** Commits, and strikes the device between its vote and the decision, for which the jammed one is waited for. */
    void commitBehindTheBackOf(String device, Action fault, String jammed, String key, String lines) {
        device(jammed, Action.JAM, true);
        CompletableFuture<ShardReply> answer = send(key, lines);
        passMs(400);
        device(device, fault, true);
        device(jammed, Action.JAM, false);
        assertThat(await(answer).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        pass(2);
    }

    /** As "device STATE". */
    List<String> parts(String key) {
        return lookUp(key).getPartsList().stream()
                .map(part -> part.getDevice() + " " + part.getState())
                .toList();
    }

    /** As "device owner". */
    List<String> holds() {
        Inspect.Builder all = Inspect.newBuilder().setView(Inspect.View.HOLDS).setLimit(100);
        return ask("b1", ShardRequest.newBuilder().setInspect(all)).getInspection().getHoldsList().stream()
                .map(hold -> hold.getDevice() + " " + hold.getOwner())
                .toList();
    }

    List<Alarm> alarms(String building, String kind) {
        return ask(building, ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .toList();
    }

    void device(String name, Action action, boolean begins) {
        campus.fault(Target.DEVICE, name, action, begins);
    }

    void wipe(String name) {
        device(name, Action.WIPE, true);
        device(name, Action.WIPE, false);
        pass(20);
    }

    void delayMessagesBetweenShards(long byMs) {
        campus.network().meddle((from, mailbox) -> List.of(mailbox.startsWith("shard/") ? byMs * 1000 : 0L));
    }

    void passMs(long ms) {
        clock.advance(ms * 1000);
    }
}
