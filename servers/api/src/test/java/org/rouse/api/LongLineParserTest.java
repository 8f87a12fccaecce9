package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;

class LongLineParserTest {
    private static final long AMPLE_MS = 600_000;

    private final LongLineParser parser = new LongLineParser();
    private final CompletableFuture<List<Line>> first = new CompletableFuture<>();

    @BeforeEach
    void occupy() {
        var unused = parser.parse(Priority.MANUAL, AMPLE_MS, first::join);
    }

    @Test
    void linesThatWaitAreParsedByPriority() {
        List<Priority> parsed = new CopyOnWriteArrayList<>();
        List<CompletableFuture<List<Line>>> all = Stream.of(Priority.COMFORT, Priority.NORMAL, Priority.MANUAL)
                .map(priority -> parser.parse(priority, AMPLE_MS, () -> {
                    parsed.add(priority);
                    return List.of();
                }))
                .toList();
        first.complete(List.of());
        all.forEach(CompletableFuture::join);

        assertThat(parsed).containsExactly(Priority.MANUAL, Priority.NORMAL, Priority.COMFORT);
    }

    @Test
    void linesWhoseTurnDoesNotComeInTimeAreTurnedAway() {
        assertThatThrownBy(parser.parse(Priority.NORMAL, 1, List::of)::join).hasCauseInstanceOf(Rejection.class);
        first.complete(List.of());
    }
}
