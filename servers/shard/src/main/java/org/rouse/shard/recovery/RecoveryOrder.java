package org.rouse.shard.recovery;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.ActionLog;
import org.rouse.messages.Units;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Unit;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.Mending;
import org.rouse.shard.state.Epoch;
import org.rouse.shard.state.SavedStages;
import org.rouse.shard.state.ShardState;

/**
 * An order that changes the ground under a leader: a pause, a load, a resume or a rise of its counters. The leader stops, this is logged after all
 * that it proposed, and a new leader starts on the same member. To everyone else that is a failover.
 */
public record RecoveryOrder(
        Mend order,
        long orderId,
        Consumer<ShardReply> reply,
        boolean resumesAtOnce,
        long undoesAfterUs,
        boolean doubtsTheLog) {
    public static final String RESTORE = "restore";
    private static final String FORCED = "recovery was forced";
    public static final Pause FORCED_PAUSE =
            Pause.newBuilder().setBy("an operator").setWhy(FORCED).build();

    public RecoveryOrder(Mend order, long orderId, Consumer<ShardReply> reply) {
        this(order, orderId, reply, false, 0, false);
    }

    public static boolean isOne(Mend order) {
        return order.hasPause() || order.hasLoad() || order.hasResume();
    }

    /** The pause of a log that has lost its end, and whose last entry has this time. */
    public static RecoveryOrder afterALoss(Pause pause, long lastKeptUs) {
        return new RecoveryOrder(Mend.newBuilder().setPause(pause).build(), 0, unheard -> {}, false, lastKeptUs, true);
    }

    /** For a shard whose epoch has turned out to be below what a lost cluster has used. */
    static RecoveryOrder passing(int epoch) {
        return new RecoveryOrder(
                Mend.newBuilder().setPass(epoch).setBy("a gateway").build(), 0, unheard -> {});
    }

    /** Ends the pause of a restore that has been given up. */
    static RecoveryOrder lapse(int epoch) {
        Mend.Builder resume = Mend.newBuilder()
                .setResume(true)
                .setEpoch(epoch)
                .setWhy("the restore failed before it changed anything");
        return new RecoveryOrder(resume.build(), 0, unheard -> {});
    }

    /** For a shard that has had no site, and so has no device to compare. */
    public static RecoveryOrder firstEpoch(Consumer<ShardReply> reply) {
        return new RecoveryOrder(
                Mend.newBuilder().setPause(Pause.getDefaultInstance()).build(), 0, reply, true, 0, true);
    }

    /** The same order for a log that may have lost its end. Only a pause differs. */
    public RecoveryOrder withTheLogInDoubt() {
        return new RecoveryOrder(order, orderId, reply, resumesAtOnce, undoesAfterUs, doubtsTheLog || order.hasPause());
    }

    /** The same order for a building that was not serving, and so must not resume by itself. */
    public RecoveryOrder withNoLapse() {
        Mend lasting = order.getPause().getLapses()
                ? order.toBuilder()
                        .setPause(order.getPause().toBuilder().clearLapses())
                        .build()
                : order;
        return new RecoveryOrder(lasting, orderId, reply, resumesAtOnce, undoesAfterUs, doubtsTheLog);
    }

    /** The answer, if there is nothing to log. */
    public @Nullable ShardReply refusal(String building, ShardState state, long wallUs) {
        return resumesAtOnce || order.hasPass() ? null : refusal(order, building, state, wallUs);
    }

    static @Nullable ShardReply refusal(Mend order, String building, ShardState state, long wallUs) {
        Epoch epoch = state.epoch();
        if (order.hasPause()) {
            return Epoch.at(wallUs) == 0 ? mistake("the clock of " + building + "'s leader is wrong; set it") : null;
        }
        if (order.getEpoch() != epoch.number()) {
            return mistake(building + " has been paused again meanwhile; compare it afresh");
        }
        if (epoch.pause() == null) {
            return order.hasResume() ? done(state) : mistake(building + " has been resumed meanwhile");
        }
        if (order.hasOweLoad()) {
            return null;
        }
        if (isOutOfTurn(order, epoch.pagesLoaded()) || (order.hasResume() && epoch.isHalfRestored())) {
            return halfRestored(building);
        }
        if (!SavedStages.areReadable(order.getLoad())) {
            return mistake("the backup is damaged: the stages that wait in " + building + " cannot be read");
        }
        for (BuildingImage.Device device : order.getLoad().getDevicesList()) {
            Unit unit = device.getUnit();
            DeviceSpec spec = state.plan().devices().get(unit.getDevice());
            String objection = spec == null ? null : Units.objection(spec, unit);
            if (objection != null) {
                return mistake(objection);
            }
        }
        return !order.hasResume() && !state.prepared().isEmpty()
                ? Replies.unavailable(building + " still waits for another building's outcome; try again")
                : null;
    }

    /** A page or a load may come twice, and then finds that its turn has passed. That does no harm. */
    private static boolean isOutOfTurn(Mend order, int pagesLoaded) {
        return order.hasLoadPage()
                ? order.getLoadPage().getNumber() > pagesLoaded
                : pagesLoaded != 0 && pagesLoaded != order.getLoad().getPages();
    }

    public LogEntry entry(String building, int clusterVersion, long logTerm, long steadyUs, long wallUs) {
        Mend.Builder logged = order.toBuilder().clearWhy();
        if (order.hasPause()) {
            logged.getPauseBuilder()
                    .setEpoch(Math.max(order.getPause().getEpoch(), Epoch.at(wallUs)))
                    .setSinceWallUs(wallUs);
        }

        Action action = action(building, wallUs).toBuilder()
                .setOrderId(orderId)
                .setWhy(order.getWhy())
                .build();
        Mending.Builder mending = Mending.newBuilder()
                .setLiftsAlarmIds(order.hasLoad()
                        || doubtsTheLog
                        || order.getPause().getWhy().equals(FORCED))
                .setLogTerm(logTerm)
                .setSteadyUs(steadyUs);
        Fact.Builder next = resumesAtOnce
                ? Fact.newBuilder()
                        .setMending(mending.clone().setOrder(Mend.newBuilder().setResume(true)))
                : Fact.newBuilder().setActed(action.toBuilder().setUndoesAfterUs(undoesAfterUs));
        return LogEntry.newBuilder()
                .setFormat(clusterVersion)
                .setSteadyUs(steadyUs)
                .setWallUs(wallUs)
                .addFacts(Fact.newBuilder().setMending(mending.setOrder(logged).setNotesUnjudged(order.hasLoad())))
                .addFacts(next)
                .build();
    }

    private Action action(String building, long wallUs) {
        if (order.hasPass()) {
            return ActionLog.action(
                    wallUs,
                    order.getBy(),
                    "pass",
                    building,
                    "a lost cluster had used higher numbers; these start from epoch " + order.getPass());
        }
        return order.hasPause()
                ? ActionLog.action(
                        wallUs,
                        order.getPause().getBy(),
                        "pause",
                        building,
                        order.getPause().getWhy())
                : ActionLog.action(wallUs, order.getBy(), order.hasLoad() ? RESTORE : "resume", building, "");
    }

    public static ShardReply done(ShardState state) {
        Pause pause = state.epoch().pause();
        Mended.Builder answer = Mended.newBuilder();
        return ShardReply.newBuilder()
                .setMended(pause == null ? answer : answer.setPause(pause))
                .build();
    }

    static ShardReply halfRestored(String building) {
        return mistake(building + " holds only a part of a backup; run 'rouse restore' again");
    }

    private static ShardReply mistake(String why) {
        return ShardReply.newBuilder().setMistake(why).build();
    }
}
