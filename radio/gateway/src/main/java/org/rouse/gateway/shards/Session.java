package org.rouse.gateway.shards;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.EpochDates;
import org.rouse.messages.Release;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.GatewayTimes;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardBatch;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/**
 * One cell's link to one shard's leader.
 *
 * <pre>
 * closed --Roster--> open --a gap, a higher term, a new boot--> closed, and asks for a Roster
 * any --standby, or 3 s without the leader--> closed, and the cell falls silent for this shard
 * </pre>
 *
 * <p>While the leader says that there is nothing to do, the session <b>rests</b> from each answer until its next, rarer heartbeat.
 *
 * <p>Nothing is kept for sending again: a Roster is followed by all that the shard still wants, and devices repeat what
 * the log does not have. Messages of a lower term are ignored, so a deposed leader is never obeyed after its successor.
 */
public final class Session {
    /** The cell that the session serves. */
    public interface Served {
        String name();

        long boot();

        int epoch();

        int shardsUnheard();

        int channelPercent();

        /** How short of processor time the gateway is. */
        default int strain() {
            return 0;
        }

        /** With the sums of its own delays. */
        default GatewayTimes.Builder times() {
            return GatewayTimes.newBuilder();
        }

        /** The session's timer has run, that much later than it was due. */
        default void tick(long lateUs) {}

        /** No tick will come for seconds, and that is no stall. */
        default void restsOnStandby() {}

        /** Whether the gateway of this name needs its radio for the cell, and cannot use it. */
        default boolean hasLostRadio(String gateway) {
            return false;
        }

        /** Whether this session's shard has been heard lately, even if only to say that another gateway serves. */
        void hears(Session session, boolean heard);

        void opened(Session session, Roster roster);

        void received(Session session, List<ShardItem> items);

        /** Another gateway serves the cell. */
        void stoodBy(Session session);

        /** The shard has no leader that this gateway can reach. */
        void lost(Session session);
    }

    /** Whatever runs the devices of a cell that are on a wire, and not on the radio. */
    public interface Wired {
        /** Leaves every device to the radio, which is how a simulation stands in for wired ones. */
        Wired NONE = new Wired() {};

        /** Gives the roster without the devices that it has taken. */
        default Roster opened(Session session, Roster roster) {
            return roster;
        }

        default void received(Session session, List<ShardItem> items) {}
    }

    private static final long TICK_US = 100_000;
    private static final long HEARTBEAT_US = 200_000;
    /** The gateways of a cell with several shards are compared by how many they hear, so each must know that. */
    private static final long LONGEST_SHARED_REST_US = 500_000;

    private static final long SEEK_AFTER_US = 500_000;
    private static final int SILENCE_TO_PAUSE = 10;
    private static final long LONGEST_SEEKING_PAUSE_US = 350_000;
    private static final long GIVE_UP_AFTER_US = 3_000_000;
    /** Such a leader answers only every other batch or so, and late. */
    private static final int SLOW_BEATS_EXCUSED = 3;

    private static final int MAX_ITEMS_A_BATCH = 512;
    private static final long LONGEST_GATHERING_US = 1_000;

    private final String building;
    private final String mailbox;
    private final Served cell;
    private final Wired wired;
    private final Loop loop;
    private final Transport transport;
    private final HighWaterMarks marks;
    private final List<GatewayItem> outgoing = new ArrayList<>();
    private final ItemBatcher itemBatcher = new ItemBatcher();
    private final Echo echo = new Echo();
    private final SlowBeat slowBeat = new SlowBeat();
    private LeaderClock leaderClock = new LeaderClock(0, 0);
    private boolean flushing;
    private long flushingSinceUs;
    private List<String> members = List.of();
    private @Nullable String leader;
    private long term;
    private long highestFloor;
    private long id;
    private long unknownId;
    private long batchesSent;
    private long batchesReceived;
    private long heardUs;
    private long sentUs;
    private long tickDueUs;
    private long soughtUs = Long.MIN_VALUE / 2;
    /** How rarely a leader that is short of processor time wants heartbeats, or zero. */
    private long slowBeatUs;

    private boolean serving;
    private boolean ended;
    private boolean resting;
    private boolean sharesItsCell;
    private long wokeUs = Long.MIN_VALUE;
    private Loop.Timer ticker = () -> {};

    public Session(String building, Served cell, Wired wired, Loop loop, Transport transport, HighWaterMarks marks) {
        this.marks = marks;
        this.wired = wired;
        this.building = building;
        this.mailbox = "cells/" + building;
        this.cell = cell;
        this.loop = loop;
        this.transport = transport;
    }

    public String building() {
        return building;
    }

    /** Starts the heartbeats, the first time. New members are greeted, so that a later leader can reach the gateway. */
    public void setMembers(List<String> newMembers) {
        if (newMembers.equals(members)) {
            return;
        }
        if (members.isEmpty()) {
            tickAfter(TICK_US);
        }
        members = List.copyOf(newMembers);
        if (leader != null && !members.contains(leader)) {
            leader = null;
        }
        sendTo(members);
    }

    public void setSharesItsCell(boolean shares) {
        sharesItsCell = shares;
    }

    /** Ends a rest. */
    public void wake() {
        if (resting) {
            resting = false;
            wokeUs = loop.nowUs();
            tickAfter(TICK_US);
        }
    }

    /** The building has no devices in the cell any more. */
    public void end() {
        ended = true;
        wired.opened(this, Roster.getDefaultInstance());
        cell.hears(this, true);
        fallSilent();
    }

    /**
     * Sends the item with the others of this loop turn or, if the shard cannot use it yet, by the next tick. It is dropped while
     * the session is closed.
     */
    public void send(GatewayItem item) {
        if (id == 0 || slowBeat.isRepeat(item, loop.nowUs())) {
            return;
        }
        // The leader ages all of a batch from its first item on, which would date a later sample too early.
        if (flushing && item.hasSample() && loop.nowUs() - flushingSinceUs > LONGEST_GATHERING_US) {
            flush();
            flushingSinceUs = loop.nowUs();
        }
        boolean isGathered = slowBeat.gathers(item, outgoing.size(), loop.nowUs());
        outgoing.add(item);
        wake();
        if (!isGathered && !itemBatcher.canWait(item) && !slowBeat.isIncidental(item)) {
            flushSoon();
        }
        if (outgoing.size() == MAX_ITEMS_A_BATCH) {
            flush();
        }
    }

    private void flushSoon() {
        if (!flushing) {
            flushing = true;
            flushingSinceUs = loop.nowUs();
            loop.execute(() -> {
                flush();
                flushing = false;
            });
        }
    }

    public void receive(String from, ToGateway message) {
        if (message.getTerm() < term) {
            return;
        }
        if (message.getTerm() > term) {
            term = message.getTerm();
            leader = null;
            id = 0;
            slowBeatUs = 0;
            wake();
        }
        echo.hear(message, loop.nowUs());
        switch (message.getKindCase()) {
            case ROSTER -> open(from, message.getRoster());
            case BATCH -> accept(from, message.getBatch());
            case STANDBY -> standBy(from);
            case REDIRECT -> follow(from, message.getRedirect());
            case KIND_NOT_SET -> {}
        }
        boolean isInTouch =
                message.hasStandby() || (id != 0 && id == message.getBatch().getSession());
        if (message.getRestMs() > 0 && isInTouch && outgoing.isEmpty()) {
            rest(message.getRestMs() * 1_000L);
        } else {
            wake();
        }
    }

    /** Heartbeats fall on round times of day, so that one wake of a coordinator serves many gateways. */
    private void rest(long allowedUs) {
        long everyUs = sharesItsCell ? Math.min(allowedUs, LONGEST_SHARED_REST_US) : allowedUs;
        resting = true;
        cell.hears(this, true);
        if (!serving && !sharesItsCell) {
            cell.restsOnStandby();
        }
        long roundInUs = everyUs - Math.floorMod(loop.wallUs(), everyUs);
        tickAfter(Math.max(0, Math.min(roundInUs, sentUs + everyUs - loop.nowUs())));
    }

    private void tickAfter(long delayUs) {
        ticker.cancel();
        tickDueUs = loop.nowUs() + delayUs;
        ticker = loop.after(delayUs, this::tick);
    }

    private void open(String from, Roster roster) {
        heard(from);
        if (roster.getBoot() != cell.boot()) {
            reopen();
            return;
        }
        id = roster.getSession();
        unknownId = 0;
        leaderClock = new LeaderClock(roster.getStampUs(), loop.nowUs());
        batchesSent = 0;
        batchesReceived = 0;
        clearOutgoing();
        itemBatcher.clear();
        slowBeat.reset(roster);
        highestFloor =
                roster.getMembersList().stream().mapToLong(Member::getFloor).reduce(0, Math::max);
        marks.raise(cell.name(), building, roster.getEpoch(), term, highestFloor);
        serving = true;
        cell.opened(this, wired.opened(this, roster));
    }

    private void accept(String from, ShardBatch batch) {
        unknownId = batch.getSession() == id ? 0 : batch.getSession();
        if (id == 0 || unknownId != 0) {
            return;
        }
        heard(from);
        leaderClock.heard(batch.getStampUs(), loop.nowUs());
        if (batch.getBatch() == ++batchesReceived) {
            batch.getItemsList().forEach(itemBatcher::note);
            batch.getItemsList().forEach(this::raiseMarks);
            slowBeat.hear(batch);
            slowBeatUs = Math.min(batch.getBeatMs() * 1_000L, GIVE_UP_AFTER_US);
            if (slowBeatUs > 0) {
                transport.bePatient(from, SLOW_BEATS_EXCUSED * slowBeatUs);
            }
            List<ShardItem> items =
                    batch.getItemsList().stream().map(this::inOwnTime).toList();
            cell.received(this, items);
            wired.received(this, items);
        } else {
            unknownId = id;
            reopen();
        }
    }

    /** A lost cluster has used this epoch, and so the terms that follow from it. Each heartbeat tells the shard. */
    public void noteUsed(int epoch) {
        marks.raise(cell.name(), building, epoch, epoch / EpochDates.SECONDS_A_TERM, 0);
        wake();
    }

    private void raiseMarks(ShardItem item) {
        if (item.hasWelcome()) {
            marks.raiseIncarnation(cell.name(), building, item.getWelcome().getIncarnation());
        }
        if (item.getFloor() > highestFloor) {
            highestFloor = item.getFloor();
            marks.raise(cell.name(), building, 0, term, highestFloor);
        }
    }

    /** The leader sends a start only once it has seen that this session has its clock closely enough. */
    private ShardItem inOwnTime(ShardItem item) {
        if (!item.getCommit().hasStart()) {
            return item;
        }
        ShardItem.Builder own = item.toBuilder();
        long ageUs = leaderClock.atLeastUs(loop.nowUs())
                - item.getCommit().getStart().getAtUs();
        own.getCommitBuilder().getStartBuilder().setAtUs(loop.nowUs() - ageUs);
        return own.build();
    }

    /** Asks for a new Roster. */
    public void reopen() {
        id = 0;
        clearOutgoing();
        sendTo(leader == null ? members : List.of(leader));
    }

    private void standBy(String from) {
        heard(from);
        id = 0;
        serving = false;
        // Only a batch could end the slow beat, and a standby that is heard so rarely never gets its cell back.
        slowBeatUs = 0;
        cell.stoodBy(this);
    }

    /** A member that names itself has just been elected, or misses a heartbeat. It is answered at once. */
    private void follow(String from, String named) {
        if (from.equals(leader) || from.equals(named)) {
            leader = null;
        }
        if (leader == null && members.contains(named)) {
            leader = named;
            sendTo(List.of(named));
        }
    }

    private void heard(String from) {
        leader = from;
        heardUs = loop.nowUs();
    }

    private void tick() {
        if (ended) {
            return;
        }
        boolean hasRested = resting;
        long lateUs = loop.nowUs() - tickDueUs;
        wake();
        tickAfter(TICK_US);
        long nowUs = loop.nowUs();
        long silentUs = nowUs - Math.max(heardUs + SLOW_BEATS_EXCUSED * slowBeatUs, wokeUs);
        cell.tick(lateUs);
        cell.hears(this, silentUs < GIVE_UP_AFTER_US);
        if (silentUs >= GIVE_UP_AFTER_US) {
            fallSilent();
        }
        if (leader == null || (silentUs >= SEEK_AFTER_US && nowUs - soughtUs >= SEEK_AFTER_US)) {
            // A leader that is only behind is put further behind by each asking, and a new one calls by itself.
            if (!outgoing.isEmpty()
                    || nowUs - sentUs >= Math.min(silentUs / SILENCE_TO_PAUSE, LONGEST_SEEKING_PAUSE_US)) {
                soughtUs = nowUs;
                sendTo(members);
            }
        } else if (hasRested || slowBeat.isDue(nowUs + TICK_US / 2) || isBatchDue(nowUs)) {
            sendTo(List.of(leader));
        }
    }

    private boolean isBatchDue(long nowUs) {
        return slowBeatUs > 0
                ? nowUs - sentUs > slowBeatUs - TICK_US / 2
                : !outgoing.isEmpty() || nowUs - sentUs > HEARTBEAT_US - TICK_US / 2;
    }

    private void fallSilent() {
        id = 0;
        if (serving) {
            serving = false;
            cell.lost(this);
        }
    }

    private void clearOutgoing() {
        outgoing.clear();
        slowBeat.clear();
    }

    private void flush() {
        if (!outgoing.isEmpty()) {
            sendTo(leader == null ? members : List.of(leader));
        }
    }

    private void sendTo(List<String> nodes) {
        wake();
        FromGateway.Builder message = FromGateway.newBuilder()
                .setCell(cell.name())
                .setBoot(cell.boot())
                .setEpoch(cell.epoch())
                .setUnknownSession(unknownId)
                .setShardsUnheard(cell.shardsUnheard())
                .setStrain(cell.strain())
                .setRadioLost(cell.hasLostRadio(transport.self()))
                .setNewestVersion(Release.NEWEST_VERSION)
                .setHighWater(marks.of(cell.name(), building))
                .setChannelPercent(cell.channelPercent());
        if (id == 0 || batchesSent == 0) {
            message.setRelease(Release.CURRENT.name());
        }
        if (echo.isDue(loop.nowUs())) {
            message.setTimes(echo.addTo(cell.times(), loop.nowUs()));
        }
        if (id != 0) {
            long datedUs = flushing ? flushingSinceUs : loop.nowUs();
            slowBeat.age(outgoing, datedUs);
            message.setSession(id).setBatch(++batchesSent).addAllItems(outgoing);
            message.setLeaderUs(leaderClock.atLeastUs(datedUs));
        }
        clearOutgoing();
        sentUs = loop.nowUs();
        byte[] bytes = message.build().toByteArray();
        nodes.forEach(node -> transport.send(node, mailbox, bytes));
    }
}
