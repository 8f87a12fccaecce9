package org.rouse.shard.interlock;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Interlock;
import org.rouse.rules.Names;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.OldRecords;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/**
 * Says whether a transaction could make one interlock true.
 *
 * <p>An interlock comes true only when some output becomes unsafe while each other term holds. So a stage is refused if one of its ops lets
 * an output take a new unsafe value, and each other term may hold at some time in that stage. Its devices act in any order, so that is
 * before the stage or after any of its ops. A term that is sure not to hold stays so until another transaction passes this same test, and
 * that one sees these ops as undecided, pending or owed.
 *
 * <p>While the interlock is broken, an unsafe value passes if it improves on all that the output would otherwise have in its time.
 */
public final class InterlockJudge {

    private final Interlock interlock;
    private final Map<List<String>, PlayedOutput> outputs = new LinkedHashMap<>();
    private final IdentityHashMap<Interlock.Term, List<PlayedOutput>> byTerm = new IdentityHashMap<>();

    /**
     * Why a transaction may not commit.
     *
     * @param device one whose output would have to be safe
     * @param mover the device whose command is forbidden
     * @param passes whether the cause may well end with no further command
     */
    public record Refusal(String device, String mover, String words, boolean passes) {}

    private record Move(Op op, PlayedOutput output, Value value) {}

    private InterlockJudge(Interlock interlock, BiFunction<String, String, OutputOutlook> outlooks) {
        this.interlock = interlock;
        for (Interlock.Term term : interlock.terms()) {
            List<PlayedOutput> own = term.devices().stream()
                    .map(device -> new PlayedOutput(device, term, outlooks.apply(device, term.point())))
                    .toList();
            own.forEach(output -> outputs.put(List.of(output.device, term.point()), output));
            byTerm.put(term, own);
        }
    }

    /**
     * Null if the transaction is safe.
     *
     * @param writes the transaction's puts, holds and releases, in the order of each device's lines
     * @param outlooks by device and point
     */
    public static @Nullable Refusal judge(
            Interlock interlock, List<Op> writes, BiFunction<String, String, OutputOutlook> outlooks) {
        InterlockJudge judge = new InterlockJudge(interlock, outlooks);
        TreeMap<Integer, List<Op>> stages = new TreeMap<>();
        writes.stream().filter(op -> judge.outputs.containsKey(place(op))).forEach(op -> stages.computeIfAbsent(
                        op.getStage(), any -> new ArrayList<>())
                .add(op));
        while (!stages.isEmpty()) {
            Refusal refusal = judge.play(stages.pollFirstEntry().getValue(), stages.values());
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    /** The name may be a template's. */
    public static boolean wasRefusedBy(String interlock, Decision decision) {
        return decision.getInterlock().isEmpty()
                ? OldRecords.wasRefusedBy(interlock, decision)
                : Names.standsFor(interlock, decision.getInterlock());
    }

    private @Nullable Refusal play(List<Op> stage, Collection<List<Op>> later) {
        IdentityHashMap<Interlock.Term, PlayedOutput.Risk> risks = new IdentityHashMap<>();
        outputs.values().forEach(output -> note(output, risks));
        boolean isBroken = byTerm.values().stream().allMatch(own -> own.stream().anyMatch(PlayedOutput::standsUnsafe));
        List<Move> moves = new ArrayList<>();
        for (Op op : stage) {
            PlayedOutput output = outputOf(op);
            PriorityLayers earlier = output.withOthers();
            Op played = withItsReleases(op, stage);
            List<Op> unsafe = new ArrayList<>(output.play(played));
            if (isBroken && output.hidesUnsafe(played)) {
                unsafe.add(played);
            }
            for (Op command : unsafe) {
                Value value = output.valueOf(command);
                if (!isBroken
                        || !isTowardSafety(output.term.condition(), output.displacedBy(command, earlier), value)) {
                    moves.add(new Move(op, output, value));
                }
            }
            note(output, risks);
        }
        for (Move move : moves) {
            if (risks.size() + (risks.containsKey(move.output.term) ? 0 : 1) == byTerm.size()) {
                later.forEach(ops -> ops.forEach(op -> outputOf(op).play(op)));
                risks.remove(move.output.term);
                return refusal(
                        move,
                        interlock.terms().stream()
                                .filter(risks::containsKey)
                                .map(risks::get)
                                .toList());
            }
        }
        stage.forEach(op -> outputOf(op).caughtUp());
        return null;
    }

    /** A lasting risk takes the place of one that passes. */
    private static void note(PlayedOutput output, IdentityHashMap<Interlock.Term, PlayedOutput.Risk> risks) {
        PlayedOutput.Risk risk = output.risk();
        if (risk != null) {
            risks.merge(output.term, risk, (first, next) -> first.passes() && !next.passes() ? next : first);
        }
    }

    /** All the transaction's ops have been played. */
    private Refusal refusal(Move move, List<PlayedOutput.Risk> others) {
        String line = "'" + RuleText.print(List.of(Ops.line(move.op))).strip() + "'";
        String words = "the interlock " + interlock.name() + " forbids " + move.output.device + " at "
                + move.output.tuple(move.value);
        if (others.isEmpty()) {
            return new Refusal(move.output.device, move.output.device, words, false);
        }
        PlayedOutput.Risk risk = others.stream()
                .filter(PlayedOutput.Risk::passes)
                .findFirst()
                .or(() -> others.stream()
                        .filter(other -> other.output().risk() == null)
                        .findFirst())
                .orElse(others.get(0));
        String device = risk.output().device;
        String advice = risk.passes()
                ? ""
                : risk.output().risk() == null
                        ? "; write the line for " + device + " first, with a then between it and " + line
                        : "; first take " + device
                                + " to a safe value with a put or a hold that has no time, and write then before "
                                + line;
        return new Refusal(device, move.output.device, words + " while " + risk.words() + advice, risk.passes());
    }

    private PlayedOutput outputOf(Op op) {
        return requireNonNull(outputs.get(place(op)));
    }

    static List<String> place(Op op) {
        return List.of(op.getBag(), op.getEntry().getTuple().getFields(0).getText());
    }

    /** A {@code safety} put and the releases that it brings move their output once. */
    private static Op withItsReleases(Op op, List<Op> stage) {
        return op.getVerb() == Verb.PUT
                        && stage.stream()
                                .anyMatch(other ->
                                        other.getPreempts() && place(other).equals(place(op)))
                ? op.toBuilder().setPriority(Urgency.SAFETY).build()
                : op;
    }

    /** Whether the value is nearer to safe than one of those that it displaces, and further than none. */
    private static boolean isTowardSafety(Condition condition, List<Value> displaced, Value value) {
        return displaced.stream().anyMatch(from -> !from.equals(value))
                && displaced.stream().allMatch(from -> from.equals(value) || isNearerToSafe(condition, from, value));
    }

    private static boolean isNearerToSafe(Condition condition, Value from, Value to) {
        return from instanceof Value.Decimal before
                && to instanceof Value.Decimal after
                && condition.accepts(from)
                && depth(condition, after.number()).compareTo(depth(condition, before.number())) < 0;
    }

    /** How far an unsafe number lies from the nearest safe one. */
    private static BigDecimal depth(Condition condition, BigDecimal number) {
        return condition instanceof Condition.Within range
                ? number.subtract(range.low()).min(range.high().subtract(number))
                : number.subtract(((Value.Decimal) ((Condition.Compare) condition).operand()).number())
                        .abs();
    }
}
