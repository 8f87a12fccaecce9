package org.rouse.api;

import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.coordinator.Coordinator;

/** Lets a console that one coordinator served go on at another. No other origin may read an answer, and no cookie crosses. */
final class PeerOrigins {
    /** What a content security policy can name, which leaves out IPv6 addresses. */
    private static final Pattern ORIGIN = Pattern.compile("https?://[A-Za-z0-9.-]+(:\\d+)?");
    /** A reverse proxy takes about 4 KiB of headers. */
    private static final int MOST_IN_A_POLICY = 32;

    private final Coordinator coordinator;

    PeerOrigins(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Each has a space before it. */
    String forPolicy() {
        return origins().sorted().limit(MOST_IN_A_POLICY).map(" "::concat).collect(Collectors.joining());
    }

    void admit(RoutingContext routing) {
        String origin = routing.request().getHeader(HttpHeaders.ORIGIN);
        if (origin != null && origins().anyMatch(origin::equalsIgnoreCase)) {
            routing.response().putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_ORIGIN, origin);
            if (routing.request().method().equals(HttpMethod.OPTIONS)) {
                routing.response()
                        .putHeader(
                                HttpHeaders.ACCESS_CONTROL_ALLOW_HEADERS,
                                "authorization, rouse-age-ms, rouse-by-hand, rouse-order")
                        .putHeader(HttpHeaders.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE")
                        .putHeader(HttpHeaders.ACCESS_CONTROL_MAX_AGE, "600")
                        .setStatusCode(204)
                        .end();
                return;
            }
        }
        routing.next();
    }

    /** A browser leaves a scheme's usual port out. */
    private Stream<String> origins() {
        return coordinator.peerUrls().stream()
                .filter(ORIGIN.asMatchPredicate())
                .map(url -> url.replaceFirst(url.startsWith("https:") ? ":443$" : ":80$", ""));
    }
}
