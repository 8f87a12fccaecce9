package org.rouse.api;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.DiskUsage;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.SeenCertificate;
import org.rouse.coordinator.SiteRevision;
import org.rouse.coordinator.TokenGrant;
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
import org.rouse.rules.Names;
import org.rouse.rules.TreeScope;
import org.rouse.site.ListedPoint;
import org.rouse.site.SiteFiles;

/**
 * The cluster as a token with a scope has it. A route is given nothing else, so it cannot forget the scope: whatever is not allowed here
 * throws a {@link Rejection}.
 */
record ScopedCluster(Coordinator whole, TokenGrant grant, Call call) implements Coordinator {
    void requireSomeOf(String building) {
        if (!readable().overlaps(building)) {
            throw Rejection.outOfScope(grant, "see " + Names.quoted(building));
        }
    }

    @Override
    public void request(String building, ShardRequest request, Consumer<ShardReply> reply) {
        new ScopedRequests(whole, grant, call).send(building, request, reply);
    }

    @Override
    public List<String> buildings() {
        List<String> all = whole.buildings();
        List<String> own = all.stream().filter(readable()::overlaps).toList();
        if (own.isEmpty() && !all.isEmpty()) {
            throw whole.mayLackBuildings()
                    ? Buildings.mayLackSome(whole)
                    : Rejection.outOfScope(grant, "see any building that the site has");
        }
        return own;
    }

    @Override
    public Duration clockAhead(String node) {
        return whole.clockAhead(node);
    }

    @Override
    public List<String> formerBuildings() {
        return whole.formerBuildings().stream().filter(readable()::overlaps).toList();
    }

    /** Of all the files, only the rows of points.csv that are in the scope. */
    @Override
    public CompletableFuture<SiteFiles> source(long version) {
        return whole.source(version)
                .thenApply(site -> SiteFiles.of(Map.of(
                        SiteFiles.POINTS,
                        ListedPoint.rowsOf(site.files().getOrDefault(SiteFiles.POINTS, ""), readable()::covers))));
    }

    @Override
    public CompletableFuture<List<SiteRevision>> versions() {
        if (!readable().isEverywhere()) {
            throw denied();
        }
        return whole.versions();
    }

    @Override
    public CompletableFuture<Actions> actions(Recall recall) {
        return readable().isEverywhere()
                ? whole.actions(recall)
                : CompletableFuture.completedFuture(Actions.getDefaultInstance());
    }

    @Override
    public CompletableFuture<AuditPage> audit(AuditQuery query) {
        return readable().isEverywhere()
                ? whole.audit(query)
                : CompletableFuture.completedFuture(AuditPage.getDefaultInstance());
    }

    @Override
    public Coordinator forAsLongAs(BooleanSupplier awaited) {
        return new ScopedCluster(whole.forAsLongAs(awaited), grant, call);
    }

    @Override
    public Coordinator once(String key) {
        return new ScopedCluster(whole.once(key), grant, call);
    }

    @Override
    public Coordinator because(Supplier<String> why) {
        return new ScopedCluster(whole.because(why), grant, call);
    }

    @Override
    public CompletableFuture<Void> signOut(String person) {
        return whole.signOut(person);
    }

    @Override
    public boolean isOutOfReach(String building) {
        return whole.isOutOfReach(building);
    }

    @Override
    public String name() {
        return whole.name();
    }

    @Override
    public List<String> peerUrls() {
        return whole.peerUrls();
    }

    @Override
    public boolean isCutOff() {
        return whole.isCutOff();
    }

    @Override
    public boolean mayLackBuildings() {
        return whole.mayLackBuildings();
    }

    @Override
    public long siteVersion() {
        return whole.siteVersion();
    }

    @Override
    public int clusterVersion() {
        return whole.clusterVersion();
    }

    @Override
    public boolean hasRejoined() {
        return whole.hasRejoined();
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        throw denied();
    }

    @Override
    public Coordinator actingFor(String secret) {
        throw denied();
    }

    @Override
    public CompletableFuture<InstalledSite> apply(
            SiteFiles files, String who, String why, long base, List<Unit> units, EditWaivers editWaivers) {
        throw denied();
    }

    @Override
    public CompletableFuture<SiteChange> plans(long version) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> check(SiteFiles files, List<Unit> units) {
        throw denied();
    }

    @Override
    public Optional<TokenGrant> token(String secret) {
        throw denied();
    }

    @Override
    public People people() {
        return whole.people();
    }

    @Override
    public List<TokenGrant> tokens() {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> createToken(TokenGrant token, String secret, String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> revokeToken(String name, String by) {
        throw denied();
    }

    @Override
    public List<SeenCertificate> certificates() {
        throw denied();
    }

    @Override
    public List<DiskUsage> disks() {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> revokeCertificate(String node, OptionalInt renewalsIssued, String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<List<Unit>> departedUnits() {
        throw denied();
    }

    @Override
    public CompletableFuture<Map<String, Long>> planVersions() {
        throw denied();
    }

    @Override
    public Revocations revocations() {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> restoreAudit(AuditPage records) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> restoreRevocations(Revocations revocations, String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> addCoordinator(String node, String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> removeCoordinator(String node, String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<Boolean> vouchFor(String building, String by) {
        throw denied();
    }

    @Override
    public void allowFounding(String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> setReplicas(int replicas, String by) {
        throw denied();
    }

    @Override
    public CompletableFuture<Void> handOver() {
        throw denied();
    }

    private TreeScope readable() {
        return grant.scope(TokenGrant.Role.VIEWER);
    }

    private Rejection denied() {
        return Rejection.outOfScope(grant, "do what concerns the whole cluster");
    }
}
