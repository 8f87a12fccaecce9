package org.rouse.shard.cells;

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
 * <p>When the gateway that serves misses a heartbeat, the keeper calls both. The cell passes to the standby if it alone
 * answers, which also shows that the trouble is not the keeper's own.
 */
final class GatewayChooser {
    private static final long ALONE_US = 600_000;
    /** After an election the two gateways may find the new leader this far apart. */
    private static final long SETTLING_US = 700_000;

    private static final long RETURN_AFTER_US = 3_000_000;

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

    private long standbyHeardUs;
    private long standbySinceUs = NEVER;

    /** Since when the standby has been better off: it alone has a radio, or a partition cuts it off from fewer of the cell's shards. */
    private long betterSinceUs = NEVER;

    private long holderHandicap;
    private int highestEpoch;
    private long highestHeardUs;

    /** The highest epoch that either gateway has had, perhaps from a lost cluster. Devices ignore a lower one. */
    private int everGiven;
    /** A connection that closed before this leader heard its gateway may be old news. */
    private String lastHeardHolder = "";

    private long holderHeardUs;
    private boolean calling;
    private long standbyAnsweredUs = NEVER;

    GatewayChooser(LeaderContext context, Transport transport, CellRest rest) {
        this.rest = rest;
        this.transport = transport;
        this.context = context;
        this.createdUs = context.steadyUs();
    }

    /** Whether the sender serves the cell from now on. */
    boolean hear(CellSpec cell, String gateway, FromGateway message) {
        if (!keeps(cell)) {
            return follows(message.getEpoch());
        }
        if (Epoch.isCredible(message.getHighWater().getEpoch(), context.loop().wallUs())) {
            everGiven = Math.max(everGiven, message.getHighWater().getEpoch());
        }
        Served served = context.state().served(cell.getGateway());
        String holder =
                served != null && served.getGateway().equals(cell.getBackup()) ? cell.getBackup() : cell.getGateway();
        if (!gateway.equals(holder)) {
            if (!standbyAloneAnswers(holder)
                    && !standbyTakesOver(gateway.equals(cell.getGateway()), handicap(message))) {
                return false;
            }
            standbySinceUs = NEVER;
            betterSinceUs = NEVER;
        }
        lastHeardHolder = gateway;
        holderHeardUs = context.steadyUs();
        calling = false;
        standbyAnsweredUs = NEVER;
        aloneSinceUs = NEVER;
        holderHandicap = handicap(message);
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
    boolean missesHolder(CellSpec cell) {
        long silentUs = rest.silentUs(holderHeardUs);
        boolean misses = keeps(cell)
                && !cell.getBackup().isEmpty()
                && !lastHeardHolder.isEmpty()
                && silentUs < CALL_FOR_US
                && (silentUs >= MISSED_AFTER_US || transport.isGone(lastHeardHolder));
        calling |= misses;
        return misses;
    }

    /** Whether the standby might do better, and so must be heard. */
    boolean isUneasy() {
        return calling || holderHandicap > 0;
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

    /** To lose the radio is worse than to lose any number of shards. */
    private long handicap(FromGateway message) {
        return (message.getRadioLost() ? 1L << Integer.SIZE : 0) + message.getShardsUnheard();
    }

    private boolean keeps(CellSpec cell) {
        return cell.getKeeper().equals(context.building());
    }

    private boolean standbyAloneAnswers(String holder) {
        if (!calling || !holder.equals(lastHeardHolder)) {
            return false;
        }
        standbyAnsweredUs = Math.min(standbyAnsweredUs, context.steadyUs());
        return transport.isGone(holder) || context.steadyUs() - standbyAnsweredUs >= ANSWER_WITHIN_US;
    }

    private boolean standbyTakesOver(boolean isPrimary, long handicap) {
        long nowUs = context.steadyUs();
        aloneSinceUs = Math.min(aloneSinceUs, nowUs);
        if (standbySinceUs == NEVER || nowUs - standbyHeardUs > ALONE_US) {
            standbySinceUs = nowUs;
        }
        standbyHeardUs = nowUs;
        betterSinceUs = handicap < holderHandicap ? Math.min(betterSinceUs, nowUs) : NEVER;
        return rest.silentUs(Math.max(aloneSinceUs, createdUs + SETTLING_US), nowUs) >= ALONE_US
                || nowUs - BETTER_FOR_US >= betterSinceUs
                || (isPrimary && handicap <= holderHandicap && nowUs - standbySinceUs >= RETURN_AFTER_US);
    }
}
