package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules that carry to an actuator a value that is no sensor's. */
class CarriedValueTest {
    @ParameterizedTest
    @ValueSource(strings = {"a/store", "b/store", "a/slot", "b/slot"})
    void aMatchWhoseTupleIsAboutToBeTakenFiresOnceForTheNext(String bag) {
        TestCampus campus = new TestCampus(
                "rule r; when; rd a/tokens (1); rd " + bag + " (\"v\", ?n > 0); do; put a/lamp (\"v\", ?n); end");
        campus.submit("put " + bag + " (\"v\", 1); put " + bag + " (\"v\", 7)");
        campus.pass(500);
        campus.gateway("a").mute.add("a/fan");
        campus.submit("put a/fan (\"v\", 1); get " + bag + " (\"v\", 1)");
        campus.pass(100);
        campus.submit("put a/tokens (1)");
        campus.pass(500);
        campus.gateway("a").mute.clear();
        campus.pass(2_000);

        assertThat(campus.outcomes("r")).containsOnlyOnce(COMMITTED);
        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 7)");
    }
}
