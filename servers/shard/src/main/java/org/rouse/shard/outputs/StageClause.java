package org.rouse.shard.outputs;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Tuple;

/** Keeps what commits owe after {@code then}: each owed command is carried out once, and for a while no other takes its place. */
final class StageClause {
    /** The longest that an owed point is kept from others. With the time to look again, it stays inside the 30 s that bound a lock. */
    private static final long KEPT_US = 25_000_000;

    private StageClause() {}

    /**
     * A follow-up may do to a bag only what its stage still owes there, and no two may do it at once. Its home may be another shard, which
     * knows only what this one last told it. This holds for store bags too.
     */
    static Judgment.@Nullable Objection spent(BuildingOutputs outputs, Commands commands) {
        Stage stage = commands.follows();
        if (stage == null) {
            return null;
        }
        for (Map.Entry<String, List<Effect>> bag :
                Commands.byBag(commands.all()).entrySet()) {
            List<Tuple> asked = bag.getValue().stream()
                    .filter(effect -> effect.eventual().writes()
                            && !(effect instanceof Effect.Hold hold && hold.preempts() != null))
                    .map(effect -> Ops.entry(effect).tuple())
                    .toList();
            List<Tuple> owed = outputs.state().staged().owedBy(stage, bag.getKey()).stream()
                    .map(op -> Protos.tuple(op.getEntry().getTuple()))
                    .toList();
            if (!owed.equals(asked)
                    || Lists.any(outputs.claims().on(bag.getKey()), claim -> stage.equals(claim.follows()))) {
                return new Judgment.Refuse(
                        Judgment.Plain.SPENT_STAGE,
                        bag.getKey(),
                        "some of it has been carried out or superseded meanwhile");
            }
        }
        return null;
    }

    /** A device that has just returned is given a left-out hold before any command that would move the output without it. */
    private static boolean goesFirst(BuildingOutputs outputs, Op owed, Op command) {
        return owed.getVerb() == Verb.HOLD
                && Ops.writes(command)
                && !Ops.replaces(command, owed)
                && LeftOut.absence(outputs.state(), owed.getBag()) == null
                && outputs.nowUs() - outputs.state().device(owed.getBag()).diagnosedUs() < KEPT_US;
    }

    /** Only a {@code safety} transaction passes an owed command, and only one of lower priority. One that awaits a proof keeps nothing. */
    static Judgment.@Nullable Objection kept(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        for (Effect effect : kind.finishesACommit() ? List.<Effect>of() : commands.step()) {
            for (Output.Owed owed : outputs.get(effect).owed()) {
                StagedPart part = owed.part();
                if (!part.getAwaitsProof()
                        && (!commands.isSafety() || part.getUrgency() == Urgency.SAFETY)
                        && (LeftOut.is(part)
                                ? goesFirst(outputs, owed.op(), commands.op(effect))
                                : !part.hasCommittedSteadyUs()
                                        || outputs.nowUs() - part.getCommittedSteadyUs() < KEPT_US)) {
                    return new Judgment.Wait(new Judgment.Kept(effect), effect.bag(), Judgment.Kept.WORDS);
                }
            }
        }
        return null;
    }
}
