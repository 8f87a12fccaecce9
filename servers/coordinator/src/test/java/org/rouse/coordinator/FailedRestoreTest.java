package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.site.SiteFiles;

/** A restore of b1, in the data centres, and b2, at a site, which fails before it has changed the site. */
class FailedRestoreTest {
    private final TestOperator operator = new TestOperator(List.of("/", "/", "/", "north/"), site(""));
    private final TestCluster cluster = operator.cluster;
    private int probes;

    @Test
    void aLineThatFailsAtAnyStepLeavesTheDataCentresServingUnlessTheSiteHasChanged() {
        List<BackupPiece> backup = backUpAndEdit();
        int resumed = 0;
        for (long cutUs = 0; cluster.node(1).siteVersion() == 2; cutUs += 1_000) {
            CompletableFuture<?> restore = restore(1, backup);
            cluster.clock.advance(cutUs);
            cluster.linesDown.add("north");
            cluster.runUntil(restore::isDone, 300);
            operator.waitS(25);

            if (cluster.node(1).siteVersion() == 2) {
                assertThat(serves(1, "b1")).as("after a cut at %d us", cutUs).isTrue();
                resumed += hasResumed("b1") ? 1 : 0;
                cluster.linesDown.clear();
                operator.waitS(10);
            }
        }

        assertThat(resumed).isPositive();
        assertThat(serves(1, "b1")).isFalse();
    }

    @Test
    void buildingsResumeByThemselvesIfTheRestoringNodeDiesWhilePausingThem() {
        CompletableFuture<?> restore = pauseAndStall(backUpAndEdit());
        operator.kill(2);
        cluster.linesDown.add("north");

        operator.waitS(30);

        assertThat(restore).isNotCompleted();
        assertThat(serves(1, "b1")).isTrue();
        assertThat(serves(4, "b2")).isTrue();
        assertThat(hasResumed("b1")).isTrue();
    }

    @Test
    void aBuildingThatAnOperatorHadPausedStaysSo() {
        List<BackupPiece> backup = backUpAndEdit();
        cluster.await(new RecoveryOrders(cluster.node(1)).pause(List.of("b1"), "bob", "work"));
        var unused = pauseAndStall(backup);
        operator.kill(2);

        operator.waitS(60);

        assertThat(operator.put(1, "b1", "refused").getUnavailable()).contains("paused");
    }

    @Test
    void aRestoreThatSucceedsWaitsForItsResumption() {
        cluster.await(restore(1, backUpAndEdit()));

        operator.waitS(60);

        assertThat(operator.put(1, "b1", "refused").getUnavailable()).contains("paused");
    }

    /** Runs it at coordinator-2, and returns as soon as b2 is paused. */
    private CompletableFuture<?> pauseAndStall(List<BackupPiece> backup) {
        cluster.delayUs = (node, mailbox) -> node.equals(TestCluster.name(4)) ? 200_000 : 0;
        CompletableFuture<?> restore = restore(2, backup);
        cluster.runUntil(
                () -> operator.put(4, "b2", "probe " + probes++)
                        .getUnavailable()
                        .contains("paused"),
                30);
        return restore;
    }

    private List<BackupPiece> backUpAndEdit() {
        operator.waitS(5);
        List<BackupPiece> backup = operator.backUp(1);
        operator.apply(1, site("bag b1/later\n"));
        return backup;
    }

    private CompletableFuture<?> restore(int via, List<BackupPiece> backup) {
        Iterator<BackupPiece> pieces = backup.iterator();
        return new Backups(cluster.node(via))
                .restore(
                        backup.get(backup.size() - 1).getRest(),
                        () -> CompletableFuture.completedFuture(pieces.next()),
                        "ann");
    }

    private boolean serves(int via, String building) {
        return TestOperator.isCommitted(operator.put(via, building, "probe " + probes++));
    }

    private boolean hasResumed(String building) {
        return operator.audit(1, building).stream()
                .anyMatch(kept -> kept.getAction().getWhy().contains("the restore failed"));
    }

    private static SiteFiles site(String rules) {
        return Sites.kept(Sites.of(2, rules), "b2,north,1\n");
    }
}
