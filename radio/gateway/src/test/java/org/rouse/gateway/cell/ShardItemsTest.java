package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Verb;
import org.rouse.tuples.Value;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Uplink;

class ShardItemsTest {
    private static final DeviceSpec SPEC = DeviceSpec.newBuilder()
            .setName("b1/fan")
            .setAddress(1)
            .setWakePeriodMs(10_000)
            .setOnDemand(true)
            .build();

    private final Peer peer = new Peer(SPEC, new PathEstimate(new PathEstimate.Usual(), new RadioTiming()));

    @Test
    void aNewLeadersPrepareTakesThePlaceOfThePartThatItsFloorEnded() {
        enrol(1, 0);
        prepare(1, 100_000);
        enrol(2, 500_000);
        assertThat(peer.parts()).extracting(Part::stage).containsExactly(Stage.RELEASING);

        prepare(2, 501_000);
        assertThat(peer.parts()).extracting(Part::number, Part::sinceUs).containsExactly(tuple(2L, 100_000L));
    }

    @Test
    void aRetryInTheSameSessionLeavesTheReleaseAndQueuesAfresh() {
        enrol(1, 0);
        prepare(1, 100_000);
        prepare(2, 500_000);
        assertThat(peer.parts())
                .extracting(Part::stage, Part::sinceUs)
                .containsExactly(tuple(Stage.RELEASING, 500_000L), tuple(Stage.ASKING, 500_000L));
    }

    @Test
    void aNewLeadersCommitTakesNoAirtimeIfItsDeviceHasAcknowledgedIt() {
        enrol(1, 0);
        UplinkItems.take(
                peer,
                new GatewayLink.Received(1, GatewayLink.VERSION, 1, 0, 1, List.of(new Uplink.Over(1)), false, false),
                100_000,
                0);
        enrol(1, 500_000);
        for (long number = 1; number <= 2; number++) {
            ShardItems.take(
                    peer,
                    ShardItem.newBuilder()
                            .setCommit(Commit.newBuilder().setNumber(number))
                            .build(),
                    501_000);
        }

        assertThat(peer.parts()).extracting(Part::number).containsExactly(2L);
    }

    private void enrol(long floor, long nowUs) {
        ShardItems.enrol(
                peer,
                Member.newBuilder()
                        .setSpec(SPEC)
                        .setIncarnation(1)
                        .setFloor(floor)
                        .build(),
                nowUs);
    }

    private void prepare(long number, long nowUs) {
        Prepare.Builder prepare = Prepare.newBuilder()
                .setNumber(number)
                .addOps(DeviceOp.newBuilder().setVerb(Verb.PUT).setValue(Protos.data(Value.of(1))));
        ShardItems.take(
                peer,
                ShardItem.newBuilder().setFloor(number).setPrepare(prepare).build(),
                nowUs);
        List.of(peer.parts()).forEach(Part::mayHaveLocked);
    }
}
