package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Vertx;
import io.vertx.ext.web.Route;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.ScopedRole;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardStatus;

/** How a token's scope applies to each route. checks/demo/test_people.py checks the answers of a real cluster. */
class RouteScopesTest extends ApiFixture {
    /**
     * Every route: {@code open} needs no token, {@code own} tells only of the token, {@code whole} is refused to a scope, and {@code
     * filtered} is followed by what makes a request for the building b2, if anything does.
     */
    private static final String ROUTES = """
            GET /(?:console)? open
            GET /console/(?<file>.*) open
            GET /openapi.yaml open
            GET /health/live open
            GET /health/ready open
            GET /v1/sign-in open
            POST /v1/sign-in/start open
            POST /v1/sign-in/finish open
            POST /v1/sign-out own
            GET /v1/me own
            POST /v1/transactions filtered {"key": "k", "lines": "put b1/log (1); rd b2/log (_)"}
            POST /v1/settings filtered {"key": "k", "name": "b2/cooling", "value": 1, "why": "w"}
            POST /v1/alarms/acknowledge filtered {"building": "b2", "id": "1"}
            POST /v1/alarms/shelve filtered {"building": "b2", "id": "1", "for_ms": 1}
            POST /v1/alarms/unshelve filtered {"building": "b2", "id": "1"}
            POST /v1/devices/hand-back filtered {"device": "b2/fan"}
            POST /v1/devices/out-of-service filtered {"device": "b2/fan", "for_ms": 1000, "why": "a look"}
            GET /v1/transactions filtered ?key=k&building=b2
            GET /v1/bags/(?<bag>.+) filtered /log
            GET /v1/outcomes filtered ?building=b2
            GET /v1/status filtered
            GET /v1/history filtered ?building=b2
            GET /v1/actions filtered ?building=b2
            GET /v1/audit filtered ?building=b2
            GET /v1/trends filtered ?name=b2/fan&since=2020-01-01T00:00:00Z
            GET /metrics/points filtered ?building=b2
            GET /v1/why filtered ?name=b2/fan
            GET /v1/devices filtered ?building=b2
            GET /v1/rules filtered ?building=b2
            GET /v1/settings filtered ?building=b2
            GET /v1/locks filtered ?building=b2
            GET /v1/holds filtered ?building=b2
            GET /v1/latches filtered ?building=b2
            GET /v1/batteries filtered ?building=b2
            GET /v1/links filtered ?building=b2
            GET /v1/slow filtered ?building=b2
            GET /v1/zones filtered ?under=b2
            GET /v1/points filtered ?under=b2/lab
            GET /v1/cells filtered ?building=b2
            GET /v1/timelines filtered ?building=b2
            GET /v1/timelines/:txn filtered
            GET /v1/waits filtered ?building=b2
            GET /metrics whole
            GET /v1/bags whole
            POST /v1/rules/disable whole
            PUT /v1/site whole
            GET /v1/site/versions whole
            GET /v1/site/versions/:version whole
            GET /v1/site/versions/:version/plans whole
            GET /v1/site/versions/:version/points filtered
            GET /v1/backup whole
            PUT /v1/backup whole
            POST /v1/pause whole
            POST /v1/compare whole
            POST /v1/resume whole
            GET /v1/unit whole
            PUT /v1/unit whole
            GET /v1/certificates whole
            DELETE /v1/certificates/(?<name>.+) whole
            GET /v1/tokens whole
            POST /v1/tokens whole
            DELETE /v1/tokens/:name whole
            PUT /v1/coordinators/:name whole
            DELETE /v1/coordinators/:name whole
            PUT /v1/vouched/:name whole
            PUT /v1/founding whole
            PUT /v1/replicas/:count whole
            """;

    @BeforeEach
    void addScopedToken() {
        cluster.tokens.put(
                "ward-secret", new TokenGrant("ward", List.of(ScopedRole.parse("operator@b1")), null, false));
    }

    static Stream<String> routes() {
        return ROUTES.lines();
    }

    static Stream<String> refusals() {
        return routes().filter(line -> line.matches(".* (whole|filtered .+)"));
    }

    @Test
    void anOutcomeNamesNoZoneOutsideItsReadersScope() {
        TokenGrant reader = new TokenGrant("nurse", List.of(ScopedRole.parse("viewer@b1/ward")), null, false);
        Decision.Builder firing = Decision.newBuilder().setRule("smoke:b1/secret-ward");
        firing.addOpsBuilder().setBag("b1/ward/fan");

        assertThat(new ScopeFilter(reader, cluster).trimmed(firing.build()).toString())
                .doesNotContain("secret");
    }

    @Test
    void everyRouteSaysHowAScopeAppliesToIt() throws IOException {
        Vertx vertx = Vertx.vertx();
        try {
            List<Route> served = new Routes(cluster, ApiLimits.DEFAULT, scratch)
                    .router(vertx, new ConnectionLimit(1))
                    .getRoutes();

            assertThat(served.stream()
                            .filter(route -> route.methods() != null)
                            .flatMap(route -> route.methods().stream().map(method -> method + " " + route.getName())))
                    .containsExactlyInAnyOrderElementsOf(
                            routes().map(line -> line.replaceFirst(" (open|own|whole|filtered).*", ""))
                                    .toList());
        } finally {
            vertx.close();
        }
    }

    @ParameterizedTest
    @MethodSource("refusals")
    void aRequestBeyondTheScopeIsRefusedAndReachesNoLeader(String line) throws Exception {
        String[] words = line.split(" ", 4);
        String rest = words.length == 4 ? words[3] : "";
        String path = words[1].replaceAll(":\\w+|\\(.*\\)", "b2");

        HttpResponse<String> answer = (rest.startsWith("{")
                        ? send("ward", words[0], path, rest)
                        : send("ward", words[0], path + rest, ""))
                .get();

        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(403);
        assertThat(cluster.asked).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put b10/log (1)",
                "put b1*/fan (1, 1)",
                "put */fan (1, 1)",
                "rd health (\"b2/fan\", ?s)",
                "none b2/log (1)"
            })
    void aLineThatOnlyLooksAsIfInTheScopeIsRefused(String line) throws Exception {
        assertThat(send("ward", "POST", "/v1/transactions?key=k", "put b1/log (1)\n" + line)
                        .get()
                        .statusCode())
                .isEqualTo(403);
    }

    @Test
    void theStatusHasOnlyTheBuildingsOfTheScope() throws Exception {
        assertThat(send("ward", "GET", "/v1/status", "").get().body())
                .contains("b1/fan")
                .doesNotContain("b2");
    }

    @Test
    void aRoleOnOneZoneSeesTheAlarmsThatStandForItsWholeBuildingOrACell() {
        TokenGrant ward = new TokenGrant("ward", List.of(ScopedRole.parse("operator@b1/ward")), null, false);
        ShardStatus.Builder status = ShardStatus.newBuilder();
        for (String alarm : List.of("paused b1", "halted b1", "unserved b1/gw", "silent b1/lab/fan", "raised b1")) {
            status.addAlarmsBuilder().setKind(alarm.split(" ", -1)[0]).setSubject(alarm.split(" ", -1)[1]);
        }

        assertThat(new ScopeFilter(ward, cluster).status("b1", status.build()).getAlarmsList())
                .extracting(alarm -> alarm.getKind() + " " + alarm.getSubject())
                .containsExactly("paused b1", "halted b1", "unserved (out of scope)");
        assertThat(new ScopeFilter(ward, cluster).status("b2", status.build()).getAlarmsList())
                .isEmpty();
    }

    @Test
    void anAlarmThatNamesTwoZonesIsShownToEach() {
        TokenGrant ward = new TokenGrant("ward", List.of(ScopedRole.parse("operator@b1/ward")), null, false);
        ShardStatus.Builder status = ShardStatus.newBuilder();
        status.addAlarmsBuilder().setKind("raised").setSubject("corridor").setText("smoke between b1/ward and b1/lab");
        status.addAlarmsBuilder().setKind("raised").setSubject("corridor").setText("smoke between b1/lab and b1/store");

        assertThat(new ScopeFilter(ward, cluster).status("b1", status.build()).getAlarmsList())
                .extracting(Alarm::getText)
                .containsExactly("smoke between b1/ward and (out of scope)");
    }

    @Test
    void anAnswerByKeyLosesItsLinesOutsideTheScope() throws Exception {
        var answer = send("ward", "GET", "/v1/transactions?key=k", "");
        ShardReply.Builder reply = ShardReply.newBuilder();
        reply.getAnswerBuilder()
                .getDecisionBuilder()
                .setOutcome(Outcome.COMMITTED)
                .addOps(Op.newBuilder().setBag("b1/log"))
                .addOps(Op.newBuilder().setBag("b2/log"));
        cluster.asked.take().answer(reply);

        assertThat(answer.get().body()).contains("b1/log", "out of scope").doesNotContain("b2");
    }

    @Test
    void anExpiredTokenIsRefused() throws Exception {
        cluster.tokens.put(
                "old-secret", new TokenGrant("old", TokenGrant.FIRST.roles(), Instant.ofEpochSecond(1), false));

        assertThat(send("old", "GET", "/v1/me", "").get().body()).contains("unauthenticated", "expired at 1970");
    }

    @ParameterizedTest
    @CsvSource({
        "role,operator@,has an empty part",
        "role,operator@b*,holds '*'",
        "role,operator@b3,has no building 'b3'",
        "role,admin@b1,admin can have no zone",
        "expires,2001-01-01T00:00:00Z,must be within",
        "expires,soon,is a time such as"
    })
    void aTokenWithAWrongLimitIsNotMade(String field, String value, String why) throws Exception {
        String body = "{\"name\": \"new\", \"%s\": \"%s\"}".formatted(field, value);

        assertThat(send("admin", "POST", "/v1/tokens", body).get().body()).contains("invalid", why);
        assertThat(cluster.tokens).hasSize(4);
    }

    @Test
    void theReasonForAnOrderOutOfServiceNamesNoZoneOutsideItsReadersScope() throws Exception {
        cluster.tokens.put(
                "nurse-secret", new TokenGrant("nurse", List.of(ScopedRole.parse("viewer@b1/ward")), null, false));
        CompletableFuture<HttpResponse<String>> answer = send("nurse", "GET", "/v1/devices?building=b1", "");
        Inspection.Builder rows = Inspection.newBuilder();
        rows.addDevicesBuilder().setName("b1/ward/fan").setOutOfService("its motor is lent to b1/secret-ward/fan");
        cluster.asked.take().answer(ShardReply.newBuilder().setInspection(rows));

        assertThat(answer.get().body()).contains("its motor is lent").doesNotContain("secret-ward");
    }

    @Test
    void aProofNeedsOnlyTheRightToSeeItsSensor() throws Exception {
        cluster.tokens.put(
                "lab-secret",
                new TokenGrant(
                        "lab",
                        List.of(ScopedRole.parse("operator@b1/lab"), ScopedRole.parse("viewer@b1/duct")),
                        null,
                        false));
        CompletableFuture<HttpResponse<String>> answer = send("lab", "POST", "/v1/transactions?key=k", """
                put b1/lab/fan ("speed", 80)
                then when rd b1/duct/air ("proven", true) within 30s
                put b1/lab/damper ("position", 100)
                """);
        while (!answer.isDone()) {
            Optional.ofNullable(cluster.asked.poll(10, TimeUnit.MILLISECONDS))
                    .ifPresent(asked -> asked.decide(Outcome.COMMITTED));
        }

        assertThat(answer.get().body()).contains("\"committed\"");
    }
}
