package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BackupPiece;

/** A coordinator whose syncs do not return still answers, but can store nothing. */
class HungDiskTest {
    private static final long AN_HOUR_US = 3_600_000_000L;

    private final TestOperator site = new TestOperator(3, 3, 1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNodeWithAHungDiskCountsAsDownSoNoOtherIsSafeToRestart(int hung) {
        int via = hung % 3 + 1;
        site.cluster.disk(hung).setSyncUs(AN_HOUR_US);
        site.waitS(10);

        ClusterStatus status = site.cluster.status(via);
        assertThat(status.margin().failuresToSpare()).isZero();
        assertThat(status.margin().safeToRestart()).containsExactly(TestCluster.name(hung));
        assertThat(status.coordinators())
                .filteredOn(node -> !node.up())
                .extracting(ClusterStatus.Node::name)
                .containsExactly(TestCluster.name(hung));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anApplyDoesNotWaitForAHungDisk(int hung) {
        int via = hung % 3 + 1;
        site.cluster.disk(hung).setSyncUs(AN_HOUR_US);
        site.waitS(10);

        site.apply(via, Sites.of(2, ""));

        site.commit(via, "b2", "first");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRestoreDoesNotWaitForAHungDisk(int hung) {
        int via = hung % 3 + 1;
        List<BackupPiece> backup = site.backUp(via);
        site.apply(via, Sites.of(1, "bag b1/more\n"));
        site.cluster.disk(hung).setSyncUs(AN_HOUR_US);
        site.waitS(10);

        site.restore(via, backup);
        site.resume(via, "b1");

        site.commit(via, "b1", "first");
        assertThat(site.cluster.node(via).leaderOf("b1")).isNotEqualTo(TestCluster.name(hung));
    }

    @Test
    void aNewBuildingStartsWithoutAFounderThatHadNothingToWriteUntilThen() {
        TestOperator four = new TestOperator(4, 3, 1);
        four.waitS(10);
        four.cluster.disk(4).setSyncUs(AN_HOUR_US);
        four.waitS(10);

        var unused = four.cluster.node(1).apply(Sites.of(2, ""), "ann", "a new building");
        four.waitS(20);

        four.commit(1, "b2", "first");
    }

    @Test
    void aNodeWithAHungDiskAnswersNobodyFromADirectoryThatItCouldNotReplace() {
        site.cluster.disk(3).setSyncUs(AN_HOUR_US);
        site.waitS(10);
        assertThat(site.cluster.node(3).isCutOff()).as("while it is not behind").isFalse();

        site.apply(1, Sites.of(2, ""));
        site.waitS(1);

        assertThat(site.cluster.node(3).isCutOff()).isTrue();
        assertThatThrownBy(() -> site.cluster.node(3).token("any")).hasMessageContaining("disk");
    }

    @Test
    void aNodeCountsAgainOnceItsHungDiskWrites() {
        site.cluster.disk(3).setSyncUs(20_000_000);
        site.waitS(10);
        assertThat(site.cluster.status(1).margin().failuresToSpare()).isZero();

        site.cluster.disk(3).setSyncUs(1_000);

        site.cluster.runUntil(() -> site.cluster.status(1).margin().failuresToSpare() == 1, 60);
    }
}
