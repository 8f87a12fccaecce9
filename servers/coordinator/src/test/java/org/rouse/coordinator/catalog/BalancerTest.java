package org.rouse.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.StoredToken;

class BalancerTest {
    @ParameterizedTest
    @CsvSource({"3,3,1", "3,3,14", "5,3,14", "5,5,14", "6,3,7", "10,5,140", "15,5,140", "15,3,20"})
    void replicasAndLeadersStayEvenAndOnlyANewcomersShareMoves(int nodes, int replicas, int shards) {
        List<String> names = IntStream.rangeClosed(1, nodes)
                .mapToObj(n -> "coordinator-" + n)
                .toList();
        Directory.Builder founding =
                Directories.founding(names, replicas, StoredToken.getDefaultInstance()).toBuilder();
        IntStream.range(0, shards).forEach(n -> founding.addShardsBuilder().setGroup("b" + n));

        Directory first = Balancer.balance(founding.build(), node -> true);
        Directory grown = Directories.withCoordinator(first, "coordinator-99", names::contains);
        Directory shrunk = Directories.withLeaving(grown, "coordinator-1", node -> true);

        for (Directory directory : List.of(first, grown, shrunk)) {
            assertThat(Balancer.balance(directory, node -> true)).isEqualTo(directory);
            assertThat(spread(directory, (shard, node) -> shard.getWantedList().contains(node)))
                    .isLessThanOrEqualTo(1);
            assertThat(spread(directory, (shard, node) -> shard.getWanted(0).equals(node)))
                    .isLessThanOrEqualTo(1);
            assertThat(directory.getShardsList())
                    .allMatch(shard -> shard.getWantedList().stream().distinct().count() == replicas);
        }
        assertThat(grown.getShardsList().stream()
                        .mapToInt(shard -> shard.getHoldersCount() - replicas)
                        .sum())
                .isEqualTo(shards * replicas / (nodes + 1));
        assertThat(IntStream.range(0, shards)
                        .filter(n -> !first.getShards(n)
                                .getWanted(0)
                                .equals(grown.getShards(n).getWanted(0)))
                        .count())
                .isEqualTo(shards / (nodes + 1));
        assertThat(Directories.placements(shrunk))
                .noneMatch(group -> group.getWantedList().contains("coordinator-1"));
    }

    private static int spread(Directory directory, BiPredicate<Placement, String> counts) {
        IntSummaryStatistics load = directory.getCoordinatorsList().stream()
                .filter(seat -> !seat.getLeaving())
                .mapToInt(seat -> (int) directory.getShardsList().stream()
                        .filter(shard -> counts.test(shard, seat.getNode()))
                        .count())
                .summaryStatistics();
        return load.getMax() - load.getMin();
    }
}
