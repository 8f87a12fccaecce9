package org.rouse.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.StoredToken;

class TokenChangesTest {
    private static final long HOUR_US = 3_600_000_000L;

    private Directory directory = Directory.newBuilder()
            .addTokens(Tokens.stored(TokenGrant.FIRST, TokenGrant.hash("first")))
            .build();

    @Test
    void aLimitedTokenHasNoRoleThatAnEarlierReleaseCanRead() {
        assertThatThrownBy(() -> TokenGrant.Role.valueOf(session("ann", 1).getRole()))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void anAdminWhoWillExpireCannotStandInForTheLastAdminToken() {
        directory = TokenChanges.with(directory, session("ann", 1), 0);

        assertThatThrownBy(() -> TokenChanges.without(directory, "admin")).hasMessageContaining("the last admin token");
    }

    @Test
    void aPersonKeepsOnlyTheNewestSessionsAndThoseOnlyUntilTheyExpire() {
        for (int number = 0; number <= TokenChanges.MOST_SESSIONS_OF_A_PERSON; number++) {
            directory = TokenChanges.with(directory, session("ann", number), HOUR_US - 1);
        }
        assertThat(directory.getTokensList())
                .hasSize(1 + TokenChanges.MOST_SESSIONS_OF_A_PERSON)
                .doesNotContain(session("ann", 0));

        assertThat(TokenChanges.with(directory, session("bob", 0), HOUR_US).getTokensList())
                .extracting(StoredToken::getName)
                .containsExactly("admin", "bob");
    }

    @Test
    void sessionsLeaveRoomForTokens() {
        for (int number = 0; number < TokenChanges.MOST; number++) {
            directory = TokenChanges.with(directory, session("p" + number, 0), 0);
        }
        StoredToken token =
                Tokens.stored(new TokenGrant("wall", TokenGrant.Role.VIEWER, false), TokenGrant.hash("wall"));

        assertThatThrownBy(() -> TokenChanges.with(directory, session("late", 0), 0))
                .hasMessageContaining("1000 sessions");
        assertThat(TokenChanges.with(directory, token, 0).getTokensList()).contains(token);
    }

    private static StoredToken session(String person, int number) {
        return Tokens.stored(
                new TokenGrant(person, TokenGrant.FIRST.roles(), Instant.ofEpochMilli(HOUR_US / 1000), true),
                TokenGrant.hash(person + " " + number));
    }
}
