package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Urgency;

/** A queue's first firing and a {@code safety} command commit in one turn of their leader, so the clock cannot order them. */
class QueueBesideSafetyTest {
    @ParameterizedTest
    @CsvSource({"a/reader, true", "a/reader, false", "a/store, true", "a/store, false"})
    void theNextInTheQueueDoesNotUndoTheCommand(String queue, boolean safetyFirst) {
        TestCampus campus = new TestCampus("rule r; when; get " + queue + " (\"v\", ?x); do; if ?x < 2; "
                + "put a/lamp (\"v\", 1); else; put a/fan (\"v\", 80); end");
        TestGateway gateway = campus.gateway("a");
        gateway.mute.add("a/lamp");
        gateway.mute.add("a/fan");
        if (safetyFirst) {
            campus.submit("stop", "put a/fan (\"v\", 5)", Urgency.SAFETY);
            campus.pass(100);
        }
        if (queue.equals("a/reader")) {
            gateway.sample(queue, 1, 2);
        } else {
            campus.submit("put a/store (\"v\", 1); put a/store (\"v\", 2)");
        }
        campus.pass(100);
        if (!safetyFirst) {
            campus.submit("stop", "put a/fan (\"v\", 5)", Urgency.SAFETY);
            campus.pass(100);
        }
        gateway.answerAllAtOnce();
        campus.pass(3_000);

        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 1)");
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 5)");
    }
}
