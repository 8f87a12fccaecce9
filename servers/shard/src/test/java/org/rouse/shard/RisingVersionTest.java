package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.ShardRequest;

/** A wiped device joins with a part pending. At cluster version 2 that settles the part, and at version 3 it does not. */
class RisingVersionTest {
    private static final long JOINS_AFTER_US = 150_000;

    @Test
    void theLeaderAppliesAFactAsItsFollowersDoWheneverTheVersionRises() {
        Set<Long> seen = new HashSet<>();
        for (long risesAfterUs = 0; risesAfterUs <= 2 * JOINS_AFTER_US; risesAfterUs += 2_000) {
            TestCampus campus = new TestCampus(0, 0, 2);
            campus.gateway("a").boot("a/fan", 1);
            campus.gateway("a").asleep.add("a/fan");
            campus.submit("put a/fan (\"v\", 1)");
            campus.pass(500);
            assertThat(pendingParts(campus)).isOne();

            campus.clock.after(risesAfterUs, () -> campus.clusterVersion = 3);
            campus.clock.after(JOINS_AFTER_US, () -> campus.gateway("a")
                    .send("a/fan", GatewayItem.newBuilder().setJoin(8)));
            campus.pass(1_000);
            long atLeader = pendingParts(campus);
            campus.log("a").electAnother();
            campus.pass(100);

            assertThat(pendingParts(campus))
                    .as("a rise after %d us", risesAfterUs)
                    .isEqualTo(atLeader);
            seen.add(atLeader);
        }
        assertThat(seen).containsExactlyInAnyOrder(0L, 1L);
    }

    private static long pendingParts(TestCampus campus) {
        return campus.ask("a", ShardRequest.newBuilder().setStatus(true))
                .get(0)
                .getStatus()
                .getPendingParts();
    }
}
