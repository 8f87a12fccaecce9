package org.rouse.shard.participant;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.DeviceSpec;

class PingsTest {
    private static final long SECOND_US = 1_000_000;
    private static final DeviceSpec FAN =
            DeviceSpec.newBuilder().setName("a/fan").setAllowanceUa(6).build();

    private final Pings pings = new Pings();

    @Test
    void aSlowPathIsPingedOnceMoreSoonAndThenEveryTwentyToEightySeconds() {
        List<Integer> gapsS = new ArrayList<>();
        for (int second = 0, answeredS = 0; second < 300; second++) {
            if (pings.test(FAN, 0, second * SECOND_US) == Pings.Result.DUE) {
                gapsS.add(second - answeredS);
                second += 2;
                answeredS = second;
                pings.heard("a/fan", second * SECOND_US);
            }
        }
        assertThat(gapsS).containsExactly(0, 2, 20, 40, 80, 80);
    }

    @Test
    void aPromptAnswerCountsOnlyForFailuresBeforeIt() {
        pings.test(FAN, 0, SECOND_US);
        pings.heard("a/fan", SECOND_US + 50_000);

        assertThat(pings.test(FAN, 0, 2 * SECOND_US)).isEqualTo(Pings.Result.PROMPT);
        assertThat(pings.test(FAN, 3 * SECOND_US, 4 * SECOND_US)).isEqualTo(Pings.Result.DUE);
    }
}
