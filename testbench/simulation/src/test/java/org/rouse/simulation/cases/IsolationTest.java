package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.cases.Pause.PAUSED;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.record.Attempt;

/** The anomalies that the Hermitage suite looks for. Each test allows only what some serial order gives. */
@ParameterizedClass
@EnumSource(Placement.class)
class IsolationTest {
    private final Placement placement;
    private final Pause pause;

    IsolationTest(Placement placement, @TempDir Path folder) {
        this.placement = placement;
        pause = new Pause(folder, placement);
    }

    @Test
    void g0TwoWritersOfBothBagsDoNotInterleave() {
        Played played = pause.pause("get X(_); put X(11); get Y(_); put Y(21)")
                .meanwhile("other", "get Y(_); put Y(22); get X(_); put X(12)")
                .play();

        assertCommitted(played, PAUSED, "other");
        assertThat(ends(played)).isIn("[12] [22]", "[11] [21]");
    }

    @Test
    void g1aNobodyReadsWhatAnAbortedTransactionWrote() {
        Played played = pause.pauseAndAbort("get X(_); put X(101)")
                .meanwhile("reader", "rd X(_)")
                .play();

        assertThat(played.result(PAUSED).committed()).isFalse();
        assertThat(played.seenBy("reader")).containsExactly(10L);
        assertThat(ends(played)).isEqualTo("[10] [20]");
    }

    @Test
    void g1aNobodyFindsAbsentWhatAnAbortedTransactionTook() {
        Played played = pause.pauseAndAbort("get X(10)")
                .meanwhile("seeker", "none X(10)")
                .play();

        assertThat(played.result("seeker").reason()).isEqualTo("nok");
    }

    @Test
    void g1bNobodyReadsAValueThatItsWriterWentOnToReplace() {
        Played played = pause.pause("get X(_); put X(101); get X(101); put X(11)")
                .meanwhile("reader", "rd X(_)")
                .meanwhile("seeker", "rd X(101)")
                .play();

        assertThat(played.seenBy("reader")).isIn(List.of(10L), List.of(11L));
        assertThat(played.result("seeker").reason()).isEqualTo("nok");
        assertThat(ends(played)).isEqualTo("[11] [20]");
    }

    @Test
    void g1cTwoTransactionsDoNotEachReadTheOthersWrite() {
        Played played = pause.pause("get X(_); put X(11); rd Y(_)")
                .meanwhile("other", "get Y(_); put Y(22); rd X(_)")
                .play();

        assertThat(seen(played, PAUSED, "other")).isIn("[10, 20] [20, 11]", "[10, 22] [20, 10]");
    }

    @Test
    void otvAReaderThatSeesPartOfATransactionSeesAllOfIt() {
        Played played = pause.pause("get X(_); put X(11); get Y(_); put Y(19)")
                .meanwhile("other", "get X(_); put X(12); get Y(_); put Y(18)")
                .meanwhile("reader", "rd X(_); rd Y(_)")
                .play();

        assertCommitted(played, PAUSED, "other");
        assertThat(seen(played, "reader")).isIn("[10, 20]", "[11, 19]", "[12, 18]");
    }

    @Test
    void pmpNoTupleAppearsBetweenTwoTestsForItsAbsence() {
        Played played = pause.pause("none X(30); rd Y(_); none X(> 25)")
                .meanwhile("other", "put X(30); get Y(_); put Y(21)")
                .play();

        assertCommitted(played, "other");
        assertThat(played.result(PAUSED).committed()).isEqualTo(placement != Placement.STORE_BOUND_LATE);
        assertThat(seen(played, PAUSED)).isIn("[20]", "[]");
    }

    @Test
    void pmpATestForAbsenceAloneHoldsOffAPutThatWouldFit() {
        Played played =
                pause.pause("none X(> 25)").meanwhile("other", "put X(30)").play();

        assertCommitted(played, "other");
        assertThat(played.result(PAUSED).committed()).isEqualTo(placement != Placement.STORE_BOUND_LATE);
    }

    @Test
    void p4NeitherOfTwoIncrementsIsLost() {
        String increment = "get X(?n); put X(?n + 1)";
        Played played = pause.pause(increment).meanwhile("other", increment).play();

        assertThat(seen(played, PAUSED, "other")).isIn("[10] [11]", "[11] [10]");
        assertThat(ends(played)).isEqualTo("[12] [20]");
    }

    @Test
    void gSingleAReaderOfBothBagsSeesATransferWholeOrNotAtAll() {
        Played played = pause.pause("rd X(_); rd Y(_)")
                .meanwhile("transfer", "get Y(?y); put Y(?y - 2); get X(?x); put X(?x + 2)")
                .play();

        assertThat(seen(played, PAUSED)).isIn("[10, 20]", "[12, 18]");
        assertThat(ends(played)).isEqualTo("[12] [18]");
    }

    @Test
    void g2ItemOfTwoThatEachChangeWhatTheOtherReadOnlyOneCommits() {
        Played played = pause.pause("rd Y(20); get X(10); put X(11)")
                .meanwhile("other", "rd X(10); get Y(20); put Y(21)")
                .play();

        assertThat(ends(played)).isIn("[11] [20]", "[10] [21]");
    }

    @Test
    void g2OfTwoThatEachPutWhatTheOtherFoundAbsentOnlyOneCommits() {
        Played played = pause.pause("none X(> 25); none Y(> 25); put X(30)")
                .meanwhile("other", "none Y(> 25); none X(> 25); put Y(42)")
                .play();

        assertThat(ends(played)).isIn("[10, 30] [20]", "[10] [20, 42]");
    }

    private String ends(Played played) {
        return played.valuesIn(placement.x) + " " + played.valuesIn(placement.y);
    }

    private static String seen(Played played, String... keys) {
        return String.join(
                " ",
                List.of(keys).stream().map(key -> played.seenBy(key).toString()).toList());
    }

    private static void assertCommitted(Played played, String... keys) {
        assertThat(List.of(keys)).map(played::result).allMatch(Attempt::committed);
    }
}
