package org.rouse.tuples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class IndexedBagTest {
    private static final Pattern ANY_ONE = new Pattern(List.of(Condition.ANY));

    @Property(tries = 200, seed = "1")
    void anyHistoryGivesWhatAPlainListGives(@ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int mostFields) {
        Random random = new Random(seed);
        IndexedBag bag = new IndexedBag();
        List<Entry> model = new ArrayList<>();
        for (int step = 0; step < 1200; step++) {
            boolean growing = step / 200 % 2 == 0;
            if (model.isEmpty() || random.nextInt(10) < (growing ? 8 : 1)) {
                Entry entry = new Entry(random.nextLong(), tuple(random, mostFields));
                bag.add(entry);
                model.add(entry);
                assertThat(bag.get(entry.id())).isEqualTo(entry);
            } else {
                Entry entry = model.remove(random.nextInt(model.size()));
                assertThat(bag.remove(entry.id())).isEqualTo(entry);
                assertThat(bag.get(entry.id())).isNull();
                assertThat(bag.remove(entry.id())).isNull();
            }
            Pattern pattern = pattern(random, mostFields);
            assertThat(all(bag.find(pattern)))
                    .isEqualTo(model.stream()
                            .filter(entry -> pattern.fits(entry.tuple()))
                            .toList());
            assertThat(all(bag.entries().iterator())).isEqualTo(model);
            assertThat(bag.size()).isEqualTo(model.size());
        }
    }

    @Test
    void equalTuplesAreSeparateAndAgeIgnoresIds() {
        IndexedBag bag = new IndexedBag();
        bag.add(new Entry(9, Tuple.of(Value.of("token"))));
        bag.add(new Entry(-3, Tuple.of(Value.of("token"))));
        assertThat(all(bag.find(ANY_ONE))).extracting(Entry::id).containsExactly(9L, -3L);
    }

    @Test
    void anIdThatIsInUseIsRefused() {
        IndexedBag bag = counting(3);
        assertThatThrownBy(() -> bag.add(new Entry(2, Tuple.of(Value.of(0))))).hasMessageContaining("id 2");
        assertThat(bag.size()).isEqualTo(3);
    }

    @Test
    void aSearchOfALargeBagThatChangedFailsInsteadOfLying() {
        IndexedBag bag = counting(100);
        Iterator<Entry> search = bag.find(ANY_ONE);
        bag.remove(search.next().id());
        assertThatThrownBy(search::next).isInstanceOf(ConcurrentModificationException.class);
    }

    @Test
    void valuesThatArriveInOrderDoNotUnbalanceAnIndex() {
        Pattern high = new Pattern(List.of(new Condition.Compare(Relation.GREATER, Value.of(199_997))));
        IndexedBag bag = counting(100_000);
        assertThat(all(bag.find(high))).isEmpty();
        for (int i = 100_000; i < 200_000; i++) {
            bag.add(new Entry(i, Tuple.of(Value.of(i))));
        }
        assertThat(all(bag.find(high))).extracting(Entry::id).containsExactly(199_998L, 199_999L);
    }

    @Test
    void aVeryLargeBagIsIndexedInSlicesAndAnswersRightlyWhileItChanges() {
        Pattern high = new Pattern(List.of(new Condition.Compare(Relation.GREATER, Value.of(20_000))));
        IndexedBag bag = counting(50_000);
        Random random = new Random(1);
        int slices = 0;
        do {
            assertThat(bag.wouldScan(high)).isTrue();
            assertThat(bag.find(high).hasNext()).isTrue();
            for (int change = 0; change < 500; change++) {
                long id = random.nextInt(50_000);
                if (bag.remove(id) == null || random.nextBoolean()) {
                    bag.add(new Entry(id, Tuple.of(Value.of(random.nextInt(50_000)))));
                }
            }
            bag.growIndex(1_000);
            slices++;
        } while (bag.isIndexing());

        assertThat(slices).isEqualTo(50);
        assertThat(bag.wouldScan(high)).isFalse();
        assertThat(all(bag.find(high)))
                .isEqualTo(all(bag.entries().iterator()).stream()
                        .filter(entry -> high.fits(entry.tuple()))
                        .toList());
    }

    @Test
    void anIndexThatNobodyGrowsIsFinishedByASearch() {
        IndexedBag bag = counting(50_000);
        for (int search = 0; search < 20; search++) {
            assertThat(bag.find(ANY_ONE).next().id()).isZero();
        }
        assertThat(bag.wouldScan(ANY_ONE)).isFalse();
    }

    private static IndexedBag counting(int size) {
        IndexedBag bag = new IndexedBag();
        for (int i = 0; i < size; i++) {
            bag.add(new Entry(i, Tuple.of(Value.of(i))));
        }
        return bag;
    }

    private static List<Entry> all(Iterator<Entry> search) {
        List<Entry> found = new ArrayList<>();
        search.forEachRemaining(found::add);
        return found;
    }

    private static Tuple tuple(Random random, int mostFields) {
        return new Tuple(Stream.generate(() -> value(random))
                .limit(1 + random.nextInt(mostFields))
                .toList());
    }

    private static Pattern pattern(Random random, int mostFields) {
        return new Pattern(Stream.generate(() -> condition(random))
                .limit(1 + random.nextInt(mostFields))
                .toList());
    }

    private static Condition condition(Random random) {
        return switch (random.nextInt(5)) {
            case 0 -> Condition.ANY;
            case 1 -> Condition.equalTo(value(random));
            case 2 -> new Condition.Within(number(random), number(random));
            default -> new Condition.Compare(List.of(Relation.values()).get(random.nextInt(6)), value(random));
        };
    }

    private static Value value(Random random) {
        return switch (random.nextInt(5)) {
            case 0 -> Value.of(random.nextBoolean());
            case 1 -> Value.of(List.of("", "Aa", "BB").get(random.nextInt(3)));
            default -> Value.of(number(random));
        };
    }

    private static BigDecimal number(Random random) {
        BigDecimal tooFineForADouble = BigDecimal.valueOf(random.nextInt(2), 18);
        return BigDecimal.valueOf(5L * random.nextInt(-4, 5), random.nextInt(2)).add(tooFineForADouble);
    }
}
