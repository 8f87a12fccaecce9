package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Derivation.LoopState;
import org.rouse.rules.Line;
import org.rouse.rules.PiBlock;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.LoopTurns;
import org.rouse.site.Point;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * A loop's step has read logged values, counts no more time than has passed, moves each integral as a plain model of the controller does,
 * and commands just the outputs that differ. {@link UnchangedOutputs} judges the others. A rule that only watches commits nothing.
 */
final class LoopSteps {
    static final String WATCHING = "watching";

    private static final double TOLERANCE = 1e-6;

    private final History history;
    private final LoggedReadings logged;
    private final UnchangedOutputs unchanged;
    private final SettingReaders settings;
    private final Rule loop;
    private final Map<List<Object>, List<Life>> commands = new HashMap<>();

    private LoopSteps(
            History history, LoggedReadings logged, UnchangedOutputs unchanged, SettingReaders settings, Rule loop) {
        this.history = history;
        this.logged = logged;
        this.unchanged = unchanged;
        this.settings = settings;
        this.loop = loop;
    }

    static void check(History history, Findings findings) {
        for (Attempt attempt : history.record().transactions()) {
            Rule rule = WATCHING.equals(attempt.reason()) ? history.rule(attempt.rule()) : null;
            if (rule != null && !rule.watchOnly()) {
                findings.add(rule.name() + " should have fired, and only watched", attempt);
            }
        }
        List<Rule> rules = history.scenario().site().rules().stream()
                .filter(rule -> !rule.firesOnMatches())
                .toList();
        if (rules.isEmpty()) {
            return;
        }
        LoggedReadings logged = new LoggedReadings(history);
        UnchangedOutputs unchanged = new UnchangedOutputs(history);
        SettingReaders settings = new SettingReaders(history);
        for (Rule rule : rules) {
            if (rule.watchOnly()) {
                history.firings(rule)
                        .forEach(
                                commit -> findings.add(rule.name() + " only watches, and committed", commit.attempt()));
                continue;
            }
            LoopSteps steps = new LoopSteps(history, logged, unchanged, settings, rule.runnable());
            List<BagState> states = BagState.allOf(history, new StoreBag(StoreBag.ofLoop(rule), List.of()));
            for (int index = 1; index < states.size(); index++) {
                String flaw = steps.flaw(states.get(index - 1), states.get(index));
                if (flaw != null) {
                    findings.add(
                            "a step of " + rule.name() + " " + flaw,
                            states.get(index).attempt());
                }
            }
        }
    }

    private @Nullable String flaw(BagState before, BagState after) {
        Commit commit = requireNonNull(after.commit());
        Tuple step = stepOf(after);
        Tuple last = stepOf(before);
        List<String> inputs = LoopState.inputsOf(loop);
        if (step == null
                || !loop.name().equals(commit.attempt().rule())
                || step.size() != LoopState.FIELDS_BEFORE_VALUES + inputs.size()) {
            return "left no account of itself";
        }
        long atUs = micros(step.get(1));
        if (micros(step.get(2)) > 2 * Times.micros(loop.period())
                || (last != null && micros(step.get(2)) > atUs - micros(last.get(1)))) {
            return "counted more time than had passed";
        }
        if (last != null && atUs < LoopTurns.nextUs(loop, micros(last.get(1)))) {
            return "was the second of its turn";
        }
        Map<String, Value> values = LoopTurns.supplied(loop, before.tuples(), step.get(2));
        for (int index = 0; index < inputs.size(); index++) {
            values.put(inputs.get(index), step.get(LoopState.FIELDS_BEFORE_VALUES + index));
        }
        try {
            Map<String, Value> kept = LoopTurns.supplied(loop, after.tuples(), step.get(2));
            for (PiBlock block : PiBlock.allIn(loop.lines(), values).values()) {
                if (!followsTheModel(block, values, requireNonNull(kept.get(block.variable())))) {
                    return "did not move ?" + block.name() + " as a PI controller does";
                }
            }
            return loop.lines().stream()
                    .filter(line -> !isKept(line, values, commit))
                    .map(line -> "breaks `" + RuleText.print(List.of(line)).strip() + "`")
                    .findFirst()
                    .orElseGet(() -> flawInCommands(values, commit));
        } catch (ArithmeticException cannotHaveCommitted) {
            return "cannot be worked out";
        }
    }

    private static boolean followsTheModel(PiBlock block, Map<String, Value> values, Value kept) {
        double[] given = block.operation().operands().stream()
                .mapToDouble(operand -> TrueAggregates.number(operand.evaluate(values)))
                .toArray();
        double proportional = given[0] * given[1];
        double low = given[3];
        double high = given[4];
        double integral = Math.min(
                high, Math.max(low, values.get(block.variable()) instanceof Value.Decimal ? given[7] : given[5]));
        double room = proportional > 0 ? high - proportional - integral : proportional + integral - low;
        integral +=
                Math.signum(proportional) * Math.min(Math.max(0, room), Math.abs(proportional) * given[6] / given[2]);
        double margin = TOLERANCE * (1 + Math.abs(integral) + Math.abs(proportional));
        return kept instanceof Value.Decimal
                && Math.abs(TrueAggregates.number(kept) - integral) <= margin
                && Math.abs(TrueAggregates.number(block.operation().evaluate(values))
                                - Math.min(high, Math.max(low, proportional + integral)))
                        <= margin;
    }

    private boolean isKept(Line line, Map<String, Value> values, Commit commit) {
        if (line instanceof Line.If test) {
            return test.holds(values);
        }
        if (line instanceof Line.Seek read
                && line.is(Line.Verb.RD)
                && read.fields().size() == 1
                && settings.has(read.bag())) {
            return settings.open(read.bag(), commit).stream()
                    .anyMatch(value -> Alternatives.finds(read, read.bag(), Tuple.of(value), values));
        }
        DeviceHistory device = history.device(line.bag());
        if (device == null
                || !(line instanceof Line.Seek seek)
                || !line.is(Line.Verb.RD)
                || (loop.when().contains(line) && Alternatives.occurIn(loop.when()))) {
            return true;
        }
        Value point = requireNonNull(seek.fields().get(0).condition().only());
        return device.role(Tuple.of(point)) != Point.Role.SENSOR
                || logged
                        .of(device, DeviceHistory.point(Tuple.of(point)), commit.begunUs(), commit.decidedUs())
                        .stream()
                        .anyMatch(reading -> Alternatives.finds(seek, seek.bag(), Tuple.of(point, reading), values));
    }

    private @Nullable String flawInCommands(Map<String, Value> values, Commit commit) {
        Map<List<Object>, Map.Entry<String, Tuple>> wanted = new LinkedHashMap<>();
        for (Line line : loop.actions()) {
            if (line instanceof Line.Put put) {
                Tuple tuple = new Tuple(put.fields().stream()
                        .map(field -> field.evaluate(values))
                        .toList());
                wanted.put(
                        List.of(put.bag(), lasts(put.bag(), tuple) ? tuple.get(0) : wanted.size()),
                        Map.entry(put.bag(), tuple));
            }
        }
        List<Map.Entry<String, Tuple>> made = commit.ops().stream()
                .filter(op -> op.verb() == RecordedOp.Verb.PUT && !op.bag().equals(StoreBag.ofLoop(loop)))
                .map(op -> Map.entry(op.bag(), requireNonNull(op.tuple())))
                .collect(Collectors.toCollection(ArrayList::new));
        for (Map.Entry<String, Tuple> put : wanted.values()) {
            Set<Tuple> standing = lasts(put.getKey(), put.getValue())
                    ? commandsDuring(commit, put.getKey(), put.getValue())
                    : Set.of();
            if (!made.remove(put)) {
                if (!standing.contains(put.getValue())) {
                    return "did not put " + put.getValue() + " on " + put.getKey();
                }
                String obstacle =
                        wanted.size() > 1 ? unchanged.obstacle(loop, commit, put.getKey(), put.getValue()) : null;
                if (obstacle != null) {
                    return "committed without " + put.getValue() + " on " + put.getKey() + ", though " + obstacle;
                }
            } else if (standing.equals(Set.of(put.getValue()))
                    && !unchanged.isOwedAnother(commit, put.getKey(), put.getValue())) {
                return "woke " + put.getKey() + " for the command that it had";
            }
        }
        return made.isEmpty()
                ? null
                : "put " + made.get(0).getValue() + " on " + made.get(0).getKey() + ", which no line gives";
    }

    /** Whether it is a command that stays until the next. */
    private boolean lasts(String bag, Tuple tuple) {
        DeviceHistory device = history.device(bag);
        return device != null && device.role(tuple) == Point.Role.ACTUATOR && device.restOf(tuple) == null;
    }

    /** Those that others had given the same output, and that stood at some time of the step. A leader sees one from its proposal on. */
    private Set<Tuple> commandsDuring(Commit step, String device, Tuple command) {
        List<Life> lives = commands.computeIfAbsent(
                List.of(device, command.get(0)), output -> requireNonNull(history.bag(device)).lives().stream()
                        .filter(life -> life.tuple().get(0).equals(command.get(0)))
                        .toList());
        Set<Tuple> standing = new HashSet<>();
        ToLongFunction<Life> sinceUs = life ->
                life.putter() == null ? -Spans.FOREVER_US : life.putter().decidedUs();
        for (int index = Times.countUpTo(lives, sinceUs, step.decidedUs() + history.slackUs()) - 1;
                index >= 0;
                index--) {
            Life life = lives.get(index);
            if (!step.equals(life.putter())) {
                standing.add(life.tuple());
            }
            if (sinceUs.applyAsLong(life) < step.begunUs() - history.slackUs()
                    && (life.putter() == null || life.putter().home().equals(step.home()))) {
                break;
            }
        }
        return standing;
    }

    private static @Nullable Tuple stepOf(BagState state) {
        return state.tuples().stream()
                .filter(tuple -> tuple.get(0).equals(LoopState.STEP))
                .findFirst()
                .orElse(null);
    }

    private static long micros(Value seconds) {
        return Math.round(TrueAggregates.number(seconds) * Times.SECOND_US);
    }
}
