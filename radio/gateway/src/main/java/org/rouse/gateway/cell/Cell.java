package org.rouse.gateway.cell;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardItem;
import org.rouse.platform.Loop;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Downlink;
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

    private final String name;
    private final Loop loop;
    private final RandomGenerator random;
    private final long boot;
    private final GatewayLink link;
    private final Air air;
    private final RadioPolicy policy;

    private final Map<Integer, Peer> byAddress = new TreeMap<>();
    private final Map<Long, Peer> byHardwareId = new HashMap<>();
    private final JoinTurns joinTurns = new JoinTurns(byAddress.values());
    /** Devices' hops, noted on standby, so that a backup starts out knowing them. A forged one costs only time. */
    private final Map<Long, Integer> overheard = new HashMap<>();

    private final Set<String> unheard = new HashSet<>();
    private String keeper = "";
    private int epoch;
    private int firstEpoch;
    private int highestEpoch;
    private long strangers;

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
        this.link = new GatewayLink(secret);
        this.air = new Air(loop, radio, link);
        this.policy = policies.apply(air);
        radio.listen(this);
    }

    /** Names the building whose shard issues the cell's epochs. */
    public void setKeeper(String building) {
        keeper = building;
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
        return air.channelPercent();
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
        for (Peer peer : byAddress.values()) {
            if (session.equals(peer.session)) {
                peer.session = null;
            }
        }
        for (Member member : roster.getMembersList()) {
            Peer peer = byAddress.computeIfAbsent(member.getSpec().getAddress(), address -> new Peer(member.getSpec()));
            byHardwareId.put(peer.hardwareId(), peer);
            peer.session = session;
            Integer hops = overheard.remove(peer.hardwareId());
            if (hops != null) {
                peer.path().overheard(hops);
            }
            Orders.enrol(peer, member, loop.nowUs());
        }
        if (roster.getEpoch() > 0 && roster.getEpoch() >= highestEpoch) {
            epoch = roster.getEpoch();
            firstEpoch = firstEpoch == 0 ? epoch : firstEpoch;
            highestEpoch = epoch;
            air.setEpoch(epoch);
        }
        review();
    }

    @Override
    public void received(Session session, List<ShardItem> items) {
        for (ShardItem item : items) {
            Peer peer = byAddress.get(item.getDevice());
            if (peer == null || !session.equals(peer.session)) {
                continue;
            }
            Orders.take(peer, item, loop.nowUs());
            if (item.hasExpect() && peer.isServed()) {
                policy.expected(peer, item.getExpect());
            }
            policy.changed(peer);
        }
    }

    @Override
    public void stoodBy(Session session) {
        boolean served = epoch != 0 || byAddress.values().stream().anyMatch(peer -> peer.session != null);
        if (session.building().equals(keeper)) {
            epoch = 0;
        }
        if (served) {
            lost(session);
        }
    }

    @Override
    public void lost(Session session) {
        for (Peer peer : byAddress.values()) {
            if (session.equals(peer.session)) {
                peer.session = null;
                peer.parts.clear();
            }
        }
        review();
    }

    @Override
    public void received(Frame frame, int hops) {
        air.count(frame, hops);
        Peer peer = byHardwareId.get(frame.source());
        if (peer == null && overheard.size() < MOST_OVERHEARD) {
            overheard.put(frame.source(), hops);
        }
        if (byAddress.isEmpty()) {
            return;
        }
        if (peer == null) {
            strangers++;
        } else if (peer.isServed()) {
            link.open(frame).ifPresent(received -> take(peer, received, hops));
        }
    }

    @Override
    public void frameSent(long ticket, boolean left) {
        air.frameSent(ticket, left);
    }

    @Override
    public void callSent(long ticket, boolean left) {
        air.callSent(ticket, left);
    }

    private void take(Peer peer, GatewayLink.Received received, int hops) {
        long nowUs = loop.nowUs();
        int incarnation = received.incarnation();
        peer.path().heard(hops, received.count());
        peer.staleIncarnation = incarnation < peer.incarnation ? incarnation : 0;
        if (incarnation == 0) {
            peer.joining.asked(peer, (Uplink.Join) received.items().get(0), nowUs, random, joinTurns);
        } else if (incarnation < peer.incarnation) {
            peer.reply(new Downlink.Rejoin(peer.address(), incarnation));
        } else if (incarnation > peer.incarnation) {
            Reports.passOn(peer, incarnation, received.items());
        } else {
            policy.heard(peer, received.items());
            Reports.take(peer, received.items(), nowUs);
        }
        policy.changed(peer);
    }

    private void review() {
        for (Peer peer : byAddress.values()) {
            peer.onAir = epoch != 0;
            peer.offerClockAheadUs = OfferClock.aheadUs(firstEpoch);
            policy.changed(peer);
        }
    }
}
