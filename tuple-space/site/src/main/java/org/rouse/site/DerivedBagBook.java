package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Lookup;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleFile;
import org.rouse.rules.Setpoint;
import org.rouse.rules.Setting;
import org.rouse.rules.WeeklySchedule;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Makes the bags of a site's settings, aggregates and loops. */
final class DerivedBagBook {
    private final Inventory inventory;
    private final Globs globs;
    private final LabelValues labels;
    private final SiteWeight weight;
    private final SiteFindings mistakes;
    private final Declarer declarer;
    private final Map<String, Setting> settings = new HashMap<>();

    /** By all that was written of each. */
    private final Map<String, String> aggregates = new HashMap<>();

    private final Map<String, String> firstBags = new HashMap<>();
    private final Map<String, String> twins = new HashMap<>();

    /** Adds a bag to the site. */
    interface Declarer {
        void declare(StoreBag bag, String file, int line);
    }

    DerivedBagBook(
            Inventory inventory,
            Globs globs,
            LabelValues labels,
            SiteWeight weight,
            SiteFindings mistakes,
            Declarer declarer) {
        this.inventory = inventory;
        this.globs = globs;
        this.labels = labels;
        this.weight = weight;
        this.mistakes = mistakes;
        this.declarer = declarer;
    }

    void addSetting(RuleFile.SettingTemplate template, String file) {
        String name = template.name();
        Setting setting = template.setting();
        List<Tuple> holds = List.of();
        if (setting instanceof Setpoint written) {
            Value value = Value.of(written.declared());
            value = template.label() == null
                    ? value
                    : requireNonNullElse(labels.value(template.label(), file, template.line()), value);
            String objection = written.objectionTo(Tuple.of(Setpoint.VALUE, value));
            if (objection != null) {
                mistakes.add(file, template.line(), "value", () -> name + ": " + objection);
            } else {
                setting = new Setpoint(((Value.Decimal) value).number(), written.min(), written.max(), written.unit());
                holds = List.of(Tuple.of(value));
            }
        } else {
            weight.add(((WeeklySchedule) setting).exceptions().size(), 0);
        }
        weight.add(1, name.length());
        settings.put(name, setting);
        declarer.declare(new StoreBag(name, holds, setting), file, template.line());
    }

    void addLoop(Rule loop, String file, int line) {
        String objection = LoopLines.objection(loop);
        if (objection != null) {
            mistakes.add(file, line, objection);
        }
        declarer.declare(
                new StoreBag(StoreBag.ofLoop(loop), List.of(), new Derivation.LoopState(loop.name())), file, line);
    }

    /** The bag to read for a lookup that is not constant, or null after a mistake. */
    @Nullable
    String bagOf(Lookup lookup, Priority priority, String file, int line) {
        String name = lookup.name();
        if (lookup instanceof Lookup.Total total) {
            Aggregate written = total.aggregate();
            // A reader holds the value while its devices vote, so each priority has a bag of its own.
            String key = Stream.of(
                            written.kind(),
                            name,
                            total.where().tests().stream()
                                    .map(test -> test.heading() + test.equal() + test.text())
                                    .toList(),
                            Value.of(written.point()),
                            written.condition(),
                            written.quorum(),
                            total.quorumIsPercent(),
                            written.fallback())
                    .map(String::valueOf)
                    .collect(joining(" "));
            String own = key + " " + priority;
            String bag = aggregates.computeIfAbsent(own, any -> addAggregate(total, name, own, file, line));
            if (bag != null) {
                twins.put(bag, firstBags.computeIfAbsent(key, any -> bag));
            }
            return bag;
        }
        String kind = ((Lookup.OfSetting) lookup).kind();
        Setting setting = settings.get(name);
        if (setting != null && setting.kind().equals(kind)) {
            return name;
        }
        mistakes.add(
                file,
                line,
                kind,
                () -> setting != null
                        ? name + " is a " + setting.kind() + ", and not a " + kind
                        : "no " + kind + " line declares " + name
                                + Names.suggestion(name, new TreeSet<>(settings.keySet())));
        return null;
    }

    /** One name for all the bags that hold the same aggregate for different priorities. Any other bag keeps its own. */
    String sameFor(String bag) {
        return twins.getOrDefault(bag, bag);
    }

    /** For a put that travels to another site after its commit. Only a constant order can be {@linkplain #check checked} before that. */
    void checkSent(Line put, String file, int number) {
        if (settings.containsKey(put.bag())
                && put.expressions().stream().anyMatch(field -> RuleCheck.constant(field) == null)) {
            mistakes.stricter()
                    .add(
                            file,
                            number,
                            "sent order",
                            () -> put.bag()
                                    + " is at another site, which could not refuse a wrong value that this rule works out."
                                    + " Put the value into a store bag there, and let a rule there set it; or else write 'across sites' first");
        }
    }

    /** A shard aborts a transaction that reads a value below its own change of it. An order to a schedule may leave its value alone. */
    void checkReads(Rule rule, String file, int number) {
        Set<String> changed = new HashSet<>();
        for (Line line : rule.actions()) {
            if (line instanceof Line.Put put && settings.get(put.bag()) instanceof Setpoint) {
                changed.add(put.bag());
            } else if (line instanceof Line.Seek seek
                    && seek.is(Line.Verb.RD)
                    && seek.fields().size() == 1
                    && changed.contains(seek.bag())) {
                mistakes.stricter()
                        .add(
                                file,
                                number,
                                "own change",
                                () -> rule.name() + " reads " + seek.bag()
                                        + " below its own change of it, and so cannot commit; read it first, or use the value that it sets");
            }
        }
    }

    /** A rule may give a setting orders, as a person may, but its value is the shard's to keep. */
    void check(Line line, String file, int number) {
        Setting setting = settings.isEmpty() ? null : settings.get(line.bag());
        if (setting == null) {
            return;
        }
        List<Value> fields = line.expressions().stream()
                .map(RuleCheck::constant)
                .filter(Objects::nonNull)
                .toList();
        int size = line instanceof Line.Seek seek
                ? seek.fields().size()
                : line.expressions().size();
        if (size == 1 && (line instanceof Line.Put || line.is(Line.Verb.GET) || line.is(Line.Verb.DROP))) {
            mistakes.add(file, number, "order", () -> line.bag() + ": " + setting.objectionTo(Tuple.of(Value.of(0))));
        } else if (fields.size() == size && setting.objectionTo(new Tuple(fields)) != null) {
            mistakes.add(file, number, "order", () -> line.bag() + ": " + setting.objectionTo(new Tuple(fields)));
        } else if (line instanceof Line.Seek seek && !canFit(seek, setting)) {
            mistakes.add(
                    file,
                    number,
                    "value",
                    () -> line.bag() + " is a " + setting.kind() + "; read it with "
                            + (setting instanceof Setpoint ? "(?value)" : "(true) or (false)"));
        }
    }

    private static boolean canFit(Line.Seek seek, Setting setting) {
        Value first = seek.fields().get(0).condition().only();
        if (first == null || seek.fields().size() == 1) {
            return first == null
                    || (setting instanceof Setpoint ? first instanceof Value.Decimal : first instanceof Value.Bool);
        }
        return (setting instanceof Setpoint
                        ? List.of(Setpoint.VALUE)
                        : List.of(WeeklySchedule.HOURS, WeeklySchedule.EXCEPT))
                .contains(first);
    }

    private @Nullable String addAggregate(Lookup.Total total, String glob, String key, String file, int line) {
        Aggregate written = total.aggregate();
        List<String> inService = globs.devices(glob, total.where(), file, line);
        // One that is written to survive a dead sensor must also survive that sensor's going out of service.
        List<SiteDevice> matched = (written.alwaysHasValue() ? globs.inServiceOrNot(glob, total.where()) : inService)
                .stream().map(name -> requireNonNull(inventory.device(name))).toList();
        List<SiteDevice> devices = matched.stream()
                .filter(device -> device.point(written.point()) != null)
                .toList();
        List<String> names = devices.stream()
                .filter(device -> !device.outOfService())
                .map(SiteDevice::name)
                .toList();
        int quorum =
                total.quorumIsPercent() ? (written.quorum() * Math.max(1, names.size()) + 99) / 100 : written.quorum();
        String objection = matched.isEmpty()
                ? globs.noDevice(glob, total.where())
                : devices.isEmpty()
                        ? glob + ": "
                                + RuleCheck.noSuchPoint(
                                        written.point(), matched.get(0).points())
                        : objectionTo(written, glob, devices, quorum);
        if (objection != null) {
            mistakes.add(file, line, written.kind() + written.point(), () -> objection);
            return null;
        }
        weight.add(names.size(), names.stream().mapToLong(String::length).sum());
        String bag =
                StoreBag.madeUpName(devices.get(0).building(), written.kind().word(), key);
        declarer.declare(
                new StoreBag(
                        bag,
                        List.of(),
                        new Aggregate(
                                written.kind(),
                                names,
                                written.point(),
                                written.condition(),
                                quorum,
                                written.fallback())),
                file,
                line);
        return bag;
    }

    private static @Nullable String objectionTo(Aggregate written, String glob, List<SiteDevice> devices, int quorum) {
        for (SiteDevice device : devices) {
            Point point = requireNonNull(device.point(written.point()));
            String subject = point.name() + " of " + device.name();
            Point.Type tested = written.condition() instanceof Condition.Compare compare
                    ? Point.Type.of(compare.operand())
                    : written.condition() instanceof Condition.Within ? Point.Type.NUMBER : point.type();
            if (!device.building().equals(devices.get(0).building())) {
                return glob + " has devices of several buildings; write an aggregate for each";
            } else if (point.role() != Point.Role.SENSOR) {
                return "an aggregate is of sensors, and the role of " + subject + " is " + point.role();
            } else if (point.type() != Point.Type.NUMBER && written.kind() != Aggregate.Kind.COUNT) {
                return subject + " holds a " + point.type() + ", which only count can take";
            } else if (tested != point.type()) {
                return subject + " holds a " + point.type() + ", and this tests a " + tested;
            }
        }
        return quorum > devices.size()
                ? "a quorum of " + quorum + " can never be met by the " + devices.size() + " of " + glob
                        + " that are in service"
                : null;
    }
}
