package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.tuples.Value;

/** A leader is short of time, and one of its two cells leaves many {@code safety} rounds unanswered. */
class OneCellsFloodTest {
    private static final int CROWD = 100;

    private final TestCampus campus = new TestCampus(0, CROWD);
    private final TestGateway flooded = campus.gateway("a");

    @Test
    void theOtherCellStillGetsItsRounds() {
        addACellWithADoor();
        makeTheLeaderFallBehind();
        for (int index = 0; index < CROWD; index++) {
            flooded.mute.add("a/damper-" + index);
            campus.submit("flood-" + index, "put a/damper-" + index + " (\"v\", 1)", Urgency.SAFETY);
        }
        campus.pass(100);

        List<ShardReply> reply = campus.submit("put a/door (\"v\", 1)");
        campus.pass(200);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    private void addACellWithADoor() {
        BuildingPlan.Builder cell = BuildingPlan.newBuilder()
                .setBuilding("a")
                .addCells(CellSpec.newBuilder().setGateway("a/other").setKeeper("a"))
                .addDevices(DeviceSpec.newBuilder()
                        .setName("a/door")
                        .setCell("a/other")
                        .setAddress(1)
                        .setWakePeriodMs(5_000)
                        .setOnDemand(true)
                        .addPoints(PointSpec.newBuilder()
                                .setName("v")
                                .setRole(PointSpec.Role.ACTUATOR)
                                .setInitial(Protos.data(Value.of(0)))));
        campus.installWith(cell);
        TestGateway other = new TestGateway(campus, cell.build());
        campus.pass(1_000);
        other.join();
        campus.pass(300);
    }

    private void makeTheLeaderFallBehind() {
        campus.usAClockRead = 2_000;
        for (int index = 0; index < 20; index++) {
            flooded.sample("a/temp-" + index, 20);
        }
        campus.pass(1);
        campus.usAClockRead = 0;
    }
}
