package org.rouse.coordinator.peers;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.DirectoryDifference;
import org.rouse.coordinator.proto.Gossip;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.HubNews;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.Release;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;
import org.rouse.shard.state.Hashes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Heartbeats between coordinators. They say who is up, who leads what and who is unfit to, and a node that hears of a newer
 * directory fetches it from the sender, so none of this needs the catalog. It runs on a loop that has no other work, so that a node that is far behind can still say so.
 *
 * <p>A node sends them to its {@link Partners} and to the catalog's leader, whose {@link HeartbeatHub} tells it of the rest. Without that, it
 * <b>visits</b> the nodes that it needs: for a while it sends them heartbeats, and asks for theirs.
 */
public final class NodeHeartbeats {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHeartbeats.class);
    private static final long BEAT_US = 300_000;
    /** Beats fall on the round times at which an idle node wakes anyway. */
    private static final long ROUND_US = 50_000;

    private static final long DOWN_AFTER_US = 1_500_000;
    private static final long LISTEN_US = BEAT_US + 100_000;
    private static final long OUT_OF_TOUCH_US = 5_000_000;
    private static final long COMPLAIN_US = 30_000_000;
    private static final long VISIT_US = 5_000_000;

    /** Each election is announced, in a heartbeat that names every group. So those that name many keep apart. */
    private static final long APART_US_A_GROUP = 200;

    private static final int FEW_GROUPS = 20;

    /** A node with an old or empty disk may know none of those that are up, so the hub calls those that it misses, in turn. */
    private static final int MISSED_CALLED_A_BEAT = 8;

    private final Loop loop;
    private final Node node;
    private final PeerMailbox<Gossip> post;
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    /** From nodes of another cluster or too old a release, and from those that the directory lacks. They count as down. */
    private final Map<String, Heard> outsiders = new ConcurrentHashMap<>();

    private final String self;
    private final GuardedTransport transport;
    private final LeaderEligibility fitness;
    private final HeartbeatHub hub;
    private final WorkReports work;
    private final RelayedHeartbeats relayedHeartbeats = new RelayedHeartbeats();
    private final DirectoryDifferences differences = new DirectoryDifferences();
    private final Map<String, Long> visitsEndUs = new TreeMap<>();
    private @Nullable Directory followed;
    private Set<String> partners = Set.of();
    private long buildingsHash;
    private long askedAsHubUs = Long.MIN_VALUE / 2;
    private int missedTurn;
    private long mayFetchUs = Long.MIN_VALUE;
    private long mayAnnounceUs = Long.MIN_VALUE;
    private boolean beatQueued;
    private boolean diskHung;
    private boolean needsAWholeDirectory;
    private Directory heldWhenFetching = Directory.getDefaultInstance();
    private String fetchingFrom = "";
    private long complainAtUs = Long.MIN_VALUE;
    private volatile long startedUs = Long.MAX_VALUE;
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

        /** Whether an operator has said that no cluster exists. */
        boolean wasToldToFound();

        /** That operator, or empty. */
        String toldToFoundBy();

        List<Lead> leads();

        List<String> hung();

        boolean diskHangs();

        int slowSyncMs();

        Disk.Space diskSpace();

        List<Leaderless> leaderless();

        List<String> halfFounded();

        List<String> copying();

        void force(String group);

        @Nullable
        String catalogLeader();

        void heardLead(String from, Lead lead);

        /** A node has come up, or has changed in how fit it is to lead. */
        void fitnessChanged();

        void offered(Directory directory);
    }

    /** {@code loops} are the ones that do the work. */
    public NodeHeartbeats(
            Loop loop,
            List<Loop> loops,
            LongSupplier machineUs,
            GuardedTransport transport,
            WorkReports work,
            Node node) {
        this.work = work;
        this.transport = transport;
        this.loop = loop;
        fitness = new LeaderEligibility(transport, loops, machineUs, this::announce);
        this.node = node;
        self = transport.self();
        hub = new HeartbeatHub(self, loop.wallUs() ^ ((long) self.hashCode() << Integer.SIZE));
        post = new PeerMailbox<>(transport, GuardedTransport.GOSSIP, Gossip.parser());
        transport.welcome(this::isWelcome);
    }

    /** Any thread may call it. */
    public void start() {
        loop.execute(() -> {
            post.listen(loop, this::received);
            startedUs = loop.nowUs();
            fitness.start(loop.nowUs(), node.directory().getVersion() > 0);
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
                if (loop.nowUs() >= mayAnnounceUs) {
                    loop.execute(this::beatAheadOfTime);
                } else {
                    loop.after(mayAnnounceUs - loop.nowUs(), this::beatAheadOfTime);
                }
            }
        });
    }

    /** The node's last heartbeat, or null if it is down. Any thread may ask. */
    public @Nullable Heartbeat heartbeat(String peer) {
        Heartbeat own = fresh(peer, heard.get(peer));
        return own != null ? own : relayedHeartbeats.of(peer, loop.nowUs());
    }

    /** By how much the peer's date is sure to be ahead of this node's, or behind if negative. Zero if it is not heard. Any thread may ask. */
    public Duration clockAhead(String peer) {
        Heartbeat direct = fresh(peer, heard.get(peer));
        Heartbeat beat = direct != null ? direct : heartbeat(peer);
        if (beat == null || beat.getWallS() == 0) {
            return Duration.ZERO;
        }
        long aheadS = beat.getWallS() - loop.wallUs() / 1_000_000;
        return Duration.ofSeconds(
                direct != null || aheadS > 0 ? aheadS : Math.min(0, aheadS + HeartbeatHub.DATE_STEP_S));
    }

    /** Whether the node still counts as up, but has been silent for so long that it may already take this one for down. Any thread may ask. */
    public boolean isFading(String peer) {
        Heard last = heard.get(peer);
        return last != null && fresh(peer, last) != null && loop.nowUs() - last.atUs >= DOWN_AFTER_US - 2 * BEAT_US;
    }

    /** Keeps in touch with these nodes for a while, if they are no partners. Any thread may call it. */
    public void visit(List<String> nodes) {
        loop.execute(() -> {
            if (beginVisits(nodes)) {
                announce();
            }
        });
    }

    private boolean beginVisits(List<String> nodes) {
        int before = visitsEndUs.size();
        nodes.stream()
                .filter(peer -> !partners.contains(peer))
                .forEach(peer -> visitsEndUs.put(peer, loop.nowUs() + VISIT_US));
        return visitsEndUs.size() > before;
    }

    /** The newest cluster version that the node's release knows, or zero if it is down. Any thread may ask. */
    public int newestVersion(String peer) {
        if (peer.equals(self)) {
            return node.release().newestVersion();
        }
        Heartbeat beat = heartbeat(peer);
        return beat == null ? 0 : beat.getNewestVersion();
    }

    /** The {@link #lastApiUrl} of each that has been heard. */
    public List<String> lastApiUrls() {
        return heard.keySet().stream().map(this::lastApiUrl).toList();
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
        return new PeerSurvey(node.directory(), node.mark(), others, hasListenedFor(LISTEN_US));
    }

    /** Any thread may ask. */
    public boolean hasListenedFor(long spanUs) {
        return loop.nowUs() - spanUs >= startedUs;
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
        loop.execute(() -> send(peer, Gossip.newBuilder().setForce(group).build()));
    }

    /** Gives the catalog's leader the mark at once. It is too small to go in pieces, so any thread may call this. */
    public void report(WorkMark mark) {
        String leader = node.catalogLeader();
        WorkMark told = leader == null || leader.equals(self) ? null : work.forWitness(leader, mark);
        if (leader != null && told != null) {
            post.send(leader, Gossip.newBuilder().addOwnWork(told).build());
        }
    }

    private void send(String peer, Gossip gossip) {
        post.send(peer, peer.equals(self) ? gossip : work.addTo(gossip, peer));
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
        loop.after(BEAT_US - Math.floorMod(loop.nowUs(), ROUND_US), this::tick);
    }

    private void beatAheadOfTime() {
        beatQueued = false;
        beat();
    }

    private void beat() {
        Directory directory = node.directory();
        follow(directory);
        Map<String, Heartbeat> up = new TreeMap<>();
        heard.forEach((peer, last) -> up.compute(peer, (any, none) -> fresh(peer, last)));
        Map<String, Heartbeat> others = new HashMap<>(up);
        others.keySet().removeIf(peer -> peer.equals(self) || !partners.contains(peer));
        PeerSurvey census = census();
        judgeLineage(census);
        Heartbeat.Builder own = Heartbeat.newBuilder().addAllLeads(node.leads());
        fitness.describe(own, others, loop.nowUs());
        describeDisk(own);
        partners.stream().filter(transport::isRelayed).forEach(own::addRelayed);
        if (directory.getVersion() == 0) {
            own.addAllFounders(directory.getCatalog().getFoundersList())
                    .setToldToFound(node.wasToldToFound())
                    .setToldBy(node.toldToFoundBy());
        }
        own.setWallS(loop.wallUs() / 1_000_000);
        transport.setAllStarved(fitness.areAllStarved(loop.nowUs()));
        Gossip beat = Gossip.newBuilder()
                .setHeartbeat(own.setDirectoryVersion(directory.getVersion())
                        .setBuildings(buildingsHash)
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
        mayAnnounceUs = loop.nowUs() + APART_US_A_GROUP * (own.getLeadsCount() + own.getLeaderlessCount() - FEW_GROUPS);
        partners.forEach(peer -> send(peer, beat));
        up.put(self, beat.getHeartbeat());
        if (partners.size() < directory.getCoordinatorsCount()) {
            reachBeyondPartners(directory, beat, up.keySet());
        }
        if (loop.nowUs() - askedAsHubUs < VISIT_US) {
            hub.follow(up);
        }
        // Empty nodes that have yet to be added might otherwise found a cluster of their own.
        census.others().forEach((peer, theirs) -> {
            if (theirs.getDirectoryVersion() == 0 && !transport.isMember(peer)) {
                send(peer, beat);
            }
        });
    }

    private void follow(Directory directory) {
        if (followed == null || followed.getVersion() != directory.getVersion()) {
            followed = directory;
            differences.follow(directory);
            partners = Partners.of(directory, self);
            buildingsHash = hashOfBuildings(directory);
            transport.measureOnly(partners);
        }
    }

    private void reachBeyondPartners(Directory directory, Gossip beat, Set<String> up) {
        String leader = node.catalogLeader();
        if (self.equals(leader)) {
            askedAsHubUs = loop.nowUs();
            List<String> missed = directory.getCoordinatorsList().stream()
                    .map(Seat::getNode)
                    .filter(peer -> !up.contains(peer) && !partners.contains(peer))
                    .toList();
            for (int called = 0; called < Math.min(missed.size(), MISSED_CALLED_A_BEAT); called++) {
                send(missed.get(Math.floorMod(missedTurn++, missed.size())), beat);
            }
        } else if (leader != null) {
            send(
                    leader,
                    beat.toBuilder().setNewsAfter(relayedHeartbeats.cursor()).build());
        }
        if (relayedHeartbeats.ageUs(loop.nowUs()) > LISTEN_US
                || beat.getHeartbeat().getLeaderlessCount() > 0) {
            beginVisits(directory.getCatalog().getHoldersList());
        }
        visitsEndUs.values().removeIf(endUs -> endUs <= loop.nowUs());
        Gossip question = beat.toBuilder().setWantsAnswer(true).build();
        visitsEndUs.keySet().forEach(peer -> send(peer, question));
    }

    private void answer(String from, Gossip gossip) {
        Heartbeat own = fresh(self, heard.get(self));
        if (gossip.hasNewsAfter() && heard.containsKey(from)) {
            askedAsHubUs = loop.nowUs();
            send(
                    from,
                    Gossip.newBuilder()
                            .setNews(hub.after(gossip.getNewsAfter()))
                            .build());
        } else if (own != null
                && !partners.contains(from)
                && transport.isMember(from)
                && (gossip.getWantsAnswer()
                        || gossip.getHeartbeat().getDirectoryVersion() < own.getDirectoryVersion())) {
            send(from, Gossip.newBuilder().setHeartbeat(own).build());
        }
    }

    private void heardNews(String from, HubNews news) {
        relayedHeartbeats.take(news, loop.nowUs());
        Heartbeat hubs = relayedHeartbeats.of(from, loop.nowUs());
        if (hubs != null && hubs.getDirectoryVersion() > 0 && !partners.contains(from)) {
            heardBeat(from, hubs);
        }
        // All of them, or a deposed leader whose heartbeat changes would pass for newer than a successor whose does
        // not.
        if (news.getItemsCount() > 0) {
            relayedHeartbeats.forEach(
                    loop.nowUs(), (peer, beat) -> beat.getLeadsList().forEach(lead -> node.heardLead(peer, lead)));
        }
    }

    private void describeDisk(Heartbeat.Builder own) {
        boolean hangs = node.diskHangs();
        if (hangs && !diskHung) {
            LOG.error("{}'s disk has finished no write for seconds. This node counts as down until it does.", self);
        } else if (diskHung && !hangs) {
            LOG.info("{}'s disk is writing again.", self);
        }
        diskHung = hangs;
        own.setDiskHangs(hangs).setSlowSyncMs(node.slowSyncMs()).setSlow(own.getSlow() || hangs);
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
        work.hear(from, gossip, node.directory().getCluster());
        if (gossip.hasHeartbeat()) {
            heardBeat(from, gossip.getHeartbeat());
            answer(from, gossip);
        } else if (gossip.hasNews() && from.equals(node.catalogLeader())) {
            heardNews(from, gossip.getNews());
        } else if (gossip.hasSendDirectory() && transport.isMember(from) && gossip.getChecksCluster()) {
            // A release before 0.3.0 would store the directory of any cluster, and pass for its member ever after.
            Directory directory = node.directory();
            follow(directory);
            DirectoryDifference difference = differences.since(gossip.getHeldVersion());
            Gossip.Builder answer = Gossip.newBuilder();
            send(
                    from,
                    (difference == null ? answer.setDirectory(directory) : answer.setDifference(difference)).build());
        } else if (gossip.hasForce() && heartbeat(from) != null) {
            node.force(gossip.getForce());
        } else if ((gossip.hasDirectory() || gossip.hasDifference())
                && (from.equals(fetchingFrom) || heartbeat(from) != null)) {
            mayFetchUs = Long.MIN_VALUE;
            Directory offer = gossip.hasDirectory()
                    ? gossip.getDirectory()
                    : DirectoryDifferences.apply(heldWhenFetching, gossip.getDifference());
            needsAWholeDirectory = offer == null;
            if (offer != null) {
                node.offered(offer);
            }
        }
    }

    private void heardBeat(String from, Heartbeat beat) {

        transport.heardVersion(from, beat.getNewestVersion());
        Directory own = node.directory();
        boolean foreign = PeerSurvey.isForeign(own, node.mark(), beat);
        boolean inside = !foreign && transport.isMember(from);
        Heartbeat before = fresh(from, heard.get(from));
        (inside ? heard : outsiders).put(from, new Heard(beat, loop.nowUs()));
        if (inside && partners.contains(from) && (before == null || !isAsFit(before, beat))) {
            node.fitnessChanged();
        }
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
            heldWhenFetching = own;
            mayFetchUs = loop.nowUs() + BEAT_US;
            send(
                    from,
                    Gossip.newBuilder()
                            .setSendDirectory(true)
                            .setHeldVersion(needsAWholeDirectory ? 0 : own.getVersion())
                            .setChecksCluster(true)
                            .build());
        }
    }

    private static boolean isAsFit(Heartbeat one, Heartbeat other) {
        return one.getSlow() == other.getSlow()
                && one.getStopping() == other.getStopping()
                && one.getNewestVersion() == other.getNewestVersion()
                && one.getHungList().equals(other.getHungList());
    }

    private record Heard(Heartbeat heartbeat, long atUs) {}
}
