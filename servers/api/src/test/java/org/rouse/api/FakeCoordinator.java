package org.rouse.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.DiskUsage;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.SeenCertificate;
import org.rouse.coordinator.SiteRevision;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.catalog.People;
import org.rouse.coordinator.catalog.Tokens;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.SiteChange;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.Unit;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;

/** A cluster whose shards are played by the test: it takes each request from {@link #asked}, and answers it. */
final class FakeCoordinator implements Coordinator {
    volatile Duration othersAhead = Duration.ZERO;
    volatile Supplier<String> reason = () -> "";
    final BlockingQueue<Asked> asked = new LinkedBlockingQueue<>();
    final Map<String, TokenGrant> tokens = new ConcurrentHashMap<>(Map.of(
            "admin-secret", TokenGrant.FIRST,
            "operator-secret", new TokenGrant("doors", TokenGrant.Role.OPERATOR, false),
            "viewer-secret", new TokenGrant("wall", TokenGrant.Role.VIEWER, false)));
    volatile List<String> buildings = List.of("b1", "b2");
    volatile List<String> outOfReach = List.of();
    volatile List<String> formerBuildings = List.of();
    volatile BooleanSupplier awaited = () -> true;
    volatile Revocations revocations = Revocations.getDefaultInstance();
    volatile boolean cutOff;
    volatile boolean losesAnswers;
    volatile boolean reachesB2;
    volatile SiteFiles site = SiteFiles.of(Map.of());
    volatile EditWaivers editWaivers = EditWaivers.NONE;

    record Asked(String building, ShardRequest request, Consumer<ShardReply> reply) {
        void answer(ShardReply.Builder answer) {
            reply.accept(answer.build());
        }

        void decide(Outcome outcome) {
            answer(ShardReply.newBuilder()
                    .setAnswer(Answer.newBuilder()
                            .setDecision(Decision.newBuilder()
                                    .setKey(request.getSubmit().getKey())
                                    .setOutcome(outcome))));
        }
    }

    @Override
    public String name() {
        return "coordinator-1";
    }

    @Override
    public List<String> buildings() {
        return buildings;
    }

    @Override
    public void request(String building, ShardRequest request, Consumer<ShardReply> reply) {
        asked.add(new Asked(building, request, reply));
    }

    @Override
    public CompletableFuture<SiteChange> plans(long version) {
        return completedFuture(SiteChange.getDefaultInstance());
    }

    @Override
    public CompletableFuture<Void> check(SiteFiles files, List<Unit> units) {
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<InstalledSite> apply(
            SiteFiles files, String who, String why, long base, List<Unit> units, EditWaivers editWaivers) {
        if (files.files().isEmpty()) {
            return failedFuture(new MistakeException(List.of("devices.csv: missing", "points.csv: missing")));
        }
        site = files;
        this.editWaivers = editWaivers;
        return completedFuture(new InstalledSite(2, true, 1, 1, 0, List.of(who + ": " + why)));
    }

    @Override
    public CompletableFuture<List<SiteRevision>> versions() {
        return completedFuture(List.of(new SiteRevision(1, Instant.EPOCH, "admin", "", 0L)));
    }

    @Override
    public CompletableFuture<SiteFiles> source(long version) {
        return completedFuture(site);
    }

    @Override
    public CompletableFuture<Void> signOut(String person) {
        return revokeToken(person, person);
    }

    @Override
    public boolean hasRejoined() {
        return true;
    }

    @Override
    public CompletableFuture<Actions> actions(Recall recall) {
        return CompletableFuture.completedFuture(Actions.getDefaultInstance());
    }

    @Override
    public CompletableFuture<ClusterStatus> status() {
        ShardStatus led = ShardStatus.newBuilder()
                .setLeader(name())
                .setCommitted(42)
                .setCellsServed(3)
                .addAlarms(Alarm.newBuilder().setKind("overdue").setSubject("b1/fan"))
                .build();
        return completedFuture(new ClusterStatus(
                1,
                3,
                name(),
                List.of(new ClusterStatus.Node(name(), Place.UNSTATED, true, false, false, 2, 1, "", "0.2.0")),
                List.of(
                        new ClusterStatus.Building("b1", "", false, false, List.of(name()), led, ""),
                        new ClusterStatus.Building(
                                "b2", "", false, false, List.of(name()), reachesB2 ? led : null, "a majority")),
                formerBuildings(),
                new ClusterStatus.Margin(1, 0, List.of(), List.of(), List.of(new ClusterStatus.Site("", 0)))));
    }

    @Override
    public Duration clockAhead(String node) {
        return othersAhead;
    }

    @Override
    public List<String> formerBuildings() {
        return formerBuildings;
    }

    @Override
    public Optional<TokenGrant> token(String secret) {
        return Optional.ofNullable(tokens.get(secret));
    }

    @Override
    public People people() {
        Directory.Builder directory = Directory.newBuilder();
        tokens.forEach((secret, token) -> directory.addTokens(Tokens.stored(token, TokenGrant.hash(secret))));
        return new People(directory.build());
    }

    @Override
    public List<TokenGrant> tokens() {
        return List.copyOf(tokens.values());
    }

    @Override
    public CompletableFuture<Void> createToken(TokenGrant token, String secret, String by) {
        if (tokens.containsValue(token)) {
            return failedFuture(new MistakeException("a token has that name"));
        }
        tokens.put(secret, token);
        return losesAnswers ? failedFuture(new UnavailableException("no answer")) : CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> revokeToken(String name, String by) {
        tokens.values().removeIf(token -> token.name().equals(name));
        return CompletableFuture.allOf();
    }

    @Override
    public CompletableFuture<Void> addCoordinator(String node, String by) {
        return failedFuture(new UnavailableException("the catalog has no leader"));
    }

    @Override
    public CompletableFuture<Void> setReplicas(int replicas, String by) {
        return completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> removeCoordinator(String node, String by) {
        return failedFuture(new IllegalStateException("an inner detail"));
    }

    @Override
    public void allowFounding(String by) {}

    @Override
    public CompletableFuture<Boolean> vouchFor(String building, String by) {
        return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<Void> handOver() {
        return CompletableFuture.allOf();
    }

    @Override
    public List<DiskUsage> disks() {
        return List.of(new DiskUsage("coordinator-1", 3, 64));
    }

    @Override
    public List<SeenCertificate> certificates() {
        return List.of(new SeenCertificate("b1/gw", 1, SeenCertificate.State.UNSEEN, null));
    }

    @Override
    public CompletableFuture<Void> revokeCertificate(String node, OptionalInt renewalsIssued, String by) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public Coordinator actingFor(String secret) {
        return this;
    }

    @Override
    public Coordinator forAsLongAs(BooleanSupplier stillAwaited) {
        awaited = stillAwaited;
        return this;
    }

    @Override
    public Coordinator once(String key) {
        return this;
    }

    @Override
    public Coordinator because(Supplier<String> why) {
        reason = why;
        return this;
    }

    @Override
    public CompletableFuture<AuditPage> audit(AuditQuery query) {
        return CompletableFuture.completedFuture(AuditPage.getDefaultInstance());
    }

    @Override
    public boolean mayLackBuildings() {
        return cutOff;
    }

    @Override
    public CompletableFuture<Map<String, Long>> planVersions() {
        return completedFuture(Map.of());
    }

    @Override
    public int clusterVersion() {
        return Release.NEWEST_VERSION;
    }

    @Override
    public long siteVersion() {
        return 1;
    }

    @Override
    public boolean isOutOfReach(String building) {
        return outOfReach.contains(building);
    }

    @Override
    public List<String> peerUrls() {
        return List.of("https://peer.example:443", "", "https://odd; script-src *");
    }

    @Override
    public boolean isCutOff() {
        return cutOff;
    }

    @Override
    public CompletableFuture<List<Unit>> departedUnits() {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public Revocations revocations() {
        return revocations;
    }

    @Override
    public CompletableFuture<Void> restoreAudit(AuditPage records) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> restoreRevocations(Revocations revocations, String by) {
        return CompletableFuture.failedFuture(new MistakeException("the catalog's leader does not know this request"));
    }
}
