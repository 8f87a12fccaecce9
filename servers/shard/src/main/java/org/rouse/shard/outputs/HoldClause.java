package org.rouse.shard.outputs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Holder;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Priority;
import org.rouse.rules.TreeScope;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Keeps holds from leaving a commit half applied in the plant. A tied transaction waits while a hold would mask one of its commands, and
 * any waits while a hold or a left-out put contradicts one of its reads. A {@code safety} put brings a release for each lower hold on its output.
 */
final class HoldClause {
    private final BuildingOutputs outputs;
    private final Commands commands;
    private final WorkKind kind;
    private final Map<List<String>, PlayedHolds> played = new HashMap<>(4);

    private HoldClause(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        this.outputs = outputs;
        this.commands = commands;
        this.kind = kind;
    }

    static Judgment.@Nullable Objection objection(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        HoldClause clause = new HoldClause(outputs, commands, kind);
        for (List<Effect> effects : Commands.byBag(commands.all()).values()) {
            Judgment.Objection objection =
                    effects.get(0).leftOut() == null && clause.mayMeetAHold(effects) ? clause.play(effects) : null;
            if (objection != null) {
                return objection;
            }
        }
        return null;
    }

    /** The step with the real owner in each release, and with the releases that {@code safety} puts on these devices bring. */
    static List<Effect> completed(BuildingOutputs outputs, Commands commands, WorkKind kind, Set<String> devices) {
        HoldClause clause = new HoldClause(outputs, commands, kind);
        List<Effect> step = new ArrayList<>(commands.step());
        step.replaceAll(effect -> devices.contains(effect.bag()) ? clause.withItsRealOwner(effect) : effect);
        if (commands.isSafety()) {
            int atOnce = (int) step.stream()
                    .takeWhile(effect -> !(effect instanceof Effect.Later later) || AbleLines.isOwed(later.stage()))
                    .count();
            step.addAll(
                    atOnce,
                    Commands.byBag(Lists.concat(commands.bound(), step)).entrySet().stream()
                            .filter(bag -> devices.contains(bag.getKey()))
                            .flatMap(bag -> clause.releases(bag.getKey(), bag.getValue()).stream())
                            .toList());
        }
        return step;
    }

    static List<Op> noted(
            BuildingOutputs outputs, Commands commands, WorkKind kind, Set<String> devices, List<Op> ops) {
        HoldClause clause = new HoldClause(outputs, commands, kind);
        Predicate<Op> moves = op -> op.getStage() == 0 && Ops.writes(op) && devices.contains(op.getBag());
        List<Op> noted = new ArrayList<>(ops);
        noted.replaceAll(op -> moves.test(op) && !clause.holds(op).play(op) && op.getVerb() == Verb.RELEASE
                ? op.toBuilder().setEndsNothing(true).build()
                : op);
        noted.replaceAll(op -> {
            Op keeper = moves.test(op) && !op.getPreempts() ? clause.holds(op).keeperOf(op) : null;
            return keeper == null
                    ? op
                    : op.toBuilder()
                            .setHeldBy(Holder.newBuilder()
                                    .setOwner(keeper.getOwner())
                                    .setPriority(keeper.getPriority())
                                    .setValue(keeper.getEntry().getTuple().getFields(1)))
                            .build();
        });
        return noted;
    }

    /** Whether the device of these effects has a hold, or anybody is to give it one, or a command to it is left out. */
    private boolean mayMeetAHold(List<Effect> effects) {
        String device = effects.get(0).bag();
        Predicate<Effect> isAHold = effect -> effect.eventual() instanceof Effect.Hold || effect.leftOut() != null;
        return !outputs.state().device(device).hasPlainOutputs()
                || Lists.any(effects, isAHold)
                || Lists.any(outputs.claims().on(device), claim -> Lists.any(claim.effects(), isAHold))
                || Lists.any(
                        outputs.state().staged().on(device),
                        part -> LeftOut.is(part) || Lists.any(part.getOpsList(), op -> op.getVerb() == Verb.HOLD));
    }

    /** One device's effects. A read is judged after the holds and releases above it, and a command after its whole stage. */
    private Judgment.@Nullable Objection play(List<Effect> effects) {
        List<Op> stage = new ArrayList<>();
        for (Effect effect : effects) {
            Op obstacle = null;
            if (effect.eventual().writes()) {
                Op op = commands.op(effect);
                if (!stage.isEmpty() && op.getStage() > stage.get(0).getStage()) {
                    obstacle = mask(stage);
                    stage.clear();
                }
                holds(op).play(op);
                stage.add(op);
            } else {
                PlayedHolds holds = holds(effect.bag(), Ops.point(effect));
                obstacle = Stream.concat(holds.keepers(), holds.leftOutPuts())
                        .filter(command -> contradicts(command, effect))
                        .findFirst()
                        .orElse(null);
            }
            if (obstacle != null) {
                return waitFor(obstacle);
            }
        }
        Op mask = mask(stage);
        return mask != null ? waitFor(mask) : lateHold(effects);
    }

    /** The hold that masks one of the stage's commands, or null. A {@code safety} put will have ended the lower ones by its turn. */
    private @Nullable Op mask(List<Op> stage) {
        for (int index = 0; commands.isTied() && index < stage.size(); index++) {
            Op op = stage.get(index);
            boolean mustMove = !op.getUnderHolds()
                    && (op.getVerb() == Verb.HOLD || op.getVerb() == Verb.PUT)
                    && !Lists.any(stage.subList(index + 1, stage.size()), later -> Ops.replaces(later, op));
            Op mask = mustMove ? holds(op).maskOf(op, op.getStage() > 0 || kind.isFollowUp()) : null;
            if (mask != null && (!commands.isSafety() || mask.getPriority() == Urgency.SAFETY)) {
                return mask;
            }
        }
        return null;
    }

    /** A brief hold may turn out to have begun late, when its device's part can take no more releases. */
    private Judgment.@Nullable Wait lateHold(List<Effect> effects) {
        return commands.isSafety()
                        && Lists.any(
                                effects,
                                effect -> effect instanceof Effect.Put
                                        && !holds(effect.bag(), Ops.point(effect))
                                                .belowSafety()
                                                .isEmpty())
                ? new Judgment.Wait(
                        Judgment.Plain.LATE_HOLD,
                        effects.get(0).bag(),
                        "a hold that it has to end turned out to have begun late")
                : null;
    }

    /** One for each lower hold that is left on an output which the step puts at once. */
    private List<Effect> releases(String device, List<Effect> effects) {
        effects.stream()
                .filter(effect -> effect.eventual().writes())
                .map(commands::op)
                .forEach(op -> holds(op).play(op));
        // An op's id has its place in the device's part, where nothing that waits after "then" has any.
        int atOnce = (int) effects.stream()
                .filter(effect -> !(effect instanceof Effect.Later))
                .count();
        List<Effect> releases = new ArrayList<>();
        for (Effect put : commands.step().isEmpty() ? List.<Effect>of() : effects) {
            PlayedHolds holds = holds(device, Ops.point(put));
            for (Op hold : put instanceof Effect.Put ? holds.belowSafety() : List.<Op>of()) {
                long id = DeviceTupleIds.put(outputs.claims().partNumber(device), atOnce + releases.size());
                Effect release = new Effect.Hold(
                        device,
                        new Entry(id, Tuple.of(Value.of(Ops.point(hold)))),
                        Duration.ZERO,
                        hold.getOwner(),
                        false,
                        false,
                        Priority.valueOf(hold.getPriority().name()));
                if (holds.play(commands.op(release))) {
                    releases.add(release);
                }
            }
        }
        return releases;
    }

    /** A scoped client knows the owner of a hold only by an alias, if that is named after another zone. */
    private Effect withItsRealOwner(Effect effect) {
        if (!(effect.eventual() instanceof Effect.Hold asked)
                || !asked.releases()
                || !TreeScope.isAlias(asked.owner())) {
            return effect;
        }
        String owner = holds(asked.bag(), Ops.point(asked)).all().stream()
                .map(Op::getOwner)
                .filter(name -> TreeScope.means(asked.owner(), name))
                .findFirst()
                .orElse(asked.owner());
        Effect release = new Effect.Hold(
                asked.bag(), asked.entry(), asked.lasts(), owner, asked.underHolds(), asked.ifAble(), asked.preempts());
        return effect instanceof Effect.Later later ? later.with(release) : release;
    }

    private PlayedHolds holds(Op op) {
        return holds(op.getBag(), Ops.point(op));
    }

    private PlayedHolds holds(String device, String point) {
        return played.computeIfAbsent(
                List.of(device, point), any -> new PlayedHolds(outputs.get(device, point), commands, kind));
    }

    private static boolean contradicts(Op command, Effect look) {
        Tuple held = Protos.tuple(command.getEntry().getTuple());
        boolean isBase = command.getVerb() == Verb.PUT;
        return look instanceof Effect.Read read
                ? (isBase || !read.underHolds()) && !read.pattern().fits(held)
                : look instanceof Effect.Absent absent
                        && (isBase || !absent.underHolds())
                        && absent.pattern().fits(held);
    }

    private static Judgment.Wait waitFor(Op command) {
        return new Judgment.Wait(
                Judgment.Plain.HOLD,
                command.getBag(),
                command.getVerb() == Verb.PUT
                        ? "a put of " + PriorityLayers.value(command) + " on " + Ops.point(command)
                                + " was left out, and has yet to be delivered"
                        : "the output is held at " + PriorityLayers.value(command) + " by "
                                + ActuatorHolds.named(command) + " on " + Ops.point(command));
    }
}
