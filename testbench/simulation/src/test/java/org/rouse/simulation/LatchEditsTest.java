package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** A purge has latched a lab's fan at 80, and the site is then edited. */
class LatchEditsTest {
    private static final String LAB = "b1/a/co2,ppm,sensor,number,,900,\nb1/a/fan,speed,actuator,number,,0,\n";
    private static final String PURGE =
            "rule purge for z in b1/*; priority safety; when; rd {z}/co2 (\"ppm\", _); rd b1/notes (1); do; put {z}/fan (\"speed\", 80); end\n";
    private static final String SETTLE =
            "rule settle for z in b1/*; %s when; none b1/notes (1); rd b1/notes (2); do; put {z}/fan (\"speed\", 10); end\n";

    @Test
    void aRuleThatWaitsForALatchGoesAheadOnceItIsGivenItsResets() {
        EditedCampus site = purged(SETTLE.formatted(""));
        site.commit("put b1/notes (2)");
        site.pass(10);
        assertThat(site.alarms("b1", "latched")).hasSize(1);

        site.apply(LAB, PURGE + SETTLE.formatted("resets purge;"), Map.of());
        site.pass(10);

        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 10)");
        assertThat(site.alarms("b1", "latched")).isEmpty();
    }

    @Test
    void aRuleThatHasFiredDoesNotFireAgainForGainingAResets() {
        String settle = SETTLE.replace("none b1/notes (1); ", "");
        EditedCampus site = new EditedCampus(LAB, PURGE + settle.formatted(""));
        site.commit("put b1/notes (2)");
        site.pass(10);
        site.commit("put b1/notes (1)");
        site.pass(10);

        site.apply(LAB, PURGE + settle.formatted("resets purge;"), Map.of());
        site.pass(10);

        assertThat(site.tuples("b1/a/fan")).containsExactly("(\"speed\", 80)");
    }

    @Test
    void aTemplatesResetsCoversALatchFromBeforeItsRoomWasRenamed() {
        String settle = SETTLE.formatted("resets purge;");
        EditedCampus site = purged(settle);

        site.apply(LAB.replace("b1/a", "b1/b"), PURGE + settle, Map.of("b1/b/co2", "b1/a/co2", "b1/b/fan", "b1/a/fan"));
        assertThat(lesserPut(site, "b1/b/fan").getLatchedByList()).hasSize(1);
        site.commit("put b1/notes (2)");
        site.pass(10);

        assertThat(site.tuples("b1/b/fan")).containsExactly("(\"speed\", 10)");
    }

    @Test
    void aLatchGoesWithItsOutputIntoANarrowerRange() {
        EditedCampus site = purged("");
        SiteFiles narrower = EditedCampus.files(LAB.replace(",,0", ",60,0"), PURGE.replace("80", "60"), Map.of());

        site.await(site.apply(narrower, true));
        site.campus.reinstall(requireNonNull(SiteLoader.load(narrower).device("b1/a/fan")));
        site.pass(30);

        assertThat(lesserPut(site, "b1/a/fan").getDetail()).contains("latched at (\"speed\", 60)");
    }

    private static Decision lesserPut(EditedCampus site, String fan) {
        return site.submit("b1", Urgency.NORMAL, "put " + fan + " (\"speed\", 5)")
                .getDecision();
    }

    private static EditedCampus purged(String others) {
        EditedCampus site = new EditedCampus(LAB, PURGE + others);
        site.commit("put b1/notes (1)");
        site.pass(10);
        site.commit("get b1/notes (1)");
        return site;
    }
}
