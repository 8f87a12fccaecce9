package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.InstalledSite;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A bag that an edit removed, and that its building kept for a tuple which came meanwhile. */
class KeptBagBackupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreBringsAKeptBagBack(boolean clusterIsLost, @TempDir Path folder) throws IOException {
        Workshop shop = withAKeptBag(folder);
        byte[] backup = shop.backUp();
        if (clusterIsLost) {
            shop.loseCoordinators(Action.WIPE);
        }

        shop.restore(backup);
        shop.resume();
        shop.restartLeaderOf("b1");

        assertThat(shop.tuples("b1/notes")).containsExactly("(7)");
        shop.commit("get b1/notes (7)");
        shop.assertServes();
    }

    /** The answer of b2 is held up, so the commit comes after the look at b1. */
    private static Workshop withAKeptBag(Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        Map<String, String> files =
                new TreeMap<>(SiteFiles.read(folder.resolve("site")).files());
        files.replaceAll((name, text) -> text.replaceAll("bag b./notes", ""));
        shop.campus.network().meddle((from, mailbox) -> List.of(mailbox.equals("returns/b2") ? 2_000_000L : 0L));
        CompletableFuture<InstalledSite> applied = shop.node().apply(SiteFiles.of(files), "ann", "an edit");
        shop.passMs(200);
        shop.campus.network().meddle(SimulatedNetwork.Meddler.NONE);
        shop.commit("put b1/notes (7)");
        shop.await(applied);
        assertThat(shop.alarms("b1")).contains("kept");
        return shop;
    }
}
