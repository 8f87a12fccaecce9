package org.rouse.shard.recording;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.shard.recording.TrendSample.TICK_US;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TrendDatesTest {
    private final TrendClock clock = new TrendClock();
    private long steadyUs;
    private long wallUs = 1_800_000_000_000_000L;

    TrendDatesTest() {
        enter(Duration.ZERO, Duration.ZERO);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void datesNeverRunBackAndEndAtThePresent(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Long> ticks = new ArrayList<>();
        for (int count = seed == 1 ? 3_000 : random.nextInt(1, 40); count > 0; count--) {
            long before = clock.nowTick();
            long tick = enter(anyTime(random), anyTime(random).multipliedBy(random.nextInt(-1, 2)));
            ticks.addAll(List.of(before + 1, before + 2, random.nextLong(before, tick + 1), tick - 1, tick));
        }
        TrendDates dates = dates();

        assertThat(ticks.stream().sorted().map(dates::of).toList()).isSorted();
        assertThat(ticks).allMatch(tick -> dates.of(dates.firstTickAt(dates.of(tick))) == dates.of(tick));
        assertThat(dates.latest()).isBetween(wallUs / TICK_US, wallUs / TICK_US + 20);
    }

    @Test
    void aClockThatHasDriftedForAYearMovesOnlyTheLastMinutesWhenItIsPutRight() {
        long old = enter(Duration.ofDays(365), Duration.ZERO);
        long recent = enter(Duration.ofMinutes(5), Duration.ZERO);
        enter(Duration.ofSeconds(1), Duration.ofMinutes(-2));

        assertThat(dates().of(old)).isEqualTo(old);
        assertThat(dates().of(recent)).isBetween(recent - 1_202, recent - 1_198);
    }

    @Test
    void aClockThatWasWrongForLongerThanItWasRightIsNotBelieved() {
        long first = enter(Duration.ofDays(1), Duration.ZERO);
        enter(Duration.ofSeconds(1), Duration.ofDays(-365));
        enter(Duration.ofDays(3), Duration.ZERO);
        enter(Duration.ofSeconds(1), Duration.ofDays(365));

        assertThat(dates().of(first)).isEqualTo(first);
    }

    private static Duration anyTime(SplittableRandom random) {
        return Duration.ofMillis(random.nextLong(1L << random.nextInt(8, 32)));
    }

    private long enter(Duration after, Duration step) {
        steadyUs += after.toMillis() * 1000;
        wallUs += after.plus(step).toMillis() * 1000;
        clock.beginEntry(steadyUs, wallUs, 5);
        return clock.nowTick();
    }

    private TrendDates dates() {
        return new TrendDates(clock.stretches(), clock.nowTick(), 0);
    }
}
