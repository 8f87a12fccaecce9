package org.rouse.verification;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordMerge;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Priority;
import org.rouse.scenario.Link;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;
import org.rouse.verification.checks.Violation;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.report.Report;

/** Writes a history by hand, on a small site of two buildings. Times are in milliseconds. */
final class Story {
    static final String CO2 = "a/lab/co2";
    static final String FAN = "a/lab/fan";
    static final String DAMPER = "a/lab/damper";
    static final String READER = "a/door/reader";
    static final String SLOT = "a/door/slot";
    static final String TOKENS = "a/tokens";
    static final String FAR = "b/notes";
    static final String PURGE = """
            rule purge
            when
              rd a/lab/co2 ("ppm", > 1000)
            do
              put a/lab/fan ("speed", 80)
              put a/lab/damper ("position", 100)
            end
            """;

    private static final Map<String, String> TABLES = Map.of(
            SiteFiles.GATEWAYS, "gateway,backup\na/gw,a/spare\na/spare,\n",
            SiteFiles.DEVICES, """
                    device,gateway,wake_period_s,on_demand
                    a/lab/co2,a/gw,10,yes
                    a/lab/fan,a/gw,10,yes
                    a/lab/damper,a/gw,10,yes
                    a/door/reader,a/gw,10,yes
                    a/door/slot,a/gw,10,yes
                    """,
            SiteFiles.POINTS, """
                    device,point,role,type,min,max,initial
                    a/lab/co2,ppm,sensor,number,0,10000,600
                    a/lab/fan,speed,actuator,number,0,100,
                    a/lab/damper,position,actuator,number,0,100,
                    a/door/reader,badge,event,number,,,
                    a/door/slot,count,slot,number,,,0
                    """);

    private final SiteFiles files;
    private final List<RecordLine> lines = new ArrayList<>();
    private final List<Stimulus> stimuli = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    private final Map<String, Long> numbers = new HashMap<>();
    private Settings settings = Settings.of(1, Duration.ZERO, Duration.ofSeconds(200));
    private String mode = "sim";
    private String protocol = "wake-aware";
    private double loss = 0.1;
    private double endMs = 205_000;
    private long nextId = 1000;

    Story(String rules) {
        this(rules, Map.of());
    }

    Story(String rules, Map<String, String> otherTables) {
        Map<String, String> texts = new HashMap<>(TABLES);
        texts.putAll(otherTables);
        texts.put("rules/test.rules", "bag a/tokens holds (\"token\")\nbag b/notes\n" + rules);
        files = SiteFiles.of(texts);
    }

    static long us(double ms) {
        return Math.round(ms * 1000);
    }

    static Tuple tuple(String point, long value) {
        return Tuple.point(point, Value.of(value));
    }

    Story line(RecordLine line) {
        lines.add(line);
        return this;
    }

    Story without(Predicate<RecordLine> unwanted) {
        lines.removeIf(unwanted);
        return this;
    }

    Story without(String device, DeviceLine.Event event) {
        return without(
                line -> line instanceof DeviceLine seen && seen.device().equals(device) && seen.event() == event);
    }

    Story endsAt(double ms) {
        endMs = ms;
        settings = Settings.of(1, settings.warmup(), Duration.ofMillis((long) ms - 1));
        return this;
    }

    Story with(UnaryOperator<Settings> change) {
        settings = change.apply(settings);
        return this;
    }

    Story lossless() {
        loss = 0;
        return this;
    }

    Story onRealProcesses() {
        mode = "run";
        return this;
    }

    Story textbook() {
        protocol = "textbook";
        return this;
    }

    /** A sample that the device holds back. Returns its row. */
    int sample(double ms, String device, Tuple tuple, String... expects) {
        int row = stimuli.size() + 1;
        stimuli.add(new Stimulus(row, us(ms), device, DeviceHistory.point(tuple), tuple.get(1), List.of(expects)));
        line(DeviceLine.sample(us(ms), device, row, tuple));
        return row;
    }

    Entry publish(double ms, String device, Tuple tuple, String... expects) {
        int row = sample(ms, device, tuple, expects);
        line(DeviceLine.publish(us(ms + 1), device, row, tuple, -row));
        return new Entry(-row, tuple);
    }

    /** Publishes a sample that was held back. */
    Entry letOut(double ms, String device, int row, Tuple tuple) {
        line(DeviceLine.publish(us(ms), device, row, tuple, -row));
        return new Entry(-row, tuple);
    }

    Entry ppm(double ms, long ppm, String... expects) {
        return publish(ms, CO2, tuple("ppm", ppm), expects);
    }

    Entry fresh(Tuple tuple) {
        return new Entry(nextId++, tuple);
    }

    Story fault(double fromMs, double toMs, String action, FaultLine.Target target, String name) {
        line(new FaultLine(us(fromMs), false, action, target, name));
        return toMs > endMs ? this : line(new FaultLine(us(toMs), true, action, target, name));
    }

    Story request(double ms, String key, String ops) {
        return request(ms, key, Priority.NORMAL, ops);
    }

    Story request(double ms, String key, Priority priority, String ops) {
        requests.add(new Request(us(ms), key, Duration.ofSeconds(5), priority, ops));
        return this;
    }

    Txn txn(double decidedMs) {
        return new Txn("a", decidedMs);
    }

    Txn txnOf(String home, double decidedMs) {
        return new Txn(home, decidedMs);
    }

    /** The rule purge, not yet committed. */
    Txn purge(double decidedMs, Entry reading) {
        return txn(decidedMs)
                .rule("purge")
                .rd(CO2, reading, "(\"ppm\", > 1000)")
                .put(FAN, fresh(tuple("speed", 80)))
                .put(DAMPER, fresh(tuple("position", 100)));
    }

    Scenario scenario() {
        Site site = SiteLoader.load(files);
        Map<String, Link> links = new HashMap<>();
        site.devices().forEach(device -> links.put(device.name(), new Link(1, loss)));
        return new Scenario(files, site, settings, links, stimuli, requests);
    }

    List<RecordLine> lines() {
        List<RecordLine> all = new ArrayList<>(lines);
        all.sort(comparingLong(line -> line instanceof DeviceLine seen ? seen.atUs() : 0));
        all.add(new RecordLine.Run(mode, protocol, 1, 0, us(endMs)));
        return all;
    }

    Report report() {
        return Verifier.verify(scenario(), RecordMerge.merge(List.of(lines())));
    }

    Story passes(Check check) {
        assertThat(found(check)).isEmpty();
        return this;
    }

    Story breaks(Check check, String words) {
        assertThat(found(check)).anyMatch(violation -> violation.message().contains(words));
        return this;
    }

    private List<Violation> found(Check check) {
        return check.run(history()).violations();
    }

    History history() {
        return new History(scenario(), RecordMerge.merge(List.of(lines())));
    }

    /** It is proposed 4 ms before the decision. Its devices lock 20 ms before the decision, and apply and unlock 10 ms after, unless told otherwise. */
    final class Txn {
        final String id;
        private final double decidedMs;
        private final List<RecordedOp> ops = new ArrayList<>();
        private final Map<String, Long> parts = new LinkedHashMap<>();
        private final Map<String, Double> appliedMs = new HashMap<>();
        private double begunMs;
        private @Nullable String rule;
        private @Nullable String key;
        private Attempt.Doubt doubt = Attempt.Doubt.NONE;

        private Txn(String home, double decidedMs) {
            this.id = Attempt.id(home, 1, nextId++);
            this.decidedMs = decidedMs;
            this.begunMs = decidedMs - 30;
        }

        Txn rule(String name) {
            rule = name;
            return this;
        }

        Txn key(String name) {
            key = name;
            return this;
        }

        Txn doubt(Attempt.Doubt stated) {
            doubt = stated;
            return this;
        }

        Txn begun(double ms) {
            begunMs = ms;
            return this;
        }

        Txn appliesAt(String device, double ms) {
            appliedMs.put(device, ms);
            return this;
        }

        Txn rd(String bag, Entry entry, String pattern) {
            return op(RecordedOp.Verb.RD, bag, entry, pattern);
        }

        Txn get(String bag, Entry entry) {
            return op(RecordedOp.Verb.GET, bag, entry, null);
        }

        Txn put(String bag, Entry entry) {
            return op(RecordedOp.Verb.PUT, bag, entry, null);
        }

        Txn none(String bag, String pattern) {
            ops.add(new RecordedOp(RecordedOp.Verb.NONE, bag, null, 0, pattern, number(bag)));
            return this;
        }

        Txn commit() {
            line(new Attempt(
                    id,
                    rule,
                    key,
                    us(begunMs),
                    us(decidedMs),
                    Outcome.COMMITTED,
                    null,
                    null,
                    ops,
                    null,
                    doubt,
                    us(decidedMs - begunMs - 4)));
            return playDevices(ops);
        }

        Txn abort(String reason) {
            line(new Attempt(
                    id,
                    rule,
                    key,
                    us(begunMs),
                    us(decidedMs),
                    Outcome.ABORTED,
                    reason,
                    null,
                    List.of(),
                    null,
                    doubt,
                    0));
            return playDevices(List.of());
        }

        private Txn op(RecordedOp.Verb verb, String bag, Entry entry, @Nullable String pattern) {
            ops.add(new RecordedOp(verb, bag, entry.tuple(), entry.id(), pattern, number(bag)));
            return this;
        }

        private long number(String bag) {
            if (bag.equals(TOKENS) || bag.equals(FAR) || bag.equals("clock")) {
                return 0;
            }
            return parts.computeIfAbsent(bag, device -> numbers.merge(device, 1L, Long::sum));
        }

        private Txn playDevices(List<RecordedOp> applied) {
            parts.forEach((device, number) -> {
                long atUs = us(appliedMs.getOrDefault(device, decidedMs + 10));
                line(new RecordLine.Numbered(id, device, number));
                line(DeviceLine.lock(us(decidedMs - 20), device, number));
                applied.stream()
                        .filter(op -> op.bag().equals(device) && op.writes())
                        .forEach(op -> line(change(op, atUs)));
                line(DeviceLine.unlock(atUs, device, number));
            });
            return this;
        }

        private DeviceLine change(RecordedOp op, long atUs) {
            Tuple tuple = requireNonNull(op.tuple());
            if (op.verb() == RecordedOp.Verb.GET) {
                return DeviceLine.take(atUs, op.bag(), op.number(), tuple, op.id());
            }
            return op.bag().equals(SLOT)
                    ? DeviceLine.add(atUs, op.bag(), op.number(), tuple, op.id())
                    : DeviceLine.act(atUs, op.bag(), op.number(), tuple, op.id());
        }
    }
}
