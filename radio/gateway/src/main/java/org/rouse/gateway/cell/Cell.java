package org.rouse.gateway.cell;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.EpochDates;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayTimes;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.RadioPath;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardItem;
import org.rouse.platform.Loop;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Drops;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

/**
 * One cell's books, between its shards' sessions and its radio.
 *
 * <p>A device is served while its shard's session lasts and the keeper's epoch has not gone to another gateway. All
 * that is sent is a shard's own word or a repeat of it, and devices ignore what is late, so two gateways that serve a
 * cell for a while only waste airtime.
 */
public final class Cell implements Session.Served, GatewayRadio.Listener {
    private static final int MOST_OVERHEARD = 4_096;
    private static final long OVERHEARD_LASTS_US = 500_000;
    private static final int TOLD_WITHIN_PERCENT = 3;
    private static final long SHORTEST_JAM_US = 10_000_000;

    private final String name;
    private final Loop loop;
    private final RandomGenerator random;
    private final long boot;
    private final GatewayLink link;
    private final Air air;
    private final FrameQuota ration;
    private final RadioPolicy policy;

    private final Set<Peer> peers = new TreeSet<>(Comparator.comparingInt(Peer::address));
    private final Map<Integer, Peer> byAddress = new HashMap<>();
    private final Map<Long, Peer> byHardwareId = new HashMap<>();
    private final GatewayStalls stalls = new GatewayStalls();
    private final UnreadFrames unread;
    private final PathEstimate.Usual usualPath = new PathEstimate.Usual();
    private final JoinTurns joinTurns = new JoinTurns(peers);

    /**
     * Each device's newest frame while this gateway did not serve it. So a backup starts out knowing the hops, and has the
     * reports that the dead gateway never answered. A forged one costs only time.
     */
    private final Map<Long, Overheard> overheard = new HashMap<>();

    private record Overheard(Frame frame, int hops, long atUs) {}

    private final Set<String> unheard = new HashSet<>();
    /** The devices whose word has raised the epoch. Once is enough for an honest one. */
    private final Set<Long> believed = new HashSet<>();

    private String keeper = "";
    private int epoch;
    private int firstEpoch;
    private int highestEpoch;
    private long strangers;
    private long heardUs;

    public Cell(
            String name,
            Loop loop,
            RandomGenerator random,
            GatewayRadio radio,
            CellSecret secret,
            Function<Air, RadioPolicy> policies) {
        this.name = name;
        this.loop = loop;
        this.random = random;
        this.boot = random.nextLong() | 1;
        this.link = new GatewayLink(secret, boot >>> 1);
        this.air = new Air(loop, radio, link);
        this.ration = new FrameQuota(loop, () -> strain() > 0, air.strain()::isBehind);
        this.policy = policies.apply(air);
        unread = new UnreadFrames(loop);
        heardUs = loop.nowUs();
        radio.listen(this);
    }

    /** Names the building whose shard issues the cell's epochs. */
    public void setKeeper(String building) {
        keeper = building;
    }

    /** The watcher is run whenever {@link #strain} may have changed. */
    public void watchStrain(Runnable watcher) {
        air.strain().watch(watcher);
    }

    /** Tells it whether any of the gateway's cells finds time short. One on standby looks too rarely to know by itself. */
    public void spare(boolean gatewayIsStrained) {
        air.spare(gatewayIsStrained);
    }

    public long droppedFrames() {
        return strangers
                + Arrays.stream(Drops.Cause.values())
                        .mapToLong(link.drops()::count)
                        .sum();
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public long boot() {
        return boot;
    }

    @Override
    public int epoch() {
        return epoch;
    }

    @Override
    public int shardsUnheard() {
        return unheard.size();
    }

    @Override
    public int channelPercent() {
        return (int) Math.min(100, Math.round(100 * air.use()));
    }

    @Override
    public int strain() {
        return air.strain().level();
    }

    @Override
    public GatewayTimes.Builder times() {
        return air.delays.sums();
    }

    @Override
    public void tick(long lateUs) {
        air.delays.tick(lateUs);
        stalls.tick(loop.nowUs());
        air.strain().measure();
    }

    @Override
    public void restsOnStandby() {
        stalls.rest();
    }

    /** A backup that has never served knows of no device, and must not be taken for better off than it is. */
    @Override
    public boolean hasLostRadio(String gateway) {
        boolean isIdleBackup = epoch == 0 && !gateway.equals(name);
        return (isIdleBackup || !byAddress.isEmpty()) && air.isLost();
    }

    @Override
    public void hears(Session session, boolean heard) {
        if (heard) {
            unheard.remove(session.building());
        } else {
            unheard.add(session.building());
        }
    }

    @Override
    public void opened(Session session, Roster roster) {
        for (Peer peer : peers) {
            if (session.equals(peer.session)) {
                peer.session = null;
            }
        }
        for (Member member : roster.getMembersList()) {
            Peer peer = byAddress.computeIfAbsent(member.getSpec().getAddress(), address -> newPeer(member.getSpec()));
            byHardwareId.put(peer.hardwareId(), peer);
            peer.session = session;
            peer.ofSafetyRule = roster.getUrgentList().contains(peer.address());
            Overheard last = overheard.get(peer.hardwareId());
            if (last != null) {
                peer.path().overheard(last.hops());
            }
            ShardItems.enrol(peer, member, loop.nowUs());
            tellWhatIsLearnt(peer);
        }
        if (roster.getEpoch() > 0 && roster.getEpoch() >= highestEpoch) {
            if (roster.getEpoch() != epoch) {
                // Another gateway may have heard, since, a device that was silent for this one.
                peers.forEach(peer -> peer.retryBackoff().end());
            }
            epoch = roster.getEpoch();
            firstEpoch = firstEpoch == 0 ? epoch : firstEpoch;
            highestEpoch = epoch;
            air.setEpoch(epoch);
        }
        review();
    }

    @Override
    public void received(Session session, List<ShardItem> items) {
        for (ShardItem item : ShardItems.withStageWidths(items)) {
            Peer peer = byAddress.get(item.getDevice());
            if (peer == null || !session.equals(peer.session)) {
                continue;
            }
            ShardItems.take(peer, item, loop.nowUs());
            if (item.hasExpect() && peer.isServed()) {
                policy.expected(peer, item.getExpect());
            }
            policy.changed(peer);
        }
    }

    @Override
    public void stoodBy(Session session) {
        boolean served = epoch != 0 || peers.stream().anyMatch(peer -> peer.session != null);
        if (session.building().equals(keeper)) {
            epoch = 0;
            air.standBy();
        }
        if (served) {
            lost(session);
        }
    }

    @Override
    public void lost(Session session) {
        for (Peer peer : peers) {
            if (session.equals(peer.session)) {
                peer.session = null;
                peer.parts.clear();
            }
        }
        review();
    }

    @Override
    public void received(Frame frame, int hops) {
        received(frame, hops, Math.max(unread.mayHaveWaitedMs(), air.mayHaveWaitedMs()));
    }

    private void received(Frame frame, int hops, int mayHaveWaitedMs) {
        air.strain().lookAtTheTurn();
        air.timing().link().heard(loop.nowUs());
        Peer peer = byHardwareId.get(frame.source());
        double delivery = peer == null ? 1 : peer.path().delivery();
        // Each frame that arrives stands for some that were lost, about halfway.
        air.used(air.timing().hopUs(frame.payloadBytes()) * (hops + (1 / delivery - 1) * (hops + 1) / 2));
        if (peer == null
                ? overheard.size() < MOST_OVERHEARD || overheard.containsKey(frame.source())
                : !peer.isServed()) {
            overheard.put(frame.source(), new Overheard(frame, hops, loop.nowUs()));
        }
        if (byAddress.isEmpty()) {
            return;
        }
        if (peer == null) {
            strangers++;
        } else if (peer.isServed() && !ration.allows(peer)) {
            peer.path().passedOver();
        } else if (peer.isServed()) {
            link.open(frame, peer.guess(loop.nowUs()), peer.mark.life())
                    .ifPresent(received -> take(peer, received, hops, mayHaveWaitedMs));
            tellWhatIsLearnt(peer);
        }
    }

    @Override
    public void frameSent(long ticket, boolean left, long tookUs) {
        air.frameSent(ticket, left, tookUs);
    }

    @Override
    public void callSent(long ticket, boolean left, long tookUs) {
        air.callSent(ticket, left, tookUs);
    }

    private Peer newPeer(DeviceSpec spec) {
        Peer peer = new Peer(spec, new PathEstimate(usualPath, air.timing()));
        peer.place = peers.size();
        peers.add(peer);
        return peer;
    }

    private void take(Peer peer, GatewayLink.Received received, int hops, int mayHaveWaitedMs) {
        long nowUs = loop.nowUs();
        endJam(nowUs);
        int incarnation = received.incarnation();
        peer.spoken.heard = link.versionOf(peer.hardwareId());
        if (incarnation != 0) {
            peer.mark.heard(received.mark());
        }
        peer.path().heard(hops, received.count());
        peer.staleIncarnation = incarnation < peer.incarnation ? incarnation : 0;
        passItsEpoch(peer, received.items());
        if (incarnation == 0) {
            policy.heard(peer, received.items());
            peer.joining.asked(
                    peer, (Uplink.Join) received.items().get(0), received.version(), nowUs, random, joinTurns);
        } else if (incarnation < peer.incarnation) {
            peer.replyRejoin();
        } else if (incarnation > peer.incarnation) {
            UplinkItems.passOn(peer, incarnation, received.items());
        } else if (!(stalls.dropsDatedFrames(nowUs) && received.items().stream().anyMatch(GatewayStalls::isDated))) {
            policy.heard(peer, received.items());
            boolean owedMeeting = nowUs < peer.tellsMeetingUs;
            UplinkItems.take(peer, received, nowUs, mayHaveWaitedMs);
            if (!owedMeeting && nowUs < peer.tellsMeetingUs) {
                loop.after(peer.tellsMeetingUs - nowUs, () -> UplinkItems.tellAttentive(peer, loop.nowUs()));
            }
        }
        policy.changed(peer);
    }

    private void passItsEpoch(Peer peer, List<Uplink> items) {
        for (Uplink item : items) {
            if (item instanceof Uplink.Ahead ahead
                    && ahead.epoch() > highestEpoch
                    && EpochDates.isCredible(ahead.epoch(), loop.wallUs())
                    && peer.session != null
                    && believed.add(peer.hardwareId())) {
                peer.session.noteUsed(ahead.epoch());
            }
        }
    }

    /** While nobody was heard, the fault may have been the gateway's own. */
    private void endJam(long nowUs) {
        if (nowUs - heardUs > SHORTEST_JAM_US) {
            for (Peer other : peers) {
                if (other.retryBackoff().resumesAfter(nowUs - heardUs, nowUs)) {
                    policy.changed(other);
                }
            }
        }
        heardUs = nowUs;
    }

    private void tellWhatIsLearnt(Peer peer) {
        PathEstimate path = peer.path();
        int lossPercent = path.lossPercent();
        int slowerPercent = air.timing().crowdSlowerPercent();
        if (path.isKnown()
                && (path.hops() != peer.toldHops
                        || slowerPercent != peer.toldSlowerPercent
                        || Math.abs(lossPercent - peer.toldLossPercent) > TOLD_WITHIN_PERCENT)) {
            peer.toldHops = path.hops();
            peer.toldLossPercent = lossPercent;
            peer.toldSlowerPercent = slowerPercent;
            peer.tell(peer.item()
                    .setPath(RadioPath.newBuilder()
                            .setHops(path.hops())
                            .setLossPercent(lossPercent)
                            .setSlowerPercent(slowerPercent)));
        }
        int version = link.versionOf(peer.hardwareId());
        peer.spoken.remembered(version);
        if (version != peer.toldVersion) {
            peer.toldVersion = version;
            peer.tell(peer.item().setRadioVersion(version));
        }
    }

    private void review() {
        for (Peer peer : peers) {
            peer.onAir = epoch != 0;
            peer.stamps.servedIn(epoch);
            peer.offerClockAheadUs = OfferClock.aheadUs(firstEpoch);
            policy.changed(peer);
            Overheard last = peer.isServed() ? overheard.remove(peer.hardwareId()) : null;
            if (last != null && loop.nowUs() - last.atUs() < OVERHEARD_LASTS_US) {
                // To the books it is a frame that the radio has delayed.
                received(last.frame(), last.hops(), (int) ((loop.nowUs() - last.atUs()) / 1_000));
            }
        }
    }
}
