package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/**
 * A client moves a tuple to another building, and a rule moves it back. One exception is planted at each use of a leader's clock in
 * turn, from before the first decision to after the last. What the client is told stays true, and the tuple is neither lost nor doubled.
 */
class ErrorAtEachStepTest {
    private static final String RULES = """
            rule back; when; get b2/notes (1); do; put b1/notes (2); end
            rule bystander; when; get b1/notes (9); do; put b2/notes (9); end
            """;
    private static final String MOVE = "get b1/notes (1); put b2/notes (1)";

    @ParameterizedTest
    @ValueSource(ints = {Release.FIRST_ROLLING_VERSION, Release.NEWEST_VERSION})
    void noCommitIsLostOrContradicted(int clusterVersion) {
        List<Outcome> outcomes = new ArrayList<>();
        Play play = new Play(clusterVersion, 1);
        for (int step = 2; play.cluster.containedErrors > 0; step++) {
            outcomes.add(play.check());
            play = new Play(clusterVersion, step);
        }

        assertThat(outcomes).contains(Outcome.ABORTED, Outcome.COMMITTED);
    }

    private static final class Play {
        final TestCluster cluster;
        private final Decision told;
        private int uses;
        private List<String> where = List.of();

        Play(int clusterVersion, int step) {
            cluster = new TestCluster(3, 3, false, new Release("other", clusterVersion, Release.CURRENT.since()));
            cluster.await(cluster.node(1).apply(Sites.of(2, RULES), "ann", "a test"));
            cluster.await(cluster.node(3).handOver());
            cluster.kill(3);
            decide("fill", "put b1/notes (1)");
            assertThat(cluster.status(1).clusterVersion()).isEqualTo(clusterVersion);
            cluster.plantedError = stack -> {
                boolean strikes = isALeadersWork(stack) && ++uses == step;
                where = strikes ? stack : where;
                return strikes;
            };
            told = decide("move", MOVE);
            cluster.clock.advance(SECOND_US / 10);
            cluster.plantedError = null;
        }

        Outcome check() {
            String place = where.toString();
            cluster.clock.advance(5 * SECOND_US);
            for (String building : List.of("b1", "b2")) {
                List<Alarm> alarms = ask(building, ShardRequest.newBuilder().setStatus(true))
                        .getStatus()
                        .getAlarmsList();
                assertThat(alarms).as(place).noneMatch(alarm -> alarm.getSubject()
                        .equals("bystander"));
                alarms.stream()
                        .filter(alarm -> alarm.getKind().equals("error"))
                        .forEach(alarm -> ask(
                                building,
                                ShardRequest.newBuilder()
                                        .setAcknowledge(Acknowledge.newBuilder().setAlarm(alarm.getId()))));
            }
            cluster.clock.advance(10 * SECOND_US);

            boolean moved = told.getOutcome() == Outcome.COMMITTED;
            assertThat(decide("move", MOVE)).as(place).isEqualTo(told);
            assertThat(ask(
                                    "b1",
                                    ShardRequest.newBuilder()
                                            .setRecall(Recall.newBuilder().setName("move")))
                            .getDecisions()
                            .getDecisionsList())
                    .as(place)
                    .containsExactly(told);
            assertThat(notes("b1")).as(place).containsExactly(moved ? "(2)" : "(1)");
            assertThat(notes("b2")).as(place).isEmpty();
            assertThat(cluster.containedErrors).as(place).isOne();
            return told.getOutcome();
        }

        /** The log's own use of the clock is left out, and so is the tick, which never ends. */
        private static boolean isALeadersWork(List<String> stack) {
            return stack.contains("LeaderTasks.run")
                    && !stack.contains("Shard.propose")
                    && !stack.contains("ShardLeader.tick");
        }

        private Decision decide(String key, String lines) {
            ShardReply reply = cluster.await(cluster.submit(1, "b1", key, lines));
            if (reply.getMistake().contains("internal error")) {
                assertThat(where).as("only before it starts").doesNotContain("Submissions.start");
                reply = cluster.await(cluster.submit(1, "b1", key, lines));
            }
            assertThat(reply.hasAnswer()).as("%s at %s", reply, where).isTrue();
            return reply.getAnswer().getDecision();
        }

        private List<String> notes(String building) {
            ReadBag.Builder read =
                    ReadBag.newBuilder().setBag(building + "/notes").setLimit(10);
            return ask(building, ShardRequest.newBuilder().setRead(read))
                    .getContents()
                    .getBags(0)
                    .getEntriesList()
                    .stream()
                    .map(entry -> Protos.tuple(entry.getTuple()).toString())
                    .toList();
        }

        private ShardReply ask(String building, ShardRequest.Builder request) {
            return cluster.await(cluster.send(1, building, request));
        }
    }
}
