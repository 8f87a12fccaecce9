package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SortedTimesTest {
    @Test
    void itAgreesWithATreeSet() {
        SplittableRandom random = new SplittableRandom(1);
        SortedTimes times = new SortedTimes();
        TreeSet<Long> model = new TreeSet<>();
        for (int step = 0; step < 5_000; step++) {
            long atUs = random.nextLong(-20, 20);
            if (random.nextInt(5) > 0) {
                assertThat(times.add(atUs)).isEqualTo(model.add(atUs));
            } else {
                long untilUs = random.nextLong(-20, 20);
                times.remove(atUs, untilUs);
                model.removeIf(each -> each >= atUs && each < untilUs);
            }
            long askedUs = random.nextLong(-21, 21);
            assertThat(times.from(askedUs)).isEqualTo(requireNonNullElse(model.ceiling(askedUs), Long.MAX_VALUE));
            assertThat(times.before(askedUs)).isEqualTo(requireNonNullElse(model.lower(askedUs), Long.MIN_VALUE));
            List<Long> all = new ArrayList<>();
            times.forEach(all::add);
            assertThat(all).containsExactlyElementsOf(model);
        }
    }
}
