package org.rouse.shard.editing;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Interlock;
import org.rouse.shard.firing.MovingRules;
import org.rouse.shard.home.ParcelReceiver;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.Participant;
import org.rouse.shard.participant.PendingParts;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Fenced;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.state.DeviceSuccessors;
import org.rouse.shard.state.Inheritances;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.shard.state.JoinSnapshots;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.Plan;

/**
 * Logs a new plan once nothing is under way on the bags whose meaning it changes. A commit that was promised under the old plan
 * would otherwise land on a point that is gone, or on another unit.
 *
 * <pre>
 * wanted --its bags are closed, and their branches stopped--> vacating --the prepared ones have ended--> logged
 * vacating --a prepared branch's home does not answer--> open again --that branch has ended--> vacating
 * </pre>
 */
public final class PlanSwitch implements ParcelReceiver.RemovedBags {
    private static final long FIRST_PATIENCE_US = 1_000_000;
    /** How long a device that is leaving has to apply what has just been committed. */
    private static final long LAST_PARTS_US = 2_000_000;

    private static final long OPEN = Long.MAX_VALUE;

    private final LeaderContext context;
    private final Release release;
    private final Participant participant;
    private final Runnable onInstalled;
    private @Nullable Wanted wanted;
    private long closedSinceUs = OPEN;
    private long patienceUs = FIRST_PATIENCE_US;
    private Set<TxnId> inDoubt = Set.of();

    /** {@code leaving} and {@code bags} have the names of the plan in force. */
    private record Wanted(
            BuildingPlan plan, Set<String> bags, List<String> leaving, Map<String, String> renames, KeptBags kept) {}

    public PlanSwitch(LeaderContext context, Release release, Participant participant, Runnable onInstalled) {
        this.release = release;
        this.context = context;
        this.participant = participant;
        this.onInstalled = onInstalled;
    }

    /** Does nothing unless the plan is newer than any that it has been given. */
    public void install(BuildingPlan plan, Predicate<String> droppable) {
        Plan old = context.plan();
        if (plan.getVersion() <= (wanted == null ? old.source() : wanted.plan).getVersion()) {
            return;
        }
        DeviceSuccessors deviceSuccessors = new DeviceSuccessors(old.source(), plan);
        wanted = new Wanted(
                plan,
                changedBags(old, plan, deviceSuccessors),
                old.devices().keySet().stream()
                        .filter(name -> deviceSuccessors.heirOf(name) == null)
                        .toList(),
                deviceSuccessors.renames(),
                new KeptBags(old.source(), plan, deviceSuccessors, droppable));
        participant.expiry().reopen();
        closedSinceUs = OPEN;
        patienceUs = FIRST_PATIENCE_US;
        tick();
    }

    @Override
    public String bagForALatePut(String bag) {
        String name = KeptBags.nameForALatePut(context.plan(), bag);
        if (!context.plan().stores().contains(name)) {
            context.log().record(Fact.newBuilder().setInstalled(KeptBags.withBagForALatePut(context, bag, name)));
            onInstalled.run();
        }
        return name;
    }

    @Override
    public boolean isWaiting() {
        return wanted != null;
    }

    public void tick() {
        context.ticker().briskIf(wanted != null);
        Wanted next = wanted;
        if (next == null
                || !canLog(next)
                || !Collections.disjoint(inDoubt, participant.expiry().holders(next.bags))) {
            return;
        }
        closedSinceUs = Math.min(closedSinceUs, context.steadyUs());
        long closedForUs = context.steadyUs() - closedSinceUs;
        participant.expiry().vacate(next.bags);
        Set<TxnId> prepared = participant.expiry().holders(next.bags);
        inDoubt = Set.of();
        if (prepared.isEmpty()
                && (closedForUs >= LAST_PARTS_US || next.leaving.stream().noneMatch(this::isAboutToApply))) {
            context.agenda().actFor(() -> ErrorSource.site(next.plan.getVersion()), () -> log(next));
        } else if (!prepared.isEmpty() && closedForUs >= patienceUs) {
            // One building that is down must not keep all of these bags from their rules.
            inDoubt = prepared;
            patienceUs *= 2;
            closedSinceUs = OPEN;
            participant.expiry().reopen();
        }
    }

    /** The catalog may have heard of a new cluster version before this leader. */
    private boolean canLog(Wanted next) {
        int version = context.log().latestVersion();
        return release.isReadableAt(version, next.plan);
    }

    private void log(Wanted next) {
        wanted = null;
        participant.devices().forgetUnlogged(next.bags);
        for (String device : next.leaving) {
            for (PendingPart part :
                    List.copyOf(context.state().device(device).pending().values())) {
                participant.devices().drop(device, part, "the device left its building's site");
            }
        }
        BuildingPlan plan = next.kept.settle(context);
        participant.devices().rename(next.renames);
        List<String> newcomers = newcomers(next);
        Inheritance inheritance = Inheritances.of(plan, context.plan().source().getVersion());
        context.log().record(Fact.newBuilder().setInstalled(plan).setRenamesHealth(!next.renames.isEmpty()));
        tellOfClampedCommands(next.bags);
        inheritance.getArrivalsList().stream()
                .filter(arrival -> context.plan().rules().containsKey(arrival.getRule()))
                .forEach(arrival -> MovingRules.takeUp(context, arrival));
        for (String device : newcomers) {
            // The last word of a unit that had this name before must not pass for the new one's.
            if (context.state().device(device).loggedSample() > 0) {
                context.log()
                        .record(Fact.newBuilder().setFenced(Fenced.newBuilder().setDevice(device)));
            }
        }
        participant.expiry().reopen();
        onInstalled.run();
    }

    /** A delivered command is clamped only when its device joins, which raises the same alarm. */
    private void tellOfClampedCommands(Set<String> changedBags) {
        for (String device : List.copyOf(context.state().staged().leftOutDevices())) {
            LeftOut.owedTo(context.state(), device).stream()
                    .flatMap(part -> part.getOpsList().stream())
                    .filter(op -> op.hasUnclamped() && changedBags.contains(device))
                    .map(Ops::point)
                    .distinct()
                    .forEach(point -> context.log()
                            .record(Fact.newBuilder()
                                    .setRaised(Alarm.newBuilder()
                                            .setKind("range")
                                            .setSubject(device)
                                            .setText(JoinSnapshots.clampedWords(point))
                                            .setSinceUs(context.loop().wallUs()))));
        }
    }

    /** The devices that take over from none of the plan in force. */
    private List<String> newcomers(Wanted next) {
        Set<String> heirs = context.plan().devices().keySet().stream()
                .map(name -> next.renames.getOrDefault(name, name))
                .collect(Collectors.toSet());
        return next.plan.getDevicesList().stream()
                .map(DeviceSpec::getName)
                .filter(name -> !heirs.contains(name))
                .toList();
    }

    private boolean isAboutToApply(String device) {
        return context.state().device(device).pending().values().stream()
                .anyMatch(part -> context.steadyUs() < PendingParts.dueUs(context, device, part));
    }

    private static Set<String> changedBags(Plan old, BuildingPlan plan, DeviceSuccessors deviceSuccessors) {
        Set<String> bags = new LinkedHashSet<>(deviceSuccessors.unseated());
        for (DeviceSpec device : old.devices().values()) {
            DeviceSpec heir = deviceSuccessors.heirOf(device.getName());
            if (heir == null || !heir.getName().equals(device.getName())) {
                bags.add(old.health());
            } else if (!heir.getPointsList().equals(device.getPointsList())) {
                bags.add(device.getName());
            }
        }
        Inheritances.of(plan, old.source().getVersion()).getBagsList().stream()
                .flatMap(heir -> Stream.of(heir.getFrom(), heir.getTo()))
                .filter(old::owns)
                .forEach(bags::add);
        Set<Interlock> inForce = new HashSet<>(old.interlocks().all());
        InterlockIndex.read(plan).stream()
                .filter(interlock -> !inForce.contains(interlock))
                .flatMap(interlock -> interlock.devices().stream())
                .filter(old.devices()::containsKey)
                .forEach(bags::add);
        Set<String> stores =
                plan.getBagsList().stream().map(StoreBagSpec::getName).collect(Collectors.toSet());
        old.source().getBagsList().stream()
                .map(StoreBagSpec::getName)
                .filter(bag -> !stores.contains(bag))
                .forEach(bags::add);
        return bags;
    }
}
