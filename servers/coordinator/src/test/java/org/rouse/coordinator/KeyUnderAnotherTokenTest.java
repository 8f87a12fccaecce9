package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;

class KeyUnderAnotherTokenTest {
    private static final String LINES = "hold b1/lamp (\"level\", 1)";
    private static final List<Submit> SENDERS = List.of(
            Submit.newBuilder().setBy("plain").build(),
            Submit.newBuilder().setBy("week-1").setOwner("client:week-1").build(),
            Submit.newBuilder().setBy("ann@h.org").setOwner("client:ann:h.org").build());

    private final TestOperator site = new TestOperator(1, 1, 1);

    @Test
    void theSameKeyAndLinesHaveOneOutcomeWhoeverSendsThemWhileItRunsAndAfterARestart() {
        for (Submit first : SENDERS) {
            var running = site.cluster.send(1, "b1", request(first, first.getBy(), LINES));
            var repeats = SENDERS.stream()
                    .map(next -> site.cluster.send(1, "b1", request(next, first.getBy(), LINES)))
                    .toList();
            ShardReply outcome = site.cluster.await(running);
            assertThat(outcome.hasAnswer()).isTrue();
            repeats.forEach(repeat -> assertThat(site.cluster.await(repeat)).isEqualTo(outcome));

            site.restart(1);
            site.waitS(10);
            for (Submit next : SENDERS) {
                assertThat(ask(request(next, first.getBy(), LINES))).isEqualTo(outcome);
                assertThat(ask(request(next, first.getBy(), LINES + " for 1s"))).matches(ShardReply::hasKeyReused);
            }
        }
    }

    private ShardReply ask(ShardRequest.Builder request) {
        return site.cluster.await(site.cluster.send(1, "b1", request));
    }

    private static ShardRequest.Builder request(Submit sender, String key, String lines) {
        return ShardRequest.newBuilder()
                .setSubmit(sender.toBuilder().setKey(key).setLines(lines).setDeadlineMs(2_000));
    }
}
