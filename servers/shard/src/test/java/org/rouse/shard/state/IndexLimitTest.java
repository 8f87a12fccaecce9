package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class IndexLimitTest {
    private static final int FIELDS = 8;

    private final ShardBags shardBags = new ShardBags();
    private final HeapLimits heapLimits = HeapLimits.of(1 << 30);
    private final Indexer indexer =
            new Indexer(() -> shardBags, heapLimits::mostIndexes, (delayUs, task) -> task.run(), bag -> {});

    @BeforeEach
    void fill() {
        shardBags.reset("a/store");
        for (int n = 1; n <= 100; n++) {
            shardBags.add("a/store", new Entry(n, new Tuple(Collections.nCopies(FIELDS, Value.of(n)))));
        }
    }

    @Test
    void aBagGivesUpIndexesAsTheNodesTuplesFillTheirShareOfTheHeap() {
        searchEachField();
        assertThat(indexes()).isEqualTo(FIELDS);

        heapLimits.tuples().use("b", 1 << 27);
        indexer.poll();
        assertThat(indexes()).isEqualTo(4);
        searchEachField();
        assertThat(indexes()).isEqualTo(4);
    }

    @Test
    void readersGetAnIndexOnlyByAskingOftenAndNeverMoreThanHalfOfThem() {
        for (int round = 0; round < 100; round++) {
            for (int field = 0; field < FIELDS; field++) {
                shardBags.look("a/store", seven(field));
                indexer.poll();
            }
            assertThat(indexes()).isEqualTo(round < 15 ? 0 : 6);
        }
    }

    private void searchEachField() {
        for (int field = 0; field < FIELDS; field++) {
            assertThat(shardBags.find("a/store", seven(field)).next().id()).isEqualTo(7);
        }
    }

    private int indexes() {
        return Objects.requireNonNull(shardBags.bag("a/store")).indexes();
    }

    private static Pattern seven(int field) {
        List<Condition> conditions = new ArrayList<>(Collections.nCopies(FIELDS, Condition.ANY));
        conditions.set(field, new Condition.Compare(Relation.EQUAL, Value.of(7)));
        return new Pattern(conditions);
    }
}
