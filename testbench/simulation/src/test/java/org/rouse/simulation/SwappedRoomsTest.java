package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.EditWaivers;
import org.rouse.tuples.Value;

/** A rename after which a rule would fire again needs its author's word: swapped-rooms-fire-again. */
class SwappedRoomsTest {
    private static final String READS = "rd {r}/t (\"v\", ?v > 0)";
    private static final String LOGS = READS + "; do; put {r}/log (?v)";
    private static final EditWaivers AGAIN = new EditWaivers(false, List.of(), List.of(), true);

    @ParameterizedTest
    @ValueSource(strings = {LOGS, "let ?v = max of {r}/t* (\"v\"); if ?v > 0; do; put {r}/log (?v)"})
    void aSwapIsRefusedWhileAMatchHasFired(String body) {
        EditedCampus site = withAFiring(body);

        assertRefused(site, body, "r2", "r1");

        rename(site, body, "r2", "r1", AGAIN);
        assertThat(site.tuples("b1/r2/log")).containsExactly("(1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOGS + "; put b1/notes (\"{r}\")", LOGS + "; put b1/sign (\"text\", \"smoke in {r}\")"})
    void soIsANewNameThatIsInOneOfItsTuples(String body) {
        assertRefused(withAFiring(body), body, "r3", "r2");
    }

    @Test
    void aSwapNeedsNoWordOnceTheMatchHasEnded() {
        EditedCampus site = withAFiring(LOGS);
        site.sample("b1/r1/t", "v", Value.of(0));

        rename(site, LOGS, "r2", "r1", EditWaivers.NONE);

        assertThat(site.tuples("b1/r2/log")).isEmpty();
    }

    @Test
    void aSwapThroughAThirdNameKeepsTheMatchAndTheBags() {
        EditedCampus site = withAFiring(LOGS);

        rename(site, LOGS, "r3", "r2", EditWaivers.NONE);
        rename(site, LOGS, "r3", "r1", EditWaivers.NONE);
        rename(site, LOGS, "r2", "r1", EditWaivers.NONE);

        assertThat(site.tuples("b1/r2/log")).containsExactly("(1)");
        assertThat(site.tuples("b1/r1/log")).isEmpty();
    }

    private static EditedCampus withAFiring(String body) {
        EditedCampus site = new EditedCampus(points("r1", "r2"), rules(body));
        site.sample("b1/r1/t", "v", Value.of(1));
        assertThat(site.tuples("b1/r1/log")).containsExactly("(1)");
        return site;
    }

    private static void assertRefused(EditedCampus site, String body, String first, String second) {
        long before = site.node().siteVersion();
        assertThatThrownBy(() -> rename(site, body, first, second, EditWaivers.NONE))
                .hasMessageContainingAll("note:b1/r1", "--fire-again")
                .hasMessageNotContaining("note:b1/r2");
        assertThat(site.node().siteVersion()).isEqualTo(before);
    }

    /** Gives the rooms that were r1 and r2 at first these names. */
    private static void rename(EditedCampus site, String body, String first, String second, EditWaivers waivers) {
        Map<String, String> units = Map.of("b1/" + first + "/t", "b1/r1/t", "b1/" + second + "/t", "b1/r2/t");
        site.await(site.node()
                .apply(
                        EditedCampus.files(points(first, second), rules(body), units),
                        "ann",
                        "",
                        0,
                        List.of(),
                        waivers));
        site.pass(20);
    }

    private static String points(String first, String second) {
        return "b1/%s/t,v,sensor,number,,0,\nb1/%s/t,v,sensor,number,,0,\nb1/sign,text,actuator,string,,idle,\n"
                .formatted(first, second);
    }

    private static String rules(String body) {
        return "bag {r}/log for r in b1/r*\nrule note for r in b1/r*; when; " + body + "; end\n";
    }
}
