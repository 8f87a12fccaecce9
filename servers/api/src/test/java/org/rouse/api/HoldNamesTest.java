package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.coordinator.ScopedRole;
import org.rouse.coordinator.TokenGrant;

class HoldNamesTest extends ApiFixture {
    @ParameterizedTest
    @CsvSource({
        "operator, client:ann, false",
        "operator, client:ann:night, false",
        "admin, client:doors, false",
        "bacnet, client:ann, false",
        "ann, client:ann:h.org, false",
        "ann, client:janitor, false",
        "ann, client:ann:night, true",
        "ann@h.org, client:ann:h.org, true",
        "operator, client:doors, true",
        "operator, client:janitor, true",
        "operator, client:bacnet:10.0.0.1:8, true",
        "bacnet, client, true",
        "bacnet, client:expired, true"
    })
    void nobodyHoldsUnderAnothersName(String sender, String owner, boolean isPassedOn) throws Exception {
        grant("ann", true, 600);
        grant("ann@h.org", true, 600);
        grant("bacnet", false, 600);
        grant("expired", false, -1);

        CompletableFuture<HttpResponse<String>> answer =
                send(sender, "POST", "/v1/transactions?key=k", "hold b1/fan (\"speed\", 0) as " + owner);

        boolean reachedALeader = false;
        while (!reachedALeader && !answer.isDone()) {
            reachedALeader = cluster.asked.poll(10, TimeUnit.MILLISECONDS) != null;
        }
        assertThat(reachedALeader ? 0 : answer.get().statusCode()).isEqualTo(isPassedOn ? 0 : 403);
    }

    private void grant(String name, boolean person, int seconds) {
        cluster.tokens.put(
                name + "-secret",
                new TokenGrant(
                        name,
                        List.of(ScopedRole.parse("operator@b1")),
                        Instant.now().plusSeconds(seconds),
                        person));
    }
}
