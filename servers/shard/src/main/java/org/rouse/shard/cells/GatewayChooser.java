package org.rouse.shard.cells;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.platform.Transport;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Served;
import org.rouse.shard.state.Epoch;

/**
 * Chooses which of a cell's two gateways serves it. The cell's keeper decides and logs an epoch; the other shards
 * follow the highest epoch that they hear of. A wrong choice costs only time: two gateways in one cell are harmless.
 *
 * <p>The cell passes from its <b>holder</b> to the <b>standby</b>:
 *
 * <ul>
 *   <li>when the holder misses a heartbeat, the keeper calls both, and the standby alone answers;
 *   <li>when the standby reaches more, or the holder's {@linkplain GatewayGauge delay} is over twice its own;
 *   <li>when the standby is the cell's own gateway, and has been no worse for some seconds.
 * </ul>
 *
 * Each is a comparison, so trouble of the keeper's own moves nothing.
 */
final class GatewayChooser {
    private static final long ALONE_US = 600_000;
    /** After an election the two gateways may find the new leader this far apart. */
    private static final long SETTLING_US = 700_000;

    private static final long RETURN_AFTER_US = 3_000_000;

    /** A smaller gain is not worth a change of gateway. */
    private static final long MARGIN_US = 100_000;

    private static final long LONGEST_GRACE_US = 2_000_000;
    private static final long ABSENT_AFTER_US = 3 * CellRest.STANDBY_MS * 1_000L;

    /** When a shard dies or returns, the two gateways notice that at slightly different times. */
    private static final long BETTER_FOR_US = 1_000_000;

    /** Heartbeats are at most 250 ms apart. */
    static final long MISSED_AFTER_US = 270_000;
    /** How far the answer of the gateway that serves may trail the standby's. */
    private static final long ANSWER_WITHIN_US = 90_000;
    /** By then neither has answered, and the first to return is heard without being called. */
    private static final long CALL_FOR_US = 1_500_000;

    private static final long EPOCH_REMEMBERED_US = 5_000_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final LeaderContext context;
    private final Transport transport;
    private final CellRest rest;
    private final long createdUs;
    /** Since when only the gateway on standby has been heard. Unlike plain silence, a pause of ours does not count. */
    private long aloneSinceUs = NEVER;

    private final Map<String, CellGateway> gateways = new HashMap<>();
    private CellGateway holder;
    private CellGateway standby;
    private long worseUs = Long.MIN_VALUE;

    /** Since when the standby has been better off: it alone has a radio, or a partition cuts it off from fewer of the cell's shards. */
    private long betterSinceUs = NEVER;

    private int highestEpoch;
    private long highestHeardUs;

    /** The highest epoch that either gateway has had, perhaps from a lost cluster. Devices ignore a lower one. */
    private int everGiven;
    /** A connection that closed before this leader heard its gateway may be old news. */
    private String lastHeardHolder = "";

    private long holderHeardUs;
    private boolean hasStandby;
    private boolean calling;
    private long standbyAnsweredUs = NEVER;

    GatewayChooser(LeaderContext context, Transport transport, CellRest rest) {
        this.rest = rest;
        this.transport = transport;
        this.context = context;
        this.createdUs = context.steadyUs();
        holder = new CellGateway(context);
        standby = holder;
    }

    /** Whether the sender serves the cell from now on. */
    boolean hear(CellSpec cell, String gateway, FromGateway message, long cameUs, boolean isTooOld) {
        if (!keeps(cell)) {
            return follows(message.getEpoch());
        }
        if (Epoch.isCredible(message.getHighWater().getEpoch(), context.loop().wallUs())) {
            everGiven = Math.max(everGiven, message.getHighWater().getEpoch());
        }
        Served served = context.state().served(cell.getGateway());
        boolean isOnBackup = served != null && served.getGateway().equals(cell.getBackup());
        String holderName = isOnBackup ? cell.getBackup() : cell.getGateway();
        holder = named(holderName);
        standby = named(isOnBackup ? cell.getGateway() : cell.getBackup());
        named(gateway).hear(message, cameUs, isTooOld);
        if (!gateway.equals(holderName)) {
            if (!standbyAloneAnswers(holderName) && !standbyTakesOver(isOnBackup)) {
                return false;
            }
            holder.lose();
            standby.take();
            standby = holder;
            holder = named(gateway);
            worseUs = context.steadyUs();
            betterSinceUs = NEVER;
        }
        lastHeardHolder = gateway;
        holderHeardUs = context.steadyUs();
        calling = false;
        standbyAnsweredUs = NEVER;
        aloneSinceUs = NEVER;
        int leastEpoch = context.state().epoch().number();
        if (served == null
                || !served.getGateway().equals(gateway)
                || served.getBoot() != message.getBoot()
                || served.getEpoch() < Math.max(leastEpoch, everGiven)) {
            context.log()
                    .record(Fact.newBuilder()
                            .setServed(Served.newBuilder()
                                    .setCell(cell.getGateway())
                                    .setGateway(gateway)
                                    .setBoot(message.getBoot())
                                    .setInheritedIn(served == null ? inheritedIn(message) : served.getInheritedIn())
                                    .setSinceWallUs(
                                            served != null
                                                            && served.getGateway()
                                                                    .equals(gateway)
                                                    ? served.getSinceWallUs()
                                                    : context.loop().wallUs())
                                    .setEpoch(Math.max(
                                            Math.max(leastEpoch, everGiven + 1),
                                            served == null ? firstEpoch() : served.getEpoch() + 1))));
        }
        return true;
    }

    /** Zero unless the gateway remembers an epoch, though this log has given it none. */
    private int inheritedIn(FromGateway message) {
        int above = Epoch.aboveIncarnation(message.getHighWater().getIncarnation());
        int least =
                Math.max(everGiven + 1, Epoch.isCredible(above, context.loop().wallUs()) ? above : 0);
        return everGiven > 0 ? Math.max(least, firstEpoch()) : 0;
    }

    /** A cluster that was lost may have used the cell's secret, with epochs that grew more slowly than the clock. */
    private int firstEpoch() {
        return Math.max(1, Epoch.at(context.loop().wallUs()));
    }

    /** Whether to call both gateways now. */
    boolean missesHolder() {
        long silentUs = rest.silentUs(holderHeardUs);
        boolean misses = hasStandby
                && !lastHeardHolder.isEmpty()
                && silentUs < CALL_FOR_US
                && (silentUs >= MISSED_AFTER_US || transport.isGone(lastHeardHolder));
        calling |= misses;
        return misses;
    }

    /** Whether the standby might do better, and so must be heard. */
    boolean isUneasy() {
        return calling
                || holder.handicap() > 0
                || (hasStandby
                        && (holder.gauge.wasSlowLately()
                                || isFarSlower(holder.gauge.lastUs(), standby.gauge.leastUs())));
    }

    boolean isHeard(String gateway) {
        return context.leaderLag().readUpToUs() - named(gateway).heardUs() < ABSENT_AFTER_US;
    }

    GatewayGauge gauge(String gateway) {
        return named(gateway).gauge;
    }

    /** Forgets the gateways that the cell no longer has. */
    void follow(CellSpec cell) {
        gateways.keySet().removeIf(name -> !name.equals(cell.getGateway()) && !name.equals(cell.getBackup()));
        hasStandby = keeps(cell) && !cell.getBackup().isEmpty();
    }

    void describe(CellRow.Builder row) {
        row.setDelayMs((int) (holder.gauge.leastUs() / 1_000));
        if (hasStandby) {
            row.setSpare(!row.getGateway().isEmpty() && whyNoSpare() == null);
        }
    }

    boolean wasSlowLately() {
        return holder.gauge.wasSlowLately();
    }

    /** Null unless the gateway that serves is slow. */
    @Nullable
    String whySlow() {
        return holder.gauge.isSlow() ? holder.gauge.cause() : null;
    }

    /** Null unless the cell has a gateway on standby that could not serve it well. */
    @Nullable
    String whyNoSpare() {
        if (!hasStandby) {
            return null;
        }
        if (context.leaderLag().readUpToUs() - standby.heardUs() >= ABSENT_AFTER_US) {
            return "it is not heard";
        }
        if (standby.hasLostRadio()) {
            return "its radio for this cell is gone";
        }
        if (standby.isTooOld()) {
            return "its release cannot hear the devices that have new firmware; upgrade it";
        }
        return standby.gauge.isSlow() ? standby.gauge.cause() : null;
    }

    /** The epoch to put in a roster. */
    int issuedEpoch(CellSpec cell) {
        Served served = context.state().served(cell.getGateway());
        return keeps(cell) && served != null ? served.getEpoch() : 0;
    }

    /** An epoch that is no longer heard is forgotten, since a stolen gateway may have made it up. */
    private boolean follows(int epoch) {
        if (epoch <= 0 || (epoch < highestEpoch && context.steadyUs() - highestHeardUs < EPOCH_REMEMBERED_US)) {
            return false;
        }
        highestEpoch = epoch;
        highestHeardUs = context.steadyUs();
        return true;
    }

    private CellGateway named(String gateway) {
        CellGateway known = gateways.get(gateway);
        return known != null ? known : gateways.computeIfAbsent(gateway, any -> new CellGateway(context));
    }

    private boolean keeps(CellSpec cell) {
        return cell.getKeeper().equals(context.building());
    }

    private boolean standbyAloneAnswers(String holderName) {
        if (!calling || !holderName.equals(lastHeardHolder)) {
            return false;
        }
        standbyAnsweredUs = Math.min(standbyAnsweredUs, context.steadyUs());
        return transport.isGone(holderName) || context.steadyUs() - standbyAnsweredUs >= ANSWER_WITHIN_US + graceUs();
    }

    /** A silent holder is worth waiting for as long as the standby would be slower. */
    private long graceUs() {
        return Math.max(0, Math.min(standby.gauge.leastUs() - holder.gauge.leastUs(), LONGEST_GRACE_US));
    }

    private boolean standbyTakesOver(boolean isPrimary) {
        long nowUs = context.steadyUs();
        aloneSinceUs = Math.min(aloneSinceUs, nowUs);
        betterSinceUs = standby.handicap() < holder.handicap() ? Math.min(betterSinceUs, nowUs) : NEVER;
        if (standby.gauge.lastUs() > holder.gauge.mostUs() * 3 / 2 + MARGIN_US / 2) {
            worseUs = nowUs;
        }
        if (rest.silentUs(Math.max(aloneSinceUs, createdUs + SETTLING_US), nowUs) >= ALONE_US + graceUs()
                || nowUs - BETTER_FOR_US >= betterSinceUs) {
            return true;
        }
        boolean isQuicker = nowUs - standby.steadySinceUs() >= GatewayGauge.PERIOD_US
                && isFarSlower(holder.gauge.leastUs(), standby.expectedUs());
        boolean hasRecovered = isPrimary
                && !standby.isOnProbation()
                && nowUs - Math.max(standby.steadySinceUs(), worseUs) >= RETURN_AFTER_US;
        return standby.handicap() <= holder.handicap() && (isQuicker || hasRecovered);
    }

    private static boolean isFarSlower(long delayUs, long thanUs) {
        return delayUs > 2 * thanUs + MARGIN_US;
    }
}
