package org.rouse.api;

import static org.rouse.coordinator.TokenGrant.Role.ADMIN;
import static org.rouse.coordinator.TokenGrant.Role.OPERATOR;
import static org.rouse.coordinator.TokenGrant.Role.VIEWER;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.UnavailableException;

/** Every path of the API, the role that it needs, and whether a token with a scope may use it. */
final class Routes {
    private final Coordinator coordinator;
    private final ResponseRoom responses;
    private final Metrics metrics;
    private final Console console;
    private final PeerOrigins peers;
    private final PointUnits units;
    private final LateRequests late = new LateRequests();
    private final RequestGate gate;
    private final HealthRoutes health;
    private final SignInRoutes signIn;
    private final RequestRoom requests;
    private final Semaphore streams;
    private final int siteBytes;

    private final byte[] description;

    Routes(Coordinator coordinator, ApiLimits limits, Path signInFile) throws IOException {
        this.coordinator = coordinator;
        peers = new PeerOrigins(coordinator);
        console = new Console(peers);
        units = new PointUnits(coordinator);
        gate = new RequestGate(coordinator, limits.requestsPerSecond());
        responses = new ResponseRoom(limits.responseBytes(), System::nanoTime);
        metrics = new Metrics(responses);
        health = new HealthRoutes(coordinator, metrics);
        signIn = new SignInRoutes(coordinator, signInFile);
        requests = new RequestRoom(limits.waitingRequests());
        streams = new Semaphore(limits.streams());
        siteBytes = limits.siteBytes();
        try (InputStream text = Objects.requireNonNull(Routes.class.getResourceAsStream("openapi.yaml"))) {
            description = text.readAllBytes();
        }
    }

    void sweep() {
        responses.sweep();
        late.look();
    }

    Router router(Vertx vertx, ConnectionLimit connections) {
        Function<Call, TransactionRoutes> transactions = call -> new TransactionRoutes(gate.clusterFor(call), metrics);
        Function<Call, BagRoutes> bags = call -> new BagRoutes(gate.clusterFor(call));
        Function<Call, AdminRoutes> admin = call -> new AdminRoutes(gate.clusterFor(call));
        Function<Call, ExplanationRoutes> explanations = call -> new ExplanationRoutes(gate.clusterFor(call));
        Function<Call, HistoryRoutes> history = call -> new HistoryRoutes(gate.clusterFor(call));
        Function<Call, InspectionRoutes> inspections = call -> new InspectionRoutes(gate.clusterFor(call));
        Function<Call, RecoveryRoutes> mending = call -> new RecoveryRoutes(gate.clusterFor(call));
        Function<Call, BackupFiles> backups = call -> new BackupFiles(gate.clusterFor(call));
        Router router = Router.router(vertx);
        router.route().handler(routing -> connections.admit(routing, this::mayBeSafety));
        router.route().handler(peers::admit);

        router.post("/v1/transactions")
                .handler(admitting(
                        OPERATOR,
                        TokenGrant::safety,
                        (call, token) -> late.admitTransaction(
                                call, () -> transactions.apply(call).submit(call, token))));
        router.get("/v1/transactions")
                .handler(inScope(
                        VIEWER, (call, token) -> transactions.apply(call).lookUp(call)));
        router.getWithRegex("/v1/bags/(?<bag>.+)")
                .handler(inScope(VIEWER, (call, token) -> bags.apply(call).read(call)));
        router.get("/v1/bags")
                .handler(forRole(ADMIN, (call, token) -> bags.apply(call).dump(call)));
        router.get("/v1/outcomes").handler(forAnyone(this::stream));
        router.get("/v1/status").handler(inScope(VIEWER, (call, token) -> health.status(call)));
        router.get("/v1/history")
                .handler(inScope(VIEWER, (call, token) -> history.apply(call).page(call)));
        router.get("/v1/actions")
                .handler(inScope(VIEWER, (call, token) -> history.apply(call).actions(call)));
        router.get("/v1/audit")
                .handler(inScope(VIEWER, (call, token) -> new AuditRoutes(gate.clusterFor(call)).page(call)));
        router.get("/v1/trends")
                .handler(inScope(VIEWER, (call, token) -> new TrendRoutes(gate.clusterFor(call)).page(call)));
        router.get("/metrics/points")
                .handler(inScope(VIEWER, (call, token) -> new TrendRoutes(gate.clusterFor(call)).metrics(call)));
        router.get("/v1/why")
                .handler(inScope(
                        VIEWER, (call, token) -> explanations.apply(call).why(call)));
        router.get("/v1/devices")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).devices(call)));
        router.get("/v1/rules")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).rules(call)));
        router.get("/v1/settings")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).settings(call)));
        router.post("/v1/settings")
                .handler(inScope(
                        OPERATOR, (call, token) -> transactions.apply(call).changeSetting(call, token)));
        router.get("/v1/locks")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).locks(call)));
        router.get("/v1/holds")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).holds(call)));
        router.get("/v1/latches")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).latches(call)));
        router.get("/v1/batteries")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).batteries(call)));
        router.get("/v1/links")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).links(call)));
        router.get("/v1/slow")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).slow(call)));
        router.get("/v1/zones")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).zones(call)));
        router.get("/v1/points")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).points(call, units)));
        router.get("/v1/cells")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).cells(call)));
        router.get("/v1/timelines")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).timelines(call)));
        router.get("/v1/timelines/:txn")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).timeline(call)));
        router.get("/v1/waits")
                .handler(
                        inScope(VIEWER, (call, token) -> inspections.apply(call).waits(call)));
        router.post("/v1/rules/disable")
                .handler(
                        forRole(ADMIN, (call, token) -> explanations.apply(call).disable(call, token)));
        router.post("/v1/alarms/acknowledge")
                .handler(inScope(
                        OPERATOR, (call, token) -> explanations.apply(call).acknowledge(call, token)));
        router.post("/v1/alarms/shelve")
                .handler(inScope(
                        OPERATOR, (call, token) -> explanations.apply(call).shelve(call, token)));
        router.post("/v1/alarms/unshelve")
                .handler(inScope(
                        OPERATOR, (call, token) -> explanations.apply(call).unshelve(call, token)));
        router.post("/v1/devices/hand-back")
                .handler(inScope(
                        OPERATOR, (call, token) -> explanations.apply(call).handBack(call, token)));
        router.post("/v1/devices/out-of-service")
                .handler(inScope(
                        OPERATOR, (call, token) -> explanations.apply(call).outOfService(call, token)));
        router.put("/v1/site")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).apply(call, token, siteBytes)));
        router.get("/v1/site/versions")
                .handler(forRole(VIEWER, (call, token) -> admin.apply(call).versions(call)));
        router.get("/v1/site/versions/:version")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).source(call)));
        router.get("/v1/site/versions/:version/plans")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).plans(call)));
        router.get("/v1/site/versions/:version/points")
                .handler(inScope(VIEWER, (call, token) -> admin.apply(call).pointsTable(call)));
        router.get("/v1/backup")
                .handler(forRole(ADMIN, (call, token) -> backups.apply(call).backUp(call)));
        router.put("/v1/backup")
                .handler(forRole(ADMIN, (call, token) -> backups.apply(call).restore(call, token)));
        router.post("/v1/pause")
                .handler(forRole(ADMIN, (call, token) -> mending.apply(call).pause(call, token)));
        router.post("/v1/compare")
                .handler(forRole(ADMIN, (call, token) -> mending.apply(call).compare(call)));
        router.post("/v1/resume")
                .handler(forRole(ADMIN, (call, token) -> mending.apply(call).resume(call, token)));
        router.get("/v1/unit")
                .handler(forRole(VIEWER, (call, token) -> mending.apply(call).unit(call)));
        router.put("/v1/unit")
                .handler(forRole(ADMIN, (call, token) -> mending.apply(call).replace(call, token)));
        router.get("/v1/certificates")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).certificates(call)));
        router.deleteWithRegex("/v1/certificates/(?<name>.+)")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).revokeCertificate(call, token)));
        router.get("/v1/me")
                .handler(inScope(VIEWER, (call, token) -> call.reply(200, json -> Views.token(json, token))));
        router.get("/v1/sign-in").handler(forAnyone(signIn::describe));
        router.post("/v1/sign-in/start").handler(forAnyone(signIn::start));
        router.post("/v1/sign-in/finish").handler(forAnyone(signIn::finish));
        router.post("/v1/sign-out")
                .handler(inScope(VIEWER, (call, token) -> SignInRoutes.signOut(gate.clusterFor(call), call)));
        router.get("/v1/tokens")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).tokens(call)));
        router.post("/v1/tokens")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).createToken(call, token)));
        router.delete("/v1/tokens/:name")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).revokeToken(call, token)));
        router.put("/v1/coordinators/:name")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).addCoordinator(call, token)));
        router.delete("/v1/coordinators/:name")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).removeCoordinator(call, token)));
        router.put("/v1/vouched/:name")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).vouch(call, token)));
        router.put("/v1/founding")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).allowFounding(call, token)));
        router.put("/v1/replicas/:count")
                .handler(forRole(ADMIN, (call, token) -> admin.apply(call).setReplicas(call, token)));
        router.get("/metrics").handler(forRole(VIEWER, (call, token) -> health.metrics(call)));
        router.get("/health/live").handler(forAnyone(health::live));
        router.get("/health/ready").handler(forAnyone(health::ready));
        router.get("/openapi.yaml")
                .handler(forAnyone(call -> call.reply(200, "application/yaml", Body.of(description))));
        router.getWithRegex("/console/(?<file>.*)").handler(forAnyone(console::serve));
        router.getWithRegex("/(?:console)?").handler(forAnyone(console::redirect));

        explain(router, Kind.INVALID, "the request's path or headers are malformed");
        explain(router, Kind.NOT_FOUND, "there is no such path; /openapi.yaml lists them");
        explain(router, Kind.WRONG_METHOD, "this path takes another method; see /openapi.yaml");
        return router;
    }

    private boolean mayBeSafety(HttpServerRequest request) {
        try {
            return request.method().equals(HttpMethod.POST)
                    && "/v1/transactions".equals(request.path())
                    && gate.identify(request).safety();
        } catch (Rejection | UnavailableException unknown) {
            return false;
        }
    }

    private void stream(Call call) {
        try {
            admit(call, VIEWER, token -> false);
            OutcomeStream.open(RequestGate.scoped(coordinator, call), gate, streams, responses, call);
        } catch (RuntimeException failure) {
            OutcomeStream.turnAway(call, failure);
        }
    }

    private void explain(Router router, Kind kind, String message) {
        router.errorHandler(kind.status, forAnyone(call -> call.reject(new Rejection(kind, message))));
    }

    /** A route for those who have the role on the whole tree. */
    private Handler<RoutingContext> forRole(TokenGrant.Role role, BiConsumer<Call, TokenGrant> endpoint) {
        return inScope(role, (call, token) -> {
            if (!token.scope(role).isEverywhere()) {
                throw Rejection.outOfScope(token, "do what concerns the whole cluster");
            }
            endpoint.accept(call, token);
        });
    }

    /** A route for those who have the role anywhere. It reaches the cluster through {@link RequestGate#clusterFor}, which applies the scope. */
    private Handler<RoutingContext> inScope(TokenGrant.Role role, BiConsumer<Call, TokenGrant> endpoint) {
        return admitting(role, token -> false, (call, token) -> {
            if (call.request().method().equals(HttpMethod.GET)) {
                endpoint.accept(call, token);
            } else {
                late.admitOrder(call, () -> endpoint.accept(call, token));
            }
        });
    }

    private Handler<RoutingContext> admitting(
            TokenGrant.Role role, Predicate<TokenGrant> mayUseSpare, BiConsumer<Call, TokenGrant> endpoint) {
        return forAnyone(call -> endpoint.accept(call, admit(call, role, mayUseSpare)));
    }

    private TokenGrant admit(Call call, TokenGrant.Role role, Predicate<TokenGrant> mayUseSpare) {
        TokenGrant token = gate.admit(call.request(), role);
        call.admittedWith(token);
        call.noteReasonInHeader();
        call.occupy(requests.enter(mayUseSpare.test(token)));
        return token;
    }

    private Handler<RoutingContext> forAnyone(Consumer<Call> endpoint) {
        return routing -> {
            Call call = new Call(routing, metrics, responses);
            call.attempt(() -> endpoint.accept(call));
        };
    }
}
