package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

class DatesAfterAnOutageTest {
    private final TestCampus campus = new TestCampus(1_800_000_000_000_000L);

    @Test
    void whatHappenedBeforeAnOutageKeepsItsDate() {
        long atUs = campus.clock.wallUs();
        campus.gateway("a").sample("a/co2", 5);
        campus.submit("hold a/fan (\"v\", 1)");
        for (int outages = 0; outages < 2; outages++) {
            campus.pass(3_000);
            campus.log("a").goDownFor(600_000);
        }
        campus.pass(3_000);

        assertThat(inspect(Inspect.View.DEVICES).getDevices(0).getSampledUs()).isCloseTo(atUs, within(1_000_000L));
        assertThat(inspect(Inspect.View.HOLDS).getHolds(0).getSinceUs()).isCloseTo(atUs, within(1_000_000L));
    }

    @Test
    void aReadingFromWithinAnOutageHasItsOwnDate() {
        campus.log("a").goDownFor(600_000);
        campus.pass(3_000);
        long atUs = campus.clock.wallUs() - 300_000_000;
        campus.gateway("a").lateSample("a/co2", 5, 300_000);
        campus.pass(100);

        assertThat(inspect(Inspect.View.DEVICES).getDevices(0).getSampledUs()).isCloseTo(atUs, within(1_000_000L));
    }

    private Inspection inspect(Inspect.View view) {
        List<ShardReply> reply = campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setInspect(Inspect.newBuilder().setView(view).setLimit(10)));
        campus.pass(10);
        return reply.get(0).getInspection();
    }
}
