package org.rouse.shard.cells;

import org.rouse.messages.Figures;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.FromGateway;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.CellOutage;
import org.rouse.shard.proto.Fact;

/**
 * What people are told of one cell: since when no gateway has served it, and how busy its channel is. It goes by the
 * serving gateway's heartbeats and not by the session, which also ends when the site or the leader changes.
 */
final class CellMonitor {
    /** A gateway learns of a new building within two seconds, and must then find its leader. */
    private static final long FIRST_HEARD_WITHIN_US = 5_000_000;

    /** Two heartbeats in a row are then missing. */
    private static final long STALLED_AFTER_US = 600_000;

    private static final int CROWDED_PERCENT = 75;

    private final LeaderContext context;
    private final String cell;
    private final long missedAfterUs;
    private String gateway = "";

    /** When its gateway was last heard, or else when this leader began to listen. */
    private long heardUs;

    /** When an outage last began or ended, or else when this leader began to listen. */
    private long changedUs;

    private long stalledUs = Long.MIN_VALUE / 2;
    private int channelPercent;
    private int strain;

    CellMonitor(LeaderContext context, String cell, long missedAfterUs) {
        this.context = context;
        this.cell = cell;
        this.missedAfterUs = missedAfterUs;
        heardUs = context.steadyUs();
        changedUs = heardUs;
    }

    void heard(String server, FromGateway message, CellRest rest) {
        stalledUs = stalledUs(rest);
        heardUs = context.steadyUs();
        gateway = server;
        channelPercent = Math.min(100, message.getChannelPercent());
        strain = Math.max(0, Math.min(Figures.MOST_STRAIN, message.getStrain()));
        end();
    }

    void tick(CellRest rest) {
        long leftUs = (gateway.isEmpty() ? FIRST_HEARD_WITHIN_US : missedAfterUs) - rest.silentUs(heardUs);
        if (isOut() || rest.isResting()) {
            return;
        }
        if (leftUs <= 0) {
            record(Math.max(1, context.wallUs(heardUs)));
        } else {
            context.ticker().within(leftUs);
        }
    }

    /** Ends the outage, if there is one. */
    void end() {
        if (isOut()) {
            record(0);
        }
    }

    /** When its gateway's heartbeats were last overdue. */
    long stalledUs(CellRest rest) {
        return rest.silentUs(heardUs, context.steadyUs()) >= STALLED_AFTER_US ? context.steadyUs() : stalledUs;
    }

    boolean isCrowded() {
        return channelPercent >= CROWDED_PERCENT || strain > 0;
    }

    int strain() {
        return strain;
    }

    long changedUs() {
        return changedUs;
    }

    CellRow.Builder row() {
        CellRow.Builder row = CellRow.newBuilder().setName(cell);
        return isOut() ? row : row.setGateway(gateway).setChannelUse(channelPercent / 100.0);
    }

    private boolean isOut() {
        return context.state().notes().outage(cell) != null;
    }

    private void record(long sinceWallUs) {
        changedUs = context.steadyUs();
        context.log()
                .recordLazily(Fact.newBuilder()
                        .setCellOutage(CellOutage.newBuilder().setCell(cell).setSinceWallUs(sinceWallUs)));
    }
}
