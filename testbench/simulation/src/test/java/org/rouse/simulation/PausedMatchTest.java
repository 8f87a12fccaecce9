package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Stimulus;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** A paused building fires nothing, but its safety rules still call a person. */
class PausedMatchTest {
    @TempDir
    Path folder;

    @Test
    void aReadingThatComesAndGoesInAPauseIsBlockedAndThenMissed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        for (int ppm = 500; ppm < 540; ppm++) {
            shop.sample("b1/co2", "ppm", ppm);
        }
        assertThat(shop.alarms("b1")).containsExactly("paused");
        shop.sample("b1/co2", "ppm", 1500);
        assertThat(shop.alarms("b1")).containsExactly("paused", "blocked");
        shop.sample("b1/co2", "ppm", 400);
        resume(shop);

        assertThat(shop.alarms("b1")).containsExactly("blocked", "missed");
        assertThat(shop.tuples("b1/purges")).isEmpty();
    }

    @Test
    void aMatchThatOutlastsThePauseFiresAfterItAndIsNotMissed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.sample("b1/co2", "ppm", 1500);
        resume(shop);

        assertThat(shop.alarms("b1")).containsExactly("blocked");
        assertThat(shop.tuples("b1/purges")).hasSize(1);
    }

    @Test
    void anEventInAPauseIsMissed() throws IOException {
        Workshop shop = withACallPoint("put b1/notes (?n)");
        shop.sample("b1/lamp", "call", 1);
        pause(shop);
        shop.sample("b1/lamp", "call", 2);
        resume(shop);

        assertThat(shop.tuples("b1/notes")).containsExactly("(1)");
        assertThat(shop.alarms("b1")).containsExactly("missed");
    }

    @Test
    void anEventThatWaitedForAVoteWhenThePauseBeganCallsAPersonAtOnce() throws IOException {
        Workshop shop = withACallPoint("put b1/fan (\"speed\", ?n)");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/lamp", "call", Value.of(1), List.of()));
        shop.passMs(500);
        pause(shop);
        shop.pass(2);

        assertThat(shop.alarms("b1")).contains("missed");
    }

    private Workshop withACallPoint(String action) throws IOException {
        Workshop shop = new Workshop(folder);
        SiteFiles files = shop.edited(
                "b1/lamp,on,",
                "b1/lamp,call,event,number,,\nb1/lamp,on,",
                "rule purge\n",
                "rule call; priority safety; when; get b1/lamp (\"call\", ?n); do; " + action + "; end\nrule purge\n");
        shop.apply(files);
        shop.reinstall(files, "b1/lamp");
        return shop;
    }

    private static void pause(Workshop shop) {
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
    }

    private static void resume(Workshop shop) {
        shop.await(shop.repairs().compare(List.of("b1"), false))
                .forEach((building, found) -> shop.await(
                        shop.repairs().resume(building, found.getPause().getEpoch(), "ann")));
        shop.pass(40);
    }
}
