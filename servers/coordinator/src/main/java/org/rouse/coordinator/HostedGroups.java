package org.rouse.coordinator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Catalog;
import org.rouse.coordinator.catalog.CatalogHost;
import org.rouse.coordinator.catalog.Certificates;
import org.rouse.coordinator.catalog.ClusterVersions;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.catalog.KeptSites;
import org.rouse.coordinator.catalog.RevocationBackup;
import org.rouse.coordinator.catalog.Tokens;
import org.rouse.coordinator.peers.DiskPast;
import org.rouse.coordinator.peers.GatewayService;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.peers.NodeHeartbeats;
import org.rouse.coordinator.peers.Testimony;
import org.rouse.coordinator.peers.WorkReports;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.coordinator.volumes.VolumeHost;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.Warrant;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.MemberServices;
import org.rouse.replication.ReplicaNode;
import org.rouse.replication.disk.Disk;
import org.rouse.rules.SiteMap;
import org.rouse.shard.ShardHost;
import org.rouse.shard.state.HeapLimits;
import org.rouse.site.Place;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's groups in step with its copy of the directory. It runs on the node's first loop, with the catalog;
 * what it knows may be read from any thread.
 */
final class HostedGroups implements NodeHeartbeats.Node, CatalogHost {
    private static final Logger LOG = LoggerFactory.getLogger(HostedGroups.class);
    private static final long INSTALL_LIMIT_US = 30_000_000;

    private final NodeResources resources;
    private final NodeListener listener;
    private final Release release;
    private final Loop loop;
    private final Directory founding;
    private final GuardedTransport transport;
    private final NodeHeartbeats peers;
    private final HeapLimits heapLimits;
    private final Group.Node shared;
    private final GatewayService desk;
    private final WorkReports work;
    private final WatchedDisk disk;
    private final DirectoryFile file;
    private final DiskMark mark;
    private final NodeAlarms alarms;
    private final DirectoryDoubts doubts;
    private final ListedPlaces places;
    private final DiskAlarms disks;
    private final SiteReach reach;
    private final GroupFactory factory;
    private final SiteRevocations siteRevocations = new SiteRevocations(this);
    private final SplittableRandom random;
    private final Set<String> onDisk;
    private final Map<String, Group> groupsByName = new ConcurrentHashMap<>();
    private volatile String toldToFoundBy = "";
    private volatile List<Group> groups = List.of();
    private volatile Directory directory = Directory.getDefaultInstance();
    private volatile Set<String> coordinators = Set.of();
    private volatile Map<String, StoredToken> tokensByHash = Map.of();
    private volatile TokenRoll roll = TokenRoll.getDefaultInstance();
    private volatile long tokensVersion;
    private volatile SiteMap siteMap = SiteMap.FLAT;
    private volatile boolean stopping;
    private volatile boolean hasWitnesses;

    HostedGroups(Directory founding, NodeSettings settings, NodeResources resources, NodeListener listener) {
        release = settings.release();
        places = new ListedPlaces(settings.places());
        this.founding = founding;
        this.resources = resources;
        this.listener = listener;
        heapLimits = HeapLimits.of(resources.heapBytes());
        loop = resources.loops().get(0);
        disk = new WatchedDisk(resources.disk(), loop::nowUs);
        random = new SplittableRandom(resources.random().nextLong());
        transport = new GuardedTransport(resources.transport(), this::isCoordinator);
        Testimony testimony = new Testimony();
        DiskPast past = new DiskPast(disk, resources.standIn(), building -> {
            Group named = group(building);
            if (named != null) {
                named.resignIfRefuted();
            }
        });
        work = new WorkReports(disk, resources.standIn(), past);
        peers = new NodeHeartbeats(
                resources.standIn(), resources.loops(), resources.machineUs(), transport, work, this);
        reach = new SiteReach(self(), peers, loop);
        shared = new Group.Node(
                transport,
                new ReplicaNode(
                        transport,
                        disk,
                        new MemberServices(resources.standIn(), resources.background(), peers::isReluctant),
                        random.split(),
                        listener::fatal,
                        settings.logSizes()),
                peers,
                reach,
                testimony,
                past,
                work,
                this::report,
                () -> hasWitnesses,
                founding.getCoordinatorsList().stream().map(Seat::getNode).toList(),
                places,
                settings.listsTheFirst());
        onDisk = new HashSet<>(shared.replicas().groupsOnDisk());
        desk = new GatewayService(
                loop, transport, testimony, past, work, () -> doubts().hasTheLatest(), () -> groups.stream()
                        .anyMatch(Group::lacksAWitness));
        VolumeHost volumes = new VolumeHost(disk, resources.background(), transport, listener::fatal, this::contained);
        ShardHost shardHost = new NodeShardHost(
                this, resources, listener, heapLimits, settings.logSizes().sharedFileBytes());
        factory = new GroupFactory(this, shardHost, resources, founding, shared, disk, volumes, random);
        file = new DirectoryFile(disk, loop, this::adopt, listener::fatal);
        mark = new DiskMark(disk, loop, listener::fatal);
        doubts = new DirectoryDoubts(this, disk);
        alarms = new NodeAlarms(this, transport::certificateExpiries);
        disks = new DiskAlarms(this, disk, resources.background());
    }

    /** Blocks while it reads the disk. */
    void start() {
        Directory first;
        try {
            first = Objects.requireNonNullElse(file.load(), founding);
            mark.load();
            work.load();
            shared.past().load(hasWitnesses(first) ? buildingsHeld(first) : List.of());
        } catch (Disk.WriteException e) {
            listener.fatal(DirectoryFile.cannotWrite(e));
            return;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read this node's copy of the directory", e);
        }
        Runnable begin = () -> {
            adopt(first);
            peers.start();
            alarms.watchReleases();
            disks.watch();
            siteRevocations.watch();
        };
        if (mark.isOwed(first)) {
            long appliedUs =
                    Catalog.siteAppliedUs(shared.replicas().onDisk(Directories.CATALOG), first.getSiteVersion());
            loop.execute(() -> mark.make(() -> appliedUs != 0 ? appliedUs : randomId(), begin));
        } else {
            loop.execute(begin);
        }
    }

    /** The other coordinators are its witnesses, and at a site its gateways too. */
    private static boolean hasWitnesses(Directory known) {
        return known.getCoordinatorsCount() > 1;
    }

    private List<String> buildingsHeld(Directory known) {
        return known.getShardsList().stream()
                .filter(shard -> shard.getHoldersList().contains(self()))
                .map(Placement::getGroup)
                .toList();
    }

    Loop loop() {
        return loop;
    }

    String self() {
        return transport.self();
    }

    NodeHeartbeats peers() {
        return peers;
    }

    Group.Node shared() {
        return shared;
    }

    Testimony testimony() {
        return shared.testimony();
    }

    /** The line and one gateway hear of each commit at once, and other witnesses with their next heartbeats. */
    private void report(WorkMark reached) {
        WorkMark mark = reached.toBuilder().setCluster(directory.getCluster()).build();
        work.reached(mark);
        peers.report(mark);
        desk.tellAWitness(mark);
    }

    NodeAlarms alarms() {
        return alarms;
    }

    SiteMap siteMap() {
        return siteMap;
    }

    SiteReach reach() {
        return reach;
    }

    SiteRevocations siteRevocations() {
        return siteRevocations;
    }

    /** Whether this node's site has to do without the catalog. */
    boolean isAlone() {
        return siteHiding(Directories.CATALOG) != null;
    }

    @Override
    public @Nullable String siteHiding(String name) {
        Group group = group(name);
        return group == null ? null : reach.siteHiding(group);
    }

    @Override
    public List<String> sitesOutOfReach() {
        return reach.sitesOutOfReach();
    }

    ListedPlaces places() {
        return places;
    }

    @Override
    public Place listedPlace(String node) {
        return places.of(node);
    }

    DiskAlarms disks() {
        return disks;
    }

    long drops() {
        return transport.drops();
    }

    /** The catalog, then the shards. */
    List<Group> groups() {
        return groups;
    }

    @Nullable
    Group group(String name) {
        return groupsByName.get(name);
    }

    @Nullable
    StoredToken token(String hash) {
        return tokensByHash.get(hash);
    }

    /** Null unless {@link #token} knows it. The version is read last, so it is never one from before the token was made. */
    @Nullable
    Warrant warrant(String hash) {
        StoredToken token = token(hash);
        return token == null
                ? null
                : Tokens.warrant(hash, tokensVersion).toBuilder()
                        .setExpiresMs(token.getExpiresMs())
                        .build();
    }

    DirectoryDoubts doubts() {
        return doubts;
    }

    Revocations revocations() {
        return RevocationBackup.of(directory, firstTokenHash());
    }

    @Override
    public String firstTokenHash() {
        return founding.getTokens(0).getHash();
    }

    /** Only on the loop. */
    @Override
    public long randomId() {
        return random.nextLong() | 1;
    }

    void advertise(String apiUrl) {
        peers.advertise(apiUrl);
    }

    void beginStopping() {
        stopping = true;
        peers.announce();
    }

    // A node that has no directory yet cannot know who has been added since the cluster began.
    private boolean isCoordinator(String node) {
        return coordinators.contains(node) || (directory.getVersion() == 0 && Directories.isCoordinatorName(node));
    }

    private void adopt(Directory newer) {
        if (ClusterVersions.of(newer) > release.newestVersion()) {
            listener.fatal(release.tooOldFor(ClusterVersions.of(newer), "the cluster"));
            return;
        }
        if (mark.isOwed(newer)) {
            mark.make(this::randomId, peers::announce);
        }
        transport.belongTo(newer);
        reach.follow(newer);
        hasWitnesses = hasWitnesses(newer);
        siteMap = newer.getSiteVersion() == directory.getSiteVersion() ? siteMap : KeptSites.of(newer);
        coordinators = newer.getCoordinatorsList().stream().map(Seat::getNode).collect(Collectors.toSet());
        Map<String, StoredToken> tokens = new HashMap<>();
        newer.getTokensList().forEach(token -> tokens.put(token.getHash(), token));
        tokensVersion = newer.getVersion();
        tokensByHash = tokens;
        List<Placement> placements = Directories.placements(newer);
        List<Group> all = new ArrayList<>();
        for (Placement placement : placements) {
            all.add(groupsByName.computeIfAbsent(
                    placement.getGroup(), name -> factory.newGroup(placement, placements.size())));
        }
        // Only now, so that a shard that starts at once finds every other shard's members.
        for (int i = 0; i < all.size(); i++) {
            Group group = all.get(i);
            if (!placements.get(i).getHoldersList().contains(self())) {
                heapLimits.forget(group.name());
            }
            group.place(placements.get(i), newer.getVersion(), newer.getVersion() > 0 && onDisk.remove(group.name()));
        }
        groups = all;
        directory = newer;
        transport.admitFrom(Certificates.leastGenerations(newer), Certificates.issuedAfterS(newer));
        roll = Tokens.roll(newer);
        desk.update(newer);
        peers.announce();
    }

    @Override
    public Directory directory() {
        return directory;
    }

    @Override
    public long mark() {
        return mark.get();
    }

    @Override
    public boolean isStopping() {
        return stopping;
    }

    @Override
    public boolean wasToldToFound() {
        return testimony().hasAnOperatorsWord(Directories.CATALOG);
    }

    @Override
    public String toldToFoundBy() {
        return toldToFoundBy;
    }

    void tellToFound(String by) {
        toldToFoundBy = by;
        testimony().noteAnOperatorsWord(Directories.CATALOG);
    }

    @Override
    public List<Lead> leads() {
        List<Lead> leads = new ArrayList<>();
        for (Group group : groups) {
            Lead lead = group.lead();
            if (lead != null) {
                leads.add(lead);
            }
        }
        return leads;
    }

    @Override
    public List<String> hung() {
        return groups.stream().filter(Group::isHung).map(Group::name).toList();
    }

    @Override
    public Disk.Space diskSpace() {
        return disks.own();
    }

    @Override
    public boolean diskHangs() {
        disk.probeIfIdle(failure -> {
            if (failure != null) {
                listener.fatal(DirectoryFile.cannotWrite(failure));
            }
        });
        return disk.hangs();
    }

    @Override
    public int slowSyncMs() {
        return disk.slowSyncMs();
    }

    @Override
    public List<Leaderless> leaderless() {
        return groups.stream().filter(Group::isLeaderless).map(Group::logEnd).toList();
    }

    @Override
    public List<String> halfFounded() {
        return groups.stream().filter(Group::isHalfFounded).map(Group::name).toList();
    }

    @Override
    public List<String> copying() {
        return groups.stream().filter(Group::isCopying).map(Group::name).toList();
    }

    @Override
    public void force(String name) {
        Group group = group(name);
        if (group != null && !peers.census().isLed(name)) {
            group.forceRecovery();
        }
    }

    @Override
    public @Nullable String catalogLeader() {
        Group catalog = group(Directories.CATALOG);
        return catalog == null ? null : catalog.leader();
    }

    @Override
    public long leaderTerm(String building) {
        Group group = group(building);
        return group == null ? 0 : group.leaderTerm();
    }

    @Override
    public void heardLead(String from, Lead lead) {
        Group group = group(lead.getGroup());
        if (group != null) {
            group.heardLeader(from, lead.getTerm());
        }
    }

    @Override
    public void fitnessChanged() {
        groups.forEach(Group::steerSoon);
    }

    @Override
    public void offered(Directory offer) {
        loop.execute(() -> file.offer(offer, mark.get()));
    }

    @Override
    public @Nullable Heartbeat heartbeat(String node) {
        return peers.heartbeat(node);
    }

    Duration clockAhead(String node) {
        return peers.clockAhead(node);
    }

    @Override
    public boolean wasEverUp(String node) {
        return peers.wasEverUp(node);
    }

    @Override
    public void call(String building, Question question, Consumer<Result> answer) {
        Group group = group(building);
        Consumer<Result> back = result -> loop.execute(() -> answer.accept(result));
        if (group == null) {
            back.accept(LeaderCaller.unavailable("the directory with " + building + " is not on disk yet"));
        } else {
            group.call(question, INSTALL_LIMIT_US, back);
        }
    }

    @Override
    public List<String> members(String building) {
        Group group = group(building);
        return group == null ? List.of() : group.placement().getHoldersList();
    }

    @Override
    public Release release() {
        return release;
    }

    int clusterVersion() {
        return ClusterVersions.of(directory);
    }

    @Override
    public long heapBytes() {
        return resources.heapBytes();
    }

    TokenRoll tokens() {
        return roll;
    }

    @Override
    public void contained(String group, Throwable error) {
        LOG.error("{}: its member on {} has met an internal error. Keep this log for a report.", group, self(), error);
        listener.contained(group, error);
    }
}
