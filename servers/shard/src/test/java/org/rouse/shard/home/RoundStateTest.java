package org.rouse.shard.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RoundStateTest {
    @Test
    void everyWayToACommitLeadsThroughAllStepsAndTheVotes() {
        assertThat(reached(RoundState.PROBING, Set.of())).contains(RoundState.COMMITTED);
        for (RoundState needed : EnumSet.of(
                RoundState.MATCHING,
                RoundState.BINDING_EARLY,
                RoundState.VOTING,
                RoundState.BINDING_LATE,
                RoundState.DECIDING)) {
            assertThat(reached(RoundState.PROBING, Set.of(needed))).doesNotContain(RoundState.COMMITTED);
        }
    }

    @Test
    void aDryRoundCanOnlyLetGo() {
        assertThat(reached(RoundState.BINDING_DRY, Set.of())).containsExactly(RoundState.RELEASED);
    }

    @Test
    void aRoundThatIsOverGoesNowhere() {
        assertThat(reached(RoundState.RELEASED, Set.of())).isEmpty();
        assertThat(reached(RoundState.COMMITTED, Set.of())).isEmpty();
    }

    @Test
    void aRoundNeverComesBackToAState() {
        for (RoundState state : RoundState.values()) {
            assertThat(reached(state, Set.of())).doesNotContain(state);
        }
    }

    private static Set<RoundState> reached(RoundState from, Set<RoundState> avoided) {
        Set<RoundState> reached = EnumSet.noneOf(RoundState.class);
        walk(from, avoided, reached);
        return reached;
    }

    private static void walk(RoundState from, Set<RoundState> avoided, Set<RoundState> reached) {
        for (RoundState next : RoundState.values()) {
            if (!avoided.contains(next) && catchThrowable(() -> from.to(next)) == null && reached.add(next)) {
                walk(next, avoided, reached);
            }
        }
    }
}
