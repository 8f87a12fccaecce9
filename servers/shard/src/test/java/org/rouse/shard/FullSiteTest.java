package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.SiteMap;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.HeapQuota;

/** Building a sends puts to b, which is at another site and whose bags are full. */
class FullSiteTest {
    private final TestCampus campus = new TestCampus();

    @BeforeEach
    void fill() {
        HeapQuota ample = new HeapQuota(Long.MAX_VALUE);
        campus.heapLimits = new HeapLimits(Long.MAX_VALUE, new HeapQuota(4 << 20), ample, ample, ample);
        campus.sites = new SiteMap() {
            @Override
            public String siteOf(String building) {
                return building;
            }

            @Override
            public boolean isStoreBag(String bag) {
                return bag.endsWith("/store");
            }
        };
        List.of("a", "b").forEach(building -> campus.log(building).electAnother());
        campus.pass(500);
        String large = "put b/tokens (\"" + "x".repeat(4_000) + "\")";
        Outcome last = COMMITTED;
        while (last == COMMITTED) {
            last = run(large, Urgency.NORMAL).getOutcome();
        }
        assertThat(run(large, Urgency.SAFETY).getOutcome()).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 400})
    void aSafetyPutArrivesAtOnceBehindTheOrdinaryOnesThatWaited(int ordinary) {
        IntStream.range(0, ordinary).forEach(number -> send(number, Urgency.NORMAL));
        campus.pass(2_100);
        assertThat(campus.tuples("b/store")).isEmpty();

        send(ordinary, Urgency.SAFETY);
        send(ordinary + 1, Urgency.NORMAL);
        campus.pass(100);

        assertThat(campus.tuples("b/store"))
                .isEqualTo(IntStream.rangeClosed(0, ordinary)
                        .mapToObj(number -> "(" + number + ")")
                        .toList());
    }

    @Test
    void aSafetyPutThatOutlastsACutAndItsLeaderStillArrives() {
        campus.deaf.add("b");
        send(0, Urgency.COMFORT);
        send(1, Urgency.SAFETY);
        campus.log("a").electAnother();
        campus.deaf.clear();
        campus.pass(1_500);

        assertThat(campus.tuples("b/store")).containsExactly("(0)", "(1)");
    }

    @Test
    void ordinaryPutsAbortOnceAShipmentOfThemWaitsAndCommitAgainWhenThereIsRoom() {
        IntStream.range(0, 500).forEach(number -> send(number, Urgency.NORMAL));
        assertThat(send(500, Urgency.MANUAL).getDetail()).startsWith("the bags of b are full");

        run("get b/tokens (_); ".repeat(100), Urgency.NORMAL);
        campus.pass(1_500);

        assertThat(send(500, Urgency.COMFORT).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.tuples("b/store")).hasSize(501);
    }

    @Test
    void aBuildingThatWasFullWhenItsLineWasCutStopsNoPutsForTheRestOfTheCut() {
        IntStream.range(0, 500).forEach(number -> send(number, Urgency.NORMAL));
        campus.deaf.add("b");
        campus.pass(6_000);

        assertThat(send(500, Urgency.NORMAL).getOutcome()).isEqualTo(COMMITTED);
    }

    private Decision send(int number, Urgency urgency) {
        return run("rd a/tokens (_); put b/store (" + number + ")", urgency);
    }

    private Decision run(String lines, Urgency urgency) {
        List<ShardReply> reply = campus.submit("at " + campus.clock.nowUs(), lines, urgency);
        campus.pass(10);
        return TestCampus.decision(reply);
    }
}
