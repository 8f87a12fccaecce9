package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;

/**
 * The commands of a loop's step that their outputs have already. Such a <em>standing</em> command is claimed and passes every guard like
 * any other, but its device is not asked, and the commit has no op for it. What the shard knows of the device takes the place of its
 * vote, when the step binds and again just before its decision. A step lies in its home's building, so no promise has to log one.
 */
public final class StandingCommands {
    private final LeaderContext context;
    private final BagClaims claims;
    private final Reachability reach;

    StandingCommands(LeaderContext context, BagClaims claims, Reachability reach) {
        this.context = context;
        this.claims = claims;
        this.reach = reach;
    }

    /** Whether the put is a command that stays until the next one. */
    public static boolean lasts(Plan plan, Effect.Put put) {
        Tuple command = put.entry().tuple();
        return command.size() > 0 && plan.lasts(put.bag(), command.get(0));
    }

    /** Whether the put is a lasting command that its output has in these bags. */
    public static boolean standsIn(Bags bags, Plan plan, Effect.Put put) {
        Pattern same = new Pattern(
                put.entry().tuple().fields().stream().map(Condition::equalTo).toList());
        return lasts(plan, put) && bags.find(put.bag(), same).hasNext();
    }

    /** The standing commands among these effects, which have one command at most for each output. */
    Set<Effect> among(Branch branch, List<Effect> effects) {
        if (branch.kind != WorkKind.LOOP_STEP) {
            return Set.of();
        }
        Bags bags = claims.seenBy(branch);
        Set<Effect> standing = new LinkedHashSet<>();
        for (Effect effect : effects) {
            if (effect instanceof Effect.Put put && needsNoPart(bags, put)) {
                standing.add(put);
            }
        }
        return standing;
    }

    /** The other effects. A tuple's id has its place in the device's part, where a standing command has none. */
    List<Effect> apartFrom(Set<Effect> standing, Branch branch, List<Effect> effects) {
        if (standing.isEmpty()) {
            return effects;
        }
        Bags bags = claims.seenBy(branch);
        List<Effect> others = new ArrayList<>();
        Map<Effect, Effect> takes = new HashMap<>();
        for (Effect effect : effects) {
            if (standing.contains(effect)) {
                continue;
            }
            if (effect instanceof Effect.Put put && context.plan().devices().containsKey(put.bag())) {
                Effect.Put placed = bags.put(put.bag(), put.entry().tuple(), others);
                takes.put(new Effect.Take(put.bag(), put.entry()), new Effect.Take(put.bag(), placed.entry()));
                others.add(placed.underHolds(put.underHolds()));
            } else {
                others.add(takes.getOrDefault(effect, effect));
            }
        }
        return others;
    }

    /** Why the branch cannot rest on these standing commands, or null. */
    @Nullable
    Progress objection(Branch branch, Collection<Effect> standing) {
        for (Effect command : standing) {
            DeviceSpec device = requireNonNull(context.plan().devices().get(command.bag()));
            DeviceState state = context.state().device(command.bag());
            Fitness shown = HealthFacts.shown(context.state(), command.bag());
            if (!needsNoPart(claims.seenBefore(branch), (Effect.Put) command)) {
                return branch.lost(command.bag(), "the device has to be asked after all");
            }
            if (reach.seekIfAbsent(device, branch.urgency) || shown == Fitness.SILENT || shown == Fitness.UNREACHABLE) {
                reach.probe(device, branch.urgency);
                return branch.stop(
                        Progress.Status.UNREADY, Reason.UNREACHABLE, command.bag(), "the device cannot be reached");
            }
            if (state.unfit() || !state.fits()) {
                return branch.failed(
                        Reason.NOK,
                        command.bag(),
                        state.unfit()
                                ? "the device is faulty or in manual override"
                                : "the device is installed with other points than the site's");
            }
        }
        return null;
    }

    /**
     * Only an op supersedes a command that waits after {@code then}. Only its gateway knows whether a command outranks whoever has
     * overridden a BACnet controller.
     */
    private boolean needsNoPart(Bags bags, Effect.Put put) {
        if (!standsIn(bags, context.plan(), put)) {
            return false;
        }
        Tuple command = put.entry().tuple();
        boolean isOwedAnother = Lists.any(
                context.outputs().get(put).owed(),
                owed -> owed.op().getVerb() == Verb.PUT
                        && !PriorityLayers.value(owed.op()).equals(command.get(1)));
        return !isOwedAnother
                && !(requireNonNull(context.plan().devices().get(put.bag())).hasBacnet()
                        && context.state().device(put.bag()).condition() == Fitness.OVERRIDE);
    }
}
