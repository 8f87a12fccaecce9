package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.BuildingOutputs;
import org.rouse.shard.outputs.Claim;
import org.rouse.shard.outputs.Commands;
import org.rouse.shard.outputs.Judge;
import org.rouse.shard.outputs.Judgment;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Ops;

/** Puts branches before the {@link Judge}, as they bind and again with their votes, and carries out what it says. */
final class BranchGuard {
    private final LeaderContext context;
    private final BagClaims claims;
    private final Reachability reach;
    private final SignsOfLife signs;
    private final PointReservations reservations;
    private final StandingCommands standingCommands;
    private final BiConsumer<Branch, Progress> stop;

    /** The step as it is to be claimed, or why the branch stops. */
    record Reviewed(List<Effect> step, @Nullable Progress stop) {}

    BranchGuard(
            LeaderContext context,
            BagClaims claims,
            Reachability reach,
            SignsOfLife signs,
            PointReservations reservations,
            BiConsumer<Branch, Progress> stop) {
        this.context = context;
        this.claims = claims;
        this.reach = reach;
        this.signs = signs;
        this.reservations = reservations;
        standingCommands = new StandingCommands(context, claims, reach);
        this.stop = stop;
    }

    /** Judges a step beside what the branch has. After the votes the step is empty. */
    Reviewed review(Branch branch, List<Effect> step, Collection<Effect> standing) {
        branch.tied |= branch.request.getTied();
        Judgment judgment = Judge.judge(outputs(branch), commands(branch, step), branch.kind);
        if (!(judgment instanceof Judgment.Allow allow)) {
            return new Reviewed(step, stopFor(branch, (Judgment.Objection) judgment));
        }
        boolean isExposed = allow.isExposed()
                && context.clusterVersion() >= 6
                && !branch.txn.getHome().equals(context.building());
        for (BagClaim claim : isExposed == branch.exposed ? List.<BagClaim>of() : branch.claims.values()) {
            if (claim.wasAsked() && claim.mixesTuplesAndCommands()) {
                return new Reviewed(step, branch.lost(claim.bag, "the site or the cluster's version has changed"));
            }
        }
        // The next leader may be the one to hear of the commit, so a promise that lacks any of this is made again.
        if (!allow.exemptions().equals(branch.exemptions) || isExposed != branch.exposed) {
            branch.state = branch.state.changed();
        }
        branch.exemptions = allow.exemptions();
        branch.exposed = isExposed;
        branch.safetyRule = branch.request.getSafetyRule();
        Progress lag = AggregateReads.objection(branch, step, context);
        return new Reviewed(allow.step(), lag != null ? lag : standingCommands.objection(branch, standing));
    }

    /** The branch's ops for its outcome. */
    List<Op> ops(Branch branch) {
        return Judge.noted(outputs(branch), commands(branch, List.of()), branch.kind, branch.ops());
    }

    /** The devices whose commands stay owed as the branch commits: those that were not voted on, and those that have become unsafe. */
    List<String> withhold(Branch branch) {
        Prepared promise = branch.exposed ? context.state().prepared(branch.txn) : null;
        if (promise == null) {
            return List.of();
        }
        Map<String, String> unsafe = promise.getOvertaken() ? overtaken(branch) : Map.of();
        String commit = Protos.text(branch.follows == null ? branch.txn : branch.follows.getTxn());
        unsafe.forEach((device, interlock) -> raise(
                "withheld",
                device,
                "its part of " + commit
                        + " has been held back, since an exempt rule made it unsafe under the interlock " + interlock
                        + "; it goes ahead once it is safe, unless another command replaces it"));
        return branch.claims.values().stream()
                .filter(claim -> unsafe.containsKey(claim.bag) || claim.leavesCommandsOut())
                .map(claim -> claim.bag)
                .toList();
    }

    /** Raises the alarms of the branch's judgment, in the entry of its commit. */
    void committed(Branch branch, List<String> withheld) {
        for (BagClaim claim : branch.claims.values()) {
            boolean movedHolds = claim.movesHolds && !withheld.contains(claim.bag);
            for (Effect effect : movedHolds ? claim.effects : List.<Effect>of()) {
                if (effect instanceof Effect.Hold release && release.preempts() != null) {
                    raise(
                            "hold-ended",
                            claim.bag,
                            "a safety put has ended " + ActuatorHolds.named(Ops.op(release, 0, branch.urgency)) + " on "
                                    + Ops.point(release) + "; the device's history has the commit");
                }
            }
        }
        for (String interlock : branch.exemptions) {
            raise(
                    "exempted",
                    interlock,
                    "the exempt rule " + branch.safetyRule + " has given a command that this interlock forbids");
        }
        if (!branch.exemptions.isEmpty()) {
            claimants(context.plan().interlocks().all().stream()
                            .filter(interlock -> branch.exemptions.contains(interlock.name()))
                            .flatMap(interlock -> interlock.devices().stream()))
                    .forEach(this::recall);
        }
    }

    /** A branch that has its votes is not judged again while it waits for other shards. One that has made no promise has to begin again. */
    void recallFrom(String outOfService) {
        for (BagClaim claim : claims.allOn(outOfService)) {
            if (claim.leftOut == null && !claim.branch.state.isPrepared()) {
                stopSoon(claim.branch, claim.branch.lost(outOfService, "the device has been taken out of service"));
            }
        }
    }

    /** Takes back the word of a branch that only waits for other shards, if an exempt commit has made it unsafe since it was judged. */
    private void recall(Branch branch) {
        boolean waits = branch.state.isPrepared()
                || (branch.state.isAtGoal() && branch.wantsVotes() && !branch.request.getCommandsFollow());
        Map<String, String> unsafe = waits ? overtaken(branch) : Map.of();
        Prepared promise = context.state().prepared(branch.txn);
        if (!unsafe.isEmpty() && promise != null && promise.getExposed() && !promise.getOvertaken()) {
            context.log()
                    .record(Fact.newBuilder().setPrepared(promise.toBuilder().setOvertaken(true)));
        }
        unsafe.forEach((device, interlock) -> stopSoon(
                branch,
                branch.lost(device, "an exempt rule has made it unsafe under the interlock " + interlock).toBuilder()
                        .setInterlock(interlock)
                        .build()));
    }

    private Map<String, String> overtaken(Branch branch) {
        return Judge.overtaken(outputs(branch), commands(branch, List.of()), branch.kind);
    }

    private Progress stopFor(Branch branch, Judgment.Objection objection) {
        Judgment.Cause cause = objection.cause();
        boolean waits = objection instanceof Judgment.Wait;
        DeviceSpec behind = waits && LeftOut.isBehind(context.state(), objection.bag())
                ? context.plan().devices().get(objection.bag())
                : null;
        Progress absence = behind == null ? null : reach.awaitCatchUp(branch, behind);
        if (absence != null && cause == Judgment.Plain.BEHIND) {
            return absence;
        }
        Progress.Builder why = branch.progress(waits ? Progress.Status.UNREADY : Progress.Status.FAILED)
                .setReason(Reason.NOK)
                .setBag(objection.bag())
                .setDetail(objection.words());
        if (cause instanceof Judgment.Plain plain) {
            return (switch (plain) {
                        case HOLD -> why.setHeld(true);
                        case OUT_OF_SERVICE -> why;
                        case LATE_HOLD -> why.setStatus(Progress.Status.LOST).setReason(Reason.DEADLINE);
                        case SAFETY_COMMAND, SPENT_STAGE, BEHIND -> why.setReason(Reason.DEADLINE);
                        case ROOM -> waits ? why.setStatus(Progress.Status.UNMET) : why;
                    })
                    .build();
        }
        if (cause instanceof Judgment.Latched latched) {
            return why.setHeld(waits).addAllLatchedBy(latched.commits()).build();
        }
        if (cause instanceof Judgment.Kept kept) {
            reservations.queue(branch, kept.effect());
            return why.setReason(Reason.DEADLINE).build();
        }
        Judgment.Interlocked interlock = (Judgment.Interlocked) cause;
        interlock
                .unheard()
                .forEach(device ->
                        signs.ask(requireNonNull(context.plan().devices().get(device)), branch.urgency));
        for (Branch other : claimants(interlock.contested().stream())) {
            if (other.urgency != Urgency.SAFETY && !other.state.isPrepared()) {
                stopSoon(
                        other,
                        other.stop(
                                Progress.Status.UNREADY,
                                Reason.DEADLINE,
                                interlock.mover(),
                                "it gave way to a safety transaction"));
            }
        }
        return why.setHeld(true).setInterlock(interlock.name()).build();
    }

    private void stopSoon(Branch branch, Progress why) {
        context.agenda().soon(() -> stop.accept(branch, why));
    }

    private List<Branch> claimants(Stream<String> devices) {
        return devices.flatMap(device -> claims.on(device).stream())
                .map(claim -> claim.branch)
                .distinct()
                .toList();
    }

    private void raise(String kind, String subject, String text) {
        context.log()
                .record(Fact.newBuilder()
                        .setRaised(Alarm.newBuilder()
                                .setKind(kind)
                                .setSubject(subject)
                                .setText(text)
                                .setSinceUs(context.loop().wallUs())));
    }

    private static Commands commands(Branch branch, List<Effect> step) {
        List<Effect> bound = new ArrayList<>();
        for (BagClaim claim : branch.claims.values()) {
            for (int index = 0; index < claim.effects.size(); index++) {
                bound.add(claim.effects.get(index));
            }
        }
        if (!branch.standing.isEmpty()) {
            bound.addAll(branch.standing);
        }
        Advance request = branch.request;
        return new Commands(
                bound,
                step,
                branch.urgency,
                branch.state.isPrepared() ? branch.safetyRule : request.getSafetyRule(),
                branch.follows,
                request.getResetsList(),
                request.getTied(),
                !request.getCommandsFollow(),
                !request.getNeverHeld());
    }

    private BuildingOutputs outputs(Branch branch) {
        return new BuildingOutputs(context.state(), context.steadyUs(), new BuildingOutputs.Claims() {
            @Override
            public List<Claim> on(String bag) {
                return claims.ofOthers(branch, bag);
            }

            @Override
            public long partNumber(String device) {
                return claims.partNumber(branch, device);
            }

            @Override
            public long answeredUs(String device) {
                return reach.answeredUs(device);
            }

            @Override
            public boolean isStopped(String device, String point) {
                return reach.returning.isStopped(device, point);
            }
        });
    }
}
