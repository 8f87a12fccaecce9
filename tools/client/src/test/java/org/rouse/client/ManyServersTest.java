package org.rouse.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The attempts here open no connection. */
class ManyServersTest {
    @ParameterizedTest
    @CsvSource({"3, 3", "7, 7", "129, 7"})
    void anAnswerThatStaysPartialIsSoughtFromOnlyAFewServers(int count, int asked) {
        List<Server> merged = new Failover(servers(count), Duration.ZERO)
                .runForWhole(server -> List.of(server), some -> false, (some, more) -> Stream.concat(
                                some.stream(), more.stream())
                        .toList());

        assertThat(merged).hasSize(asked).doesNotHaveDuplicates();
    }

    @Test
    void theOneServerOfManyThatHasTheRestIsFoundAndThenAlwaysAsked() {
        List<Server> servers = servers(129);
        Failover failover = new Failover(servers, Duration.ZERO);

        List<Integer> lacking = IntStream.range(0, 50)
                .mapToObj(look -> failover.runForWhole(
                        server -> server.equals(servers.get(40)) ? 0 : 1, some -> false, Math::min, some -> some))
                .toList();

        assertThat(lacking).endsWith(0).isSortedAccordingTo(Comparator.reverseOrder());
    }

    @Test
    @Timeout(30)
    void aServerThatWasSilentHoldsUpNoLaterLook() {
        List<Server> servers = servers(2);
        Failover failover = new Failover(servers, Duration.ZERO);
        Semaphore timeouts = new Semaphore(1);
        Failover.Attempt<String> attempt = server -> {
            if (server.equals(servers.get(0))) {
                return "a part";
            }
            timeouts.acquireUninterruptibly();
            throw new SocketTimeoutException();
        };

        for (int look = 0; look < 2; look++) {
            assertThat(failover.runForWhole(attempt, some -> false, String::concat))
                    .isEqualTo("a part");
        }
        timeouts.release();
    }

    @Test
    void otherPatienceKeepsTheServerThatAnsweredLast() {
        List<Server> servers = servers(2);
        List<Server> asked = new ArrayList<>();
        Failover.Attempt<String> attempt = server -> {
            asked.add(server);
            if (server.equals(servers.get(0))) {
                throw new SocketTimeoutException();
            }
            return "an answer";
        };
        Failover failover = new Failover(servers, Duration.ofMinutes(1));
        failover.run(Duration.ZERO, attempt);
        asked.clear();

        failover.withPatience(Duration.ofMinutes(2)).run(Duration.ZERO, attempt);

        assertThat(asked).containsExactly(servers.get(1));
    }

    private static List<Server> servers(int count) {
        return IntStream.range(0, count)
                .mapToObj(index ->
                        new Server(Urls.parse("http://127.0.0.1:" + (20_000 + index)), "token", null, List.of()))
                .toList();
    }
}
