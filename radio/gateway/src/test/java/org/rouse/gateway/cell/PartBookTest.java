package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PartBookTest {
    private final PartBook book = new PartBook();

    @Test
    void aBookAgreesWithASortedMapAndLeavesEarlierListingsAlone() {
        SplittableRandom random = new SplittableRandom(1);
        TreeMap<Long, Part> model = new TreeMap<>();
        for (int step = 0; step < 2_000; step++) {
            Part[] listing = book.all();
            List<Part> listed = List.of(listing);
            long number = random.nextInt(8);
            Part known = model.get(number);
            if (random.nextInt(4) == 0) {
                book.remove(part(number));
            } else if (known == null) {
                book.add(model.computeIfAbsent(number, PartBookTest::part));
            } else {
                model.remove(number);
                book.remove(known);
            }
            assertThat(listing).containsExactlyElementsOf(listed);
            assertThat(book.all()).containsExactlyElementsOf(model.values());
            assertThat(book.below(number))
                    .containsExactlyElementsOf(model.headMap(number).values());
            assertThat(book.get(number)).isSameAs(model.get(number));
        }
    }

    @Test
    void aSecondPartWithOneNumberIsRefused() {
        book.add(part(1));

        assertThatThrownBy(() -> book.add(part(1))).hasMessageContaining("number 1");
    }

    private static Part part(long number) {
        return new Part(1, number, Part.Stage.VOTED, 0);
    }
}
