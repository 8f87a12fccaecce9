package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageMergeTest {
    private static final int WANTED = 1_001;

    /** The rows are numbers, dealt to the buildings in runs: long ones as devices are, and short ones as rules are. */
    @ParameterizedTest
    @CsvSource({"140, 2858, 100000", "1000, 40, 40000", "140, 1, 40000", "1000, 7, 900", "3, 5000, 20000", "1, 1, 5000"
    })
    void aPageIsTheTrueFirstRowsAndCostsAFewPagesHoweverManyBuildingsThereAre(int buildings, int run, int rows) {
        SplittableRandom random = new SplittableRandom(rows);
        Map<String, List<Integer>> all = new HashMap<>();
        for (int first = 0; first < rows; first += run) {
            List<Integer> own = all.computeIfAbsent("b" + random.nextInt(buildings), name -> new ArrayList<>());
            IntStream.range(first, Math.min(rows, first + run)).forEach(own::add);
        }
        PageMerge<Integer> merge = new PageMerge<Integer>(Comparator.naturalOrder(), WANTED, buildings);
        Map<String, List<Integer>> told = new HashMap<>();
        int sent = 0;
        int limit = merge.firstShare();
        for (List<String> asked = List.copyOf(all.keySet()); !asked.isEmpty(); asked = merge.next(told)) {
            for (String building : asked) {
                List<Integer> share = all.getOrDefault(building, List.of()).stream()
                        .limit(limit)
                        .toList();
                told.put(building, share);
                sent += share.size();
            }
            limit = WANTED;
        }

        assertThat(told.values().stream()
                        .flatMap(List::stream)
                        .sorted()
                        .limit(WANTED)
                        .toList())
                .isEqualTo(IntStream.range(0, Math.min(rows, WANTED)).boxed().toList());
        assertThat(sent).isLessThan(6 * WANTED);
    }
}
