package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Vote;
import org.rouse.tuples.Nameplate;

/** A sensor's samples 1 to 4 are 11 to 14. It votes on one of them, and the log gets only a summary of the third. */
class SkippedVoteTest {
    @ParameterizedTest
    @CsvSource({"?x, false, 14", "?x, true, 14", "1, false, 1", "1, true, 1"})
    void aSensorThatVotedOnASkippedReadingIsAskedAfresh(String command, boolean voteComesFirst, int position) {
        TestCampus campus = voteOn(3, command, voteComesFirst);
        campus.gateway("a").mute.clear();
        campus.pass(200);

        assertThat(firstCommittedReading(campus)).isEqualTo("(\"v\", 14)");
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", " + position + ")");
    }

    @ParameterizedTest
    @CsvSource({"2, false, 12", "2, true, 12", "4, false, 14", "4, true, 14"})
    void aVoteOnALoggedReadingBesideASummaryCounts(int sample, boolean voteComesFirst, int reading) {
        TestCampus campus = voteOn(sample, "?x", voteComesFirst);

        assertThat(firstCommittedReading(campus)).isEqualTo("(\"v\", " + reading + ")");
    }

    @Test
    void aFiringDoesNotCommitOnAReadingFromBeforeASkippedBreak() {
        TestCampus campus = new TestCampus("rule vent\nwhen\n rd a/co2 (\"v\", > 10)\ndo\n put a/fan (\"v\", 1)\nend");
        TestGateway gateway = campus.gateway("a");
        campus.pass(200);
        gateway.mute.add("a/fan");
        gateway.sample("a/co2", 11);
        campus.pass(100);
        Prepare asked =
                gateway.items.get(gateway.told.lastIndexOf("prepare a/fan")).getPrepare();

        gateway.sampleAfterSkipping("a/co2", 5, 12);
        gateway.mute.clear();
        gateway.vote("a/fan", Vote.newBuilder().setNumber(asked.getNumber()).setAsk(asked.getAsk()));
        campus.pass(2_000);

        assertThat(firstCommittedReading(campus)).isEqualTo("(\"v\", 12)");
    }

    private static TestCampus voteOn(int sample, String command, boolean voteComesFirst) {
        TestCampus campus = new TestCampus(
                "rule follow\nwhen\n rd a/co2 (\"v\", ?x > 0)\ndo\n put a/fan (\"v\", " + command + ")\nend");
        TestGateway gateway = campus.gateway("a");
        gateway.boot("a/fan", Nameplate.TAKES_NEWER_VALUES);
        campus.pass(200);
        gateway.mute.add("a/co2");
        gateway.sample("a/co2", 11);
        campus.pass(100);
        gateway.sample("a/co2", 12);
        campus.pass(100);

        Prepare asked =
                gateway.items.get(gateway.told.lastIndexOf("prepare a/co2")).getPrepare();
        Vote.Builder vote = Vote.newBuilder()
                .setNumber(asked.getNumber())
                .setAsk(asked.getAsk())
                .setSample(sample);
        if (voteComesFirst) {
            gateway.vote("a/co2", vote);
            gateway.sampleAfterSkipping("a/co2", 13, 14);
        } else {
            gateway.sampleAfterSkipping("a/co2", 13, 14);
            gateway.vote("a/co2", vote);
        }
        campus.pass(100);
        return campus;
    }

    private static String firstCommittedReading(TestCampus campus) {
        return campus.decisions.stream()
                .filter(decision -> decision.getOutcome() == COMMITTED)
                .map(decision ->
                        Protos.tuple(decision.getOps(0).getEntry().getTuple()).toString())
                .findFirst()
                .orElseThrow();
    }
}
