package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule's home judges its match on copies of other buildings' bags, which lag behind the commits. */
class FollowedMatchTest {
    @Test
    void aNewLeaderDoesNotTakeWhatTheActionsSwappedForTheEndOfTheMatch() {
        TestCampus campus = new TestCampus("""
                rule dose
                when
                  rd a/co2 ("v", > 1000)
                  rd b/slot ("v", < 10)
                do
                  get b/slot ("v", ?n)
                  put b/slot ("v", ?n + 1)
                end
                """);
        campus.gateway("a").sample("a/co2", 1500);
        while (campus.decisions.isEmpty()) {
            campus.clock.advance(100);
        }
        campus.log("a").electAnother();
        campus.pass(5_000);

        assertThat(campus.outcomes("dose")).containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFiringThatIsChainedToWhatMakesItsMatchCommitsOnce(boolean needsToken) {
        TestCampus campus = new TestCampus("""
                rule dose
                when
                  rd a/store (true)
                  %s
                do
                  put a/store (1)
                end
                """.formatted(needsToken ? "rd b/tokens (\"t\")" : "none b/tokens (\"u\")"));
        campus.submit("put a/lamp (\"v\", 1); "
                + (needsToken
                        ? "get b/tokens (\"t\")"
                        : "put b/tokens (\"u\"); put b/fan (\"v\", 1); none b/tokens (\"x\"); get b/tokens (\"t\")"));
        campus.gateway("a").mute.add("a/lamp");
        campus.pass(100);
        campus.submit("put a/count (1); "
                + (needsToken ? "none b/tokens (\"t\"); put b/tokens (\"t\")" : "get b/tokens (\"u\")"));
        campus.pass(50);
        campus.submit("get a/count (1); put a/store (true)");
        campus.pass(50);
        campus.gateway("a").mute.clear();
        campus.pass(5_000);

        assertThat(campus.tuples("a/store")).containsExactly("(true)", "(1)");
    }
}
