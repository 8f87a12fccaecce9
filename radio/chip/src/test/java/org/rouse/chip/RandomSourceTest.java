package org.rouse.chip;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RandomSourceTest {
    private final SplittableRandom noise = new SplittableRandom(1);

    @Test
    void aSoundSourceRaisesNoAlarm() {
        RandomSource source = new RandomSource(() -> noise.nextInt(256), () -> {});

        assertThat(LongStream.generate(source::nextLong)
                        .limit(200_000)
                        .distinct()
                        .count())
                .isEqualTo(200_000);
    }

    @Test
    void aStuckSourceStopsTheStart() {
        assertThatThrownBy(() -> new RandomSource(() -> 0, () -> {})).hasMessageContaining("random source is broken");
    }

    @Test
    void aSourceOfFewValuesStopsTheStart() {
        AtomicInteger count = new AtomicInteger();

        assertThatThrownBy(() -> new RandomSource(() -> count.getAndIncrement() % 16, () -> {}))
                .hasMessageContaining("random source is broken");
    }

    @Test
    void aSourceThatSticksLaterGivesNoNumber() {
        AtomicBoolean stuck = new AtomicBoolean();
        RandomSource source = new RandomSource(() -> stuck.get() ? 7 : noise.nextInt(256), () -> {});
        stuck.set(true);

        assertThatThrownBy(source::nextLong).hasMessageContaining("random source is broken");
    }

    @Test
    void aSilentSourceIsWaitedFor() {
        AtomicInteger naps = new AtomicInteger();

        RandomSource unused =
                new RandomSource(() -> naps.get() < 10_000 ? -1 : noise.nextInt(256), naps::incrementAndGet);

        assertThat(naps).hasValue(10_000);
    }
}
