package org.rouse.shard.outputs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.participant.WorkKind;

/**
 * Says whether a transaction may give its commands. Rules, clients, loops, stages and the ends of holds all come here.
 *
 * <p>A branch is judged as it binds, which is one step with making its claims, so of two that could harm each other the second sees the
 * first. It is judged again with its votes, since its values may have changed, and the log then has all that its devices had to report.
 */
public final class Judge {
    /** The first that objects gives the judgment. A client hears of a latch at once, whatever else would keep it waiting. */
    private static final List<Clause> CLAUSES = List.of(
            ServiceClause::objection,
            LatchClause::objection,
            HoldClause::objection,
            InterlockClause::objection,
            CatchUpClause::objection,
            StageClause::kept,
            RoomClause::objection);

    /** One reason to stop a command. It is given the effects on devices that are not {@linkplain BuildingOutputs#isFree free}, and no others. */
    private interface Clause {
        Judgment.@Nullable Objection judge(BuildingOutputs outputs, Commands commands, WorkKind kind);
    }

    private Judge() {}

    /** Each effect on a device must name a point that allows it. */
    public static Judgment judge(BuildingOutputs outputs, Commands asked, WorkKind kind) {
        Judgment.Objection spent = StageClause.spent(outputs, asked);
        spent = spent != null ? spent : ProofClause.objection(outputs, asked);
        spent = spent != null ? spent : CatchUpClause.order(outputs, asked);
        if (spent != null) {
            return spent;
        }
        Set<String> devices = contested(outputs, asked);
        if (devices.isEmpty()) {
            return new Judgment.Allow(asked.step(), List.of(), false);
        }
        List<Effect> bound = on(devices, asked.bound());
        List<Effect> step = HoldClause.completed(outputs, asked.with(bound, asked.step()), kind, devices);
        Commands commands = asked.with(bound, on(devices, step));
        for (Commands course : ProofClause.courses(commands)) {
            for (Clause clause : CLAUSES) {
                Judgment.Objection objection = clause.judge(outputs, course, kind);
                if (objection != null) {
                    return objection;
                }
            }
        }
        return new Judgment.Allow(
                step,
                InterlockClause.exemptions(
                        outputs, ProofClause.courses(commands).get(0), kind),
                InterlockClause.isExposed(outputs, commands, kind));
    }

    /** The ops of an outcome: each command names the hold that masks it, and each release says if it ends nothing. */
    public static List<Op> noted(BuildingOutputs outputs, Commands commands, WorkKind kind, List<Op> ops) {
        Set<String> devices = contested(outputs, commands);
        return devices.isEmpty() ? ops : HoldClause.noted(outputs, commands, kind, devices, ops);
    }

    /** The devices to which the first stage may no longer be given, each with its interlock, now that an exempt rule has had its way. */
    public static Map<String, String> overtaken(BuildingOutputs outputs, Commands commands, WorkKind kind) {
        return InterlockClause.overtaken(outputs, commands, kind);
    }

    private static Set<String> contested(BuildingOutputs outputs, Commands commands) {
        Set<String> devices = Set.of();
        for (Effect effect : commands.all()) {
            if (!devices.contains(effect.bag())
                    && outputs.state().plan().devices().containsKey(effect.bag())
                    && (effect instanceof Effect.Hold
                            || effect instanceof Effect.Later
                            || DeviceRoom.mayTakeRoom(effect)
                            || !outputs.isFree(effect.bag()))) {
                devices = devices.isEmpty() ? new HashSet<>() : devices;
                devices.add(effect.bag());
            }
        }
        return devices;
    }

    private static List<Effect> on(Set<String> devices, List<Effect> effects) {
        List<Effect> some = new ArrayList<>(effects);
        some.removeIf(effect -> !devices.contains(effect.bag()));
        return some;
    }
}
