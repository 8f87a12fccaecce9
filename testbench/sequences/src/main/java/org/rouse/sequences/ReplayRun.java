package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.rules.Fitness;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.rules.RuleText;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/** Plays what devices reported, and what people commanded, to one version of some rules, and keeps what those did. */
public final class ReplayRun {
    /** Two runs may take a few steps more or less to reach the same output. */
    private static final long SAME_MOMENT_US = 250_000;

    private final Site site;
    private final BenchSite bench;
    private final Instant since;
    private final long endUs;
    private final Map<String, NavigableMap<Long, Value>> outputs = new TreeMap<>();
    private final Map<List<String>, Long> counts = new HashMap<>();
    private final Renaming renaming;
    private final StoredChanges stored;
    private final Map<String, Long> limitsPassedUs = new HashMap<>();
    private final List<String> unplayed = new ArrayList<>();
    private long commands;

    /** Something from outside the rules. */
    public sealed interface Input {
        Instant at();
    }

    /** A reading or an event; or, with no point, the device's health. */
    public record Reported(
            Instant at, String device, @Nullable String point, Value value) implements Input {}

    /** What a client's transaction changed. */
    public record Commanded(Instant at, Priority priority, List<Line> lines) implements Input {
        public Set<String> bags() {
            return lines.stream().map(Line::bag).filter(Objects::nonNull).collect(Collectors.toSet());
        }

        String text() {
            return RuleText.print(lines).strip().replaceAll("\\n *", "; ");
        }
    }

    /**
     * One way in which two runs differ.
     *
     * @param kind {@code output}, {@code rule}, {@code transaction} or {@code alarm}, whose moves, commits or raisings are counted
     * @param first of an output: when it first stood at another value, with both values; and for how long it did in all. Of a
     *     rule or limit alarm with equal counts: when it first stored something else, or at another time
     */
    public record Difference(
            String kind,
            String subject,
            long inForce,
            long edited,
            @Nullable String first,
            @Nullable String wasValue,
            @Nullable String editedValue,
            long apartMs) {}

    /** The inputs are in order of time. {@code renaming} leads from their names to those of this site. */
    public ReplayRun(Site site, Renaming renaming, List<Input> inputs, Instant since, Instant until) {
        this.site = site;
        this.renaming = renaming;
        stored = new StoredChanges(site, renaming);
        this.since = since.truncatedTo(ChronoUnit.SECONDS);
        endUs = ChronoUnit.MICROS.between(this.since, until);
        bench = new BenchSite(new SitePlans(site), Set.of(), this.since.atZone(site.timeZone()));
        site.devices().forEach(device -> device.points().stream()
                .filter(point -> point.role() == Point.Role.ACTUATOR)
                .forEach(point -> Optional.ofNullable(point.initial())
                        .ifPresent(initial -> course(renaming.devices.known(device.name()) + "." + point.name())
                                .put(0L, initial))));
        bench.onMove = (device, output) -> {
            String name = renaming.devices.known(device) + "." + ((Value.Text) output.get(0)).text();
            course(name).put(bench.clock.nowUs(), output.get(1));
            counts.merge(List.of("output", name), 1L, Long::sum);
        };
        bench.onDecision = decision -> {
            if (decision.getOutcome() == Outcome.COMMITTED
                    && decision.hasRule()
                    && !Owners.isChore(decision.getRule())) {
                counts.merge(List.of("rule", renaming.rules.known(decision.getRule())), 1L, Long::sum);
                stored.add(bench.clock.nowUs(), decision);
            }
        };
        Map<Boolean, List<Input>> isThereAtFirst = inputs.stream()
                .collect(Collectors.partitioningBy(input ->
                        !input.at().isAfter(since) && input instanceof Reported report && report.point != null));
        requireNonNull(isThereAtFirst.get(true)).forEach(this::play);
        bench.start();
        for (Input input : requireNonNull(isThereAtFirst.get(false))) {
            bench.runUntil(ChronoUnit.MICROS.between(this.since, input.at()), () -> false);
            play(input);
            bench.clock.noteNews();
        }
        // The bench takes a second to start, so the last input can have been played at or after the end.
        bench.runUntil(Math.max(endUs, bench.clock.nowUs() + SAME_MOMENT_US), () -> false);
        bench.alarms().stream()
                .filter(alarm -> alarm.getId() != 0)
                .forEach(alarm -> counts.merge(
                        List.of("alarm", renaming.knownAlarm(alarm.getKind(), alarm.getSubject())),
                        alarm.getCount(),
                        Long::sum));
        bench.alarms().stream()
                .filter(alarm -> alarm.getKind().equals("limit"))
                .forEach(alarm -> limitsPassedUs.merge(
                        renaming.knownAlarm(alarm.getKind(), alarm.getSubject()), alarm.getSinceUs(), Math::min));
    }

    /** A sentence for each transaction that committed in the cluster, and not here. */
    public List<String> unplayed() {
        return unplayed;
    }

    public List<Difference> against(ReplayRun edited) {
        Set<List<String>> all = new HashSet<>(counts.keySet());
        all.addAll(edited.counts.keySet());
        return all.stream()
                .map(key -> difference(key, edited))
                .filter(found -> found.inForce != found.edited || found.first != null)
                .toList();
    }

    private Difference difference(List<String> key, ReplayRun edited) {
        String name = key.get(1);
        TreeSet<Long> times = new TreeSet<>(List.of(endUs));
        if (key.get(0).equals("output")) {
            times.addAll(course(name).keySet());
            times.addAll(edited.course(name).keySet());
        }
        Long firstUs = null;
        long apartUs = 0;
        for (long atUs : times.headSet(endUs)) {
            long forUs = requireNonNull(times.higher(atUs)) - atUs;
            if (forUs > SAME_MOMENT_US && !valueAt(name, atUs).equals(edited.valueAt(name, atUs))) {
                firstUs = firstUs == null ? Long.valueOf(atUs) : firstUs;
                apartUs += forUs;
            }
        }
        long was = counts.getOrDefault(key, 0L);
        long becomes = edited.counts.getOrDefault(key, 0L);
        if (was == becomes && !key.get(0).equals("output")) {
            Optional<StoredChanges.Pair> unlike = key.get(0).equals("rule")
                    ? stored.firstDifference(name, edited.stored, SAME_MOMENT_US)
                    : raisedApart(name, edited);
            if (unlike.isPresent()) {
                return describe(key, was, unlike.get());
            }
        }
        return firstUs == null
                ? new Difference(key.get(0), name, was, becomes, null, null, null, 0)
                : new Difference(
                        key.get(0),
                        name,
                        was,
                        becomes,
                        since.plus(firstUs, ChronoUnit.MICROS).toString(),
                        valueAt(name, firstUs),
                        edited.valueAt(name, firstUs),
                        apartUs / 1000);
    }

    private Optional<StoredChanges.Pair> raisedApart(String alarm, ReplayRun edited) {
        long startUs = ChronoUnit.MICROS.between(Instant.EPOCH, since);
        long oursUs = limitsPassedUs.getOrDefault(alarm, startUs) - startUs;
        long theirsUs = edited.limitsPassedUs.getOrDefault(alarm, startUs) - startUs;
        return Math.abs(oursUs - theirsUs) > SAME_MOMENT_US
                ? Optional.of(new StoredChanges.Pair(
                        new StoredChanges.Commit(oursUs, "raised"), new StoredChanges.Commit(theirsUs, "raised")))
                : Optional.empty();
    }

    private Difference describe(List<String> key, long count, StoredChanges.Pair pair) {
        StoredChanges.Commit was = pair.inForce();
        StoredChanges.Commit becomes = pair.edited();
        long laterMs = (becomes.atUs() - was.atUs()) / 1000;
        String shift = Math.abs(laterMs) * 1000 <= SAME_MOMENT_US
                ? ""
                : String.format(
                        Locale.ROOT, " %.1f s %s", Math.abs(laterMs) / 1000.0, laterMs > 0 ? "later" : "sooner");
        return new Difference(
                key.get(0),
                key.get(1),
                count,
                count,
                since.plus(Math.min(was.atUs(), becomes.atUs()), ChronoUnit.MICROS)
                        .toString(),
                was.changes().isEmpty() ? "nothing stored" : was.changes(),
                (becomes.changes().isEmpty() ? "nothing stored" : becomes.changes()) + shift,
                0);
    }

    private String valueAt(String output, long atUs) {
        Map.Entry<Long, Value> last = course(output).floorEntry(atUs);
        return last == null ? "no command" : last.getValue().toString();
    }

    private NavigableMap<Long, Value> course(String output) {
        return outputs.computeIfAbsent(output, any -> new TreeMap<>());
    }

    private void submit(Commanded command) {
        List<Line> lines = command.lines.stream()
                .map(line -> line.on(renaming.devices.edited(requireNonNull(line.bag()))))
                .toList();
        Consumer<String> fail = why -> unplayed.add(command.at + " " + command.text() + ": " + why);
        String home = requireNonNull(Names.home(lines));
        if (!lines.stream().allMatch(line -> site.buildings().contains(Names.building(requireNonNull(line.bag()))))) {
            fail.accept("the site lacks one of its bags");
            return;
        }
        // The command did commit, so it had named the latches of its time. They have other ids here.
        Submit.Builder submit = Submit.newBuilder()
                .setKey("command-" + ++commands)
                .setLines(bench.resetting("may end apart\n" + RuleText.print(lines)))
                .setUrgency(Protos.urgency(command.priority))
                .setDeadlineMs((int) Limits.DEFAULT_DEADLINE.toMillis());
        bench.building(home)
                .shard
                .request(ShardRequest.newBuilder().setSubmit(submit).build(), reply -> {
                    Decision decision = reply.getAnswer().getDecision();
                    if (reply.hasAnswer() && decision.getOutcome() == Outcome.COMMITTED) {
                        counts.merge(List.of("transaction", command.text()), 1L, Long::sum);
                    } else {
                        fail.accept(decision.getDetail() + reply.getMistake() + reply.getNotFound());
                    }
                });
    }

    /** A report of a device or a point that this version lacks is passed over. */
    private void play(Input input) {
        if (input instanceof Commanded command) {
            submit(command);
        } else if (input instanceof Reported report) {
            SiteDevice device = site.device(renaming.devices.edited(report.device));
            if (device != null && report.point == null) {
                become(device.name(), requireNonNull(Fitness.of(report.value)));
            } else if (device != null
                    && report.point != null
                    && device.points().stream()
                            .anyMatch(point -> point.name().equals(report.point)
                                    && List.of(Point.Role.SENSOR, Point.Role.EVENT)
                                            .contains(point.role()))) {
                bench.device(device.name()).sense(report.point, report.value);
            }
        }
    }

    private void become(String device, Fitness health) {
        switch (health) {
            case OK, LOW_BATTERY, OVERRIDE, FAULT -> bench.setCondition(device, BoardCondition.valueOf(health.name()));
            case SILENT -> bench.setCondition(device, null);
            default -> {}
        }
    }
}
