package org.rouse.coordinator.peers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.DirectoryDifference;

class DirectoryDifferencesTest {
    private final DirectoryDifferences sender = new DirectoryDifferences();

    @Test
    void everyEditOfAThousandShardsArrivesWholeInUnderAHundredBytes() {
        Random random = new Random(1);
        Directory held = shards(1_000);
        for (int round = 0; round < 300; round++) {
            Directory.Builder next = held.toBuilder().setVersion(held.getVersion() + 1);
            int index = random.nextInt(held.getShardsCount());
            switch (random.nextInt(4)) {
                case 0 -> next.removeShards(index);
                case 1 -> next.addShardsBuilder(index).setGroup("new-" + round);
                case 2 -> next.getShardsBuilder(index).addHolders("coordinator-" + round);
                default -> next.addRemoved("coordinator-" + round);
            }
            DirectoryDifference difference = difference(held, next.build());

            assertThat(difference.getSerializedSize()).isLessThan(100);
            assertThat(DirectoryDifferences.apply(held, difference)).isEqualTo(next.build());
            held = next.build();
        }
        assertThat(sender.since(1)).isNull();
    }

    @Test
    void aDifferenceIsRefusedByAnotherDirectoryOfTheSameVersion() {
        Directory first = shards(10);
        DirectoryDifference difference =
                difference(first, first.toBuilder().setVersion(2).build());
        Directory.Builder alike = first.toBuilder();
        alike.getShardsBuilder(3).setGroup("c3");

        assertThat(DirectoryDifferences.apply(alike.build(), difference)).isNull();
        assertThat(DirectoryDifferences.apply(shards(2), difference)).isNull();
    }

    private DirectoryDifference difference(Directory earlier, Directory later) {
        sender.follow(earlier);
        sender.follow(later);
        return requireNonNull(sender.since(earlier.getVersion()));
    }

    private static Directory shards(int count) {
        Directory.Builder directory = Directory.newBuilder().setVersion(1);
        IntStream.range(0, count).forEach(number -> directory.addShardsBuilder().setGroup("b" + number));
        return directory.build();
    }
}
