package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;
import org.rouse.wire.Uplink.Vote;

/** Firmware of 0.2.0 has answered this gateway in frame 10, at sample 5. After a boot it may stamp by a former gateway's clock. */
class StampOriginTest {
    private static final long NOW_US = 50_000_000;
    private static final int LOOKS_FRESH = OfferClock.at(NOW_US) + 1;

    private final StampOrigin stamps = new StampOrigin();

    @BeforeEach
    void isAnswered() {
        stamps.servedIn(2);
        answers(10, 5);
    }

    @Test
    void withNoBootItsStampsCount() {
        assertThat(counts(11, ready(5))).isTrue();
        assertThat(counts(15, reading(6, false), offer(6))).isTrue();
    }

    @Test
    void afterABootTheyDoNotUntilItHasAnsweredAgain() {
        assertThat(counts(1_030, boot(6), ready(6))).isFalse();
        assertThat(counts(1_031, reading(7, false), offer(7))).isFalse();
        answers(1_040, 7);
        assertThat(counts(1_041, ready(7))).isTrue();
        assertThat(counts(1_032, reading(7, false), offer(7))).isFalse();
    }

    @Test
    void aSampleThatWasNeverHeardMayBeABoot() {
        assertThat(counts(11, reading(7, false), offer(7))).isFalse();
    }

    @Test
    void aLockFromBeforeTheBootDoesNotCountEither() {
        assertThat(counts(11, boot(6), ready(5))).isFalse();
    }

    @Test
    void norDoesOneWhoseReportIsTooLongToShowTheBoot() {
        assertThat(counts(11, reading(6, true), offer(6))).isFalse();
        assertThat(counts(12, ready(6))).isFalse();
        assertThat(counts(14, ready(6))).isFalse();
    }

    private void answers(long count, long sample) {
        Vote ok = new Vote(1, Answer.OK, 0, sample);
        hear(count, ok);
        stamps.answeredUs(ok, count);
    }

    private boolean counts(long count, Uplink... items) {
        hear(count, items);
        return OfferClock.isFresh(
                stamps.dated((Vote) items[items.length - 1], count, NOW_US).ask(), NOW_US);
    }

    private void hear(long count, Uplink... items) {
        stamps.heard(new GatewayLink.Received(1, GatewayLink.PREVIOUS_VERSION, 1, count, List.of(items), false, false));
    }

    private static Vote ready(long sample) {
        return new Vote(2, Answer.READY, LOOKS_FRESH, sample, new Cover.Switch(0));
    }

    private static Vote offer(long sample) {
        return new Vote(2, Answer.OFFERED, LOOKS_FRESH, sample);
    }

    private static Sample boot(long number) {
        return new Sample(number, Sample.Kind.BOOT, 0, null, false, 0);
    }

    private static Sample reading(long number, boolean beforeCut) {
        return new Sample(number, Sample.Kind.READING, 0, Value.of(1), beforeCut, 0);
    }
}
