package org.rouse.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.coordinator.catalog.People;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Unit;
import org.rouse.site.SiteFiles;

/**
 * The whole cluster, as a client sees it through one node. Every call may be made from any thread and returns at once.
 * Answers come on one of the node's loops, so whoever takes them must not block.
 *
 * <p>A future fails with a {@link MistakeException} or an {@link UnavailableException}, and never hangs.
 */
public interface Coordinator {
    String name();

    /**
     * The same cluster for the holder of a secret that {@link #token} has accepted. Once the token is revoked, a request gets the
     * reply {@code revoked} and a future fails with {@link RevokedException}, whatever this node's copy says.
     */
    Coordinator actingFor(String secret);

    /** The same cluster, for a request that is passed to no leader once it is no longer awaited. Any thread may test that. */
    Coordinator forAsLongAs(BooleanSupplier awaited);

    /** The same cluster, which records a reason with each write. The reason is asked for at the write, on any thread. */
    Coordinator because(Supplier<String> why);

    /** The same cluster, which obeys an order once, however often and wherever it is given under this key. */
    Coordinator once(String key);

    /** Where the other coordinators served the API when this node last heard them, however long ago. */
    List<String> peerUrls();

    /** Whether this node reaches too few of the others to know how things stand. */
    boolean isCutOff();

    /** Whether the building, or the catalog, is kept at another site of which this node hears nothing. A request to it fails at once. */
    boolean isOutOfReach(String building);

    /** The buildings of the site, in order, from this node's copy of the directory. */
    List<String> buildings();

    /** Whether {@link #buildings} may be from before an edit that has been answered. Ask this first. */
    boolean mayLackBuildings();

    /** The version of the site that this node's copy of the directory is of. */
    long siteVersion();

    /** By this node's copy of the directory. */
    int clusterVersion();

    /** Those that only an earlier site had. Their shards keep their history, and the alarms that nobody has acknowledged. */
    List<String> formerBuildings();

    /** By how much that coordinator's date is known to be ahead of this one's. It is negative if that is behind. */
    Duration clockAhead(String node);

    /**
     * Passes a request to the building's leader, wherever that is, and answers exactly once. The answer is {@code
     * not_found} for a building that the site lacks, and {@code unavailable} if no leader answers in time.
     */
    void request(String building, ShardRequest request, Consumer<ShardReply> reply);

    /** Makes these files the site. It completes when every shard has installed its share, and fails with an {@link OutOfReachException} once all have that can be reached. */
    default CompletableFuture<InstalledSite> apply(SiteFiles files, String who, String why) {
        return apply(files, who, why, 0);
    }

    /** The same, but a mistake if {@code base} is not zero and another version is in force. */
    default CompletableFuture<InstalledSite> apply(SiteFiles files, String who, String why, long base) {
        return apply(files, who, why, base, List.of(), EditWaivers.NONE);
    }

    /**
     * The same, and each of these units becomes its device unless the cluster knows that one or a later. A change that would
     * strand a hold, disarm a safety rule or lose tuples is a mistake, unless it has the consent to.
     */
    CompletableFuture<InstalledSite> apply(
            SiteFiles files, String who, String why, long base, List<Unit> units, EditWaivers editWaivers);

    /** Applies the files of an earlier version, and logs that this is a rollback. */
    default CompletableFuture<InstalledSite> rollBack(
            long version, String who, String why, long base, EditWaivers editWaivers) {
        return source(version).thenCompose(files -> apply(files, who, why, base, List.of(), editWaivers));
    }

    /** Fails as an apply of these files and units would, that has every consent, and changes nothing. */
    CompletableFuture<Void> check(SiteFiles files, List<Unit> units);

    /** The versions of the site that the catalog still keeps, oldest first. */
    CompletableFuture<List<SiteRevision>> versions();

    /** The files of a version that the catalog still keeps. */
    CompletableFuture<SiteFiles> source(long version);

    /** The plans and the address book of this version, which must be in force. It has none if the catalog's leader is of release 0.4.0 or earlier. */
    CompletableFuture<SiteChange> plans(long version);

    /** What people did to the site, the tokens and the coordinators. Each change takes the name of its token as {@code by}. */
    CompletableFuture<Actions> actions(Recall recall);

    /** The catalog's share of the audit. */
    CompletableFuture<AuditPage> audit(AuditQuery query);

    /** Never fails: whatever does not answer within about a second is shown as missing. */
    CompletableFuture<ClusterStatus> status();

    /** Whether this node votes again in every group that it holds, so that another may be stopped. */
    boolean hasRejoined();

    /**
     * The token with this secret, from this node's copy, even if it has expired. It is quick enough to call for each request. Throws {@link
     * UnavailableException} rather than deny a token that a newer copy may have.
     */
    Optional<TokenGrant> token(String secret);

    /** Every token, in order of name, from this node's copy. */
    List<TokenGrant> tokens();

    /** Whose each name is, as far as this node has heard. */
    People people();

    /** Adds a token. The caller draws the secret, of which only the hash is kept or sent anywhere. */
    CompletableFuture<Void> createToken(TokenGrant token, String secret, String by);

    /** It completes once the token can change nothing in any shard, and otherwise fails with the names of those in doubt. */
    CompletableFuture<Void> revokeToken(String name, String by);

    /** Ends the session that this is {@link #actingFor}, and no other of that person. */
    CompletableFuture<Void> signOut(String person);

    /** Of every coordinator and gateway, from this node's copy. */
    List<SeenCertificate> certificates();

    /** The disks of the coordinators that this node hears, its own among them. */
    List<DiskUsage> disks();

    /**
     * Shuts out every certificate of the node up to this many renewals or, if the count is not known, that has been issued by now. It
     * completes when each coordinator that is up, and each shard's leader, has done so.
     */
    CompletableFuture<Void> revokeCertificate(String node, OptionalInt renewalsIssued, String by);

    /** For a backup: the units that have left their cells. */
    CompletableFuture<List<Unit>> departedUnits();

    /** For a backup: the version of the site that last changed each building. */
    CompletableFuture<Map<String, Long>> planVersions();

    /** For a backup, from this node's copy. */
    Revocations revocations();

    /** Revokes again what a backup says was revoked. It completes as {@link #revokeToken} does. */
    CompletableFuture<Void> restoreRevocations(Revocations revocations, String by);

    /** Adds records to the catalog's audit, from cluster version 5 on. It is safe to repeat. */
    CompletableFuture<Void> restoreAudit(AuditPage records);

    /** Lets the node in. Replicas and leaders then move to it by themselves. */
    CompletableFuture<Void> addCoordinator(String node, String by);

    /** Starts to move the node's replicas away. It is gone from {@link #status} when it holds none. */
    CompletableFuture<Void> removeCoordinator(String node, String by);

    /** Starts to give every shard, and the catalog, this many members. They go on serving meanwhile. */
    CompletableFuture<Void> setReplicas(int replicas, String by);

    /** An operator's word that this node's disk is fit to serve a building that it holds alone. Once that is in the audit, it gives whether the building is paused. */
    CompletableFuture<Boolean> vouchFor(String building, String by);

    /** An operator's word that the coordinators which the cluster file lacks hold no cluster. A node that has one ignores it. */
    void allowFounding(String by);

    /** Gives away every leadership of this node, and takes no more. It completes when none is left. */
    CompletableFuture<Void> handOver();
}
