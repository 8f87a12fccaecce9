package org.rouse.coordinator.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.HubCursor;
import org.rouse.coordinator.proto.Lead;

class HeartbeatHubTest {
    private final HeartbeatHub hub = new HeartbeatHub("hub", 1);
    private final RelayedHeartbeats relayedHeartbeats = new RelayedHeartbeats();

    @Test
    void aNodeThatGetsSomeAnswersLateOrNeverStillKnowsEachLead() {
        Random random = new Random(1);
        HubCursor askedWith = relayedHeartbeats.cursor();
        for (int beat = 0; beat < 2_000; beat++) {
            Map<String, Heartbeat> up = new HashMap<>();
            Stream.of("a", "b")
                    .filter(node -> random.nextInt(8) > 0)
                    .forEach(node -> up.put(node, leading(4, group -> random.nextInt(3))));
            hub.follow(up);
            if (random.nextBoolean()) {
                relayedHeartbeats.take(hub.after(askedWith), 0);
                assertThat(relayedHeartbeats.of("a", 0)).isEqualTo(up.get("a"));
                assertThat(relayedHeartbeats.of("b", 0)).isEqualTo(up.get("b"));
            }
            askedWith = random.nextBoolean() ? relayedHeartbeats.cursor() : askedWith;
        }
    }

    @Test
    void oneChangedLeadOfThreeHundredIsToldAlone() {
        hub.follow(Map.of("a", leading(300, group -> 1)));
        relayedHeartbeats.take(hub.after(relayedHeartbeats.cursor()), 0);
        hub.follow(Map.of("a", leading(300, group -> group == 7 ? 2 : 1)));

        assertThat(hub.after(relayedHeartbeats.cursor()).getSerializedSize()).isLessThan(50);
    }

    private static Heartbeat leading(int groups, IntUnaryOperator terms) {
        Heartbeat.Builder beat = Heartbeat.newBuilder();
        IntStream.range(0, groups)
                .mapToObj(group -> Lead.newBuilder().setGroup("b" + group).setTerm(terms.applyAsInt(group)))
                .filter(lead -> lead.getTerm() > 0)
                .forEach(beat::addLeads);
        return beat.build();
    }
}
