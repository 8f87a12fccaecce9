package org.rouse.rules.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.rouse.rules.Limits;
import org.rouse.rules.RuleText;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class MatcherTest {
    @Property(seed = "1")
    void aJoinTakesTheOldestPairThatFits(
            @ForAll @Size(max = 8) List<@IntRange(max = 5) Integer> left,
            @ForAll @Size(max = 8) List<@IntRange(max = 5) Integer> right) {
        Matcher.Result result = solve("get b/x (?v); get b/y (?v); if ?v > 1", Map.of("b/x", left, "b/y", right));

        Optional<Integer> oldest = left.stream()
                .filter(value -> value > 1 && right.contains(value))
                .findFirst();
        assertThat(result instanceof Matcher.Solution).isEqualTo(oldest.isPresent());
        oldest.ifPresent(value -> assertThat(((Matcher.Solution) result).effects())
                .extracting(effect -> ((Effect.Take) effect).entry().id())
                .containsExactly((long) left.indexOf(value), (long) right.indexOf(value)));
    }

    @Property(seed = "2")
    void laterLinesSeeWhatEarlierOnesDid(@ForAll @Size(max = 4) List<@IntRange(max = 2) Integer> values) {
        Matcher.Result result = solve("put b/x (1); get b/x (1); get b/x (1); none b/x (1)", Map.of("b/x", values));

        assertThat(result instanceof Matcher.Solution).isEqualTo(Collections.frequency(values, 1) == 1);
    }

    @Test
    void aSearchThatExplodesIsCutShort() {
        Matcher.Result result =
                solve("get b/x (_);".repeat(12) + "rd b/y (_)", Map.of("b/x", Collections.nCopies(30, 1)));

        assertThat(result).isInstanceOf(Matcher.Fault.class);
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void linesThatTryNoTupleCountTowardsTheCut() {
        String lines = "get b/x (_); get b/x (_);" + "none b/y (_);".repeat(Limits.LINES - 3) + "rd b/y (_)";

        assertThat(solve(lines, Map.of("b/x", Collections.nCopies(400, 1)))).isInstanceOf(Matcher.Fault.class);
    }

    @Test
    void theLongestTransactionFitsOnASmallStack() throws Exception {
        String lines = "put b/x (1); get b/x (1);".repeat(Limits.LINES / 2);
        FutureTask<Matcher.Result> search = new FutureTask<>(() -> solve(lines, Map.of()));
        new Thread(null, search, "small", 160 << 10).start();

        assertThat(((Matcher.Solution) search.get()).effects()).hasSize(Limits.LINES);
    }

    private static Matcher.Result solve(String lines, Map<String, List<Integer>> bags) {
        return Matcher.solve(RuleText.parseLines(lines), Map.of(), (bag, pattern) -> {
            List<Integer> values = bags.getOrDefault(bag, List.of());
            return IntStream.range(0, values.size())
                    .mapToObj(index -> new Entry(index, Tuple.of(Value.of(values.get(index)))))
                    .filter(entry -> pattern.fits(entry.tuple()))
                    .iterator();
        });
    }
}
