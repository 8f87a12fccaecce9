package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;

/** What a gateway is told of a rule's three stages. */
class HeldPartsTest {
    @Test
    void eachDeviceIsAskedOnceAndOnlyTheLastAcknowledgementMayWait() {
        TestGateway gateway = fire(6);

        assertThat(gateway.told).containsOnlyOnce("prepare a/lamp", "prepare a/slot");
        assertThat(gateway.told).containsSubsequence("commit a/fan", "commit a/lamp", "commit a/slot");
        assertThat(gateway.told).doesNotContain("release a/lamp", "release a/slot");
        assertThat(gateway.items)
                .filteredOn(ShardItem::hasCommit)
                .map(item -> item.getCommit().getEffort().getAwaited())
                .containsExactly(true, true, false);
    }

    @Test
    void nothingIsHeldBesideTheReleaseBefore() {
        assertThat(fire(5).told).containsSubsequence("release a/lamp", "prepare a/lamp", "commit a/lamp");
    }

    private static TestGateway fire(int clusterVersion) {
        TestCampus campus = new TestCampus(
                0,
                0,
                clusterVersion,
                "rule purge; when; rd a/co2 (\"v\", > 10); do;"
                        + " put a/fan (\"v\", 1); then; put a/lamp (\"v\", 1); then; put a/slot (\"v\", 1); end");
        TestGateway gateway = campus.gateway("a");
        for (String device : List.of("a/fan", "a/lamp", "a/slot")) {
            gateway.send(
                    device,
                    GatewayItem.newBuilder()
                            .setSample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.FIT)));
        }
        gateway.sample("a/co2", 11);
        campus.pass(1_000);
        return gateway;
    }
}
