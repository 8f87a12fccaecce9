package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.api.FakeCoordinator.Asked;
import org.rouse.client.Answer;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Watch;
import org.rouse.network.Credentials;

/** The Java client against two nodes. */
class ClientFailoverTest extends ApiFixture {
    private static final Transaction TRANSACTION =
            new Transaction("k1", "put b1/x (1)", Duration.ofMillis(1), "normal");

    private final FakeCoordinator second = new FakeCoordinator();
    private RouseClient client;

    @BeforeEach
    void startSecond() throws IOException {
        client = new RouseClient(
                List.of(server.url(), start(second, false, ApiLimits.DEFAULT).url()), "operator-secret");
    }

    @Test
    void afterOneSilentCoordinatorTheOthersAreAskedForTheStatusAllAtOnce() throws Exception {
        try (ServerSocket first = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
                ServerSocket second = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
            // The second accepts, and keeps its caller waiting for as long as the test lasts.
            Thread trickle = new Thread(() -> {
                try (Socket caller = second.accept()) {
                    caller.getOutputStream()
                            .write("HTTP/1.1 200 OK\r\nContent-Length: 9999\r\n\r\n"
                                    .getBytes(StandardCharsets.US_ASCII));
                    while (!second.isClosed()) {
                        caller.getOutputStream().write(' ');
                        Thread.sleep(100);
                    }
                } catch (IOException | InterruptedException over) {
                    // The test has ended.
                }
            });
            trickle.start();
            cluster.reachesB2 = true;
            // A first answer may be slow, and the third is asked only once.
            client("viewer").status();
            RouseClient client = new RouseClient(
                    List.of(
                            URI.create("http://127.0.0.1:" + first.getLocalPort()),
                            URI.create("http://127.0.0.1:" + second.getLocalPort()),
                            server.url()),
                    "viewer-secret");

            assertThat(CompletableFuture.supplyAsync(client::status)
                            .get(50, TimeUnit.SECONDS)
                            .buildings())
                    .hasSize(2);
        }
    }

    @Test
    void whenANodeDiesHoldingARequestTheNextIsAskedTheSame() throws Exception {
        var answer = client.submitAsync(TRANSACTION);
        Asked lost = cluster.asked.take();
        server.close();
        Asked again = second.asked.take();
        again.decide(Outcome.COMMITTED);
        assertThat(again.request()).isEqualTo(lost.request());
        assertThat(answer.get().committed()).isTrue();
    }

    @Test
    void aFrozenNodeIsLeftForTheNext() throws Exception {
        var answer = client.submitAsync(TRANSACTION);
        second.asked.take().decide(Outcome.COMMITTED);
        assertThat(answer.get().committed()).isTrue();
    }

    @Test
    void aTransactionThatStillRunsIsAskedForAgain() throws Exception {
        var answer = client.submitAsync(TRANSACTION);
        cluster.asked.take().decide(Outcome.UNDECIDED);
        second.asked.take().decide(Outcome.ABORTED);
        assertThat(answer.get().outcome()).isEqualTo("aborted");
    }

    @Test
    void aNodeThatHasNotHeardOfTheTokenIsNotTheLastWord() throws Exception {
        cluster.tokens.clear();
        var answer = client.submitAsync(TRANSACTION);
        second.asked.take().decide(Outcome.COMMITTED);
        assertThat(answer.get().committed()).isTrue();
    }

    @Test
    void aRejectionAfterATryThatMayHaveRunIsNoAnswer() throws Exception {
        second.tokens.clear();
        cluster.buildings = List.of();
        assertThatThrownBy(() -> client.withPatience(Duration.ZERO).submit(TRANSACTION))
                .isInstanceOf(NoAnswerException.class);
    }

    @Test
    void aNodeThatDiesHoldingARequestMayHaveRunIt() throws Exception {
        second.tokens.clear();
        var answer = client.withPatience(Duration.ZERO).submitAsync(TRANSACTION);
        cluster.asked.take();
        server.close();

        assertThatThrownBy(answer::get).hasCauseInstanceOf(NoAnswerException.class);
    }

    @Test
    void aBrokenStreamResumesOnTheNextNodeAtItsCursor() throws Exception {
        List<String> seen = new ArrayList<>();
        var watching = CompletableFuture.runAsync(() -> client.watch("b2", new RouseClient.Watcher() {
            @Override
            public boolean outcome(org.rouse.client.Answer answer) {
                seen.add(answer.rule() + " in " + answer.building());
                if (seen.size() == 1) {
                    stopFirst();
                }
                return seen.size() < 3;
            }

            @Override
            public boolean missed(String building, long count) {
                return seen.add("missed " + count);
            }
        }));
        Asked first = cluster.asked.take();
        first.answer(decisions("purge", 7, 0));
        Asked resumed = second.asked.take();
        resumed.answer(decisions("admit", 12, 4));
        watching.get();

        assertThat(first.request().getWatch().hasCursor()).isFalse();
        assertThat(resumed.request().getWatch().getCursor()).isEqualTo(7);
        assertThat(seen).containsExactly("purge in b2", "missed 4", "admit in b2");
    }

    @Test
    void aStreamKeepsEachBuildingsEpochAndFollowsANewBuildingFromItsFirstOutcome() throws Exception {
        cluster.buildings = List.of("b1");
        var watching = CompletableFuture.runAsync(() -> client.watch(null, answer -> {
            if ("purge".equals(answer.rule())) {
                stopFirst();
            }
            return !"last".equals(answer.rule());
        }));
        Asked first = cluster.asked.take();
        cluster.buildings = List.of("b1", "b2");
        Asked added = cluster.asked.take();
        ShardReply.Builder inALaterEpoch = decisions("purge", 7, 0);
        inALaterEpoch.getDecisionsBuilder().setEpoch(222_000_000);
        first.answer(inALaterEpoch);
        Asked resumed = second.asked.take();
        resumed.answer(decisions("last", 8, 0));
        watching.get();

        assertThat(added.request().getWatch())
                .isEqualTo(Watch.newBuilder().setCursor(0).build());
        assertThat(resumed.request().getWatch())
                .isEqualTo(Watch.newBuilder().setCursor(7).setEpoch(222_000_000).build());
    }

    @Test
    void revokingATokenEndsItsStream() throws Exception {
        var watching = CompletableFuture.runAsync(() -> client("viewer").watch(null, answer -> true));
        assertThat(List.of(cluster.asked.take().building(), cluster.asked.take().building()))
                .containsExactly("b1", "b2");
        client("admin").revokeToken("wall");
        assertThatThrownBy(watching::get).hasCauseInstanceOf(RejectedException.class);
    }

    @Test
    void aLaterTryCarriesWhatIsLeftOfTheDeadline() throws Exception {
        var answer = client.submitAsync(new Transaction("k1", "put b1/x (1)", Duration.ofSeconds(20), "normal"));
        Asked again = second.asked.take();
        again.decide(Outcome.COMMITTED);

        assertThat(again.request().getSubmit().getDeadlineMs()).isBetween(1_000, 17_000);
        assertThat(answer.get().committed()).isTrue();
    }

    @Test
    void aNodeThatTakesNoBytesDoesNotHoldALargeRequestForEver() throws Exception {
        try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RouseClient stuck = new RouseClient(List.of(URI.create("http://127.0.0.1:" + frozen.getLocalPort())), "t")
                    .withPatience(Duration.ZERO);

            assertThatThrownBy(() -> stuck.submit(new Transaction("k", "x".repeat(32 << 20), Duration.ZERO, "normal")))
                    .isInstanceOf(NoAnswerException.class)
                    .hasMessageContaining("does not take the request");
        }
    }

    @Test
    void theStatusComesFromANodeThatReachesEveryBuilding() {
        second.reachesB2 = true;

        assertThat(client.status().buildings()).allMatch(building -> building.leader() != null);
    }

    @Test
    void aStreamLeavesANodeThatIsCutOff() throws Exception {
        var watching = CompletableFuture.runAsync(() -> client.watch("b2", answer -> false));
        Asked first = cluster.asked.take();
        first.answer(ShardReply.newBuilder().setDecisions(Decisions.newBuilder().setCursor(6)));
        cluster.asked.take();

        cluster.cutOff = true;
        Asked resumed = second.asked.take();
        resumed.answer(decisions("purge", 7, 0));

        watching.get();
        assertThat(resumed.request().getWatch().getCursor()).isEqualTo(6);
    }

    @Test
    void aStreamThatBrokeBeforeItHadAnyIdTellsOfAGap() throws Exception {
        List<String> told = new ArrayList<>();
        var watching = CompletableFuture.runAsync(() -> client.watch("b2", new RouseClient.Watcher() {
            @Override
            public boolean outcome(Answer answer) {
                return !told.add("outcome");
            }

            @Override
            public boolean missed(String building, long count) {
                return told.add("missed " + building);
            }
        }));
        cluster.asked.take();
        cluster.cutOff = true;
        second.asked.take().answer(decisions("purge", 7, 0));

        watching.get();
        assertThat(told).containsExactly("missed b2", "outcome");
    }

    @Test
    void aStreamOverTlsLeavesAFrozenNodeAfterOneSilenceNotTwo() throws Exception {
        URI real = start(cluster, true, ApiLimits.DEFAULT).url();
        AtomicBoolean frozen = new AtomicBoolean();
        CountDownLatch following = new CountDownLatch(1);
        try (ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RouseClient secure = new RouseClient(
                    List.of(
                            URI.create("https://" + real.getHost() + ":" + relay.getLocalPort()),
                            start(second, true, ApiLimits.DEFAULT).url()),
                    "viewer-secret",
                    Credentials.authorityCertificate(Credentials.clientFolder(scratch.resolve("cluster"))));
            var watching = CompletableFuture.runAsync(() -> secure.watch("b2", answer -> {
                boolean goesOn = !frozen.get();
                following.countDown();
                return goesOn;
            }));
            try (Socket near = relay.accept();
                    Socket far = new Socket(real.getHost(), real.getPort())) {
                forward(near, far, frozen);
                forward(far, near, frozen);
                cluster.asked.take().answer(decisions("purge", 7, 0));
                following.await();
                frozen.set(true);
                long frozenNs = System.nanoTime();

                Asked resumed = second.asked.take();
                assertThat(Duration.ofNanos(System.nanoTime() - frozenNs)).isLessThan(Duration.ofMillis(9_500));
                resumed.answer(decisions("purge", 8, 0));
                watching.get();
            }
        }
    }

    private static void forward(Socket from, Socket to, AtomicBoolean frozen) {
        new Thread(() -> {
                    byte[] bytes = new byte[1 << 14];
                    try {
                        for (int count; (count = from.getInputStream().read(bytes)) > 0 && !frozen.get(); ) {
                            to.getOutputStream().write(bytes, 0, count);
                        }
                    } catch (IOException over) {
                        // The test has ended.
                    }
                })
                .start();
    }

    @Test
    void aStreamMovesToANodeThatReachesABuildingWhichItsOwnDoesNot() throws Exception {
        second.reachesB2 = true;
        var watching = CompletableFuture.runAsync(() -> client.watch("b2", answer -> false));
        while (second.asked.isEmpty()) {
            Asked here = cluster.asked.poll(50, TimeUnit.MILLISECONDS);
            if (here != null) {
                here.answer(ShardReply.newBuilder().setUnavailable("no leader"));
            }
        }
        second.asked.take().answer(decisions("purge", 7, 0));

        watching.get();
    }

    @Test
    void aResumedStreamKeepsThePlaceOfABuildingThatItsNodeHasYetToHearOf() throws Exception {
        cluster.buildings = List.of("b1");
        var unused = HTTP.sendAsync(
                request("viewer", "/v1/outcomes")
                        .header("Last-Event-ID", "b1=1,b2=7")
                        .build(),
                BodyHandlers.discarding());
        cluster.asked.take();
        cluster.buildings = List.of("b1", "b2");

        assertThat(cluster.asked.take().request().getWatch().getCursor()).isEqualTo(7);
    }

    @Test
    void aTokenThatAnEarlierTryMayHaveMadeIsNotCalledAMistake() {
        cluster.losesAnswers = true;

        assertThatThrownBy(() -> client("admin").createToken("new", "viewer", false))
                .isInstanceOf(NoAnswerException.class)
                .hasMessageContaining("may have made the change");
        assertThatThrownBy(() -> client("admin").createToken("new", "viewer", false))
                .isInstanceOf(RejectedException.class);
        assertThatThrownBy(() -> client("nobody").createToken("other", "viewer", false))
                .isInstanceOf(RejectedException.class);
    }

    private void stopFirst() {
        try {
            server.close();
        } catch (IOException failure) {
            throw new AssertionError(failure);
        }
    }

    private static ShardReply.Builder decisions(String rule, long cursor, long missed) {
        return ShardReply.newBuilder()
                .setDecisions(Decisions.newBuilder()
                        .setCursor(cursor)
                        .setMissed(missed)
                        .addDecisions(Decision.newBuilder().setRule(rule).setOutcome(Outcome.COMMITTED)));
    }
}
