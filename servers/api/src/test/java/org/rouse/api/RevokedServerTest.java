package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.proto.Revocations;
import org.rouse.network.Credentials;
import org.rouse.network.NodeCredentials;

/** Three servers over TLS. Each knows the client's token by the server's own name, which shows who was given it. */
class RevokedServerTest extends ApiFixture {
    private final List<FakeCoordinator> nodes = new ArrayList<>();
    private final List<URI> urls = new ArrayList<>();

    @BeforeEach
    void startThree() throws IOException {
        for (int number = 1; number <= 3; number++) {
            if (number > 1) {
                credentials = NodeCredentials.load(Credentials.open(folder()).issueCoordinator(number, List.of()));
            }
            FakeCoordinator node = new FakeCoordinator();
            node.tokens.put("secret", new TokenGrant("coordinator-" + number, TokenGrant.Role.VIEWER, false));
            nodes.add(node);
            urls.add(start(node, true, ApiLimits.DEFAULT).url());
        }
        assertThat(whoGetsTheToken()).isEqualTo("coordinator-1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevokedServerGetsNoTokenThoughOnlyOneOtherKnows(boolean byDate) {
        nodes.get(2).revocations = ending(1, byDate);

        assertThat(whoGetsTheToken()).isEqualTo("coordinator-2");
    }

    @Test
    void itsRenewalDoes() throws IOException {
        nodes.get(2).revocations = ending(1, false);
        credentials = NodeCredentials.load(Credentials.open(folder()).issueCoordinator(1, List.of(), true));
        urls.set(0, start(nodes.get(0), true, ApiLimits.DEFAULT).url());

        assertThat(whoGetsTheToken()).isEqualTo("coordinator-1");
    }

    @Test
    void aRevokedServerCannotTurnClientsAwayFromAnHonestOne() {
        nodes.get(1).revocations = ending(1, false);
        nodes.get(2).revocations = ending(2, false);

        assertThat(whoGetsTheToken()).isEqualTo("coordinator-1");
    }

    private static Revocations ending(int number, boolean byDate) {
        Revocations.Builder ended = Revocations.newBuilder();
        ended.addCertificatesBuilder()
                .setNode("coordinator-" + number)
                .setRevoked(!byDate)
                .setIssuedAfterS(byDate ? Instant.now().getEpochSecond() : 0);
        return ended.build();
    }

    private String whoGetsTheToken() {
        return new RouseClient(urls, "secret", Credentials.authorityCertificate(Credentials.clientFolder(folder())))
                .me()
                .name();
    }

    private Path folder() {
        return scratch.resolve("cluster");
    }
}
