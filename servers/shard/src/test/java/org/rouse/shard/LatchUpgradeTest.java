package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.shard.LatchedCampus.latchedBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.rules.Names;
import org.rouse.rules.RuleText;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.Hashes;

/** Latches in a cluster that may still have a coordinator of release 0.4.1, and what that release has left behind. */
class LatchUpgradeTest {
    private static final String COOK =
            "rule cook; when; get %s ('v', ?x); do; rd a/store ('gate'); put a/fan ('v', ?x); end";

    @Test
    void aPutFromBeforeTheUpgradeLatchesUnlessALesserOneHasReplacedIt() {
        LatchedCampus site = new LatchedCampus(5);
        String put = site.latch("put a/fan ('v', 80); put a/lamp ('v', 1); put b/fan ('v', 80)");
        assertThat(site.run(NORMAL, "put a/fan ('v', 1)").getDetail()).endsWith("resets " + put);
        assertThat(site.run(NORMAL, "rd a/count (_, _); put b/fan ('v', 1)").getDetail())
                .endsWith("resets " + put);
        // Beneath a hold, an entry of version 5 keeps its note of the put.
        site.latch("hold a/lamp ('v', 7)");
        site.run(NORMAL, "resets " + put + "; put a/lamp ('v', 2)");

        site.campus.clusterVersion = 6;
        site.run(NORMAL, "put a/lamp ('v', 1)");

        assertThat(site.latches("a")).containsExactly("a/fan 80 " + put);
        assertThat(latchedBy(site.run(NORMAL, "put a/fan ('v', 1)"))).containsExactly(put);
    }

    @Test
    void aSafetyHoldThatVersion4NotedLikeAPutIsNoLatch() {
        LatchedCampus site = new LatchedCampus(4);
        site.latch("hold a/fan ('v', 80)");
        site.latch("release a/fan ('v')");
        site.campus.log("a").inheritAllFrom(4);
        site.campus.clusterVersion = 6;
        site.campus.pass(2_000);

        assertThat(site.run(NORMAL, "put a/fan ('v', 1)").getOutcome()).isEqualTo(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/reader", "b/reader"})
    void supersededEventsAreNeverServedAndLeaveTheirDevice(String reader) {
        String cook = COOK.formatted(reader).replace("when; ", "when; rd a/count (_, _); ");
        LatchedCampus site = new LatchedCampus(5, cook);
        List.of(7, 8, 7).forEach(value -> site.sample(reader, value));
        supersede(site, cook, reader);
        site.run(NORMAL, "put a/store ('gate')");
        site.campus.pass(8_000);
        assertThat(site.campus.tuples(reader)).hasSize(3);
        site.sample(reader, 9);
        assertThat(site.campus.tuples("a/fan")).containsExactly("(\"v\", 9)");

        site.campus.clusterVersion = 6;
        site.install(cook.replace("cook; ", "cook; resets leak; "));
        site.campus.pass(10_000);

        assertThat(site.campus.tuples(reader)).isEmpty();
        assertThat(site.campus.outcomes("(superseded event)")).containsExactly(COMMITTED, COMMITTED, COMMITTED);
        assertThat(site.campus.outcomes("cook")).containsOnlyOnce(COMMITTED);
        site.sample(reader, 7);
        assertThat(site.campus.tuples("a/fan")).containsExactly("(\"v\", 7)");
    }

    @Test
    void aNewRuleDoesNotBringSupersededEventsBack() {
        String cook = COOK.formatted("a/reader");
        LatchedCampus site = new LatchedCampus(5, cook);
        site.sample("a/reader", 7);
        supersede(site, cook, "a/reader");

        site.install(cook, cook.replace("cook", "chef").replace("rd a/store ('gate'); ", ""));
        site.campus.pass(8_000);
        assertThat(site.campus.outcomes("chef")).isEmpty();

        site.sample("a/reader", 9);
        assertThat(site.campus.tuples("a/fan")).containsExactly("(\"v\", 9)");
    }

    @Test
    void aSupersededRequestIsPassedOver() {
        String cook = COOK.formatted("a/tokens");
        LatchedCampus site = new LatchedCampus(5, cook);
        site.run(NORMAL, "put a/tokens ('v', 7)");
        supersede(site, cook, "a/tokens");
        site.campus.clusterVersion = 6;
        site.run(NORMAL, "put a/store ('gate'); put a/tokens ('v', 9)");
        site.campus.pass(8_000);

        assertThat(site.campus.tuples("a/fan")).containsExactly("(\"v\", 9)");
        assertThat(site.campus.tuples("a/tokens")).contains("(\"v\", 7)");
    }

    /** Logs what 0.4.1 did when it gave up all that the rule had waiting in the bag. */
    private static void supersede(LatchedCampus site, String rule, String bag) {
        List<ShardReply> read = site.campus.ask(
                Names.building(bag),
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(bag)));
        site.campus.pass(100);
        var entries = read.get(0).getContents().getBags(0).getEntriesList();
        site.campus
                .log("a")
                .inherit(Fact.newBuilder()
                        .setHeldUp(HeldUp.newBuilder()
                                .setRule(Hashes.of(RuleText.print(RuleText.parseRule(rule.replace('\'', '"')))))
                                .setWhy("a safety request came")
                                .addSuperseded(HeldUp.Queue.newBuilder()
                                        .setBag(bag)
                                        .addAllPattern(Protos.data(RuleText.parsePattern("(\"v\", _)")))
                                        .setNewestId(
                                                entries.get(entries.size() - 1).getId()))));
        site.campus.pass(3_000);
    }
}
