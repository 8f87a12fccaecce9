package org.rouse.api;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.Protos;

/** Decides from a request's headers alone whether it may go on, so a stranger's body is never kept. */
final class RequestGate {
    private static final String BEARER = "Bearer ";
    private static final String ORDER_KEY = "Rouse-Order";
    private static final long SECOND_NS = 1_000_000_000;

    private final Coordinator coordinator;
    private final int requestsPerSecond;
    private final long originNs = System.nanoTime();

    /** For each token, the time up to which its requests have used its allowance. */
    private final Map<String, AtomicLong> spentUntilNs = new ConcurrentHashMap<>();

    RequestGate(Coordinator coordinator, int requestsPerSecond) {
        this.coordinator = coordinator;
        this.requestsPerSecond = requestsPerSecond;
    }

    TokenGrant admit(HttpServerRequest request, TokenGrant.Role needed) {
        TokenGrant token = identify(request);
        if (token.role().compareTo(needed) < 0) {
            throw new Rejection(
                    Kind.FORBIDDEN,
                    "this needs the role " + Protos.word(needed) + ", and the token " + token.name() + " has "
                            + Protos.word(token.role()));
        }
        charge(token);
        return token;
    }

    /** The cluster for a request that has been admitted, as far as its token reaches. Whatever acts on it checks the token again. */
    Coordinator clusterFor(Call call) {
        TokenGrant token = call.token();
        BooleanSupplier awaited = call.awaited();
        // A body may arrive long after the headers that were admitted.
        Coordinator cluster = coordinator
                .actingFor(secret(call.request()))
                .forAsLongAs(token.expires() == null ? awaited : () -> !hasExpired(token) && awaited.getAsBoolean())
                .because(call::why);
        String key = call.request().getHeader(ORDER_KEY);
        return scoped(
                key == null || key.isEmpty()
                        ? cluster
                        : cluster.once(
                                String.join("\n", token.name(), call.request().path(), key)),
                call);
    }

    static Coordinator scoped(Coordinator cluster, Call call) {
        return call.token().isScoped() ? new ScopedCluster(cluster, call.token(), call) : cluster;
    }

    TokenGrant identify(HttpServerRequest request) {
        TokenGrant token = coordinator
                .token(secret(request))
                .orElseThrow(() -> new Rejection(
                        Kind.UNAUTHENTICATED,
                        "this token is unknown or has been revoked; sign in again, or ask an admin for one"));
        if (hasExpired(token)) {
            throw new Rejection(
                    Kind.UNAUTHENTICATED,
                    token.person()
                            ? "this session expired at " + token.expires() + "; sign in again"
                            : "this token expired at " + token.expires() + "; ask an admin for another");
        }
        return token;
    }

    static boolean hasExpired(TokenGrant token) {
        Instant expires = token.expires();
        return expires != null && !Instant.now().isBefore(expires);
    }

    private static String secret(HttpServerRequest request) {
        String header = request.getHeader(HttpHeaders.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new Rejection(Kind.UNAUTHENTICATED, "send a token, as the header 'Authorization: Bearer TOKEN'");
        }
        return header.substring(BEARER.length()).strip();
    }

    private void charge(TokenGrant token) {
        AtomicLong spent = spentUntilNs.computeIfAbsent(token.name(), first -> new AtomicLong());
        long nowNs = System.nanoTime() - originNs;
        long costNs = SECOND_NS / requestsPerSecond;
        long beforeNs;
        long afterNs;
        do {
            beforeNs = spent.get();
            afterNs = Math.max(beforeNs, nowNs) + costNs;
            if (afterNs > nowNs + SECOND_NS) {
                throw new Rejection(
                        Kind.TOO_FAST, "a token may make " + requestsPerSecond + " requests a second; ask again soon");
            }
        } while (!spent.compareAndSet(beforeNs, afterNs));
    }
}
