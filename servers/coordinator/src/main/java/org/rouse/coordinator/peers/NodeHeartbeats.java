package org.rouse.coordinator.peers;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.Release;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.rouse.shard.state.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heartbeats between all coordinators. They say who is up, who leads what and who is unfit to, and a node that hears of a newer
 * directory fetches it from the sender, so none of this needs the catalog. It runs on a loop that has no other work, so that a node that is far behind can still say so.
 */
public final class NodeHeartbeats {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHeartbeats.class);
    private static final long BEAT_US = 300_000;
    private static final long DOWN_AFTER_US = 1_500_000;
    private static final long LISTEN_US = BEAT_US + 100_000;
    private static final long OUT_OF_TOUCH_US = 5_000_000;
    private static final long COMPLAIN_US = 30_000_000;

    private final Loop loop;
    private final Node node;
    private final Post<Gossip> post;
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    /** From nodes of another cluster or too old a release, and from those that the directory lacks. They count as down. */
    private final Map<String, Heard> outsiders = new ConcurrentHashMap<>();

    private final String self;
    private final GuardedTransport transport;
    private final LeadingFitness fitness;
    private long mayFetchUs = Long.MIN_VALUE;
    private boolean beatQueued;
    private boolean diskHung;
    private String fetchingFrom = "";
    private long complainAtUs = Long.MIN_VALUE;
    private volatile long listenedUs = Long.MAX_VALUE;
    private volatile long inTouchUntilUs = Long.MIN_VALUE;
    private volatile long tickedUs = Long.MAX_VALUE;
    private volatile long awakeAgainUs = Long.MIN_VALUE;
    private volatile String whyApart = "";
    private volatile String apiUrl = "";

    /** The node that the heartbeats speak for. It is called from their loop. */
    public interface Node {
        Directory directory();

        /** That of its disk, or zero. */
        long mark();

        Release release();

        boolean isStopping();

        List<Lead> leads();

        List<String> hung();

        boolean diskHangs();

        Disk.Space diskSpace();

        List<Leaderless> leaderless();

        List<String> halfFounded();

        List<String> copying();

        void force(String group);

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
        post = new Post<>(transport, GuardedTransport.GOSSIP, Gossip.parser());
        transport.welcome(this::isWelcome);
    }

    /** Any thread may call it. */
    public void start() {
        loop.execute(() -> {
            post.listen(loop, this::received);
            listenedUs = loop.nowUs() + LISTEN_US;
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
        return fresh(peer, heard.get(peer));
    }

    /** The newest cluster version that the node's release knows, or zero if it is down. Any thread may ask. */
    public int newestVersion(String peer) {
        if (peer.equals(self)) {
            return node.release().newestVersion();
        }
        Heartbeat beat = heartbeat(peer);
        return beat == null ? 0 : beat.getNewestVersion();
    }

    /** Where it served the API when it was last heard, however long ago; or empty. Any thread may ask. */
    public String lastApiUrl(String peer) {
        Heard last = heard.get(peer);
        return last == null ? "" : last.heartbeat.getApiUrl();
    }

    /** Whether it was up at any time since this node started. Any thread may ask. */
    public boolean wasEverUp(String peer) {
        return heard.containsKey(peer);
    }

    /** Any thread may ask. */
    public PeerSurvey census() {
        SortedMap<String, Heartbeat> others = new TreeMap<>();
        for (Map<String, Heard> kind : List.of(outsiders, heard)) {
            kind.forEach((peer, last) -> {
                if (!peer.equals(self) && fresh(peer, last) != null) {
                    others.put(peer, last.heartbeat);
                }
            });
        }
        return new PeerSurvey(node.directory(), node.mark(), others, loop.nowUs() >= listenedUs);
    }

    /** Whether this node stood still for so long that the catalog may have gone on without it, and has yet to hear. Any thread may ask. */
    public boolean isWaking() {
        return hasStoodStill() || loop.nowUs() < awakeAgainUs;
    }

    /** Whether a node that is up has a newer directory than this one, with other buildings. Any thread may ask. */
    public boolean knowsOfOtherBuildings(Directory own) {
        return heard.keySet().stream()
                .map(this::heartbeat)
                .anyMatch(beat -> beat != null
                        && beat.getDirectoryVersion() > own.getVersion()
                        && beat.getBuildings() != hashOfBuildings(own));
    }

    private boolean hasStoodStill() {
        return loop.nowUs() - DOWN_AFTER_US >= tickedUs;
    }

    private static long hashOfBuildings(Directory directory) {
        return Hashes.of(directory.getShardsCount() + " " + directory.getBuildingsList());
    }

    /** Empty unless this node's disk is of another cluster than most of its peers', they are too old, or it has been removed. Any thread may ask. */
    public String whyApart() {
        return whyApart;
    }

    /** Any thread may call it. */
    public void askToForce(String peer, String group) {
        loop.execute(() -> post.send(peer, Gossip.newBuilder().setForce(group).build()));
    }

    /**
     * A node that has lost touch with the catalog may have a directory too old to list those who have the new one. One that
     * was alone is its own catalog, and can never tell.
     */
    private boolean isWelcome(String stranger) {
        Directory own = node.directory();
        return (loop.nowUs() >= inTouchUntilUs || own.getCatalog().getWantedCount() == 1)
                && Directories.isCoordinatorName(stranger)
                && !own.getRemovedList().contains(stranger);
    }

    private @Nullable Heartbeat fresh(String peer, @Nullable Heard last) {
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
        if (hasStoodStill()) {
            awakeAgainUs = loop.nowUs() + LISTEN_US;
        }
        tickedUs = loop.nowUs();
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
        PeerSurvey census = census();
        judgeLineage(census);
        Heartbeat.Builder own = Heartbeat.newBuilder().addAllLeads(node.leads());
        fitness.describe(own, others, loop.nowUs());
        describeDisk(own);
        transport.setAllStarved(fitness.areAllStarved(loop.nowUs()));
        Gossip beat = Gossip.newBuilder()
                .setHeartbeat(own.setDirectoryVersion(directory.getVersion())
                        .setBuildings(hashOfBuildings(directory))
                        .setStopping(node.isStopping())
                        .setApiUrl(apiUrl)
                        .setRelease(node.release().name())
                        .setNewestVersion(node.release().newestVersion())
                        .setCluster(directory.getCluster())
                        .addAllOwnMarks(directory.getOwnMarksList())
                        .setMark(directory.getCluster() == 0 ? node.mark() : 0)
                        .setApart(!whyApart.isEmpty())
                        .addAllLeaderless(node.leaderless())
                        .addAllHalfFounded(node.halfFounded())
                        .addAllCopying(node.copying())
                        .addAllHung(node.hung()))
                .build();
        for (Seat seat : directory.getCoordinatorsList()) {
            post.send(seat.getNode(), beat);
        }
        // Empty nodes that have yet to be added might otherwise found a cluster of their own.
        census.others().forEach((peer, theirs) -> {
            if (theirs.getDirectoryVersion() == 0 && !transport.isMember(peer)) {
                post.send(peer, beat);
            }
        });
    }

    private void describeDisk(Heartbeat.Builder own) {
        boolean hangs = node.diskHangs();
        if (hangs && !diskHung) {
            LOG.error("{}'s disk has finished no write for seconds. This node counts as down until it does.", self);
        } else if (diskHung && !hangs) {
            LOG.info("{}'s disk is writing again.", self);
        }
        diskHung = hangs;
        own.setDiskHangs(hangs).setSlow(own.getSlow() || hangs);
        Disk.Space space = node.diskSpace();
        own.setDiskFreeMib(space.freeBytes() >> 20).setDiskTotalMib(space.totalBytes() >> 20);
    }

    private void judgeLineage(PeerSurvey census) {
        List<String> foreigners = census.foreigners();
        List<String> outdated = census.outdated();
        String tooOld = outdated.isEmpty()
                ? ""
                : Release.outdated(
                        outdated.get(0),
                        requireNonNull(census.others().get(outdated.get(0))).getRelease());
        if (census.isOutnumberedBy(outdated)) {
            whyApart = tooOld + ", so " + self
                    + " takes no part. Stop every coordinator and gateway, and start them all on this release";
        } else if (census.isOutnumberedBy(foreigners)) {
            whyApart = self + " has the disk of another cluster than " + String.join(", ", foreigners)
                    + ", as after a restore, or one from before the upgrade that they cannot tell from such. It takes no part."
                    + " Stop it, move its data folder aside, and start it again";
        } else {
            whyApart = whyRemoved(census);
        }
        transport.setApart(!whyApart.isEmpty());
        if (foreigners.size() + outdated.size() > 0 && census.hasListened() && loop.nowUs() >= complainAtUs) {
            complainAtUs = loop.nowUs() + COMPLAIN_US;
            if (!whyApart.isEmpty()) {
                LOG.error("{}.", whyApart);
            } else if (!outdated.isEmpty()) {
                LOG.warn("{}. It counts as down until it is upgraded.", tooOld);
            } else {
                LOG.warn(
                        "{} counts as down, because its disk is of another cluster. Start it with an empty one.",
                        String.join(", ", foreigners));
            }
        }
    }

    private String whyRemoved(PeerSurvey census) {
        return census.hasListened()
                        && Directories.hasLeft(census.own(), self)
                        && census.others().keySet().stream().allMatch(other -> Directories.hasLeft(census.own(), other))
                ? self + " has been removed from the cluster, and holds nothing. Stop it, and ask another coordinator"
                : "";
    }

    private void received(String from, Gossip gossip) {
        if (gossip.hasHeartbeat()) {
            heardBeat(from, gossip.getHeartbeat());

        } else if (gossip.hasSendDirectory() && transport.isMember(from) && gossip.getChecksCluster()) {
            // A release before 0.3.0 would store the directory of any cluster, and pass for its member ever after.
            post.send(from, Gossip.newBuilder().setDirectory(node.directory()).build());
        } else if (gossip.hasForce() && heartbeat(from) != null) {
            node.force(gossip.getForce());
        } else if (gossip.hasDirectory() && (from.equals(fetchingFrom) || heartbeat(from) != null)) {
            mayFetchUs = Long.MIN_VALUE;
            node.offered(gossip.getDirectory());
        }
    }

    private void heardBeat(String from, Heartbeat beat) {

        transport.heardVersion(from, beat.getNewestVersion());
        Directory own = node.directory();
        boolean foreign = PeerSurvey.isForeign(own, node.mark(), beat);
        boolean inside = !foreign && transport.isMember(from);
        (inside ? heard : outsiders).put(from, new Heard(beat, loop.nowUs()));
        (inside ? outsiders : heard).remove(from);
        boolean newer = beat.getDirectoryVersion() > own.getVersion();
        for (Lead lead : inside ? beat.getLeadsList() : List.<Lead>of()) {
            node.heardLead(from, lead);
            if (!newer && lead.getGroup().equals(Directories.CATALOG)) {
                inTouchUntilUs = loop.nowUs() + OUT_OF_TOUCH_US;
            }
        }
        if (newer
                && !foreign
                && loop.nowUs() >= mayFetchUs
                && (own.getVersion() > 0 || census().isWorthJoining(beat))) {
            fetchingFrom = from;
            mayFetchUs = loop.nowUs() + BEAT_US;
            post.send(
                    from,
                    Gossip.newBuilder()
                            .setSendDirectory(true)
                            .setChecksCluster(true)
                            .build());
        }
    }

    private record Heard(Heartbeat heartbeat, long atUs) {}
}
