package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;

class ProofVersionTest {
    @Test
    void aProofIsRefusedWhileAnOlderLeaderCouldRunBothCourses() {
        TestCampus campus = new TestCampus(1_800_000_000_000_000L, 0, 5);

        var reply = campus.submit("put a/fan (\"speed\", 80); then when rd a/co2 (\"ppm\", < 800) within 5s");
        campus.pass(100);

        Decision refusal = TestCampus.decision(reply);
        assertThat(refusal.getOutcome()).isEqualTo(Outcome.REFUSED);
        assertThat(refusal.getDetail()).contains("finish the upgrade first");
    }
}
