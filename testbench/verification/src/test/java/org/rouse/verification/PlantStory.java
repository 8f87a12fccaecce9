package org.rouse.verification;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.site.SiteFiles;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;
import org.rouse.verification.history.Times;

/**
 * Writes a history of commands from their text, in which a single quote stands for a double one. Every device has the one point "v". It
 * locks 20 ms before a decision and applies 10 ms after, and its timed holds lapse on time.
 */
final class PlantStory {
    private static final List<String> OUTPUTS = List.of("a/fan", "a/damper", "a/valve", "b/lamp");

    final Story story;

    private final Map<String, Long> numbers = new HashMap<>();
    private long nextId = 1;

    PlantStory(String rules) {
        StringBuilder devices =
                new StringBuilder("device,gateway,wake_period_s,on_demand\na/s,a/gw,10,yes\na/t,a/gw,10,yes\n");
        StringBuilder points =
                new StringBuilder("device,point,role,type,initial\na/s,v,sensor,number,0\na/t,v,sensor,number,0\n");
        for (String output : OUTPUTS) {
            devices.append(output + ",a/gw,10,yes\n");
            points.append(output + ",v,actuator,number,0\n");
        }
        story = new Story(
                rules.replace('\'', '"'),
                Map.of(SiteFiles.DEVICES, devices.toString(), SiteFiles.POINTS, points.toString()));
    }

    /** The op that reads it. */
    RecordedOp sample(double ms, long value) {
        return sample(ms, "a/s", value);
    }

    RecordedOp sample(double ms, String sensor, long value) {
        Entry reading = story.publish(ms, sensor, Story.tuple("v", value));
        return new RecordedOp(RecordedOp.Verb.RD, sensor, reading.tuple(), reading.id(), null, 0);
    }

    Attempt client(double decidedMs, Priority priority, String lines) {
        return client(decidedMs - 30, decidedMs, priority, lines);
    }

    Attempt client(double sentMs, double decidedMs, Priority priority, String lines, RecordedOp... found) {
        String key = "k" + nextId;
        story.request(sentMs, key, priority, lines.replace('\'', '"'));
        List<RecordedOp> ops = ops(List.of(found), RuleText.parseLines(lines.replace('\'', '"')), priority);
        return commit(null, key, sentMs, decidedMs, ops, null);
    }

    /** A firing with these ops for the rule's {@code when}. The first one's last field is {@code ?x}. */
    Attempt fires(double decidedMs, String name, RecordedOp... found) {
        Rule rule = rule(name);
        return commit(
                name, null, decidedMs - 30, decidedMs, ops(List.of(found), rule.actions(), rule.priority()), null);
    }

    /** The first step of a loop, which has read these values and gives only these of its commands. */
    Attempt steps(double begunMs, double decidedMs, String name, String commands, long... inputs) {
        List<Value> account = new ArrayList<>(List.of(Derivation.LoopState.STEP, Value.of(1), Value.of(0)));
        LongStream.of(inputs).forEach(input -> account.add(Value.of(input)));
        RecordedOp state =
                new RecordedOp(RecordedOp.Verb.PUT, StoreBag.ofLoop(rule(name)), new Tuple(account), nextId++, null, 0);
        List<RecordedOp> ops = ops(List.of(state), RuleText.parseLines(commands.replace('\'', '"')), Priority.NORMAL);
        return commit(name, null, begunMs, decidedMs, ops, null);
    }

    /** A follow-up that carries out the stage's ops on these bags. */
    Attempt carriesOut(double decidedMs, Attempt origin, int stage, String... bags) {
        return follows(decidedMs, origin, stage, stage, bags);
    }

    /** A follow-up that delivers what a later stage left out on this device. */
    Attempt delivers(double decidedMs, Attempt origin, int stage, String device) {
        return follows(decidedMs, origin, stage, RecordedOp.OWED + stage, device);
    }

    private Attempt follows(double decidedMs, Attempt origin, int stage, int number, String... bags) {
        List<RecordedOp> ops = origin.ops().stream()
                .filter(op -> op.stage() == stage && List.of(bags).contains(op.bag()))
                .map(op -> new RecordedOp(op.verb(), op.bag(), op.tuple(), nextId++, op.pattern(), 0, op.claim(), 0))
                .toList();
        return commit(null, null, decidedMs - 30, decidedMs, ops, new Attempt.Stage(origin.txn(), number));
    }

    /** A client's commit that leaves out its first stage's commands to this device. */
    Attempt leavesOut(double decidedMs, String device, String health, String lines) {
        return leavesOut(decidedMs, Priority.NORMAL, device, health, lines);
    }

    Attempt leavesOut(double decidedMs, Priority priority, String device, String health, String lines) {
        String key = "k" + nextId;
        story.request(decidedMs - 30, key, priority, lines.replace('\'', '"'));
        List<RecordedOp> ops = ops(List.of(), RuleText.parseLines(lines.replace('\'', '"')), priority).stream()
                .map(op -> op.bag().equals(device) ? owed(op, op.id(), health) : op)
                .toList();
        return commit(null, key, decidedMs - 30, decidedMs, ops, null);
    }

    /** A follow-up that only leaves out these of its stage's ops. */
    Attempt leavesOut(double decidedMs, Attempt origin, int stage, String health, Predicate<RecordedOp> which) {
        List<RecordedOp> ops = origin.ops().stream()
                .filter(op -> op.stage() == stage && which.test(op))
                .map(op -> owed(op, nextId++, health))
                .toList();
        return commit(null, null, decidedMs - 30, decidedMs, ops, new Attempt.Stage(origin.txn(), stage));
    }

    private static RecordedOp owed(RecordedOp op, long id, String health) {
        return new RecordedOp(op.verb(), op.bag(), op.tuple(), id, null, 0, op.claim(), RecordedOp.OWED, true, health);
    }

    /** Gives the attempt the device's next number, of which the device has yet to hear. */
    void number(Attempt attempt, String device) {
        story.line(new RecordLine.Numbered(attempt.txn(), device, numbers.merge(device, 1L, Long::sum)));
    }

    void aborts(double ms, @Nullable String rule, Attempt.@Nullable Stage follows, String reason, String bag) {
        story.line(new Attempt(
                Attempt.id("a", 1, nextId++),
                rule,
                null,
                Story.us(ms),
                Story.us(ms),
                Outcome.ABORTED,
                reason,
                bag,
                List.of(),
                follows));
    }

    /** The check passes a legal history, and otherwise finds a violation with these words. */
    void judge(boolean isLegal, Check check, String words) {
        if (isLegal) {
            story.passes(check);
        } else {
            story.breaks(check, words);
        }
    }

    private Rule rule(String name) {
        return story.scenario().site().rules().stream()
                .filter(rule -> rule.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private List<RecordedOp> ops(List<RecordedOp> found, List<Line> lines, Priority priority) {
        List<RecordedOp> ops = new ArrayList<>(found);
        Tuple first = found.isEmpty() ? null : found.get(0).tuple();
        Map<String, Value> bindings = first == null ? Map.of() : Map.of("x", first.get(first.size() - 1));
        for (Line line : lines) {
            if (line instanceof Line.Put put) {
                RecordedOp.Verb verb = RecordedOp.Verb.valueOf(put.write().name());
                Tuple tuple = new Tuple(put.fields().stream()
                        .map(field -> field.evaluate(bindings))
                        .toList());
                RecordedOp.Claim claim = verb == RecordedOp.Verb.PUT
                        ? null
                        : new RecordedOp.Claim(
                                priority.name().toLowerCase(Locale.ROOT),
                                requireNonNull(put.owner()),
                                Times.micros(put.lasts()));
                ops.add(new RecordedOp(
                        verb, put.bag(), tuple, nextId++, null, 0, claim, put.stage(), put.ifAble(), null));
            } else if (line instanceof Line.Proof proof) {
                String pattern =
                        RuleText.print(List.<Line>of(proof.read())).strip().split(" ", 3)[2];
                ops.add(new RecordedOp(RecordedOp.Verb.RD, proof.bag(), null, 0, pattern, 0, null, proof.stage()));
            }
        }
        return ops;
    }

    private Attempt commit(
            @Nullable String rule,
            @Nullable String key,
            double begunMs,
            double decidedMs,
            List<RecordedOp> unnumbered,
            Attempt.@Nullable Stage follows) {
        String txn = Attempt.id("a", 1, nextId++);
        for (String device : unnumbered.stream()
                .filter(op -> !op.isOwed())
                .map(RecordedOp::bag)
                .filter(OUTPUTS::contains)
                .distinct()
                .toList()) {
            long number = numbers.merge(device, 1L, Long::sum);
            story.line(new RecordLine.Numbered(txn, device, number))
                    .line(DeviceLine.lock(Story.us(decidedMs - 20), device, number));
        }
        List<RecordedOp> ops = unnumbered.stream()
                .map(op -> new RecordedOp(
                        op.verb(),
                        op.bag(),
                        op.tuple(),
                        op.id(),
                        op.pattern(),
                        op.isOwed() ? 0 : numbers.getOrDefault(op.bag(), 0L),
                        op.claim(),
                        op.stage(),
                        op.ifAble(),
                        op.leftOut()))
                .toList();
        ops.stream()
                .filter(op -> op.number() > 0 && op.stage() == 0)
                .forEach(op -> apply(op, Story.us(decidedMs + 10)));
        Attempt attempt = new Attempt(
                txn, rule, key, Story.us(begunMs), Story.us(decidedMs), Outcome.COMMITTED, null, null, ops, follows);
        story.line(attempt);
        return attempt;
    }

    private void apply(RecordedOp op, long atUs) {
        Tuple tuple = requireNonNull(op.tuple());
        DeviceLine.Event event = op.claim() == null
                ? DeviceLine.Event.ACT
                : DeviceLine.Event.valueOf(op.verb().name());
        story.line(DeviceLine.change(atUs, op.bag(), event, op.number(), tuple, op.id()));
        if (op.claim() != null && op.claim().lastsUs() > 0) {
            story.line(DeviceLine.change(
                    atUs + op.claim().lastsUs(), op.bag(), DeviceLine.Event.LAPSE, 0, tuple, op.id()));
        }
    }
}
