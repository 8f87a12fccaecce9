package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/**
 * A building moves between sites of one, three and five coordinators. The power fails at any step, and the nodes start in any order.
 * After each move one of them starts on any earlier copy of its disk. {@code -Drouse.moves.seeds=N} runs more seeds.
 */
class SeededMovesTest {
    private static final List<String> PLACES =
            List.of("/", "/", "/", "one/", "three/", "three/", "three/", "five/", "five/", "five/", "five/", "five/");
    private static final List<String> RESIDENCES =
            List.of(",", ",1", "one,1", "three,1", "three,3", "five,1", "five,3", "five,5");
    private static final int ALONE_AT_ITS_SITE = 4;

    private final List<Image> images = new ArrayList<>();
    private final List<String> confirmed = new ArrayList<>();
    private int keys;

    private record Image(int node, SimulatedDisk disk) {}

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("rouse.moves.seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noConfirmedCommitIsLost(int seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<String> route = new ArrayList<>(RESIDENCES);
        Collections.shuffle(route, random);
        MovingBuilding building = new MovingBuilding(PLACES, route.get(0));
        for (String residence : route.subList(1, 4)) {
            copyDisks(building);
            building.order(residence);
            building.operator.waitS(Math.pow(10, random.nextDouble(-3, 1.2)));
            copyDisks(building);
            building.operator.kill(building.nodes().toArray());
            start(building, shuffled(building, random), random);

            Image image = images.get(random.nextInt(images.size()));
            // An earlier disk in place of the only replica leaves no copy at all.
            boolean hasOtherCopies = !building.holders().equals(List.of(image.node));
            List<Integer> order = shuffled(building, random);
            building.operator.kill(building.nodes().toArray());
            if (hasOtherCopies) {
                building.cluster.swapDisk(image.node, image.disk.copy());
            }
            // A site's only coordinator has to trust its disk if it hears nobody.
            order.sort((a, b) -> Boolean.compare(isUnwitnessed(a, image), isUnwitnessed(b, image)));
            start(building, order, random);
            assertThat(building.notes()).as("on the way %s", route).containsAll(confirmed);
        }
    }

    private static boolean isUnwitnessed(int node, Image image) {
        return node == ALONE_AT_ITS_SITE && node == image.node;
    }

    private static List<Integer> shuffled(MovingBuilding building, Random random) {
        List<Integer> order = new ArrayList<>(building.nodes().boxed().toList());
        Collections.shuffle(order, random);
        return order;
    }

    private void copyDisks(MovingBuilding building) {
        building.holders()
                .forEach(node ->
                        images.add(new Image(node, building.cluster.disk(node).copy())));
    }

    private void start(MovingBuilding building, List<Integer> order, Random random) {
        for (int node : order) {
            building.operator.start(node);
            building.operator.waitS(0.1);
            String key = "k" + keys++;
            var unused = building.cluster
                    .submit(node, "b1", key, "put b1/notes (\"" + key + "\")")
                    .thenAccept(reply -> {
                        if (TestOperator.isCommitted(reply)) {
                            confirmed.add(key);
                        }
                    });
            building.operator.waitS(random.nextDouble(4));
        }
        building.settle();
        confirmed.add("k" + keys++);
        building.operator.commit(1, "b1", confirmed.get(confirmed.size() - 1));
    }
}
