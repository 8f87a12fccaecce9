package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.tuples.Nameplate;

/** A sensor's value changes while the actuators that it goes to take over 2 s to vote. */
class NewerValueTest {
    private static final String PUT = "put a/fan (\"v\", ?x)\n";
    private TestCampus campus = new TestCampus();

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void slowActuatorsVotesStandAndTheCommitBringsTheNewerValue(String building) {
        begin(building, PUT.replace("a/", building + "/"));
        finish(building, 12);

        assertThat(campus.outcomes("follow")).containsExactly(COMMITTED);
        assertThat(campus.gateway(building).told).containsOnlyOnce("prepare " + building + "/fan");
        assertThat(campus.gateway(building).items)
                .filteredOn(item -> item.getCommit().hasValue())
                .map(item -> Protos.value(item.getCommit().getValue()).toString())
                .containsOnly("12", "1");
        assertThat(campus.tuples(building + "/fan")).containsExactly("(\"v\", 12)");
    }

    @Test
    void aFirstRoundAsksAllAtOnceForAVoteThatACallCanDraw() {
        campus = new TestCampus("rule follow\nwhen\n rd a/co2 (\"v\", ?x > 0)\ndo\n" + PUT + "end");
        campus.gateway("a").mute.add("a/co2");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(50);

        assertThat(campus.gateway("a").tentative).hasSize(2);
    }

    @Test
    void aValueOutOfRangeIsNotCommitted() {
        begin("a", PUT);
        finish("a", 101);

        assertThat(campus.outcomes("follow")).isNotEmpty().doesNotContain(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {PUT + PUT, "put a/slot (\"v\", ?x)\n"})
    void aPartThatIsNotOneCommandIsPutToTheVoteAgain(String actions) {
        begin("a", actions);
        finish("a", 12);

        assertThat(campus.outcomes("follow")).containsExactly(COMMITTED);
        assertThat(campus.gateway("a").told)
                .filteredOn("prepare a/lamp"::equals)
                .hasSize(2);
    }

    @Test
    void nobodyReadsTheValueThatWasNeverCommitted() {
        begin("a", PUT);
        List<ShardReply> reader = campus.submit("rd a/fan (\"v\", ?seen > 10)");
        finish("a", 12);
        campus.pass(1_500);

        assertThat(Protos.tuple(TestCampus.decision(reader).getOps(0).getEntry().getTuple()))
                .hasToString("(\"v\", 12)");
    }

    /** Or the gateway would take the device to have the newer value, and leave it out of the commit. */
    @Test
    void aNewSessionIsSentThePrepareAsTheDeviceFirstHadIt() {
        begin("b", PUT.replace("a/", "b/"));
        campus.gateway("a").mute.add("a/co2");
        finish("b", 12);
        campus.log("b").stalled = true;
        campus.gateway("a").mute.clear();
        campus.pass(50);
        campus.gateway("b").restart();
        campus.pass(10);
        campus.log("b").stalled = false;
        campus.pass(500);

        assertThat(campus.tuples("b/fan")).containsExactly("(\"v\", 12)");
        assertThat(campus.gateway("b").items)
                .filteredOn(ShardItem::hasPrepare)
                .map(item ->
                        Protos.value(item.getPrepare().getOps(0).getValue()).toString())
                .containsExactly("11", "1", "11", "1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void withOldFirmwareTheNewerValueIsPutToTheVote(String building) {
        begin(building, PUT.replace("a/", building + "/"), 0);
        finish(building, 12);

        assertThat(campus.tuples(building + "/fan")).containsExactly("(\"v\", 12)");
        assertThat(campus.gateway(building).items)
                .filteredOn(item -> item.getPrepare().getOpsCount() > 0
                        && item.getPrepare().getOps(0).hasValue())
                .map(item ->
                        Protos.value(item.getPrepare().getOps(0).getValue()).toString())
                .contains("12");
    }

    private void begin(String building, String actions) {
        begin(building, actions, Nameplate.TAKES_NEWER_VALUES);
    }

    private void begin(String building, String actions, int revision) {
        campus = new TestCampus("rule follow\nwhen\n rd a/co2 (\"v\", ?x > 0)\ndo\n" + actions + "put " + building
                + "/lamp (\"v\", 1)\nend");
        campus.gateway(building).boot(building + "/fan", revision);
        campus.pass(200);
        campus.gateway(building).mute.add(building + "/lamp");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(200);
    }

    private void finish(String building, long reading) {
        campus.gateway("a").sample("a/co2", reading);
        campus.pass(2_500);
        campus.gateway(building).mute.clear();
        campus.pass(500);
    }
}
