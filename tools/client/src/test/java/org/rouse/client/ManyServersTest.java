package org.rouse.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The attempts here open no connection. */
class ManyServersTest {
    @ParameterizedTest
    @CsvSource({"3, 3", "7, 7", "129, 7"})
    void anAnswerThatStaysPartialIsSoughtFromOnlyAFewServers(int count, int asked) {
        List<Server> servers = IntStream.range(0, count)
                .mapToObj(index ->
                        new Server(Urls.parse("http://127.0.0.1:" + (20_000 + index)), "token", null, List.of()))
                .toList();

        List<Server> merged = new Failover(servers, Duration.ZERO)
                .runForWhole(server -> List.of(server), some -> false, (some, more) -> Stream.concat(
                                some.stream(), more.stream())
                        .toList());

        assertThat(merged).hasSize(asked).doesNotHaveDuplicates();
    }
}
