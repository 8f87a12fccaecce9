package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardBatch;
import org.rouse.messages.proto.Vote;

/** The leader lets reports gather for half a second. */
class SlowBeatTest {
    private static final int SMOKE = 9;

    private final SlowBeat beat = new SlowBeat();

    SlowBeatTest() {
        beat.reset(Roster.newBuilder().addUrgent(SMOKE).build());
        beat.hear(ShardBatch.newBuilder().setBeatMs(1_000).setGatheringMs(500).build());
    }

    @Test
    void theAgesOfAGatheredReportIncludeItsWait() {
        GatewayItem vote = item(2).setVote(Vote.getDefaultInstance()).build();
        GatewayItem offer =
                item(1).setOffer(Offer.newBuilder().setNumber(1).setAgeMs(10)).build();
        List<GatewayItem> batch = new ArrayList<>(List.of(sample(1), offer, vote));
        assertThat(beat.gathers(batch.get(0), 0, 0)).isTrue();
        assertThat(beat.gathers(offer, 1, 0)).isTrue();
        assertThat(beat.gathers(vote, 2, 400_000)).isFalse();
        beat.age(batch, 400_000);

        assertThat(batch.get(0).getSample().getAgeMs()).isEqualTo(410);
        assertThat(batch.get(1).getOffer().getAgeMs()).isEqualTo(410);
    }

    @Test
    void aReportIsDueAfterThatTimeOrOnceTheLeaderHasCaughtUp() {
        beat.gathers(sample(1), 0, 0);
        assertThat(beat.isDue(499_000)).isFalse();
        assertThat(beat.isDue(500_000)).isTrue();

        beat.hear(ShardBatch.getDefaultInstance());
        assertThat(beat.isDue(1)).isTrue();
        assertThat(beat.gathers(sample(2), 1, 1)).isFalse();
    }

    @Test
    void aSafetyRulesDeviceNeverWaits() {
        assertThat(beat.gathers(sample(SMOKE), 0, 0)).isFalse();
    }

    @Test
    void aDevicesRepeatsReachALeaderThatIsBehindOnlyRarelyButALapseDoesAtOnce() {
        Offer.Builder ready = Offer.newBuilder().setNumber(1).setKind(Offer.Kind.READY);
        long passed = LongStream.range(0, 40)
                .filter(repeat -> !beat.isRepeat(
                        item(1).setOffer(ready.setAgeMs(100 * repeat)).build(), 100_000 * repeat))
                .count();
        assertThat(passed).isEqualTo(2);

        assertThat(beat.isRepeat(item(1).setOffer(ready.clearAgeMs()).build(), 4_000_000))
                .isFalse();
    }

    private static GatewayItem sample(int device) {
        return item(device)
                .setSample(Sample.newBuilder().setNumber(1).setAgeMs(10))
                .build();
    }

    private static GatewayItem.Builder item(int device) {
        return GatewayItem.newBuilder().setDevice(device);
    }
}
