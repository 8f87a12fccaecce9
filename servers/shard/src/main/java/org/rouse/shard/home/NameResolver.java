package org.rouse.shard.home;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Glob;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Proofs;
import org.rouse.rules.RuleText;
import org.rouse.rules.SiteMap;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Describe;
import org.rouse.shard.proto.Described;
import org.rouse.shard.proto.Meaning;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Sought;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** Finds out what the names in a program stand for, asking other shards about theirs. */
public final class NameResolver {
    private static final long BELIEVED_FOR_US = 1_000_000;
    private static final int MOST_REMEMBERED = 50_000;

    private final LeaderContext context;
    private final ShardSender peers;
    private final Supplier<SiteMap> siteMap;
    private final Map<String, Heard> heard = new HashMap<>();

    private record Heard(Meaning meaning, long atUs) {}

    /** What came of looking a program's names up. */
    sealed interface Result {}

    record Known(Script script) implements Result {}

    /** The building has been asked. Its answer is signalled under its name. */
    record Asked(String building) implements Result {}

    record Invalid(String bag, String why) implements Result {}

    NameResolver(LeaderContext context, ShardSender peers, Supplier<SiteMap> siteMap) {
        this.siteMap = siteMap;
        this.context = context;
        this.peers = peers;
    }

    public SiteMap sites() {
        return siteMap.get();
    }

    public void describe(String asker, Describe request) {
        Described.Builder described = Described.newBuilder();
        request.getNamesList().forEach(name -> described.addMeanings(own(name)));
        peers.send(asker, PeerMessage.newBuilder().setDescribed(described));
    }

    public void described(String building, Described described) {
        if (heard.size() > MOST_REMEMBERED) {
            heard.clear();
        }
        described
                .getMeaningsList()
                .forEach(meaning -> heard.put(meaning.getName(), new Heard(meaning, context.steadyUs())));
        context.wakeups().signal(building);
    }

    /** Whether the bag is a device, as far as this shard has heard. */
    boolean isDevice(String bag) {
        Heard known = heard.get(bag);
        return known != null
                ? !known.meaning.getStore()
                : context.plan().devices().containsKey(bag);
    }

    /** {@code safety} is the transaction, if it has that priority. Those that are asked then keep its tuples for it meanwhile. */
    Result lookUp(Program program, @Nullable TxnId safety) {
        long version = context.plan().source().getVersion();
        SiteMap sites = program.acrossSites || program.isOwed
                ? SiteMap.FLAT
                : SitesWithBacklog.of(
                        siteMap.get(),
                        context.building(),
                        context.state().parcels().buildings());
        if (program.script != null && program.siteVersion == version && program.sites.equals(sites)) {
            return new Known(program.script);
        }
        Map<String, Meaning> meanings = new HashMap<>();
        Map<String, Set<String>> unknown = new LinkedHashMap<>();
        List<Line> lines = new ArrayList<>(program.when);
        lines.addAll(program.actions);
        // A rule of the plan before may still lock at a building that has only just moved.
        Predicate<Line> isSent = line -> sites.isSentFrom(context.building(), line)
                && lines.stream()
                        .noneMatch(other ->
                                other instanceof Line.Seek seek && seek.bag().equals(line.bag()));
        for (Line line : lines) {
            String name = line.bag();
            if (name == null || meanings.containsKey(name) || isSent.test(line)) {
                continue;
            }
            String building = Script.building(context.building(), name);
            Meaning meaning = building.equals(context.building()) ? own(name) : remembered(name);
            if (meaning == null && !peers.exists(building)) {
                return new Invalid(name, "there is no building " + Names.quoted(building));
            } else if (meaning == null) {
                unknown.computeIfAbsent(building, any -> new LinkedHashSet<>()).add(name);
            } else if (standsForNothing(meaning)) {
                return new Invalid(
                        name,
                        (Glob.isGlob(name) ? "no device matches it" : "there is no such bag") + meaning.getNearest());
            } else {
                meanings.put(name, meaning);
            }
        }
        unknown.forEach((building, names) -> peers.sendAgain(
                building,
                PeerMessage.newBuilder()
                        .setDescribe(Describe.newBuilder()
                                .addAllNames(names)
                                .addAllSought(safety == null ? List.of() : sought(safety, lines, names)))));
        return unknown.isEmpty()
                ? write(program, meanings, version, sites, isSent)
                : new Asked(unknown.keySet().iterator().next());
    }

    private static List<Sought> sought(TxnId txn, List<Line> lines, Set<String> bags) {
        List<Sought> sought = new ArrayList<>();
        for (Line line : lines) {
            if (line instanceof Line.Seek seek && seek.verb().binds() && bags.contains(seek.bag())) {
                Pattern pattern = new Pattern(
                        seek.fields().stream().map(Line.Field::condition).toList());
                sought.add(Sought.newBuilder()
                        .setTxn(txn)
                        .setBag(seek.bag())
                        .addAllPattern(Protos.data(pattern))
                        .build());
            }
        }
        return sought;
    }

    private Result write(
            Program program, Map<String, Meaning> meanings, long version, SiteMap sites, Predicate<Line> isSent) {
        List<Line> actions = new ArrayList<>();
        Map<String, Integer> deviceLines = new HashMap<>();
        Map<String, List<String>> queues = new HashMap<>();
        Invalid tooLarge = tooLarge(program, meanings);
        if (tooLarge != null) {
            return tooLarge;
        }
        for (Line line : program.actions) {
            Meaning meaning = meanings.get(line.bag());
            if (meaning == null || meaning.getStore()) {
                actions.add(line);
                continue;
            }
            for (String device : meaning.getDevicesList()) {
                actions.add(line.on(device));
                queues.put(device, meaning.getQueuesList());
                if (deviceLines.merge(device, 1, Integer::sum) > Limits.DEVICE_LINES) {
                    return new Invalid(device, "at most " + Limits.DEVICE_LINES + " lines may name one device");
                }
            }
        }
        List<Op> proofs = new ArrayList<>(0);
        for (Line line : actions) {
            if (line instanceof Line.Proof proof) {
                proofs.add(ProofWatch.op(proof));
                if (!ProofWatch.isOnASensor(context.plan(), proof.bag(), ProofWatch.op(proof))) {
                    return new Invalid(proof.bag(), Proofs.notASensor("what this proof reads"));
                }
            }
        }
        program.proofs = proofs;
        Script script = Script.of(
                context.building(),
                program.when,
                actions,
                isSent,
                bag -> deviceLines.containsKey(bag)
                        || !requireNonNull(meanings.get(bag)).getStore(),
                bag -> requireNonNull(meanings.get(bag)).getSensorsList(),
                bag -> queues.getOrDefault(bag, List.of()),
                take -> take.fields().get(0).condition().only() instanceof Value.Text point
                        && requireNonNull(meanings.get(take.bag()))
                                .getEventsList()
                                .contains(point.text()));
        program.script = script;
        program.siteVersion = version;
        program.sites = sites;
        return new Known(script);
    }

    /** What the actions would come to with their globs expanded. Lines go to another shard as text. */
    private static @Nullable Invalid tooLarge(Program program, Map<String, Meaning> meanings) {
        long lines = 0;
        long copiedChars = 0;
        String bag = "";
        for (Line line : program.actions) {
            Meaning meaning = meanings.get(line.bag());
            int copies = meaning == null || meaning.getStore() ? 1 : meaning.getDevicesCount();
            bag = meaning == null ? bag : meaning.getName();
            lines += copies;
            copiedChars +=
                    copies > 1 ? (long) copies * RuleText.print(List.of(line)).length() : 0;
            if (lines > Limits.LINES) {
                return new Invalid(bag, "a transaction has at most " + Limits.LINES + " lines");
            }
            if (copiedChars > Limits.EXPANDED_CHARS) {
                return new Invalid(bag, "its globs expand to more than " + Limits.EXPANDED_CHARS + " characters");
            }
        }
        return null;
    }

    /** A wrong belief about a bag's kind costs only time. One about a glob or a missing name must be fresh. */
    private @Nullable Meaning remembered(String name) {
        Heard known = heard.get(name);
        if (known == null) {
            return null;
        }
        boolean perishable = Glob.isGlob(name) || standsForNothing(known.meaning);
        return perishable && context.steadyUs() - known.atUs > BELIEVED_FOR_US ? null : known.meaning;
    }

    private Meaning own(String name) {
        Plan plan = context.plan();
        Meaning.Builder meaning =
                Meaning.newBuilder().setName(name).setStore(plan.stores().contains(name));
        if (plan.devices().containsKey(name)) {
            meaning.addDevices(name);
            for (PointSpec point : requireNonNull(plan.devices().get(name)).getPointsList()) {
                if (point.getRole() == PointSpec.Role.SENSOR) {
                    meaning.addSensors(point.getName());
                } else if (point.getRole() == PointSpec.Role.EVENT) {
                    meaning.addEvents(point.getName());
                }
            }
        } else if (Glob.isGlob(name)) {
            meaning.addAllDevices(plan.devices().keySet().stream()
                    .filter(new Glob(name)::matches)
                    .filter(device ->
                            !requireNonNull(plan.devices().get(device)).getOutOfService())
                    .limit(Limits.LINES + 1L)
                    .toList());
        } else if (!meaning.getStore()) {
            meaning.setNearest(plan.suggestion(name));
        }
        meaning.addAllQueues(meaning.getDevicesList().stream()
                .flatMap(device -> requireNonNull(plan.devices().get(device)).getPointsList().stream())
                .filter(point -> point.getRole() == PointSpec.Role.SLOT || point.getRole() == PointSpec.Role.EVENT)
                .map(PointSpec::getName)
                .distinct()
                .toList());
        return meaning.build();
    }

    private static boolean standsForNothing(Meaning meaning) {
        return !meaning.getStore() && meaning.getDevicesCount() == 0;
    }
}
