package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;

class DeviceViewsTest {
    @Test
    void aDeviceWithManyTuplesIsListedWithItsNewest(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        for (int box = 1; box <= 34; box++) {
            shop.commit("put b2/shelf (\"box\", " + box + ")");
        }

        Inspect.Builder devices =
                Inspect.newBuilder().setView(Inspect.View.DEVICES).setLimit(10);
        List<DeviceRow> rows = shop.ask("b2", ShardRequest.newBuilder().setInspect(devices))
                .getInspection()
                .getDevicesList();

        assertThat(rows)
                .filteredOn(row -> row.getName().equals("b2/shelf"))
                .flatMap(DeviceRow::getTuplesList)
                .map(tuple -> Protos.tuple(tuple).toString())
                .hasSize(32)
                .endsWith("(\"box\", 34)");
    }

    @Test
    void whyNamesThePartThatADeviceIsOwedAfterThen(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        String txn = Protos.text(shop.submit("put b1/fan (\"speed\", 3); then; put b1/lamp (\"on\", 4)")
                .getAnswer()
                .getDecision()
                .getTxn());
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.pass(2);

        assertThat(shop.ask("b1", ShardRequest.newBuilder().setExplain("b1/lamp"))
                        .getExplanation()
                        .getFactsList())
                .contains("Its part of " + txn + " stands after then, and waits.");
    }
}
