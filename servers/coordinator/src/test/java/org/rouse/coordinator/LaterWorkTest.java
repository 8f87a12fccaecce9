package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** only-replica-goes-back-unnoticed: a site's only coordinator starts on an earlier disk, and its building has not moved. */
class LaterWorkTest {
    private static final String GATEWAY = "b1/gw";

    private final MovingBuilding clinic = new MovingBuilding(List.of("/", "/", "/", "north/"), "north,1");
    private final TestOperator operator = clinic.operator;

    @Test
    void theLineSpeaksAgainstADiskThatLacksItsLastCommit() {
        startOn(diskBeforeACommit());

        assertThat(refusal()).contains("has seen commits", "rouse vouch b1");
        assertThat(clinic.cluster.status(4).buildings().get(0).toString()).contains("has seen commits");
    }

    @Test
    void theLineRemembersThroughAPowerCutOfAll() {
        SimulatedDisk earlier = diskBeforeACommit();
        operator.waitS(6);
        operator.kill(1, 2, 3);
        operator.start(1, 2, 3);
        startOn(earlier);

        assertThat(refusal()).contains("has seen commits");
    }

    @Test
    void aGatewaySpeaksAgainstItWithTheLineDown() {
        startAGateway();
        clinic.cluster.linesDown.add("north");
        startOn(diskBeforeACommit());

        assertThat(refusal()).contains("b1/gw has seen commits");
    }

    @Test
    void aLineThatMissedTheCommitIsNotBelievedBeforeTheGatewayIsHeard() {
        WitnessGateway gateway = startAGateway();
        clinic.cluster.linesDown.add("north");
        SimulatedDisk earlier = diskBeforeACommit();
        gateway.isUp = false;
        clinic.cluster.linesDown.clear();
        startOn(earlier);
        operator.waitS(1);
        var answer = clinic.cluster.submit(4, "b1", "early", "put b1/notes (1)");
        operator.waitS(1);
        gateway.isUp = true;

        assertThat(TestOperator.isCommitted(clinic.cluster.await(answer))).isFalse();
    }

    @Test
    void aWitnessThatIsHeardLateStopsTheBuilding() {
        SimulatedDisk earlier = diskBeforeACommit();
        clinic.cluster.linesDown.add("north");
        startOn(earlier);
        startAGateway();
        operator.commit(4, "b1", "unknowing");

        clinic.cluster.linesDown.clear();

        assertThat(refusal()).contains("has seen commits");
    }

    @Test
    void theLatestDiskServesAgainAfterAnEarlierOneWasTried() {
        SimulatedDisk earlier = diskBeforeACommit();
        SimulatedDisk latest = clinic.cluster.disk(4).copy();
        startOn(earlier);
        assertThat(refusal()).contains("has seen commits");

        operator.kill(4);
        startOn(latest);
        operator.waitS(5);

        assertThat(clinic.notes()).containsExactly("later");
    }

    @Test
    void anOperatorOverridesTheWitnessesAndTheNextStartNeedsNone() {
        startAGateway();
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        for (int life = 0; life < 3; life++) {
            operator.restart(4);
            operator.commit(4, "b1", "lost " + life);
        }
        operator.kill(4);
        startOn(earlier);
        assertThat(refusal()).contains("has seen commits");

        clinic.cluster.await(clinic.cluster.node(4).vouchFor("b1", "ann"));
        operator.resume(4, "b1");
        operator.commit(4, "b1", "vouched");
        operator.waitS(1);
        operator.restart(4);
        operator.commit(4, "b1", "again");

        assertThat(clinic.notes()).containsExactlyInAnyOrder("vouched", "again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPowerCutAtAnyMomentOfACommitHoldsNothingUp(boolean isLineDown) {
        startAGateway();
        if (isLineDown) {
            clinic.cluster.linesDown.add("north");
        }
        for (int cut = 0; cut < 20; cut++) {
            var unused = clinic.cluster.submit(4, "b1", "cut " + cut, "put b1/notes (1)");
            operator.waitS(cut * 0.0005);
            operator.kill(4);
            operator.start(4);
            clinic.cluster.runUntil(clinic.cluster.node(4)::hasRejoined, 5);
            operator.commit(4, "b1", "after " + cut);
        }
    }

    @Test
    void aBuildingThatLeftAndCameBackStartsAgain() {
        startAGateway();
        clinic.cluster.places.remove(GATEWAY);
        operator.restart(4);
        operator.commit(4, "b1", "first");
        clinic.moveTo(",");
        clinic.moveTo("north,1");
        operator.commit(4, "b1", "second");
        operator.restart(4);
        operator.commit(4, "b1", "third");

        assertThat(clinic.notes()).hasSize(3);
    }

    @Test
    void aBuildingThatHasMovedToTheSiteHasItsWitnesses() {
        clinic.moveTo(",");
        clinic.moveTo("north,1");
        startOn(diskBeforeACommit());

        assertThat(refusal()).contains("has seen commits");
    }

    @Test
    void theOtherCoordinatorsSpeakAgainstTheOnlyReplicaOfABuildingInTheDataCentres() {
        clinic.moveTo(",1");
        int holder = clinic.holders().get(0);
        SimulatedDisk earlier = clinic.cluster.disk(holder).copy();
        operator.commit(holder, "b1", "later");
        operator.waitS(1);
        operator.kill(holder);
        clinic.cluster.swapDisk(holder, earlier);
        operator.start(holder);
        operator.waitS(20);
        assertThat(operator.put(holder, "b1", "refused").getUnavailable()).contains("has seen commits");

        clinic.cluster.await(clinic.cluster.node(holder).vouchFor("b1", "ann"));
        operator.resume(holder, "b1");
        operator.commit(holder, "b1", "vouched");
    }

    @Test
    @KnownBug(name = "cluster-of-one-has-no-witness", failsWith = "served from the old disk")
    void aGatewaySpeaksAgainstTheOldDiskOfAClusterOfOne() {
        TestOperator alone = new TestOperator(1, 1, 1);
        var unused = new WitnessGateway(alone, GATEWAY, 1);
        SimulatedDisk earlier = alone.cluster.disk(1).copy();
        alone.commit(1, "b1", "later");
        alone.waitS(1);
        alone.kill(1);
        alone.cluster.swapDisk(1, earlier);
        alone.start(1);
        alone.waitS(20);

        assertThat(TestOperator.isCommitted(alone.put(1, "b1", "refused")))
                .as("served from the old disk")
                .isFalse();
    }

    /** The node is killed soon after its answer, and before the next heartbeat is due. */
    private SimulatedDisk diskBeforeACommit() {
        SimulatedDisk earlier = clinic.cluster.disk(4).copy();
        operator.commit(4, "b1", "later");
        operator.waitS(0.05);
        operator.kill(4);
        return earlier;
    }

    private void startOn(SimulatedDisk disk) {
        clinic.cluster.swapDisk(4, disk);
        operator.start(4);
    }

    private String refusal() {
        operator.waitS(20);
        return operator.put(4, "b1", "refused").getUnavailable();
    }

    private WitnessGateway startAGateway() {
        return new WitnessGateway(operator, GATEWAY, 4);
    }
}
