package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongQueueTest {
    private static final int TUPLES = 500;

    @ParameterizedTest
    @ValueSource(strings = {"1", "?v"})
    void aTupleOfALongQueueCostsARuleOnASensorLittleMoreThanOneOfAShortQueue(String value) {
        long longNs = Long.MAX_VALUE;
        long shortNs = Long.MAX_VALUE;
        for (int run = 0; run < 4; run++) {
            longNs = Math.min(longNs, processorNsToDrain(value, TUPLES));
            shortNs = Math.min(shortNs, processorNsToDrain(value, TUPLES / 10));
        }

        assertThat(longNs).isLessThan(3 * shortNs);
    }

    private static long processorNsToDrain(String value, int queueLength) {
        TestCampus campus = new TestCampus("rule r; when; rd a/co2 (\"v\", " + value + "); get a/store (" + value
                + ", ?n); do; put a/count (?n); end");
        campus.gateway("a").sample("a/co2", 1);
        campus.pass(100);
        String queue = IntStream.range(0, queueLength)
                .mapToObj(number -> "put a/store (1, " + number + ")")
                .collect(Collectors.joining("; "));
        long beganNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int put = 0; put < TUPLES; put += queueLength) {
            campus.submit(queue);
            campus.pass(200);
        }
        assertThat(campus.outcomes("r")).hasSize(TUPLES);
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beganNs;
    }
}
