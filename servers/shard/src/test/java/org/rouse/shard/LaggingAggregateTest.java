package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DerivationSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.tuples.Condition;

/** The bag of an aggregate of a/co2 does not show a reading. */
class LaggingAggregateTest {
    private static final String MAX = "a/_max.0123456789ab";

    private final TestCampus campus = new TestCampus();

    @Test
    void aValueThatItNeverShowsStillRestartsATimer() {
        install("rule r; when for 40s; rd " + MAX + " (?n); if ?n <= 0; do; put a/fan (\"v\", 1); end");
        campus.pass(20_000);
        // After a burst its changes are spaced out.
        for (int reading = 1; reading <= 40; reading++) {
            campus.gateway("a").sample("a/co2", -reading);
            campus.pass(5);
        }
        campus.gateway("a").sample("a/co2", 1, 0);

        campus.pass(39_000);
        assertThat(campus.outcomes("r")).isEmpty();
        campus.pass(2_000);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void nothingCommitsOnAValueThatAFarReaderKeepsFromChanging() {
        install("rule r; deadline 2s; when; get a/store (1); do; rd " + MAX + " (?n); put a/fan (\"v\", ?n); end");
        keepFromChanging();
        campus.gateway("a").sample("a/co2", 35);
        campus.pass(5_000);
        campus.submit("put a/store (1)");
        campus.pass(3_000);
        assertThat(campus.outcomes("r")).containsOnly(ABORTED);

        campus.deaf.clear();
        campus.pass(15_000);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 35)");
    }

    @Test
    void aLoopGoesByTheReadingsMeanwhile() {
        install("rule r; every 2s; do; rd " + MAX + " (?n); put a/fan (\"v\", ?n); end");
        keepFromChanging();
        campus.deaf.clear();
        campus.cutOff.add("b");
        campus.gateway("a").sample("a/co2", 35);
        campus.pass(10_000);

        assertThat(campus.tuples(MAX)).contains("(0)");
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 35)");
    }

    /** The building b commits a read of it, and a does not hear of that. */
    private void keepFromChanging() {
        int before = campus.decisions.size();
        campus.submit("put b/store (1); rd " + MAX + " (_)");
        while (campus.decisions.size() == before) {
            campus.clock.advance(100);
        }
        campus.deaf.add("a");
    }

    private void install(String rule) {
        DerivationSpec.OfAggregate.Builder max = DerivationSpec.OfAggregate.newBuilder()
                .setKind("MAX")
                .addAllDevices(List.of("a/co2"))
                .setPoint("v")
                .setCondition(Protos.data(Condition.ANY))
                .setQuorum(1);
        campus.gateway("a").sample("a/co2", 0);
        campus.installWith(BuildingPlan.newBuilder()
                .addRules(rule)
                .addBags(StoreBagSpec.newBuilder()
                        .setName("a/_loop.0123456789ab")
                        .setDerivation(DerivationSpec.newBuilder().setLoop("r")))
                .addBags(StoreBagSpec.newBuilder()
                        .setName(MAX)
                        .setDerivation(DerivationSpec.newBuilder().setAggregate(max))));
        campus.pass(500);
    }
}
