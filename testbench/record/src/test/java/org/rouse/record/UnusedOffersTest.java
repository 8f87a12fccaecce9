package org.rouse.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.record.DeviceLine.Event.ACT;
import static org.rouse.record.DeviceLine.Event.LOCK;
import static org.rouse.record.DeviceLine.Event.OFFER;
import static org.rouse.record.DeviceLine.Event.PUBLISH;
import static org.rouse.record.DeviceLine.Event.RETRACT;
import static org.rouse.record.DeviceLine.Event.UNLOCK;
import static org.rouse.record.DeviceLine.lock;
import static org.rouse.record.DeviceLine.unlock;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** An offer is excused from having a transaction, so nothing else may pass for one. */
class UnusedOffersTest {
    private static final Tuple READING = Tuple.point("ppm", Value.of(1));

    @Test
    void aLockThatCameWithAReadingAndHasNoTransactionIsAnOffer() {
        assertThat(marked(publish(5, "d"), lock(5, "d", 1), unlock(9, "d", 1)))
                .containsExactly(PUBLISH, OFFER, RETRACT);
    }

    @Test
    void anOfferThatATransactionUsedStaysALock() {
        assertThat(marked(
                        publish(5, "d"),
                        lock(5, "d", 1).joined(0, "b.1.1"),
                        unlock(9, "d", 1).joined(0, "b.1.1")))
                .containsExactly(PUBLISH, LOCK, UNLOCK);
    }

    @Test
    void aLaterLockOrAnotherDevicesIsNoOffer() {
        assertThat(marked(publish(5, "d"), lock(5, "e", 1), lock(6, "d", 1), unlock(9, "d", 1)))
                .containsExactly(PUBLISH, LOCK, LOCK, UNLOCK);
    }

    @Test
    void oneReadingExcusesOneLock() {
        assertThat(marked(publish(5, "d"), lock(5, "d", 1), lock(5, "d", 2))).containsExactly(PUBLISH, OFFER, LOCK);
    }

    @Test
    void onlyTheLineStraightAfterTheReadingCanBeItsOffer() {
        assertThat(marked(publish(5, "d"), DeviceLine.act(5, "d", 1, READING, 1), lock(5, "d", 2)))
                .containsExactly(PUBLISH, ACT, LOCK);
    }

    @Test
    void aLockAtAWakeCallIsJudgedAsAnyOtherOnceATransactionHasUsedIt() {
        assertThat(marked(
                        DeviceLine.offer(5, "d", 1).joined(0, "b.1.1"),
                        unlock(9, "d", 1).joined(0, "b.1.1")))
                .containsExactly(LOCK, UNLOCK);
    }

    @Test
    void aLockAtAWakeCallExcusesNoOther() {
        assertThat(marked(DeviceLine.offer(5, "d", 1), lock(5, "d", 2), unlock(9, "d", 1), unlock(9, "d", 2)))
                .containsExactly(OFFER, LOCK, RETRACT, UNLOCK);
    }

    private static DeviceLine publish(long atUs, String device) {
        return DeviceLine.publish(atUs, device, 1, READING, -1);
    }

    private static List<DeviceLine.Event> marked(DeviceLine... given) {
        List<DeviceLine> lines = new ArrayList<>(List.of(given));
        UnusedOffers.mark(lines);
        return lines.stream().map(DeviceLine::event).toList();
    }
}
