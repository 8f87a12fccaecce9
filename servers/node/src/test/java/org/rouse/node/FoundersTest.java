package org.rouse.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FoundersTest {
    @Test
    void fourRowsAreEnoughForFiveReplicasOnlyWithoutTheFirst() {
        assertThat(CoordinatorShell.founders(rows(2, 5), 5)).isEqualTo(rows(1, 5));
        assertThatThrownBy(() -> CoordinatorShell.founders(rows(1, 4), 5)).hasMessageContaining("only 4 are listed");
    }

    @Test
    void theLowestNumbersInTheFileFoundTheCluster() {
        assertThat(CoordinatorShell.founders(
                        List.of("coordinator-10", "coordinator-4", "coordinator-2", "coordinator-9"), 3))
                .containsExactly("coordinator-2", "coordinator-4", "coordinator-9", "coordinator-10");
    }

    private static List<String> rows(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(number -> "coordinator-" + number)
                .toList();
    }
}
