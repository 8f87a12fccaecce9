package org.rouse.shard.outputs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Interlock;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.interlock.InterlockJudge;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.PriorityLayers;

/** Keeps a transaction from making an interlock true. {@link InterlockJudge} plays it against each, with all that others may yet do. */
final class InterlockClause {
    private final BuildingOutputs outputs;
    private final Commands commands;
    private final WorkKind kind;

    /** The transaction's writes to each interlock's outputs. */
    private final Map<Interlock, List<Op>> writes = new TreeMap<>(Comparator.comparing(Interlock::name));

    /** These may stand anywhere, and their commands are judged when they are delivered. */
    private final Set<String> leftOut = new HashSet<>(0);

    private InterlockClause(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        this.outputs = outputs;
        this.commands = commands;
        this.kind = kind;
        InterlockIndex index = outputs.state().plan().interlocks();
        for (Effect effect : index.all().isEmpty() ? List.<Effect>of() : commands.all()) {
            if (effect.leftOut() != null) {
                leftOut.add(effect.bag());
            } else if (effect.eventual().writes()
                    && index.names(effect.bag())
                    && index.names(effect.bag(), Ops.point(effect))) {
                Op op = PriorityLayers.asPlayed(commands.op(effect), commands.urgency());
                index.on(effect.bag()).forEach(interlock -> writes.computeIfAbsent(interlock, any -> new ArrayList<>())
                        .add(op));
            }
        }
    }

    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        InterlockClause clause = new InterlockClause(outputs, commands, kind);
        for (Interlock interlock : commands.isWhole() ? clause.writes.keySet() : Set.<Interlock>of()) {
            InterlockJudge.Refusal refusal = clause.isExempt(interlock) ? null : clause.judge(interlock, any -> true);
            if (refusal != null) {
                return clause.objection(interlock, refusal);
            }
        }
        return null;
    }

    /** The interlocks that would have stopped it, if its rule were not exempt. */
    static List<String> exemptions(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        InterlockClause clause = new InterlockClause(outputs, commands, kind);
        return clause.writes.keySet().stream()
                .filter(interlock -> commands.isWhole()
                        && clause.isExempt(interlock)
                        && clause.judge(interlock, any -> true) != null)
                .map(Interlock::name)
                .toList();
    }

    static boolean isExposed(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        InterlockClause clause = new InterlockClause(outputs, commands, kind);
        return clause.writes.entrySet().stream()
                .anyMatch(each -> !each.getKey().exempt().isEmpty()
                        && !clause.isExempt(each.getKey())
                        && Lists.any(each.getValue(), op -> op.getStage() == 0));
    }

    /** Others' claims do not count, since each of those was judged with these. A later stage will be judged in its turn. */
    static Map<String, String> overtaken(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        InterlockClause clause = new InterlockClause(outputs, commands, kind);
        Map<String, String> devices = new LinkedHashMap<>();
        clause.writes.forEach((interlock, ops) -> {
            while (!clause.isExempt(interlock)) {
                ops.removeIf(op -> op.getStage() > 0 || devices.containsKey(op.getBag()));
                InterlockJudge.Refusal refusal = clause.judge(interlock, any -> false);
                if (refusal == null) {
                    break;
                }
                devices.put(refusal.mover(), interlock.name());
            }
        });
        return devices;
    }

    /** The first refusal is on record at once. A rule's later attempts wait, as for a hold, and so does a stage that is owed. */
    private Judgment.Objection objection(Interlock interlock, InterlockJudge.Refusal refusal) {
        boolean passes = refusal.passes() || judge(interlock, any -> false) == null;
        boolean hasRightOfWay = passes
                && commands.isSafety()
                && judge(interlock, claim -> claim.urgency() == Urgency.SAFETY || claim.isPrepared()) == null;
        Judgment.Cause cause = new Judgment.Interlocked(
                interlock.name(),
                refusal.mover(),
                passes ? unheard(interlock) : List.of(),
                hasRightOfWay ? interlock.devices() : List.of());
        return passes || kind.isFollowUp() || (commands.wasHeld() && kind != WorkKind.REQUEST)
                ? new Judgment.Wait(cause, refusal.device(), refusal.words())
                : new Judgment.Refuse(cause, refusal.device(), refusal.words());
    }

    private List<String> unheard(Interlock interlock) {
        return interlock.terms().stream()
                .flatMap(term -> term.devices().stream()
                        .filter(device -> outputs.get(device, term.point()).canConfirmAnEnd()))
                .toList();
    }

    private boolean isExempt(Interlock interlock) {
        return interlock.exempts(commands.safetyRule());
    }

    /** A follow-up does not heed what is owed, which has its own later stages in it. Each of those is judged in its turn, and so is what awaits a proof. */
    private InterlockJudge.@Nullable Refusal judge(Interlock interlock, Predicate<Claim> counts) {
        return InterlockJudge.judge(interlock, requireNonNull(writes.get(interlock)), (device, point) -> {
            Output output = outputs.get(device, point);
            return (leftOut.contains(device) ? output.outlook().absent() : output.outlook())
                    .with(
                            output.owed().stream()
                                    .filter(owed ->
                                            !kind.isFollowUp() && !owed.part().getAwaitsProof())
                                    .map(owed -> PriorityLayers.asPlayed(
                                            owed.op(), owed.part().getUrgency()))
                                    .toList(),
                            output.claimed().stream()
                                    .filter(other -> counts.test(other.claim()))
                                    .map(other -> PriorityLayers.asPlayed(
                                            other.op(), other.claim().urgency()))
                                    .toList());
        });
    }
}
