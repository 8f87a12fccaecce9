package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Watch;

/** A building that was added after the last backup, and is added again to the cluster that replaces the lost one. */
class LaterBuildingTest {
    private final TestOperator site = new TestOperator(3, 3, 1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLaterBuildingsIdsAreAboveThoseOfEveryLostCluster(int losses) {
        List<BackupPiece> backup = site.backUp(1);
        TxnId last = addAndCommit();
        for (int loss = 0; loss < losses; loss++) {
            replaceTheCluster(backup);
            TxnId next = addAndCommit();

            assertThat(next.getTerm()).isGreaterThan(last.getTerm() + 10);
            last = next;
        }
    }

    @Test
    void aReaderOfTheLostOneIsToldOfItsGapAndGetsWhatIsNew() {
        List<BackupPiece> backup = site.backUp(1);
        addAndCommit();
        site.commit(1, "b2", "second", "third");
        replaceTheCluster(backup);
        addAndCommit();

        ShardRequest.Builder watch =
                ShardRequest.newBuilder().setWatch(Watch.newBuilder().setCursor(3));
        Decisions page = site.cluster.await(site.cluster.send(1, "b2", watch)).getDecisions();

        assertThat(page.getMissed()).isPositive();
        assertThat(page.getDecisionsList()).hasSize(1);
    }

    private TxnId addAndCommit() {
        site.apply(1, Sites.of(2, ""));
        return site.put(1, "b2", "first").getAnswer().getDecision().getTxn();
    }

    private void replaceTheCluster(List<BackupPiece> backup) {
        site.wipe(1, 2, 3);
        site.waitS(120);
        site.start(1, 2, 3);
        site.waitS(10);
        site.restore(1, backup);
        site.resume(1, "b1");
    }
}
