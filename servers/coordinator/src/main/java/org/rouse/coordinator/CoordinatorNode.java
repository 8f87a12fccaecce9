package org.rouse.coordinator;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Certificates;
import org.rouse.coordinator.catalog.ClusterVersions;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.catalog.People;
import org.rouse.coordinator.catalog.Tokens;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.CatalogReply;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.coordinator.proto.CertificateChange;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.coordinator.proto.SiteSummary;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.Reasons;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Unit;
import org.rouse.messages.proto.Vouched;
import org.rouse.messages.proto.Warrant;
import org.rouse.platform.Transport;
import org.rouse.rules.Names;
import org.rouse.shard.clients.RevocationGuard;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;

/** One coordinator: its replicas of the catalog and of shards, and a way to the leaders of all of them. */
public final class CoordinatorNode implements Coordinator {
    private static final long REQUEST_LIMIT_US = 5_000_000;
    private static final long CATALOG_LIMIT_US = 10_000_000;
    private static final long APPLY_LIMIT_US = 120_000_000;
    private static final long HAND_OVER_POLL_US = 20_000;
    private static final int HAND_OVER_POLLS = 250;
    private static final long RENEWALS_EVERY_US = 1_000_000;
    private static final int MOST_NOTE_CHARS = 1000;
    private static final String STARTING = "this node has not heard from the catalog yet; ask again";
    private static final String LATE = "this node stood still or lost its client, so the request may be old; ask again";

    private final HostedGroups hostedGroups;
    private final Executor background;
    private final Warrant warrant;
    private final BooleanSupplier awaited;
    private final Supplier<String> reason;
    private final OrderKey orderKey;

    private CoordinatorNode(
            HostedGroups hostedGroups,
            Executor background,
            Warrant warrant,
            BooleanSupplier awaited,
            Supplier<String> reason,
            OrderKey orderKey) {
        this.orderKey = orderKey;
        this.reason = reason;
        this.awaited = awaited;
        this.warrant = warrant;
        this.hostedGroups = hostedGroups;
        this.background = background;
    }

    /** Reads the disk, which blocks, and starts the node on its loops. Its name is its transport's. */
    public static CoordinatorNode start(NodeSettings settings, NodeResources resources, NodeListener listener) {
        StoredToken first = Tokens.stored(TokenGrant.FIRST, settings.firstTokenHash());
        HostedGroups hostedGroups = new HostedGroups(
                Directories.founding(settings.founders(), settings.replicas(), first), settings, resources, listener);
        hostedGroups.start();
        CoordinatorNode node = new CoordinatorNode(
                hostedGroups,
                resources.background(),
                Warrant.getDefaultInstance(),
                () -> true,
                () -> "",
                OrderKey.NONE);
        hostedGroups.loop().execute(() -> node.recordRenewals(resources.transport()));
        hostedGroups.loop().execute(() -> hostedGroups
                .places()
                .keepOnRecord(
                        hostedGroups,
                        seat -> node.change(
                                CatalogRequest.newBuilder().setBy(node.name()).setPlaceCoordinator(seat))));
        return node;
    }

    /** Takes the places of a cluster file that has changed. */
    public void setPlaces(Map<String, Place> places) {
        hostedGroups.places().set(places);
    }

    @Override
    public String name() {
        return hostedGroups.self();
    }

    @Override
    public CoordinatorNode actingFor(String secret) {
        Warrant known = hostedGroups.warrant(TokenGrant.hash(secret));
        if (known == null) {
            throw new RevokedException();
        }
        return new CoordinatorNode(hostedGroups, background, known, awaited, reason, orderKey);
    }

    @Override
    public CoordinatorNode forAsLongAs(BooleanSupplier stillAwaited) {
        return new CoordinatorNode(hostedGroups, background, warrant, stillAwaited, reason, orderKey);
    }

    @Override
    public CoordinatorNode because(Supplier<String> why) {
        return new CoordinatorNode(hostedGroups, background, warrant, awaited, why, orderKey);
    }

    @Override
    public CoordinatorNode once(String key) {
        return new CoordinatorNode(hostedGroups, background, warrant, awaited, reason, new OrderKey(key));
    }

    @Override
    public boolean isCutOff() {
        return hostedGroups.doubts().isCutOff();
    }

    @Override
    public boolean isOutOfReach(String building) {
        return hostedGroups.siteHiding(building) != null;
    }

    @Override
    public List<String> buildings() {
        return hostedGroups.directory().getBuildingsList();
    }

    @Override
    public boolean mayLackBuildings() {
        return hostedGroups.doubts().mayLackBuildings();
    }

    @Override
    public int clusterVersion() {
        return hostedGroups.clusterVersion();
    }

    @Override
    public long siteVersion() {
        return hostedGroups.directory().getSiteVersion();
    }

    @Override
    public Duration clockAhead(String node) {
        return hostedGroups.clockAhead(node);
    }

    @Override
    public List<String> formerBuildings() {
        return Directories.formerBuildings(hostedGroups.directory());
    }

    /** The node that last told this one that it leads the building. */
    public @Nullable String leaderOf(String building) {
        Group group = hostedGroups.group(building);
        return group == null ? null : group.leader();
    }

    public List<String> membersOf(String building) {
        return hostedGroups.members(building);
    }

    @Override
    public boolean hasRejoined() {
        return hostedGroups.directory().getSiteVersion() > 0
                && hostedGroups.groups().stream().allMatch(Group::hasRejoined);
    }

    /** Tells the other nodes where this one serves the API, so that their consoles can link to it. */
    public void advertise(String apiUrl) {
        hostedGroups.advertise(apiUrl);
    }

    /** How many messages were malformed, or came from a node that may not send them. */
    public long droppedMessages() {
        return hostedGroups.drops();
    }

    @Override
    public void request(String building, ShardRequest request, Consumer<ShardReply> reply) {
        if (RevocationGuard.voids(hostedGroups.tokens(), warrant)) {
            hostedGroups.loop().execute(() -> reply.accept(RevocationGuard.REVOKED));
            return;
        }
        if (!awaited.getAsBoolean()) {
            hostedGroups
                    .loop()
                    .execute(() -> reply.accept(
                            ShardReply.newBuilder().setUnavailable(LATE).build()));
            return;
        }
        Group group = building.equals(Directories.CATALOG) ? null : hostedGroups.group(building);
        if (group != null) {
            long deadlineUs = Integer.toUnsignedLong(request.getSubmit().getDeadlineMs()) * 1000;
            group.call(
                    Question.newBuilder()
                            .setShard(Reasons.given(
                                    request.toBuilder()
                                            .setOrderId(orderKey.idOf(request))
                                            .setWarrant(warrant),
                                    reason.get()))
                            .build(),
                    deadlineUs + REQUEST_LIMIT_US,
                    result -> reply.accept(shardReply(result)));
            return;
        }
        ShardReply.Builder refusal = ShardReply.newBuilder();
        if (hostedGroups.directory().getVersion() == 0) {
            refusal.setUnavailable(STARTING);
        } else if (!hostedGroups.doubts().mayDeny()
                || mayLackBuildings()
                || buildings().contains(building)) {
            refusal.setUnavailable("this node knows no building " + Names.quoted(building)
                    + ", but may lack the latest site; ask again, or ask another");
        } else {
            refusal.setNotFound(
                    "the site has no building " + Names.quoted(building) + Names.suggestion(building, buildings()));
        }
        hostedGroups.loop().execute(() -> reply.accept(refusal.build()));
    }

    @Override
    public CompletableFuture<InstalledSite> apply(
            SiteFiles files, String who, String why, long base, List<Unit> units, EditWaivers editWaivers) {
        return apply(files, who, why, base, units, editWaivers, 0);
    }

    @Override
    public CompletableFuture<InstalledSite> rollBack(
            long version, String who, String why, long base, EditWaivers editWaivers) {
        return source(version).thenCompose(files -> apply(files, who, why, base, List.of(), editWaivers, version));
    }

    private CompletableFuture<InstalledSite> apply(
            SiteFiles files,
            String who,
            String why,
            long base,
            List<Unit> units,
            EditWaivers editWaivers,
            long rollbackTo) {
        if (who.length() > MOST_NOTE_CHARS || why.length() > MOST_NOTE_CHARS) {
            return CompletableFuture.failedFuture(
                    new MistakeException("who and why have at most " + MOST_NOTE_CHARS + " characters each"));
        }
        CompletableFuture<InstalledSite> done = new CompletableFuture<>();
        background.execute(() -> {
            StoredSite.Builder site = StoredSite.newBuilder()
                    .setWho(who)
                    .setWhy(why)
                    .setBase(base)
                    .addAllUnits(units)
                    .setAbandonHolds(editWaivers.abandonsHolds())
                    .setSource(Compression.pack(files));
            if (ClusterVersions.of(hostedGroups.directory()) >= 6) {
                site.setRollbackTo(rollbackTo);
            }
            ask(
                    CatalogRequest.newBuilder()
                            .setApply(site)
                            .addAllDisarm(editWaivers.disarm())
                            .addAllDropTuples(editWaivers.dropTuples())
                            .setFireAgain(editWaivers.firesAgain()),
                    done,
                    reply -> done.complete(applied(reply.getApplied())));
        });
        return done;
    }

    @Override
    public CompletableFuture<Void> check(SiteFiles files, List<Unit> units) {
        return CompletableFuture.supplyAsync(() -> Compression.pack(files), background)
                .thenCompose(source -> change(CatalogRequest.newBuilder()
                        .setCheckSite(StoredSite.newBuilder().addAllUnits(units).setSource(source))));
    }

    @Override
    public CompletableFuture<List<SiteRevision>> versions() {
        return ask(CatalogRequest.newBuilder().setVersions(true), reply -> reply.getSitesList().stream()
                .map(site -> new SiteRevision(
                        site.getVersion(),
                        Instant.EPOCH.plus(site.getAtUs(), ChronoUnit.MICROS),
                        site.getWho(),
                        site.getWhy(),
                        site.hasRollbackTo() ? site.getRollbackTo() : null))
                .toList());
    }

    @Override
    public CompletableFuture<SiteChange> plans(long version) {
        return ask(CatalogRequest.newBuilder().setSource(version).setWithPlans(true), CatalogReply::getCompiled);
    }

    @Override
    public CompletableFuture<SiteFiles> source(long version) {
        CompletableFuture<SiteFiles> done = new CompletableFuture<>();
        ask(
                CatalogRequest.newBuilder().setSource(version),
                done,
                reply -> background.execute(
                        () -> done.complete(Compression.files(reply.getSites(0).getSource()))));
        return done;
    }

    @Override
    public CompletableFuture<Actions> actions(Recall recall) {
        return ask(CatalogRequest.newBuilder().setActions(recall), CatalogReply::getActions);
    }

    @Override
    public CompletableFuture<AuditPage> audit(AuditQuery query) {
        return ask(CatalogRequest.newBuilder().setAudit(query), CatalogReply::getAudit);
    }

    @Override
    public List<String> peerUrls() {
        return hostedGroups.peers().lastApiUrls();
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        return StatusSurvey.take(hostedGroups);
    }

    @Override
    public Optional<TokenGrant> token(String secret) {
        String apart = hostedGroups.peers().whyApart();
        if (!apart.isEmpty()) {
            throw new UnavailableException(apart);
        }
        if (hostedGroups.doubts().isStuckBehind()) {
            throw new UnavailableException("this node's disk hangs, so it lacks the latest changes; ask another");
        }
        String hash = TokenGrant.hash(secret);
        if (hostedGroups.siteRevocations().bars(hash)) {
            return Optional.empty();
        }
        StoredToken known = hostedGroups.token(hash);
        if (known == null) {
            if (hostedGroups.isAlone()) {
                throw new UnavailableException(
                        "this site knows no such token, and cannot ask the data centres; use one from before its line went down");
            }
            if (!hostedGroups.doubts().mayDeny() || hostedGroups.doubts().mayBeBehind()) {
                throw new UnavailableException("this node has yet to catch up with the cluster's tokens; ask again");
            }
            // It may have caught up only just now.
            known = hostedGroups.token(hash);
        }
        return Optional.ofNullable(known).map(Tokens::grant);
    }

    @Override
    public People people() {
        return new People(hostedGroups.directory());
    }

    @Override
    public List<TokenGrant> tokens() {
        return hostedGroups.directory().getTokensList().stream()
                .filter(token -> !hostedGroups.siteRevocations().bars(token.getHash()))
                .map(Tokens::grant)
                .toList();
    }

    @Override
    public CompletableFuture<Void> createToken(TokenGrant token, String secret, String by) {

        return change(
                CatalogRequest.newBuilder().setBy(by).setCreateToken(Tokens.stored(token, TokenGrant.hash(secret))));
    }

    @Override
    public CompletableFuture<Void> revokeToken(String name, String by) {
        if (hostedGroups.isAlone()) {
            return hostedGroups.siteRevocations().revoke(name, hash -> true, by, reason.get(), warrant);
        }
        return change(CatalogRequest.newBuilder().setBy(by).setRevokeToken(name));
    }

    @Override
    public CompletableFuture<Void> signOut(String person) {
        if (hostedGroups.isAlone()) {
            return hostedGroups
                    .siteRevocations()
                    .revoke(
                            person,
                            hash -> Tokens.shortened(hash) == warrant.getToken(),
                            person,
                            reason.get(),
                            warrant);
        }
        return change(CatalogRequest.newBuilder().setBy(person).setSignOut(person));
    }

    @Override
    public List<DiskUsage> disks() {
        return hostedGroups.disks().heard();
    }

    @Override
    public List<SeenCertificate> certificates() {
        return Certificates.nodes(hostedGroups.directory()).stream()
                .map(hostedGroups.alarms()::certificate)
                .toList();
    }

    @Override
    public CompletableFuture<Void> revokeCertificate(String node, OptionalInt renewalsIssued, String by) {
        CatalogRequest.Builder request = CatalogRequest.newBuilder().setBy(by).setRevokeCertificate(node);
        renewalsIssued.ifPresent(request::setRenewalsIssued);
        return change(request);
    }

    @Override
    public CompletableFuture<List<Unit>> departedUnits() {
        return ask(CatalogRequest.newBuilder().setVersions(true).setWithDeparted(true), CatalogReply::getDepartedList);
    }

    @Override
    public CompletableFuture<Map<String, Long>> planVersions() {
        return ask(
                CatalogRequest.newBuilder().setVersions(true).setWithDeparted(true), CatalogReply::getPlanVersionsMap);
    }

    @Override
    public Revocations revocations() {
        return hostedGroups.revocations();
    }

    @Override
    public CompletableFuture<Void> restoreAudit(AuditPage records) {
        return change(CatalogRequest.newBuilder().setRestoreAudit(records));
    }

    @Override
    public CompletableFuture<Void> restoreRevocations(Revocations revocations, String by) {
        return change(CatalogRequest.newBuilder().setBy(by).setRestoreRevocations(revocations));
    }

    /** Has the catalog end the old certificate of each node that has come here with a new one. */
    private void recordRenewals(Transport transport) {
        Map<String, Integer> news = Certificates.unrecorded(hostedGroups.directory(), transport.renewalsSeen());
        Runnable again = () -> hostedGroups
                .loop()
                .execute(() -> hostedGroups.loop().after(RENEWALS_EVERY_US, () -> recordRenewals(transport)));
        if (news.isEmpty()) {
            again.run();
        } else {
            var unused = change(CatalogRequest.newBuilder()
                            .setBy(name())
                            .setRenewCertificates(CertificateChange.newBuilder()
                                    .putAllRenewed(news)
                                    .putAllIssuedAfterS(Certificates.issuedAfterS(hostedGroups.directory()))))
                    .whenComplete((done, failure) -> again.run());
        }
    }

    @Override
    public CompletableFuture<Void> addCoordinator(String node, String by) {
        return change(CatalogRequest.newBuilder().setBy(by).setAddCoordinator(node));
    }

    @Override
    public CompletableFuture<Void> removeCoordinator(String node, String by) {
        return change(CatalogRequest.newBuilder().setBy(by).setRemoveCoordinator(node));
    }

    @Override
    public CompletableFuture<Void> setReplicas(int replicas, String by) {
        return change(CatalogRequest.newBuilder().setBy(by).setSetReplicas(replicas));
    }

    @Override
    public CompletableFuture<Boolean> vouchFor(String building, String by) {
        return OperatorsWord.give(
                hostedGroups,
                building,
                Vouched.newBuilder()
                        .setBy(by)
                        .setWhy(reason.get())
                        .setCoordinator(name())
                        .build(),
                orderKey);
    }

    @Override
    public void allowFounding(String by) {
        OperatorsWord.allowFounding(hostedGroups, by);
    }

    @Override
    public CompletableFuture<Void> handOver() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        hostedGroups.beginStopping();
        hostedGroups.loop().execute(() -> awaitHandOver(HAND_OVER_POLLS, done));
        return done;
    }

    /**
     * An operator's override: each group that waits here for members that will never return goes on from the newest
     * log that is left. Whatever only the others had is lost. It gives the names of those groups.
     */
    public CompletableFuture<List<String>> forceRecovery() {
        return ForcedRecovery.order(hostedGroups);
    }

    /** Whether a file of this name in a node's folder shows that it has founded or joined a cluster. */
    public static boolean showsCluster(String file) {
        return DirectoryFile.isCopy(file);
    }

    static ShardReply shardReply(Result result) {
        return result.hasShard()
                ? result.getShard()
                : ShardReply.newBuilder()
                        .setUnavailable(result.getUnavailable())
                        .build();
    }

    private void awaitHandOver(int pollsLeft, CompletableFuture<Void> done) {
        List<String> kept = hostedGroups.groups().stream()
                .filter(group -> group.placement().getHoldersCount() > 1)
                .filter(group -> group.lead() != null || name().equals(group.leader()))
                .map(Group::name)
                .toList();
        if (kept.isEmpty()) {
            done.complete(null);
        } else if (pollsLeft == 0) {
            done.completeExceptionally(
                    new UnavailableException("no other member was ready to take over " + String.join(", ", kept)));
        } else {
            hostedGroups.loop().after(HAND_OVER_POLL_US, () -> awaitHandOver(pollsLeft - 1, done));
        }
    }

    private CompletableFuture<Void> change(CatalogRequest.Builder request) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        ask(request, done, reply -> done.complete(null));
        return done;
    }

    private <T> CompletableFuture<T> ask(CatalogRequest.Builder request, Function<CatalogReply, T> read) {
        CompletableFuture<T> done = new CompletableFuture<>();
        ask(request, done, reply -> done.complete(read.apply(reply)));
        return done;
    }

    private void ask(CatalogRequest.Builder request, CompletableFuture<?> toFail, Consumer<CatalogReply> success) {
        // Judged now, not on the loop: until then this node cannot know that the caller's token has been revoked.
        boolean starting = hostedGroups.directory().getVersion() == 0;
        long id = orderKey.idOf(request.build());
        hostedGroups.loop().execute(() -> {
            Group catalog = hostedGroups.group(Directories.CATALOG);
            if (!awaited.getAsBoolean()) {
                toFail.completeExceptionally(new UnavailableException(LATE));
                return;
            }
            if (starting || catalog == null) {
                toFail.completeExceptionally(new UnavailableException(STARTING));
                return;
            }
            if (RevocationGuard.voids(hostedGroups.tokens(), warrant)) {
                toFail.completeExceptionally(new RevokedException());
                return;
            }
            Question question = Question.newBuilder()
                    .setCatalog(request.setId(id != 0 ? id : hostedGroups.randomId())
                            .setWarrant(warrant)
                            .setWhy(reason.get()))
                    .build();
            catalog.call(
                    question,
                    request.hasApply() || request.hasCheckSite() ? APPLY_LIMIT_US : CATALOG_LIMIT_US,
                    result -> {
                        if (!result.hasCatalog()) {
                            toFail.completeExceptionally(
                                    hostedGroups.isAlone()
                                            ? new OutOfReachException(
                                                    hostedGroups.reach().whyHidden(catalog))
                                            : new UnavailableException(result.getUnavailable()));
                        } else if (!result.getCatalog().getOutOfReach().isEmpty()) {
                            toFail.completeExceptionally(
                                    new OutOfReachException(result.getCatalog().getOutOfReach()));
                        } else if (result.getCatalog().getRevoked()) {
                            toFail.completeExceptionally(new RevokedException());
                        } else if (result.getCatalog().getMistakesCount() > 0) {
                            toFail.completeExceptionally(
                                    new MistakeException(result.getCatalog().getMistakesList()));
                        } else {
                            success.accept(result.getCatalog());
                        }
                    });
        });
    }

    private static InstalledSite applied(SiteSummary site) {
        return new InstalledSite(
                site.getVersion(),
                site.getChanged(),
                site.getBuildings(),
                site.getDevices(),
                site.getRules(),
                site.getWarningsList());
    }
}
