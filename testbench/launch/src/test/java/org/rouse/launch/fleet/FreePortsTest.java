package org.rouse.launch.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void noPortIsOneThatTheSystemGivesToOutgoingConnections() {
        assertThat(IntStream.range(0, 200).map(run -> new FreePorts("16384\t32767").getAsInt()))
                .noneMatch(port -> port >= 16_384 && port <= 32_767);
    }

    @Test
    void aSystemThatGivesOutEveryPortStillHasFreeOnes() {
        assertThat(IntStream.generate(new FreePorts("1024\t65535")).limit(10)).doesNotHaveDuplicates();
    }
}
