package org.rouse.shard.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;

/** The chain is far longer than a transaction may be, so that any work that grows faster than it takes many minutes. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ScriptTest {
    private static final int LINES = 100_000;

    @Test
    void aChainOfVariablesThatEndsAtADeviceIsAllBoundEarly() {
        Script script = chain("a/s" + (LINES - 1));

        assertThat(script.early()).isEqualTo(LINES);
        assertThat(script.exact()).hasSize(LINES + 1);
    }

    @Test
    void eachStepOfAChainBetweenTwoBuildingsMayHelpTheLast() {
        assertThat(chain("").helpersOf(LINES - 1))
                .isEqualTo(IntStream.range(0, LINES - 1).boxed().toList());
    }

    private static Script chain(String device) {
        List<Line> lines = IntStream.range(0, LINES)
                .mapToObj(link ->
                        "rd " + (link % 2 == 0 ? "b" : "a") + "/s" + link + " (?v" + link + ", ?v" + (link + 1) + ")")
                .flatMap(text -> RuleText.parseLines(text).stream())
                .toList();
        return Script.of(
                "a",
                List.of(),
                lines,
                line -> false,
                device::equals,
                bag -> List.of(),
                bag -> List.of(),
                take -> false);
    }
}
