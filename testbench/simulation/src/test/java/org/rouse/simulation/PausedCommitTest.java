package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;

/** A commit whose fan has no power when its building is paused. */
class PausedCommitTest {
    @TempDir
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "gateway restarts", "leader restarts", "compare"})
    void theFanActsDuringThePauseWhateverHappensMeanwhile(String meanwhile) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.submit("put b1/lamp (\"on\", 1); put b1/fan (\"speed\", 2)");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        shop.pass(1);
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a test"));
        shop.pass(1);
        assertThat(shop.moves()).contains("b1/lamp 1").doesNotContain("b1/fan 2");

        switch (meanwhile) {
            case "gateway restarts" -> {
                shop.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
                shop.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, false);
            }
            case "leader restarts" -> shop.restartLeaderOf("b1");
            case "compare" -> shop.await(shop.repairs().compare(List.of("b1"), true));
            default -> {}
        }
        shop.pass(2);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(15);

        assertThat(shop.moves()).containsOnlyOnce("b1/fan 2");
        assertThat(shop.findings()).isEmpty();
    }
}
