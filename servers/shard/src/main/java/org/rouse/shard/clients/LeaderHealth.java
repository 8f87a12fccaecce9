package org.rouse.shard.clients;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.Shelve;
import org.rouse.rules.Names;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.firing.Blockage;
import org.rouse.shard.firing.Firings;
import org.rouse.shard.home.Home;
import org.rouse.shard.interlock.InterlockStatus;
import org.rouse.shard.interlock.JoinOrder;
import org.rouse.shard.interlock.RewriteOrder;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.BranchExpiry;
import org.rouse.shard.participant.WideRounds;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LeftOut;

/** A leader's counts, and the conditions that it notices. */
public final class LeaderHealth {
    private static final long WAITING_ALARM_US = 15_000_000;

    /** The oldest parts of each bag have alarms of their own. Behind a line that is down there may be tens of thousands. */
    private static final int MOST_WAITING_TOLD = 20;

    private final LeaderContext context;
    private final Cells cells;
    private final DeviceAlarms deviceAlarms;
    private final RadioAlarms radioAlarms;
    private final Firings firings;
    private final Supplier<List<Blockage>> dueLoops;
    private final BlockedRules blockedRules;
    private final Home home;
    private final BranchExpiry expiry;
    private final RewriteOrder rewrites;
    private final LoggedAlarms logged;
    private final Function<BuildingPlan, List<Alarm>> ofMachines;

    public LeaderHealth(
            LeaderContext context,
            Cells cells,
            Firings firings,
            Supplier<List<Blockage>> dueLoops,
            Home home,
            BranchExpiry expiry,
            WideRounds wideRounds,
            RewriteOrder rewrites,
            Function<BuildingPlan, List<Alarm>> ofMachines) {
        this.ofMachines = ofMachines;
        logged = new LoggedAlarms(context, firings.watermarks(), this::conditions, firings::lastingCauses);
        this.context = context;
        this.cells = cells;
        this.deviceAlarms = new DeviceAlarms(context);
        radioAlarms = new RadioAlarms(context, cells, home.turns(), wideRounds);
        this.firings = firings;
        this.dueLoops = dueLoops;
        blockedRules = new BlockedRules(context);
        this.home = home;
        this.expiry = expiry;
        this.rewrites = rewrites;
        // No entry is proposed before the tasks of its event are done, so the alarm is part of the commit.
        context.onLeftOut(parts -> context.agenda().soon(() -> logged.open(new LeftOutAlarms(context).after(parts))));
    }

    public void tick() {
        radioAlarms.tick();
        logged.tick();
    }

    public void status(Consumer<ShardStatus.Builder> reply) {
        ShardStatus.Builder counts = counts();
        logged.list(alarms -> reply.accept(counts.addAllAlarms(alarms)
                .addAllBlockedRules(blockedRules.rows())
                .addAllShelvings(logged.shelvings())
                .addAllRoutes(AlarmPolicies.routes(context.plan().source()))));
    }

    private ShardStatus.Builder counts() {
        BuildingPlan plan = context.plan().source();
        List<String> unserved = cells.unserved();
        ShardStatus.Builder status = ShardStatus.newBuilder()
                .setBuilding(context.building())
                .setTerm(context.term())
                .setSiteVersion(plan.getVersion())
                .setDevices(plan.getDevicesCount())
                .setCells(plan.getCellsCount())
                .setCellsServed(plan.getCellsCount() - unserved.size())
                .setRules(plan.getRulesCount())
                .setTimeZone(plan.getTimeZone())
                .putAllHealth(HealthCounts.byHealth(context))
                .setUndecided(home.undecided())
                .setCommitted(context.state().committed())
                .setAborted(context.state().aborted());
        cells.describeVersions(status);
        for (DeviceState state : context.state().roll()) {
            status.setJoined(status.getJoined() + (state.loggedSample() > 0 ? 1 : 0));
            status.setPendingParts(status.getPendingParts() + state.pendingCount());
        }
        return status.clearAlarms()
                .setPendingParts(status.getPendingParts()
                        + waiting().size()
                        + context.state().parcels().count());
    }

    private List<StagedPart> waiting() {
        return context.state().staged().all().stream()
                .filter(part -> part.getOpsCount() > 0 && !LeftOut.is(part))
                .toList();
    }

    /** The causes of the alarms that clear by themselves, as this leader sees them now. */
    private List<Alarm> conditions() {
        ShardStatus.Builder status = ShardStatus.newBuilder();
        cells.describeVersions(status);
        radioAlarms.tick();
        long nowUs = context.steadyUs();
        String halted = context.halted();
        if (halted != null) {
            status.addAlarms(DeviceAlarms.alarmSince(
                    context.isPaused() ? "paused" : "halted", context.building(), halted, context.haltedWallUs()));
        } else {
            cells.halted()
                    .forEach((cell, sinceUs) -> status.addAlarms(DeviceAlarms.alarmSince(
                            "halted",
                            cell,
                            "its gateway says that devices know of transactions which the log lacks. If the coordinators have been restored from old disks,"
                                    + " 'rouse pause' starts a new epoch; if not, the gateway lies, and 'rouse certificate revoke' shuts it out",
                            sinceUs)));
            cells.haltedDevices()
                    .forEach((device, sinceUs) -> status.addAlarms(DeviceAlarms.alarmSince(
                            "halted",
                            device,
                            "it knows of transactions which the log lacks. If the coordinators have come back with old or empty disks,"
                                    + " 'rouse pause' starts a new epoch; if not, wipe or replace the device",
                            sinceUs)));
        }

        status.addAllAlarms(home.latchWaits().alarms());
        firings.throttled()
                .forEach((rule, sinceUs) -> status.addAlarms(
                        deviceAlarms.alarm("throttled", rule, "the rule keeps setting itself off", sinceUs)));
        expiry.inDoubt()
                .forEach((bag, held) -> status.addAlarms(deviceAlarms.alarm(
                        "in-doubt",
                        bag,
                        "it is locked for " + Protos.text(held.txn()) + " until the shard of "
                                + held.txn().getHome()
                                + " tells the outcome, and rules may not see it change; bring that shard's coordinators back, or the line to them",
                        held.sinceUs())));
        for (Disabled order : context.state().notes().disabled(nowUs)) {
            if (context.plan().rules().values().stream()
                    .anyMatch(rule -> Names.standsFor(order.getRule(), rule.name()))) {
                status.addAlarms(deviceAlarms.alarm(
                        "disabled", order.getRule(), order.getBy() + " has disabled it", order.getSinceSteadyUs()));
            }
        }
        Map<String, String> heldBack = rewrites.alarms();
        heldBack.putAll(new JoinOrder(context).alarms());
        heldBack.forEach((device, text) -> status.addAlarms(deviceAlarms.alarm("waiting", device, text, nowUs)));
        new InterlockStatus(context)
                .alarms()
                .forEach((interlock, text) ->
                        status.addAlarms(deviceAlarms.alarm(InterlockStatus.ALARM_KIND, interlock, text, nowUs)));
        Map<String, Integer> waitingByBag = new HashMap<>();
        for (StagedPart part : waiting()) {
            long dueUs = part.getSinceSteadyUs() + WAITING_ALARM_US;
            int place =
                    dueUs < nowUs && !part.getAwaitsProof() ? waitingByBag.merge(part.getBag(), 1, Integer::sum) : 0;
            if (place > 0 && place <= MOST_WAITING_TOLD + 1) {
                String txn =
                        place <= MOST_WAITING_TOLD ? Protos.text(part.getStage().getTxn()) : "more";
                String text = place <= MOST_WAITING_TOLD
                        ? "its part of " + txn + " stands after then, and has not been carried out"
                        : "more than " + MOST_WAITING_TOLD + " of its parts wait after then; 'rouse locks' lists them";
                status.addAlarms(deviceAlarms.alarm("waiting", part.getBag(), text, dueUs).toBuilder()
                        .setDetail(txn));
            }
        }
        home.parcels().waitingSinceUs().forEach((building, sinceUs) -> {
            if (sinceUs + WAITING_ALARM_US < nowUs) {
                status.addAlarms(deviceAlarms.alarm(
                        "waiting",
                        building,
                        "what " + context.building()
                                + " has put there has yet to arrive; a line is down, or that building is paused, full or without a leader",
                        sinceUs + WAITING_ALARM_US));
            }
        });
        List<Blockage> due = new ArrayList<>(firings.blockages());
        due.addAll(dueLoops.get());
        return status.addAllAlarms(blockedRules.alarms(due))
                .addAllAlarms(deviceAlarms.list())
                .addAllAlarms(SiteAlarms.list(context, deviceAlarms))
                .addAllAlarms(LockedReadings.list(context, expiry.inDoubtFor(LockedReadings.QUIET_US)))
                .addAllAlarms(radioAlarms.list())
                .addAllAlarms(ofMachines.apply(context.plan().source()))
                .getAlarmsList();
    }

    public void acknowledge(Acknowledge request, Consumer<ShardReply> reply) {
        answer(logged.acknowledge(request), reply);
    }

    public void shelve(Shelve order, Consumer<ShardReply> reply) {
        answer(logged.shelve(order), reply);
    }

    private void answer(@Nullable ShardReply refusal, Consumer<ShardReply> reply) {
        context.log()
                .afterBarrier(() -> reply.accept(
                        refusal != null
                                ? refusal
                                : ShardReply.newBuilder()
                                        .setStatus(counts().addAllAlarms(logged.shown()))
                                        .build()));
    }
}
