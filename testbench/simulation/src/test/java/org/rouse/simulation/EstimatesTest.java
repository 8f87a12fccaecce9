package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.record.DeviceLine;

/** What a gateway estimates for the console, against what its devices did. */
class EstimatesTest {
    private static final int COMMANDS = 60;

    @Test
    void aFarDeviceActsAboutWhenItsTimelineSaysAndItsCellShowsTheTraffic(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        List<String> txns = new ArrayList<>();
        for (int level = 1; level <= COMMANDS; level++) {
            txns.add(Protos.text(shop.submit("put b1/lamp (\"on\", " + level + ")")
                    .getAnswer()
                    .getDecision()
                    .getTxn()));
            shop.passMs(300);
        }
        assertThat(inspect(shop, Inspect.View.CELLS, "").getCells(0).getChannelUse())
                .isBetween(0.02, 0.5);
        shop.pass(10);

        List<DeviceLine> acts = shop.lines(DeviceLine.Event.ACT).toList();
        List<Long> errorsUs = new ArrayList<>();
        for (int index = 0; index < COMMANDS; index++) {
            TimelineRow.Part lamp = inspect(shop, Inspect.View.TIMELINE, txns.get(index))
                    .getTimelines(0)
                    .getParts(0);
            assertThat(lamp.getDeliveredUs()).isGreaterThan(lamp.getToldUs());
            errorsUs.add(Math.abs(lamp.getDeliveredUs() - acts.get(index).atUs()));
        }
        Collections.sort(errorsUs);
        // The gateway cannot tell which copy of an outcome got through, and they go some tens of milliseconds apart.
        assertThat(errorsUs.get(COMMANDS / 2)).as("the median of %s", errorsUs).isLessThan(50_000);
    }

    private static Inspection inspect(Workshop shop, Inspect.View view, String search) {
        Inspect.Builder inspect = Inspect.newBuilder().setView(view).setSearch(search);
        return shop.await(shop.campus.request(
                        "b1", ShardRequest.newBuilder().setInspect(inspect).build()))
                .getInspection();
    }
}
