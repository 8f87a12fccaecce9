package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BagMapTest {
    /** "Aa" and "BB" have one hash. */
    private static final List<String> NAMES = IntStream.range(0, 60)
            .mapToObj(index -> (index % 2 == 0 ? "Aa" : "BB") + "/" + index / 2)
            .toList();

    @Test
    void aBagMapActsAsAnyMapWhicheverNamesHaveNumbers() {
        SplittableRandom random = new SplittableRandom(1);
        BagMap<Integer> map = new BagMap<>();
        Map<String, Integer> model = new HashMap<>();
        for (int step = 0; step < 5_000; step++) {
            String name = NAMES.get(random.nextInt(NAMES.size()));
            int divisor = 2 + random.nextInt(9);
            switch (random.nextInt(20)) {
                case 0 ->
                    map.renumber(new BagNumbers(NAMES.stream()
                            .filter(any -> random.nextInt(divisor) > 0)
                            .toList()));
                case 1 ->
                    assertThat(map.values().removeIf(value -> value % divisor == 0))
                            .isEqualTo(model.values().removeIf(value -> value % divisor == 0));
                case 2, 3, 4 -> assertThat(map.remove(name)).isEqualTo(model.remove(name));
                default -> assertThat(map.put(name, step)).isEqualTo(model.put(name, step));
            }
            assertThat(map.equals(model) && model.equals(map)).isTrue();
        }
    }
}
