package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.VirtualClock;

class TurnstileTest {
    private static final int SMOKE = 9;

    private final VirtualClock clock = new VirtualClock(0);
    private final List<GatewayItem> passed = new ArrayList<>();
    private final Turnstile turnstile = new Turnstile(clock, passed::add);

    /** A report has just had its turn, and the next is in a second. */
    TurnstileTest() {
        turnstile.reset(List.of(SMOKE));
        turnstile.setGap(1_000_000);
        sample(8, 1);
        clock.advance(0);
        passed.clear();
    }

    @Test
    void theNewestReportGoesFirstAndItsAgesIncludeTheWait() {
        sample(1, 1);
        clock.advance(600_000);
        sample(2, 1);
        offer(2, Offer.newBuilder().setSample(1).setAgeMs(10));
        sample(1, 1);
        clock.advance(400_000);

        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(2, 2);
        assertThat(passed.get(0).getSample().getAgeMs()).isEqualTo(410);
        assertThat(passed.get(1).getOffer().getAgeMs()).isEqualTo(410);
        clock.advance(5_000_000);
        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(2, 2, 1);
    }

    @Test
    void aReportThatNewerOnesKeepOvertakingHasItsOfferGoSoonAndItsSampleInTheEnd() {
        sample(1, 1);
        offer(1, Offer.newBuilder().setSample(1).setAgeMs(10));
        for (int number = 1; number <= 141; number++) {
            clock.advance(100_000);
            sample(2, number);
            if (number == 6) {
                assertThat(passed)
                        .filteredOn(item -> item.getDevice() == 1)
                        .singleElement()
                        .matches(GatewayItem::hasOffer);
            }
        }

        assertThat(passed)
                .filteredOn(GatewayItem::hasSample)
                .extracting(GatewayItem::getDevice)
                .containsOnlyOnce(1);
    }

    @Test
    void aSafetyRulesDeviceNeverWaits() {
        sample(SMOKE, 1);

        assertThat(passed).hasSize(1);
    }

    @Test
    void aVoteGoesAtOnceBehindItsDevicesSamples() {
        sample(1, 2);
        sample(1, 1);
        turnstile.take(GatewayItem.newBuilder()
                .setDevice(1)
                .setVote(Vote.newBuilder().setNumber(1))
                .build());

        assertThat(passed).extracting(item -> item.getSample().getNumber()).containsExactly(1L, 2L, 0L);
    }

    @Test
    void theWithdrawalOfAnOfferThatTheShardHasGoesAtOnce() {
        sample(1, 2);
        offer(1, Offer.newBuilder().setSample(1));

        assertThat(passed).hasSize(2);
    }

    @Test
    void aRepeatOfWhatIsLoggedMeanwhileIsDropped() {
        sample(1, 1);
        turnstile.note(ShardItem.newBuilder().setDevice(1).setLogged(1).build());
        clock.advance(20_000_000);

        assertThat(passed).isEmpty();
    }

    @Test
    void allThatWaitedGoesOnceTheLeaderHasCaughtUp() {
        sample(1, 1);
        sample(2, 1);
        turnstile.setGap(0);
        clock.advance(100_000);

        assertThat(passed).hasSize(2);
    }

    private void sample(int device, long number) {
        turnstile.take(GatewayItem.newBuilder()
                .setDevice(device)
                .setSample(Sample.newBuilder().setNumber(number).setAgeMs(10))
                .build());
    }

    private void offer(int device, Offer.Builder offer) {
        turnstile.take(GatewayItem.newBuilder()
                .setDevice(device)
                .setOffer(offer.setNumber(1))
                .build());
    }
}
