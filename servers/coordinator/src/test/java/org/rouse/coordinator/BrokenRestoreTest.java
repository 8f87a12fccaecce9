package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.site.SiteFiles;

/** A restore that ends before its first page. */
class BrokenRestoreTest {
    private final TestOperator site = new TestOperator(3, 3, 2);

    @Test
    void theBuildingsOfABrokenRestoreNeitherResumeNorAreSavedUntilItIsRunAgain() {
        site.commit(1, "b1", "saved");
        List<BackupPiece> backup = site.backUp(1);
        site.wipe(1, 2, 3);
        site.start(1, 2, 3);
        site.waitS(5);

        breakOff(rest(backup));
        site.cluster.await(new RecoveryOrders(site.cluster.node(1)).pause(List.of("b1"), "ann", "once more"));
        site.restart(1);

        assertThatThrownBy(() -> site.resume(1, "b1")).hasMessageContaining("only a part of a backup");
        assertThatThrownBy(() -> site.backUp(1)).hasMessageContaining("only a part of a backup");
        site.restore(1, backup);
        site.resume(1, "b1");
        assertThat(site.notes(1, "b1")).isOne();
    }

    @Test
    void aRestoreThatCannotReachOneBuildingPausesNoOther() {
        TestOperator wide = new TestOperator(5, 3, 10);
        List<BackupPiece> backup = wide.backUp(1);
        wide.kill(4, 5);
        wide.waitS(20);
        List<String> serving = wide.cluster.status(1).buildings().stream()
                .filter(building -> building.status() != null)
                .map(ClusterStatus.Building::name)
                .toList();
        assertThat(serving).hasSizeBetween(1, 9);

        assertThatThrownBy(() -> wide.restore(1, backup)).hasCauseInstanceOf(UnavailableException.class);

        serving.forEach(building -> wide.commit(1, building, "after-" + building));
    }

    @Test
    void buildingsResumeAsTheyWereIfARestoresSiteWasRefused() {
        Backup refused = withAMistake(rest(site.backUp(1)));
        site.commit(1, "b1", "later");

        breakOff(refused);

        site.resume(1, "b1");
        assertThat(site.notes(1, "b1")).isOne();
    }

    @Test
    void buildingsDoNotResumeAfterARefusedRestoreIfAnEarlierOneBrokeOff() {
        Backup backup = rest(site.backUp(1));
        breakOff(backup);

        breakOff(withAMistake(backup));

        assertThatThrownBy(() -> site.resume(1, "b1")).hasMessageContaining("only a part of a backup");
    }

    private void breakOff(Backup backup) {
        assertThatThrownBy(() -> site.cluster.await(new Backups(refusingLate(site.cluster.node(1)))
                        .restore(
                                backup,
                                () -> CompletableFuture.failedFuture(new UnavailableException("cut off")),
                                "ann")))
                .hasCauseInstanceOf(UnavailableException.class);
    }

    /** As if whatever the site is refused for had come about after it was checked. */
    private static Coordinator refusingLate(Coordinator node) {
        return (Coordinator) Proxy.newProxyInstance(
                Coordinator.class.getClassLoader(),
                new Class<?>[] {Coordinator.class},
                (proxy, method, arguments) -> method.getName().equals("check")
                        ? CompletableFuture.completedFuture(null)
                        : method.invoke(node, arguments));
    }

    private static Backup withAMistake(Backup backup) {
        return backup.toBuilder().putFiles(SiteFiles.DEVICES, "no table").build();
    }

    private static Backup rest(List<BackupPiece> backup) {
        return backup.get(backup.size() - 1).getRest();
    }
}
