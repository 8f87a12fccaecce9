package org.rouse.simulation.cases;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.rouse.gateway.Protocol;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.RunRecord;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.Simulation;
import org.rouse.verification.Verifier;

/** Builds a scenario in code and plays it. Unless told otherwise, a device is in the cell {@code a/gw}, and has one point, "v". */
final class Stage {
    static final String CELL = "a/gw";
    static final int WAKE_PERIOD_MS = 5_000;

    private final Path folder;
    private final StringBuilder otherCells = new StringBuilder();
    private final StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,allowance_ua\n");
    private final StringBuilder points = new StringBuilder();
    private final List<String> momentary = new ArrayList<>();
    private final StringBuilder links = new StringBuilder("device,hops,loss\n");
    private final StringBuilder rules = new StringBuilder();
    private final List<Row> stimuli = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();
    private final List<Consumer<SimulatedCampus>> cues = new ArrayList<>();
    private String link = "1,0";
    private String onDemand = "yes";
    private double allowanceUa = 6;
    private String periodS = String.valueOf(WAKE_PERIOD_MS / 1000);
    private int wireDelayMs;
    private String radio = "seed: 1\n";
    private String start = "";
    private String backup = "";
    private String deadband = "";

    private record Row(long atMs, String text) {}

    Stage(Path folder) {
        this.folder = folder;
    }

    /** For the devices added from here on. */
    Stage path(int hops, double loss) {
        link = hops + "," + loss;
        return this;
    }

    /** For the devices added from here on. */
    Stage allowanceUa(double newAllowanceUa) {
        allowanceUa = newAllowanceUa;
        return this;
    }

    /** For the devices added from here on. */
    Stage withoutWakeReceiver() {
        onDemand = "no";
        return this;
    }

    /** For the devices added from here on. */
    Stage wakePeriodS(int newPeriodS) {
        return wakePeriod(String.valueOf(newPeriodS));
    }

    /** In seconds, as devices.csv has it. */
    Stage wakePeriod(String seconds) {
        periodS = seconds;
        return this;
    }

    /** For every sensor. */
    Stage deadband(int width) {
        deadband = String.valueOf(width);
        return this;
    }

    Stage withBackup(String gateway) {
        backup = gateway;
        return this;
    }

    Stage startingAt(String instant, String timeZone) {
        start = "start: " + instant + "\n";
        write("site/site.yaml", "time_zone: " + timeZone + "\n");
        return this;
    }

    /** Moves the device that was added last to a new gateway's cell. */
    Stage inItsOwnCell(String gateway) {
        int at = devices.lastIndexOf(CELL);
        devices.replace(at, at + CELL.length(), gateway);
        otherCells.append(gateway + ",\n");
        return this;
    }

    /** {@code initial} may be empty. */
    Stage device(String name, String role, String initial) {
        devices.append(name + "," + CELL + "," + periodS + "," + onDemand + "," + allowanceUa + "\n");
        points.append(name + ",v," + role + ",number,,," + initial + ",\n");
        links.append(name + "," + link + "\n");
        return this;
    }

    /** A sensor whose readings go from 0 to this. */
    Stage probe(String name, long max, long initial) {
        device(name, "sensor", String.valueOf(initial));
        points.replace(points.lastIndexOf(",,,"), points.length(), ",0," + max + "," + initial + ",\n");
        return this;
    }

    /** A device whose events expire. */
    Stage eventLasting(String name, int expiresS) {
        device(name, "event", "");
        points.insert(points.length() - 1, expiresS);
        return this;
    }

    Stage eventForGood(String name) {
        device(name, "event", "");
        points.insert(points.length() - 1, "never");
        return this;
    }

    /** Gives the device one more point. */
    Stage withSensor(String device, String point) {
        points.append(device + "," + point + ",sensor,number,,,0,\n");
        return this;
    }

    /** Gives the device a point whose events never expire. */
    Stage withEvent(String device, String point) {
        points.append(device + "," + point + ",event,number,,,,never\n");
        return this;
    }

    /** Gives the device one more point, which starts at 0. */
    Stage withPoint(String device, String point, String role) {
        points.append(device + "," + point + "," + role + ",number,,,0,\n");
        return this;
    }

    Stage sample(long atMs, String device, String point, long value) {
        return shows(atMs, device, point, String.valueOf(value));
    }

    Stage momentaryActuator(String name) {
        momentary.add(name);
        return actuators(name);
    }

    Stage actuators(String... names) {
        List.of(names).forEach(name -> device(name, "actuator", "0"));
        return this;
    }

    /** An actuator that shows a text, which is "idle" at first. */
    Stage textActuator(String name) {
        device(name, "actuator", "idle");
        int type = points.lastIndexOf("number");
        points.replace(type, type + "number".length(), "string");
        return this;
    }

    /** Rows of alarms.csv, with its heading. */
    Stage alarms(String table) {
        write("site/alarms.csv", table);
        return this;
    }

    Stage rules(String text) {
        rules.append(text).append('\n');
        return this;
    }

    Stage sample(long atMs, String device, long value, String expects) {
        stimuli.add(new Row(atMs, atMs + "," + device + ",v," + value + "," + expects + "\n"));
        return this;
    }

    /** As a probe may give it, such as NaN. */
    Stage shows(long atMs, String device, String value) {
        return shows(atMs, device, "v", value);
    }

    Stage shows(long atMs, String device, String point, String value) {
        stimuli.add(new Row(atMs, atMs + "," + device + "," + point + "," + value + ",\n"));
        return this;
    }

    Stage request(long atMs, String key, Priority priority, String lines) {
        return request(atMs, key, priority, lines, "");
    }

    Stage request(long atMs, String key, Priority priority, String lines, String why) {
        requests.add(new Request(atMs * 1000, key, Duration.ofSeconds(5), priority, lines, why));
        return this;
    }

    Stage request(long atMs, String key, long deadlineMs, String lines) {
        requests.add(new Request(atMs * 1000, key, Duration.ofMillis(deadlineMs), Priority.NORMAL, lines));
        return this;
    }

    /** The seed of the radio's losses, and further lines of scenario.yaml. */
    Stage radio(long newSeed, String settings) {
        radio = "seed: " + newSeed + "\n" + settings;
        return this;
    }

    /** A line of scenario.yaml. */
    Stage setting(String line) {
        start += line + "\n";
        return this;
    }

    Stage wireDelayMs(int ms) {
        wireDelayMs = ms;
        return this;
    }

    /** As scenario.yaml has it, without the braces. */
    Stage fault(String fault) {
        faults.add("{" + fault + "}");
        return this;
    }

    Stage at(long atMs, Consumer<SimulatedCampus> cue) {
        cues.add(campus -> campus.loop().after(atMs * 1000, () -> cue.accept(campus)));
        return this;
    }

    /** The alarms that stand at that time, each as "kind subject". */
    CompletableFuture<List<String>> alarmsAt(long atMs) {
        return ask(atMs, "a", ShardRequest.newBuilder().setStatus(true))
                .thenApply(reply -> reply.getStatus().getAlarmsList().stream()
                        .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                        .toList());
    }

    CompletableFuture<List<String>> alarmTextsAt(long atMs, String kind) {
        return ask(atMs, "a", ShardRequest.newBuilder().setStatus(true))
                .thenApply(reply -> reply.getStatus().getAlarmsList().stream()
                        .filter(alarm -> alarm.getKind().equals(kind))
                        .map(alarm -> alarm.getSubject() + ": " + alarm.getText())
                        .toList());
    }

    CompletableFuture<List<String>> severitiesAt(long atMs, String kind) {
        return ask(atMs, "a", ShardRequest.newBuilder().setStatus(true))
                .thenApply(reply -> reply.getStatus().getAlarmsList().stream()
                        .filter(alarm -> alarm.getKind().equals(kind))
                        .map(alarm -> alarm.getSubject() + " " + alarm.getSeverity())
                        .toList());
    }

    /** How many holds a read of this device of the building a lists. */
    CompletableFuture<Integer> holdsAt(long atMs, String device) {
        return ask(
                        atMs,
                        "a",
                        ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(device)))
                .thenApply(reply -> reply.getContents().getBags(0).getHoldsCount());
    }

    /** What a client that asks by key is shown, each part as "device STATE". */
    CompletableFuture<List<String>> partsAt(long atMs, String key) {
        return ask(atMs, "a", ShardRequest.newBuilder().setLookUp(key))
                .thenApply(reply -> reply.getAnswer().getPartsList().stream()
                        .map(part -> part.getDevice() + " " + part.getState()
                                + (part.getApart().isEmpty() ? "" : " apart"))
                        .toList());
    }

    /** The decision that a client of the building a who asks by key is shown. */
    CompletableFuture<Decision> decisionAt(long atMs, String key) {
        return ask(atMs, "a", ShardRequest.newBuilder().setLookUp(key))
                .thenApply(reply -> reply.getAnswer().getDecision());
    }

    /** Newest first. */
    CompletableFuture<List<Decision>> historyAt(long atMs, String name) {
        Recall.Builder recall = Recall.newBuilder().setName(name).setLimit(100);
        return ask(atMs, "a", ShardRequest.newBuilder().setRecall(recall))
                .thenApply(reply -> reply.getDecisions().getDecisionsList());
    }

    CompletableFuture<Explanation> whyAt(long atMs, String name) {
        return ask(atMs, "a", ShardRequest.newBuilder().setExplain(name)).thenApply(ShardReply::getExplanation);
    }

    CompletableFuture<List<Long>> valuesAt(long atMs, String bag) {
        ShardRequest.Builder read =
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(bag));
        return ask(atMs, Names.building(bag), read)
                .thenApply(reply -> Played.values(reply.getContents().getBags(0).getEntriesList().stream()
                        .map(entry -> Protos.tuple(entry.getTuple()))));
    }

    /** Fails unless every check of the verifier passes. */
    Played play(long durationS) {
        Played played = playUnjudged(durationS);
        assertThat(Verifier.verify(played.scenario(), played.record()).violations())
                .isEmpty();
        return played;
    }

    Played playUnjudged(long durationS) {
        Scenario scenario = scenario(durationS);
        RunRecord record = Simulation.run(
                scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> cues.forEach(cue -> cue.accept(campus)));
        return new Played(scenario, record);
    }

    /** An answer that has not come by the end of the play fails whoever reads it. */
    private CompletableFuture<ShardReply> ask(long atMs, String building, ShardRequest.Builder request) {
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        at(atMs, campus -> {
            CompletableFuture<?> unused =
                    campus.request(building, request.build()).thenAccept(reply::complete);
        });
        at(atMs + 1_000, campus -> reply.completeExceptionally(new AssertionError("no answer to " + request)));
        return reply;
    }

    private Scenario scenario(long durationS) {
        stimuli.sort(Comparator.comparingLong(Row::atMs));
        requests.sort(Comparator.comparingLong(Request::atUs));
        write(
                "site/gateways.csv",
                "gateway,backup\n" + CELL + "," + backup + "\n" + (backup.isEmpty() ? "" : backup + ",\n")
                        + otherCells);
        write("site/devices.csv", devices);
        write(
                "site/points.csv",
                points.toString()
                        .lines()
                        .map(row -> row + "," + (row.contains(",sensor,") ? deadband : "")
                                + (momentary.contains(row.substring(0, row.indexOf(','))) ? ",yes\n" : ",\n"))
                        .collect(joining(
                                "", "device,point,role,type,min,max,initial,expires_s,deadband,momentary\n", "")));
        write("site/rules/case.rules", rules);
        write("links.csv", links);
        write(
                "stimuli.csv",
                stimuli.stream().map(Row::text).collect(joining("", "at_ms,device,point,value,expects\n", "")));
        write(
                "scenario.yaml",
                start + radio + "warmup: 0s\nduration: " + durationS + "s\nwire_delay: " + wireDelayMs + "ms\nfaults: "
                        + faults + "\n");
        Scenario loaded = ScenarioFolder.load(folder);
        return new Scenario(
                loaded.siteFiles(), loaded.site(), loaded.settings(), loaded.links(), loaded.stimuli(), requests);
    }

    private void write(String name, CharSequence text) {
        try {
            Files.createDirectories(folder.resolve(name).getParent());
            Files.writeString(folder.resolve(name), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
