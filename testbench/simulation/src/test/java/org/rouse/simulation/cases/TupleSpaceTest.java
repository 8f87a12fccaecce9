package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.Pause.PAUSED;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;

/** What the JavaSpaces specification asks of transactions on a tuple space. */
@ParameterizedClass
@EnumSource(Placement.class)
class TupleSpaceTest {
    private final Placement placement;
    private final Pause pause;

    TupleSpaceTest(Placement placement, @TempDir Path folder) {
        this.placement = placement;
        pause = new Pause(folder, placement);
    }

    @Test
    void readersShareATupleAndATakerComesAfterThem() {
        Played played = pause.pause("rd X(10)")
                .meanwhile("reader", "rd X(10)")
                .meanwhile("taker", "get X(10)")
                .play();

        assertThat(played.seenBy("reader")).containsExactly(10L);
        assertThat(played.result("reader").decidedUs()).isLessThan(Pause.RESUMED_MS * 1000);
        assertThat(played.seenBy("taker")).containsExactly(10L);
        assertThat(played.result(PAUSED).committed()).isEqualTo(holdsWhilePaused());
        assertThat(played.result("taker").decidedUs() >= played.result(PAUSED).decidedUs())
                .isEqualTo(holdsWhilePaused());
    }

    @Test
    void aTakenTupleIsHiddenFromOthers() {
        Played played = pause.pause("get X(10)").meanwhile("reader", "rd X(10)").play();

        assertThat(played.seenBy(PAUSED)).containsExactly(10L);
        assertThat(played.result("reader").reason()).isEqualTo("nok");
    }

    @Test
    void aTakenTupleComesBackWhenItsTakerAborts() {
        Played played =
                pause.pauseAndAbort("get X(10)").meanwhile("taker", "get X(10)").play();

        assertThat(played.result(PAUSED).committed()).isFalse();
        assertThat(played.seenBy("taker")).containsExactly(10L);
        assertThat(played.result("taker").decidedUs()).isGreaterThan(Pause.RESUMED_MS * 1000);
    }

    @Test
    void aPutIsInvisibleUntilItsCommit() {
        CompletableFuture<List<Long>> during = pause.stage.valuesAt(Pause.VOTED_MS, placement.x);
        Played played = pause.pause("put X(30)").meanwhile("reader", "rd X(30)").play();

        assertThat(during.join()).containsExactly(10L);
        assertThat(played.seenBy("reader")).containsExactly(30L);
        assertThat(played.result("reader").decidedUs())
                .isGreaterThanOrEqualTo(played.result(PAUSED).decidedUs());
    }

    @Test
    void equalTuplesAreTakenOneEach() {
        pause.stage.request(200, "twin", 500, pause.expand("put X(10)"));
        Played played = pause.pause("get X(10)")
                .meanwhile("second", "get X(10)")
                .meanwhile("third", "get X(10)")
                .play();

        assertThat(played.seenBy(PAUSED)).containsExactly(10L);
        assertThat(List.of(played.result("second"), played.result("third")))
                .filteredOn(Attempt::committed)
                .hasSize(1);
        assertThat(played.valuesIn(placement.x)).isEmpty();
    }

    @Test
    void aTuplePutAndTakenInOneTransactionSetsOffNoRule() {
        pause.stage.rules(pause.expand("rule notice\nwhen\n rd X(30)\ndo\n put Y(1)\nend"));
        Played played = pause.pause("put X(30); get X(30)")
                .afterwards("lasting", "put X(30)")
                .play();

        assertThat(played.seenBy(PAUSED)).containsExactly(30L);
        assertThat(played.attempts("notice"))
                .singleElement()
                .matches(
                        attempt -> attempt.begunUs() >= played.result("lasting").begunUs());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aParticipantThatCrashesAfterItsVoteIsToldOrAsks(boolean gateAgrees) {
        String transfer = "get X(10); put Y(10)";
        String victim = placement.onDevices ? "device " + placement.x : "leader " + placement.x.substring(0, 1);
        pause.stage.fault("at: " + Pause.VOTED_MS + "ms, do: kill, target: " + victim + ", for: 2s");
        Played played = (gateAgrees ? pause.pause(transfer) : pause.pauseAndAbort(transfer))
                .afterwards("later", "put X(1); put Y(1)")
                .play();

        // If the victim also led the home, the transaction ends with it.
        boolean commits = gateAgrees && !"failover".equals(played.result(PAUSED).reason());
        assertThat(played.result(PAUSED).committed()).isEqualTo(commits);
        assertThat(played.valuesIn(placement.x)).isEqualTo(commits ? List.of(1L) : List.of(1L, 10L));
        assertThat(played.valuesIn(placement.y)).isEqualTo(commits ? List.of(1L, 10L, 20L) : List.of(1L, 20L));
    }

    /** The deadlines fall before, among and after the prepares, the last of which are the gate's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 10, 20, 30, 720})
    void anAbortThatRacesAPrepareLeavesNoLock(int deadlineMs) {
        Played played = pause.pause("get X(10); get Y(20)", deadlineMs)
                .afterwards("later", "get X(10); get Y(20)")
                .stage
                .play(9);

        assertThat(played.result(PAUSED).committed())
                .isNotEqualTo(played.result("later").committed());
        for (String bag : List.of(placement.x, placement.y, "a/gate")) {
            assertThat(played.lines(bag, DeviceLine.Event.UNLOCK))
                    .hasSameSizeAs(played.lines(bag, DeviceLine.Event.LOCK));
        }
    }

    private boolean holdsWhilePaused() {
        return placement != Placement.STORE_BOUND_LATE;
    }
}
