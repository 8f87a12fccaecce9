package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.BackupWriter;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.gateway.Protocol;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Finding;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.VirtualClock;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.MemoryRecorder;
import org.rouse.replication.LogSizes;
import org.rouse.rules.Names;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Stimulus;
import org.rouse.simulation.play.Play;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** Two buildings on lossy radio that a test drives step by step, as an operator would. */
final class Workshop {
    private static final List<String> BUILDINGS = List.of("b1", "b2");
    private static final List<String> GATEWAYS = List.of("b1/gw", "b2/gw");
    static final List<String> COORDINATORS =
            Stream.of(1, 2, 3).map(Play::coordinator).toList();

    final SimulatedCampus campus;
    final VirtualClock clock = new VirtualClock(1_800_000_000_000_000L);
    private final MemoryRecorder recorder = new MemoryRecorder();
    private final Scenario scenario;
    private final List<String> downlinkNonces = new ArrayList<>();
    private final List<String> transactions = new ArrayList<>();
    private int keys;
    private long clocksAheadUs;

    Workshop(Path folder) throws IOException {
        this(folder, LogSizes.DEFAULT);
    }

    Workshop(Path folder, LogSizes logSizes) throws IOException {
        this(folder, logSizes, "");
    }

    /** {@code backup} is that of b1/gw, or empty. */
    Workshop(Path folder, LogSizes logSizes, String backup) throws IOException {
        Files.createDirectories(folder.resolve("site/rules"));
        Files.writeString(folder.resolve("site/gateways.csv"), "gateway,backup\nb1/gw," + backup + "\nb2/gw,\n");
        Files.writeString(folder.resolve("site/devices.csv"), """
                device,gateway,wake_period_s,on_demand
                b1/co2,b1/gw,5,yes
                b1/door,b1/gw,5,yes
                b1/fan,b1/gw,5,yes
                b1/lamp,b1/gw,5,yes
                b2/valve,b2/gw,2,no
                b2/shelf,b1/gw,5,yes
                """);
        Files.writeString(folder.resolve("site/points.csv"), """
                device,point,role,type,initial,momentary
                b1/co2,ppm,sensor,number,400,
                b1/door,release,actuator,number,0,yes
                b1/door,mode,actuator,number,0,
                b1/fan,speed,actuator,number,0,
                b1/lamp,on,actuator,number,0,
                b2/valve,open,actuator,number,0,
                b2/shelf,box,slot,number,,
                """);
        Files.writeString(folder.resolve("site/rules/shop.rules"), """
                bag b1/notes
                bag b2/notes
                bag b1/purges
                rule purge
                when
                  rd b1/co2 ("ppm", > 1000)
                do
                  put b1/purges (1)
                end
                """);
        Files.writeString(
                folder.resolve("links.csv"),
                "device,hops,loss\nb1/co2,2,0.1\nb1/door,2,0.1\nb1/fan,1,0.1\nb1/lamp,3,0.1\nb2/valve,1,0.1\nb2/shelf,1,0.1\n");
        Files.writeString(folder.resolve("stimuli.csv"), "at_ms,device,point,value,expects\n");
        Files.writeString(folder.resolve("scenario.yaml"), "seed: 1\nwarmup: 0s\nduration: 1s\n");
        scenario = ScenarioFolder.load(folder);
        campus = new SimulatedCampus(
                clock, scenario, Protocol.WAKE_AWARE, logSizes, recorder, (device, number, held) -> {}, seen -> {});
        for (String cell : GATEWAYS) {
            campus.cell(cell)
                    .overhear((frame, to) -> downlinkNonces.add(cell + " " + frame.source() + " " + frame.counter()));
        }
        campus.startCoordinators();
        pass(3);
        await(campus.apply(files()));
        campus.startGateways();
        pass(3);
        campus.powerDevicesOn();
        pass(30);
    }

    SiteFiles files() {
        return scenario.siteFiles();
    }

    /** The first site, with texts of its files replaced: each pair is a text and what stands in its place. */
    SiteFiles edited(String... pairs) {
        SortedMap<String, String> texts = new TreeMap<>(files().files());
        for (int index = 0; index < pairs.length; index += 2) {
            String text = pairs[index];
            String replacement = pairs[index + 1];
            assertThat(texts.values()).anyMatch(file -> file.contains(text));
            texts.replaceAll((name, file) -> file.replace(text, replacement));
        }
        return new SiteFiles(texts);
    }

    void apply(SiteFiles files) {
        apply(files, false);
    }

    void apply(SiteFiles files, boolean abandonsHolds) {
        await(node().apply(files, "ann", "an edit", 0, List.of(), abandonsHolds ? EditWaivers.ALL : EditWaivers.NONE));
        pass(20);
    }

    void reinstall(SiteFiles files, String device) {
        campus.reinstall(requireNonNull(SiteLoader.load(files).device(device)));
        pass(20);
    }

    /** As "device point value owner", with a star if it is in force. */
    List<String> holds() {
        Inspect.Builder all = Inspect.newBuilder().setView(Inspect.View.HOLDS).setLimit(100);
        return await(campus.request(
                        "b1", ShardRequest.newBuilder().setInspect(all).build()))
                .getInspection()
                .getHoldsList()
                .stream()
                .map(hold -> String.join(
                                " ",
                                hold.getDevice(),
                                hold.getPoint(),
                                Protos.value(hold.getValue()).toString(),
                                hold.getOwner())
                        + (hold.getInForce() ? " *" : ""))
                .toList();
    }

    /** Where each output that has ever moved stands, as "device (point, value)". */
    Collection<String> outputs() {
        Map<String, String> outputs = new TreeMap<>();
        lines(DeviceLine.Event.ACT)
                .forEach(act -> outputs.put(
                        act.device() + requireNonNull(act.tuple()).get(0), act.device() + " " + act.tuple()));
        return outputs.values();
    }

    List<List<Entry>> snapshots(String device) {
        return lines(DeviceLine.Event.RESTORE)
                .filter(line -> line.device().equals(device))
                .map(DeviceLine::held)
                .toList();
    }

    RecoveryOrders repairs() {
        return new RecoveryOrders(node());
    }

    void pass(int seconds) {
        passMs(seconds * 1000L);
    }

    void passMs(long ms) {
        clock.advance(ms * 1000);
    }

    /** Sets the date and time of every coordinator on, or back, until it restarts. */
    void stepClocks(Duration by) {
        long byUs = by.toSeconds() * 1_000_000;
        clocksAheadUs += byUs;
        COORDINATORS.forEach(name -> campus.jumpWallClock(name, byUs));
    }

    private long wallUs() {
        return clock.wallUs() + clocksAheadUs;
    }

    <T> T await(CompletableFuture<T> answer) {
        for (int ms = 0; ms < 60_000 && !answer.isDone(); ms++) {
            passMs(1);
        }
        assertThat(answer).isDone();
        return answer.join();
    }

    void sample(String device, String point, long value) {
        campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, device, point, Value.of(value), List.of()));
        pass(5);
    }

    ShardReply submit(String lines) {
        return await(send(lines, Urgency.NORMAL));
    }

    void commit(String lines) {
        Decision decision = submit(lines).getAnswer().getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        transactions.add(Protos.text(decision.getTxn()));
        pass(5);
    }

    void keepSubmitting(String lines, Urgency urgency, Consumer<ShardReply> each) {
        var unused = send(lines, urgency).thenAccept(reply -> {
            each.accept(reply);
            keepSubmitting(lines, urgency, each);
        });
    }

    List<String> tuples(String bag) {
        ShardRequest.Builder read =
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(bag));
        return await(campus.request(Names.building(bag), read.build()))
                .getContents()
                .getBags(0)
                .getEntriesList()
                .stream()
                .map(entry -> Protos.tuple(entry.getTuple()).toString())
                .toList();
    }

    List<String> alarms(String building) {
        ShardRequest status = ShardRequest.newBuilder().setStatus(true).build();
        return await(campus.request(building, status)).getStatus().getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }

    /** Every move of an output so far, as "device value". */
    List<String> moves() {
        return lines(DeviceLine.Event.ACT)
                .map(act -> act.device() + " " + requireNonNull(act.tuple()).get(1))
                .toList();
    }

    byte[] backUp() {
        return backUp(node());
    }

    byte[] backUp(Coordinator via) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (BackupWriter writer = new BackupWriter(file)) {
            writer.finish(await(new Backups(via).take(wallUs(), page -> {
                writer.add(page);
                return CompletableFuture.completedFuture(null);
            })));
        }
        return file.toByteArray();
    }

    void restore(byte[] file) {
        restore(file, piece -> {});
    }

    void restore(byte[] file, Consumer<BackupPiece> beforeEach) {
        BackupReader reader = new BackupReader(new ByteArrayInputStream(file));
        Supplier<CompletableFuture<BackupPiece>> pieces = () -> {
            BackupPiece piece = reader.next();
            beforeEach.accept(piece);
            return CompletableFuture.completedFuture(piece);
        };
        await(new Backups(node())
                .restore(new BackupReader(new ByteArrayInputStream(file)).checkWhole(), pieces, "ann", wallUs()));
        pass(3);
    }

    List<String> findings() {
        await(repairs().compare(BUILDINGS, true));
        pass(40);
        List<Mended> found =
                List.copyOf(await(repairs().compare(BUILDINGS, false)).values());
        assertThat(found).allMatch(building -> building.getWaiting() == 0);
        return found.stream()
                .flatMap(building -> building.getFindingsList().stream())
                .map(Workshop::text)
                .toList();
    }

    /** Those that are paused, as {@code rouse resume} does. */
    void resume() {
        await(repairs().compare(BUILDINGS, false)).forEach((building, found) -> {
            if (found.hasPause()) {
                await(repairs().resume(building, found.getPause().getEpoch(), "admin"));
            }
        });
        pass(40);
    }

    void replace(String device) {
        int unit = await(repairs().unit(device)) + 1;
        await(repairs().replace(device, unit, "ann"));
        campus.fitUnit(device, unit);
        pass(30);
    }

    void wipe(String device) {
        campus.fault(Target.DEVICE, device, Action.WIPE, true);
        campus.fault(Target.DEVICE, device, Action.WIPE, false);
        pass(30);
    }

    /** For long enough to be deposed. No time passes in this call. */
    /** Jams the device for so long, and then lets it catch up. */
    void withoutDevice(String device, int seconds) {
        campus.fault(Target.DEVICE, device, Action.JAM, true);
        pass(seconds);
        campus.fault(Target.DEVICE, device, Action.JAM, false);
        pass(15);
    }

    void pauseLeaderOf(String building) {
        String leader = requireNonNull(campus.leaderOf(building));
        campus.fault(Target.COORDINATOR, leader, Action.PAUSE, true);
        clock.after(1_500_000, () -> campus.fault(Target.COORDINATOR, leader, Action.PAUSE, false));
    }

    void restartLeaderOf(String building) {
        String leader = requireNonNull(campus.leaderOf(building));
        campus.fault(Target.COORDINATOR, leader, Action.KILL, true);
        pass(2);
        campus.fault(Target.COORDINATOR, leader, Action.KILL, false);
        pass(20);
    }

    /** The gateways restart too, so nothing but the devices remembers the past. */
    void withoutGateways(Runnable meanwhile) {
        GATEWAYS.forEach(name -> campus.fault(Target.GATEWAY, name, Action.KILL, true));
        meanwhile.run();
        GATEWAYS.forEach(name -> campus.fault(Target.GATEWAY, name, Action.KILL, false));
        pass(20);
    }

    void loseCoordinators(Action how) {
        COORDINATORS.forEach(name -> campus.fault(Target.COORDINATOR, name, how, true));
        GATEWAYS.forEach(name -> campus.fault(Target.GATEWAY, name, Action.KILL, true));
        pass(1);
        COORDINATORS.forEach(name -> campus.fault(Target.COORDINATOR, name, how, false));
        GATEWAYS.forEach(name -> campus.fault(Target.GATEWAY, name, Action.KILL, false));
        pass(5);
    }

    /** One commit moves each kind of device once, and a new match fires its rule. */
    void assertServes() {
        int moved = moves().size();
        commit(
                "put b1/lamp (\"on\", 8); put b1/fan (\"speed\", 9); put b2/valve (\"open\", 10); put b2/shelf (\"box\", 1)");
        assertThat(moves().subList(moved, moves().size()))
                .containsExactlyInAnyOrder("b1/lamp 8", "b1/fan 9", "b2/valve 10");
        commit("put b2/valve (\"open\", 0); get b2/shelf (\"box\", 1)");
        int purges = tuples("b1/purges").size();
        sample("b1/co2", "ppm", 400);
        sample("b1/co2", "ppm", 1500);
        assertThat(tuples("b1/purges")).hasSize(purges + 1);
    }

    List<String> downlinkNonces() {
        return downlinkNonces;
    }

    void assertNothingRepeated() {
        assertThat(downlinkNonces).doesNotHaveDuplicates();
        assertThat(transactions).doesNotHaveDuplicates();
        assertThat(lines(DeviceLine.Event.ACT).filter(act -> act.number() > 0).map(act -> act.device() + act.number()))
                .doesNotHaveDuplicates();
        assertThat(lines(DeviceLine.Event.PUBLISH).map(reading -> reading.device() + reading.id()))
                .doesNotHaveDuplicates();
    }

    Stream<DeviceLine> lines(DeviceLine.Event event) {
        return recorder.lines().stream()
                .filter(DeviceLine.class::isInstance)
                .map(DeviceLine.class::cast)
                .filter(line -> line.event() == event);
    }

    ShardReply ask(String building, ShardRequest.Builder request) {
        return await(campus.request(building, request.build()));
    }

    CompletableFuture<ShardReply> send(String lines, Urgency urgency) {
        Submit.Builder submit = Submit.newBuilder()
                .setKey("key-" + ++keys)
                .setLines(lines)
                .setDeadlineMs(10_000)
                .setUrgency(urgency);
        return campus.request(
                Names.building(lines.replaceFirst("^(resets [^;]*; )?\\w+ ", "")),
                ShardRequest.newBuilder().setSubmit(submit).build());
    }

    Coordinator node() {
        return campus.node(COORDINATORS.get(0)).orElseThrow();
    }

    private static String text(Finding found) {
        return found.getDevice() + " " + found.getKind()
                + (found.hasStored() ? " " + found.getPoint() + " " + Protos.value(found.getStored()) : "");
    }
}
