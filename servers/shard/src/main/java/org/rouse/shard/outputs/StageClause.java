package org.rouse.shard.outputs;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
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
     * knows only what this one last told it. This holds for store bags too. What was left out may go a few ops at a time.
     */
    static Judgment.@Nullable Objection spent(BuildingOutputs outputs, Commands commands) {
        Stage stage = commands.follows();
        if (stage == null) {
            return null;
        }
        for (Map.Entry<String, List<Effect>> bag :
                Commands.byBag(commands.all()).entrySet()) {
            List<Effect> asked = commandsAmong(bag.getValue());
            List<Op> owed = outputs.state().staged().owedBy(stage, bag.getKey());
            List<Claim> rivals = Lists.only(outputs.claims().on(bag.getKey()), claim -> stage.equals(claim.follows()));
            if (commands.delivers()) {
                Predicate<Op> isAsked =
                        op -> Lists.any(asked, effect -> LeftOut.isAtThePlaceOf(commands.op(effect), op));
                owed = Lists.only(owed, isAsked);
                rivals = Lists.only(
                        rivals,
                        claim ->
                                Lists.any(commandsAmong(claim.effects()), effect -> isAsked.test(commands.op(effect))));
            }
            List<Tuple> tuples = owed.stream()
                    .map(op -> Protos.tuple(op.getEntry().getTuple()))
                    .toList();
            List<Tuple> askedTuples =
                    asked.stream().map(effect -> Ops.entry(effect).tuple()).toList();
            if (!rivals.isEmpty() || !tuples.equals(askedTuples)) {
                return new Judgment.Refuse(
                        Judgment.Plain.SPENT_STAGE,
                        bag.getKey(),
                        "some of it has been carried out or superseded meanwhile");
            }
        }
        return null;
    }

    /** Those that have lines. */
    private static List<Effect> commandsAmong(List<Effect> effects) {
        return Lists.only(
                effects,
                effect ->
                        effect.eventual().writes() && !(effect instanceof Effect.Hold hold && hold.preempts() != null));
    }

    /** Only a {@code safety} transaction passes an owed command, and only one of lower priority. One that awaits a proof or is left out keeps nothing. */
    static Judgment.@Nullable Objection kept(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        for (Effect effect : kind.finishesACommit() ? List.<Effect>of() : commands.step()) {
            for (Output.Owed owed : outputs.get(effect).owed()) {
                StagedPart part = owed.part();
                if (!part.getAwaitsProof()
                        && (!commands.isSafety() || part.getUrgency() == Urgency.SAFETY)
                        && !LeftOut.is(part)
                        && (!part.hasCommittedSteadyUs() || outputs.nowUs() - part.getCommittedSteadyUs() < KEPT_US)) {
                    return new Judgment.Wait(new Judgment.Kept(effect), effect.bag(), Judgment.Kept.WORDS);
                }
            }
        }
        return null;
    }
}
