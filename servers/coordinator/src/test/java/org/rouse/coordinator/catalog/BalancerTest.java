package org.rouse.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.site.Place;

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
        Directory grown = Directories.withCoordinator(first, "coordinator-99", Place.UNSTATED, names::contains);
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

    @Test
    void drawnClustersKeepEachGroupAtItsSiteAndGiveNoRoomAMajorityThatAnotherChoiceAvoids() {
        for (int seed = 0; seed < 500; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<String> sites = List.of("", "north", "south");
            List<String> names = IntStream.rangeClosed(1, 18 + random.nextInt(6))
                    .mapToObj(n -> "coordinator-" + n)
                    .toList();
            Directory.Builder drawn =
                    Directories.founding(names, random.nextBoolean() ? 3 : 5, StoredToken.getDefaultInstance())
                            .toBuilder()
                            .setClusterVersion(5);
            int rooms = 1 + random.nextInt(5);
            for (int n = 0; n < names.size(); n++) {
                drawn.getCoordinatorsBuilder(n).setSite(sites.get(n % 3)).setRoom("r" + random.nextInt(rooms));
            }
            for (int n = random.nextInt(30); n >= 0; n--) {
                drawn.addShardsBuilder()
                        .setGroup("b" + n)
                        .setSite(sites.get(random.nextInt(3)))
                        .setReplicas(List.of(0, 0, 1, 3, 5).get(random.nextInt(5)));
            }
            Directory first = Balancer.balance(drawn.build(), node -> true);
            Directory grown = Directories.withCoordinator(
                    first, "coordinator-99", new Place(sites.get(random.nextInt(3)), "new"), node -> true);
            Set<String> down =
                    names.stream().filter(node -> random.nextInt(4) == 0).collect(Collectors.toSet());
            Directory shrunk = Balancer.balance(
                    Directories.withLeaving(grown, names.get(random.nextInt(18)), node -> !down.contains(node)),
                    node -> true);
            for (Directory directory : List.of(first, grown, shrunk)) {
                assertThat(Balancer.balance(directory, node -> true))
                        .as("seed %d", seed)
                        .isEqualTo(directory);
                assertThat(Places.isAnyMisplaced(directory)).as("seed %d", seed).isFalse();
                assertThat(Directories.placements(directory))
                        .as("seed %d", seed)
                        .allMatch(group -> isWellPlaced(directory, group));
            }
        }
    }

    /** Tries every other choice of members. */
    private static boolean isWellPlaced(Directory directory, Placement group) {
        List<Seat> there = directory.getCoordinatorsList().stream()
                .filter(seat -> !seat.getLeaving() && seat.getSite().equals(group.getSite()))
                .toList();
        List<Seat> chosen = there.stream()
                .filter(seat -> group.getWantedList().contains(seat.getNode()))
                .toList();
        int count = group.getReplicas() > 0
                ? group.getReplicas()
                : group.getSite().isEmpty() ? directory.getCatalog().getWantedCount() : 3;
        return chosen.size() == count
                && group.getWantedCount() == count
                && (outlastsAnyRoom(chosen)
                        || IntStream.range(0, 1 << there.size())
                                .filter(bits -> Integer.bitCount(bits) == count)
                                .noneMatch(bits -> outlastsAnyRoom(IntStream.range(0, there.size())
                                        .filter(n -> ((bits >> n) & 1) == 1)
                                        .mapToObj(there::get)
                                        .toList())));
    }

    private static boolean outlastsAnyRoom(List<Seat> members) {
        return members.stream().collect(Collectors.groupingBy(Seat::getRoom)).values().stream()
                .allMatch(room -> 2 * room.size() < members.size());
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
