package org.rouse.coordinator.peers;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.Release;
import org.rouse.platform.Loop;

/**
 * Heartbeats between all coordinators. They say who is up, who leads what and who is unfit to, and a node that hears of a newer
 * directory fetches it from the sender, so none of this needs the catalog. It runs on a loop that has no other work, so that a node that is far behind can still say so.
 */
public final class NodeHeartbeats {
    private static final long BEAT_US = 300_000;
    private static final long DOWN_AFTER_US = 1_500_000;

    private final Loop loop;
    private final Node node;
    private final Post<Gossip> post;
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    private final String self;
    private final GuardedTransport transport;
    private final LeadingFitness fitness;
    private long mayFetchUs = Long.MIN_VALUE;
    private boolean beatQueued;
    private volatile String apiUrl = "";

    /** The node that the heartbeats speak for. It is called from their loop. */
    public interface Node {
        Directory directory();

        Release release();

        boolean isStopping();

        List<Lead> leads();

        List<String> hung();

        void heardLead(String from, Lead lead);

        void offered(Directory directory);
    }

    /** {@code loops} are the ones that do the work. */
    public NodeHeartbeats(Loop loop, List<Loop> loops, LongSupplier machineUs, GuardedTransport transport, Node node) {
        this.transport = transport;
        this.loop = loop;
        fitness = new LeadingFitness(transport, loops, machineUs, this::announce);
        this.node = node;
        self = transport.self();
        post = new Post<>(transport, "peers", Gossip.parser());
    }

    /** Any thread may call it. */
    public void start() {
        loop.execute(() -> {
            post.listen(loop, this::received);
            fitness.start(loop.nowUs());
            tick();
        });
    }

    public void advertise(String url) {
        apiUrl = url;
    }

    /** Sends a heartbeat ahead of time, because something in it has changed. Any thread may call it. */
    public void announce() {
        loop.execute(() -> {
            if (!beatQueued) {
                beatQueued = true;
                loop.execute(this::beat);
            }
        });
    }

    /** The node's last heartbeat, or null if it is down. Any thread may ask. */
    public @Nullable Heartbeat heartbeat(String peer) {
        Heard last = heard.get(peer);
        return last != null
                        && loop.nowUs() - last.atUs
                                < DOWN_AFTER_US + transport.delays(peer).jitterUs()
                ? last.heartbeat
                : null;
    }

    /** Whether this node has so little room that another should take over from a lost leader. Any thread may ask. */
    public boolean isReluctant() {
        return fitness.isReluctant();
    }

    private void tick() {
        beat();
        loop.after(BEAT_US, this::tick);
    }

    private void beat() {
        beatQueued = false;
        Directory directory = node.directory();
        Map<String, Heartbeat> others = new HashMap<>();
        for (String peer : heard.keySet()) {
            Heartbeat theirs = heartbeat(peer);
            if (theirs != null && !peer.equals(self)) {
                others.put(peer, theirs);
            }
        }
        Heartbeat.Builder own = Heartbeat.newBuilder();
        fitness.describe(own, others, loop.nowUs());
        transport.setAllStarved(fitness.areAllStarved(loop.nowUs()));
        Gossip beat = Gossip.newBuilder()
                .setHeartbeat(own.setDirectoryVersion(directory.getVersion())
                        .setStopping(node.isStopping())
                        .setApiUrl(apiUrl)
                        .setRelease(node.release().name())
                        .setNewestVersion(node.release().newestVersion())
                        .addAllLeads(node.leads())
                        .addAllHung(node.hung()))
                .build();
        for (Seat seat : directory.getCoordinatorsList()) {
            post.send(seat.getNode(), beat);
        }
    }

    private void received(String from, Gossip gossip) {
        if (gossip.hasHeartbeat()) {
            heardBeat(from, gossip.getHeartbeat());

        } else if (gossip.hasSendDirectory()) {
            post.send(from, Gossip.newBuilder().setDirectory(node.directory()).build());
        } else if (gossip.hasDirectory()) {
            mayFetchUs = Long.MIN_VALUE;
            node.offered(gossip.getDirectory());
        }
    }

    private void heardBeat(String from, Heartbeat beat) {

        heard.put(from, new Heard(beat, loop.nowUs()));
        beat.getLeadsList().forEach(lead -> node.heardLead(from, lead));
        if (beat.getDirectoryVersion() > node.directory().getVersion() && loop.nowUs() >= mayFetchUs) {
            mayFetchUs = loop.nowUs() + BEAT_US;
            post.send(from, Gossip.newBuilder().setSendDirectory(true).build());
        }
    }

    private record Heard(Heartbeat heartbeat, long atUs) {}
}
