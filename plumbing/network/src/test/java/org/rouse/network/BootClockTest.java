package org.rouse.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clock behind suspended-gateway-overruns-a-hold and suspended-gateway-trusts-an-old-report. */
class BootClockTest {
    private static final long SECOND_US = 1_000_000;

    private long awakeUs;
    private long suspendedUs;
    private long dateSetByUs;
    private boolean tellsItsUptime = true;
    private int uptimeReadings;
    private final BootClock clock = clock();

    @ParameterizedTest
    @ValueSource(longs = {0, 3_600, -3_600})
    void suspensionsAreCountedWhateverTheDateSays(long dateSetByS) {
        for (int count = 1; count <= 3; count++) {
            awakeUs += SECOND_US;
            suspendedUs += 40 * SECOND_US;
            dateSetByUs += dateSetByS * SECOND_US;

            assertThat(clock.nowUs()).isBetween(awakeUs + suspendedUs - 20_000, awakeUs + suspendedUs);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600, -3_600})
    void aDateThatIsSetMovesNothingAndCostsOneReading(long byS) {
        dateSetByUs = byS * SECOND_US;
        uptimeReadings = 0;
        for (; awakeUs < SECOND_US; awakeUs += 777) {
            assertThat(clock.nowUs()).isEqualTo(awakeUs);
        }

        assertThat(uptimeReadings).isOne();
    }

    @Test
    void anUptimeThatCouldNotBeReadIsReadAgain() {
        awakeUs += SECOND_US;
        suspendedUs = 40 * SECOND_US;
        tellsItsUptime = false;
        assertThat(clock.nowUs()).isEqualTo(awakeUs);

        tellsItsUptime = true;
        awakeUs += 1_000;
        assertThat(clock.nowUs()).isGreaterThan(suspendedUs);
    }

    @Test
    void withNoUptimeItIsTheSteadyClock() {
        tellsItsUptime = false;
        BootClock plain = clock();
        awakeUs += SECOND_US;
        suspendedUs = 40 * SECOND_US;

        assertThat(plain.nowUs()).isEqualTo(awakeUs);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void linuxTellsItsUptime() {
        assertThat(BootClock.readUptimeUs().orElseThrow()).isGreaterThan(SECOND_US);
    }

    private BootClock clock() {
        return new BootClock(() -> awakeUs, () -> awakeUs + suspendedUs + dateSetByUs, () -> {
            uptimeReadings++;
            return tellsItsUptime
                    ? OptionalLong.of((123_456_789 + awakeUs + suspendedUs) / 10_000 * 10_000)
                    : OptionalLong.empty();
        });
    }
}
