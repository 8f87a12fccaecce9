package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.replication.proto.Members;

class MemberChangeTest {
    private static final Members FOUR =
            Members.newBuilder().addAllVoters(List.of("a", "b", "old", "new")).build();
    private static final List<String> WANTED = List.of("a", "b", "new");

    @Test
    void aLiveVoterStaysWhileItsReplacementIsMissing() {
        assertThat(MemberChange.next(FOUR, WANTED, "a", List.of("a", "b", "old")))
                .isEqualTo(FOUR);
    }

    @Test
    void aLiveVoterGoesOnceItsReplacementIsReady() {
        assertThat(MemberChange.next(FOUR, WANTED, "a", FOUR.getVotersList()).getVotersList())
                .isEqualTo(WANTED);
    }
}
