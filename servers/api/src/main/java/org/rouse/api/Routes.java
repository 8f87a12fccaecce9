package org.rouse.api;

import static org.rouse.coordinator.TokenGrant.Role.ADMIN;
import static org.rouse.coordinator.TokenGrant.Role.OPERATOR;
import static org.rouse.coordinator.TokenGrant.Role.VIEWER;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;

/** Every path of the API, and the role that it needs. */
final class Routes {
    private final Coordinator coordinator;
    private final ResponseRoom responses;
    private final Metrics metrics;
    private final Console console = new Console();
    private final RequestGate gate;
    private final HealthRoutes health;
    private final RequestRoom requests;
    private final Semaphore streams;

    private final byte[] description;

    Routes(Coordinator coordinator, ApiLimits limits) throws IOException {
        this.coordinator = coordinator;
        gate = new RequestGate(coordinator, limits.requestsPerSecond());
        responses = new ResponseRoom(limits.responseBytes(), System::nanoTime);
        metrics = new Metrics(responses);
        health = new HealthRoutes(coordinator, metrics);
        requests = new RequestRoom(limits.waitingRequests());
        streams = new Semaphore(limits.streams());
        try (InputStream text = Objects.requireNonNull(Routes.class.getResourceAsStream("openapi.yaml"))) {
            description = text.readAllBytes();
        }
    }

    void sweep() {
        responses.sweep();
    }

    Router router(Vertx vertx) {
        Transactions transactions = new Transactions(coordinator, metrics);
        BagRoutes bags = new BagRoutes(coordinator);
        Administration admin = new Administration(coordinator);
        Explanations explanations = new Explanations(coordinator);
        HistoryRoutes history = new HistoryRoutes(coordinator);
        Inspections inspections = new Inspections(coordinator);
        Mending mending = new Mending(coordinator);
        BackupFiles backups = new BackupFiles(coordinator);
        Router router = Router.router(vertx);

        router.post("/v1/transactions").handler(forRole(OPERATOR, TokenGrant::safety, transactions::submit));
        router.get("/v1/transactions").handler(forRole(VIEWER, (call, token) -> transactions.lookUp(call)));
        router.getWithRegex("/v1/bags/(?<bag>.+)").handler(forRole(VIEWER, (call, token) -> bags.read(call)));
        router.get("/v1/bags").handler(forRole(ADMIN, (call, token) -> bags.dump(call)));
        router.get("/v1/outcomes")
                .handler(forRole(
                        VIEWER, (call, token) -> OutcomeStream.open(coordinator, gate, streams, responses, call)));
        router.get("/v1/status").handler(forRole(VIEWER, (call, token) -> health.status(call)));
        router.get("/v1/history").handler(forRole(VIEWER, (call, token) -> history.page(call)));
        router.get("/v1/actions").handler(forRole(VIEWER, (call, token) -> history.actions(call)));
        router.get("/v1/why").handler(forRole(VIEWER, (call, token) -> explanations.why(call)));
        router.get("/v1/devices").handler(forRole(VIEWER, (call, token) -> inspections.devices(call)));
        router.get("/v1/rules").handler(forRole(VIEWER, (call, token) -> inspections.rules(call)));
        router.get("/v1/locks").handler(forRole(VIEWER, (call, token) -> inspections.locks(call)));
        router.get("/v1/holds").handler(forRole(VIEWER, (call, token) -> inspections.holds(call)));
        router.get("/v1/batteries").handler(forRole(VIEWER, (call, token) -> inspections.batteries(call)));
        router.get("/v1/cells").handler(forRole(VIEWER, (call, token) -> inspections.cells(call)));
        router.get("/v1/timelines").handler(forRole(VIEWER, (call, token) -> inspections.timelines(call)));
        router.get("/v1/timelines/:txn").handler(forRole(VIEWER, (call, token) -> inspections.timeline(call)));
        router.get("/v1/waits").handler(forRole(VIEWER, (call, token) -> inspections.waits(call)));
        router.post("/v1/rules/disable").handler(forRole(ADMIN, explanations::disable));
        router.post("/v1/alarms/acknowledge").handler(forRole(OPERATOR, explanations::acknowledge));
        router.put("/v1/site").handler(forRole(ADMIN, admin::apply));
        router.get("/v1/site/versions").handler(forRole(VIEWER, (call, token) -> admin.versions(call)));
        router.get("/v1/site/versions/:version").handler(forRole(ADMIN, (call, token) -> admin.source(call)));
        router.get("/v1/backup").handler(forRole(ADMIN, (call, token) -> backups.backUp(call)));
        router.put("/v1/backup").handler(forRole(ADMIN, backups::restore));
        router.post("/v1/pause").handler(forRole(ADMIN, mending::pause));
        router.post("/v1/compare").handler(forRole(ADMIN, (call, token) -> mending.compare(call)));
        router.post("/v1/resume").handler(forRole(ADMIN, mending::resume));
        router.get("/v1/unit").handler(forRole(VIEWER, (call, token) -> mending.unit(call)));
        router.put("/v1/unit").handler(forRole(ADMIN, mending::replace));
        router.get("/v1/certificates").handler(forRole(ADMIN, (call, token) -> admin.certificates(call)));
        router.deleteWithRegex("/v1/certificates/(?<name>.+)").handler(forRole(ADMIN, admin::revokeCertificate));
        router.get("/v1/tokens").handler(forRole(ADMIN, (call, token) -> admin.tokens(call)));
        router.post("/v1/tokens").handler(forRole(ADMIN, admin::createToken));
        router.delete("/v1/tokens/:name").handler(forRole(ADMIN, admin::revokeToken));
        router.put("/v1/coordinators/:name").handler(forRole(ADMIN, admin::addCoordinator));
        router.delete("/v1/coordinators/:name").handler(forRole(ADMIN, admin::removeCoordinator));
        router.put("/v1/replicas/:count").handler(forRole(ADMIN, admin::setReplicas));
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

    private void explain(Router router, Kind kind, String message) {
        router.errorHandler(kind.status, forAnyone(call -> call.reject(new Rejection(kind, message))));
    }

    private Handler<RoutingContext> forRole(TokenGrant.Role role, BiConsumer<Call, TokenGrant> endpoint) {
        return forRole(role, token -> false, endpoint);
    }

    private Handler<RoutingContext> forRole(
            TokenGrant.Role role, Predicate<TokenGrant> mayUseSpare, BiConsumer<Call, TokenGrant> endpoint) {
        return forAnyone(call -> {
            TokenGrant token = gate.admit(call.request(), role);
            call.occupy(requests.enter(mayUseSpare.test(token)));
            endpoint.accept(call, token);
        });
    }

    private Handler<RoutingContext> forAnyone(Consumer<Call> endpoint) {
        return routing -> {
            Call call = new Call(routing, metrics, responses);
            call.attempt(() -> endpoint.accept(call));
        };
    }
}
