package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BackupPiece;

class PeopleTest {
    private static final String FIRST = "1111111111111111";
    private static final String SECOND = "2222222222222222";

    private final TestOperator site = new TestOperator(1, 1, 1);
    private final TestCluster cluster = site.cluster;
    private int sessions;

    @Test
    void aNameStaysItsPersonsAfterASignOutARestartAndARestore() {
        signIn(FIRST, "ann");
        cluster.await(cluster.node(1).actingFor("session 1").signOut("ann"));
        site.restart(1);
        site.waitS(10);
        List<BackupPiece> backup = site.backUp(1);
        cluster.startAgainFrom("new credentials");
        site.restore(1, backup);

        assertThat(cluster.node(1).people().behind("client:ann", 0)).hasValue("ann");
        assertThatThrownBy(() -> create(new TokenGrant("ann", TokenGrant.Role.OPERATOR, false)))
                .hasMessageContaining("the person ann has that name");
        assertThat(signIn(SECOND, "ann")).isEqualTo("ann-22222222");
        assertThat(signIn(FIRST, "bob")).isEqualTo("ann");
    }

    @Test
    void twoSignInsThatCrossShareNoName() {
        signIn(FIRST, "ann");

        assertThatThrownBy(() -> create(session(SECOND, "ann"))).hasMessageContaining("sign in again");
        assertThatThrownBy(() -> create(session(FIRST, "bob"))).hasMessageContaining("sign in again");
    }

    @Test
    void aSessionFromBeforeTheUpgradeSharesItsNameWithTheNextSignIn() {
        create(session("", "ann"));

        assertThat(signIn(FIRST, "ann")).isEqualTo("ann");
        assertThat(cluster.node(1).token("session 1")).isPresent();
    }

    private String signIn(String identity, String label) {
        String name = cluster.node(1).people().nameOf(identity, label);
        create(session(identity, name));
        return name;
    }

    private TokenGrant session(String identity, String name) {
        Instant expires = Instant.ofEpochMilli(cluster.clock.wallUs() / 1000).plusSeconds(3600);
        return new TokenGrant(name, List.of(ScopedRole.parse("operator")), expires, true, identity);
    }

    private void create(TokenGrant token) {
        cluster.await(cluster.node(1).createToken(token, "session " + ++sessions, token.name()));
    }
}
