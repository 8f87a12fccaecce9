package org.rouse.shard.leading;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Cut;
import org.rouse.platform.Transport;
import org.rouse.shard.proto.Describe;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.proto.PeerMessage;

/**
 * Sends to other shards' leaders, and to this one, in ordered batches. It finds a leader by asking all the members.
 */
public final class ShardSender {
    /** As close as the changes of two devices can be ordered. */
    private static final long ORDERS_WITHIN_US = 1_000_000;

    private static final long SEEK_EVERY_US = 50_000;

    /** A home holds its own tuples while it waits, so a leader that is later than this gets no more patience for it. */
    private static final long LONGEST_TRIP_US = 1_000_000;

    private final LeaderContext context;
    private final Transport transport;
    private final Function<String, List<String>> members;
    private final BiConsumer<String, PeerMessage> receiver;
    private final Map<String, Peer> peers = new HashMap<>();
    private @Nullable Cut cut;

    private static final class Peer {
        final List<PeerMessage> outbox = new ArrayList<>();

        @Nullable
        String leader;

        PeerClock clock = new PeerClock();
        long term;
        long sent;
        long received;
        boolean suspect;

        /** Its last batch's time of arrival less its time of sending. With its own such lag that makes a round trip. */
        long lagUs;

        long tripUs;

        long nextSeekUs = Long.MIN_VALUE;
    }

    public ShardSender(
            LeaderContext context,
            Transport transport,
            Function<String, List<String>> members,
            BiConsumer<String, PeerMessage> receiver) {
        this.context = context;
        this.transport = transport;
        this.members = members;
        this.receiver = receiver;
    }

    public static String mailbox(String building) {
        return "shard/" + building;
    }

    public boolean exists(String building) {
        return !members.apply(building).isEmpty();
    }

    /** How long a message to the shard and its answer may take, as lately measured: on the network, or with both leaders' queues. */
    public long answerUs(String building) {
        long worstUs = Math.min(peer(building).tripUs, LONGEST_TRIP_US);
        for (String node : members.apply(building)) {
            worstUs = Math.max(worstUs, transport.delays(node).answerUs());
        }
        return worstUs;
    }

    public void send(String building, PeerMessage.Builder builder) {
        PeerMessage message = builder.build();
        if (building.equals(context.building())) {
            context.agenda().soon(() -> receiver.accept(building, message));
            return;
        }
        Peer peer = peer(building);
        if (peer.outbox.isEmpty()) {
            context.agenda().atEnd(() -> flush(building, peer));
        }
        peer.outbox.add(message);
    }

    /** For a message that went unanswered, perhaps because the leader has changed. */
    public void sendAgain(String building, PeerMessage.Builder message) {
        peer(building).leader = null;
        send(building, message);
    }

    /** For a leader that has failed. It goes at once to every member, without whatever was waiting to be sent. */
    public void sendAlone(String building, PeerMessage.Builder message) {
        Peer peer = peer(building);
        peer.leader = null;
        peer.outbox.clear();
        peer.outbox.add(message.build());
        flush(building, peer);
    }

    public void receive(String node, PeerBatch batch) {
        Peer peer = peer(batch.getBuilding());
        if (batch.getTerm() < peer.term || (batch.getTerm() == peer.term && batch.getNumber() <= peer.received)) {
            return;
        }
        if (batch.getTerm() > peer.term) {
            peer.clock = new PeerClock();
        }
        if (batch.hasSentSteadyUs()) {
            boolean knowsThisLeader = batch.hasLeastLagUs() && batch.getLagTerm() == context.term();
            peer.clock.heard(
                    batch.getSentSteadyUs(), context.steadyUs(), knowsThisLeader ? batch.getLeastLagUs() : null);
            peer.lagUs = context.steadyUs() - batch.getSentSteadyUs();
            peer.tripUs = knowsThisLeader && batch.hasLastLagUs() ? peer.lagUs + batch.getLastLagUs() : 0;
        }
        context.rankClock().heard(batch.getRankClockUs());
        peer.received = batch.getNumber();
        peer.term = batch.getTerm();
        peer.leader = node;

        if (peer.suspect) {
            peer.suspect = false;
            context.wakeups().signal(batch.getBuilding());
        }
        for (PeerMessage message : batch.getMessagesList()) {
            context.agenda().soon(() -> receiver.accept(batch.getBuilding(), message));
        }
    }

    /** When this shard's steady clock showed what that one's showed then. Null until its leader has told the time. */
    public @Nullable Long toOwnUs(String building, long itsSteadyUs) {
        Long ownUs = peer(building).clock.toOwnUs(itsSteadyUs);
        return ownUs == null ? null : Long.valueOf(Math.min(ownUs, context.steadyUs()));
    }

    /** The same, or null unless it is good enough to order a commit among this shard's own. */
    public @Nullable Long toOwnUsForOrder(String building, long itsSteadyUs) {
        return peer(building).clock.isKnownWithin(ORDERS_WITHIN_US) ? toOwnUs(building, itsSteadyUs) : null;
    }

    /** By how much {@link #toOwnUs} may be too early. */
    public long earlyByUs(String building) {
        return peer(building).clock.earlyByUs();
    }

    /** The shard has stopped answering. Nothing should be held for it until it is heard again. */
    public void suspect(String building) {
        peer(building).suspect = true;
    }

    /** Whether the shard is suspect. If so this also seeks its leader, whose answer is signalled under its name. */
    public boolean seekIfSuspect(String building) {
        Peer peer = peer(building);
        if (peer.suspect && context.steadyUs() >= peer.nextSeekUs) {
            peer.nextSeekUs = context.steadyUs() + SEEK_EVERY_US;
            sendAgain(building, PeerMessage.newBuilder().setDescribe(Describe.getDefaultInstance()));
        }
        return peer.suspect;
    }

    /** Every batch from now on says that it left after this shard's moment in the backup. Null ends that. */
    public void mark(@Nullable Cut taken) {
        cut = taken;
    }

    private Peer peer(String building) {
        return peers.computeIfAbsent(building, any -> new Peer());
    }

    private void flush(String building, Peer peer) {
        PeerBatch.Builder next = PeerBatch.newBuilder()
                .setBuilding(context.building())
                .setTerm(context.term())
                .setNumber(++peer.sent)
                .addAllMessages(peer.outbox);
        next.setSentSteadyUs(context.steadyUs())
                .setRankClockUs(context.rankClock().nowUs());
        Long lagUs = peer.clock.leastLagUs(context.steadyUs());
        if (lagUs != null) {
            next.setLeastLagUs(lagUs).setLagTerm(peer.term).setLastLagUs(peer.lagUs);
        }
        if (cut != null) {
            next.setCut(cut);
        }
        byte[] batch = next.build().toByteArray();
        peer.outbox.clear();
        if (peer.leader != null && (transport.isGone(peer.leader) || transport.isSilent(peer.leader))) {
            peer.leader = null;
        }
        for (String node : peer.leader != null ? List.of(peer.leader) : members.apply(building)) {
            transport.send(node, mailbox(building), batch);
        }
    }
}
