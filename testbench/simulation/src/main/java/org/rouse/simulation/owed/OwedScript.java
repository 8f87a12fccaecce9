package org.rouse.simulation.owed;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.RunRecord;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.simulation.ApartOption;
import org.rouse.simulation.ResettingOperator;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.Simulation;
import org.rouse.simulation.plant.PlantTrial;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Violation;
import org.rouse.verification.history.History;
import org.rouse.verification.oracle.Narrowing;
import org.rouse.verification.oracle.Oracle;

/**
 * A site of two buildings and what happens to it, as a seed draws it or a test writes it. In all its texts a single quote stands for a
 * double one. It is played once.
 */
public final class OwedScript {
    static final List<String> BUILDINGS = List.of("a", "b");
    static final List<String> GATEWAYS = List.of("a/gw", "a/gw-2", "b/gw");
    static final int HIGHEST = 9;
    static final int NEVER = 0;

    /** The oracle wants a minute of calm after the last timed hold, proof and waiting request. */
    private static final int CALM_MS = 110_000;

    private static final int ROUND_MS = 13_000;

    /** An operator's order to take a device out of service. */
    record Order(int atMs, String device, int forMs, boolean leaveOut) {}

    /** Something that a scenario cannot express. */
    record Cue(int atMs, Consumer<SimulatedCampus> action) {}

    final List<Request> requests = new ArrayList<>();
    final List<Stimulus> stimuli = new ArrayList<>();
    final List<Fault> faults = new ArrayList<>();
    final List<Order> orders = new ArrayList<>();
    final List<Cue> cues = new ArrayList<>();
    final List<String> rules = new ArrayList<>();
    final Map<String, Link> links = new LinkedHashMap<>();
    final StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,allowance_ua\n");

    private final StringBuilder points = new StringBuilder("device,point,role,type,min,max,initial,expires_s\n");
    private final List<Narrowing> narrowings = new ArrayList<>();
    private final long seed;
    private final ResettingOperator operator;
    private int lastMs;

    public OwedScript(long seed) {
        this.seed = seed;
        operator = new ResettingOperator(seed, request -> false, 90_000_000);
    }

    /** The allowance is large, so that nothing waits to spare a battery. */
    public OwedScript device(String name, String gateway, boolean isSleepy) {
        devices.append(name + "," + gateway + "," + (isSleepy ? "2,no" : "5,yes") + ",6000\n");
        links.put(name, new Link(1, 0));
        return this;
    }

    public OwedScript point(String device, String point, String role) {
        points.append(device + "," + point + "," + role + ",number,0," + HIGHEST + ",0,\n");
        return this;
    }

    public OwedScript event(String device, String point, int expiresS) {
        points.append(device + "," + point + ",event,number,,,," + (expiresS == NEVER ? "never" : expiresS) + "\n");
        return this;
    }

    public OwedScript rule(String text) {
        rules.add(text.replace('\'', '"'));
        return this;
    }

    /** Takes the second text if the site is refused with the first. */
    void ruleOrElse(String text, String other) {
        try {
            rule(text).scenario();
        } catch (SiteMistakes refused) {
            rules.remove(rules.size() - 1);
            rule(other);
        }
    }

    public OwedScript ask(int atMs, Priority priority, String text) {
        requests.add(new Request(
                reach(atMs),
                "k" + requests.size(),
                Duration.ofSeconds(25),
                priority,
                ApartOption.before(text.replace('\'', '"')),
                "a trial"));
        return this;
    }

    public OwedScript show(int atMs, String device, String point, int value) {
        stimuli.add(new Stimulus(0, reach(atMs), device, point, Value.of(value), List.of()));
        return this;
    }

    public OwedScript fault(int atMs, Fault.Action action, Fault.Target target, int forMs) {
        reach(atMs + forMs);
        faults.add(new Fault(new Fault.At(Duration.ofMillis(atMs)), action, target, Duration.ofMillis(forMs)));
        return this;
    }

    public OwedScript takeOut(int atMs, String device, int forMs, boolean leaveOut) {
        reach(atMs + forMs);
        orders.add(new Order(atMs, device, forMs, leaveOut));
        return this;
    }

    public OwedScript at(int atMs, Consumer<SimulatedCampus> action) {
        reach(atMs);
        cues.add(new Cue(atMs, action));
        return this;
    }

    /** Lowers a point's {@code max} in the site and, if that is accepted, on its device. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public OwedScript narrow(int atMs, String device, String point, int max) {
        return at(atMs, campus -> {
            String row = device + "," + point + ",actuator,number,0,";
            SiteFiles edited = files(points.toString().replace(row + HIGHEST, row + max));
            campus.apply(edited).thenRun(() -> {
                narrowings.add(new Narrowing(atMs * 1000L, device, point, max));
                campus.reinstall(requireNonNull(SiteLoader.load(edited).device(device)));
            });
        });
    }

    /** What the oracle finds in the record of the play. */
    public List<Violation> breaches(RunRecord record) {
        return Oracle.judge(new History(scenario(), record), narrowings);
    }

    /** The other checks go by the site as it was at the start. */
    public boolean wasEdited() {
        return !narrowings.isEmpty();
    }

    /** After the play it has the operator's resets too. */
    public Scenario scenario() {
        SiteFiles files = files(points.toString());
        List<Stimulus> rows = new ArrayList<>();
        stimuli.stream()
                .sorted(comparingLong(Stimulus::atUs))
                .forEach(one -> rows.add(
                        new Stimulus(rows.size() + 1, one.atUs(), one.device(), one.point(), one.value(), List.of())));
        return operator.addedTo(new Scenario(
                files,
                SiteLoader.load(files),
                Settings.of(seed, Duration.ZERO, Duration.ofMillis(lastMs + CALM_MS))
                        .withFaults(faults),
                links,
                rows,
                requests));
    }

    /** Amid the faults any order may fail, and the record has those that did not. */
    @SuppressWarnings("FutureReturnValueIgnored")
    public RunRecord play() {
        return Simulation.runOnUsedFlash(scenario(), campus -> {
            operator.begin(campus);
            cues.forEach(cue -> campus.loop().after(cue.atMs * 1000L, () -> cue.action.accept(campus)));
            for (Order order : orders) {
                ShardRequest request = ShardRequest.newBuilder()
                        .setService(ServiceOrder.newBuilder()
                                .setDevice(order.device)
                                .setForMs(order.forMs)
                                .setLeaveOut(order.leaveOut)
                                .setBy("ann")
                                .setWhy("a trial")
                                .setMayDisarm(true))
                        .build();
                campus.loop().after(order.atMs * 1000L, () -> campus.request(Names.building(order.device), request));
            }
            for (int atMs = ROUND_MS; atMs < lastMs + CALM_MS; atMs += ROUND_MS) {
                campus.loop()
                        .after(
                                atMs * 1000L,
                                () -> BUILDINGS.forEach(building -> PlantTrial.acknowledge(campus, building)));
            }
        });
    }

    private SiteFiles files(String pointRows) {
        return SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\n" + String.join("\n", GATEWAYS) + "\n",
                SiteFiles.DEVICES,
                devices.toString(),
                SiteFiles.POINTS,
                pointRows,
                "rules/owed.rules",
                "bag a/notes\nbag b/notes\n" + String.join("\n", rules) + "\n"));
    }

    private long reach(int atMs) {
        lastMs = Math.max(lastMs, atMs);
        return atMs * 1000L;
    }
}
