package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.WakeAddress;

class RadioTimingTest {
    private static final long HOP_US = 2_000;
    private static final int FRAMES = 256;

    private final VirtualClock clock = new VirtualClock(0);
    private final SplittableRandom random = new SplittableRandom(1);
    private final TicketKeeper radio = new TicketKeeper();
    private final Air air = new Air(clock, radio, new GatewayLink(new CellSecret(new byte[16]), 0));

    @Test
    void aBusyMachineIsNotTakenForASlowOrContendedRadio() {
        for (int frame = 0; frame < FRAMES; frame++) {
            send(HOP_US, random.nextLong(3_000));
        }
        send(HOP_US, 5_200);

        assertThat(air.timing().contention()).isZero();
        assertThat(air.timing().hopUs(0)).isLessThan(HOP_US + 300);
        assertThat(air.timing().lateUs()).isEqualTo(5_000);
    }

    @Test
    void heavyLossSpreadsFramesOnlyWhereTheyCanCollide() {
        for (int frame = 0; frame < FRAMES; frame++) {
            air.timing().heard(1, 1);
        }
        assertThat(air.timing().spread()).isZero();

        for (int frame = 0; frame < FRAMES; frame++) {
            send(HOP_US + 320 * random.nextLong(8), 200);
        }
        assertThat(air.timing().spread()).isGreaterThan(3);

        for (int frame = 0; frame < 4 * FRAMES; frame++) {
            air.timing().heard(1, 0);
        }
        assertThat(air.timing().spread()).isBetween(0.9, 1.0);
    }

    @Test
    void randomBackoffIsTakenForContention() {
        for (int frame = 0; frame < FRAMES; frame++) {
            send(HOP_US + 320 * random.nextLong(8), 200);
        }

        assertThat(air.timing().contention()).isGreaterThan(0.5);
    }

    @Test
    void answersAreDrawnMoreSlowlyOnceNearlyAllCollide() {
        for (int frame = 0; frame < FRAMES; frame++) {
            send(HOP_US + 320 * random.nextLong(8), 200);
        }
        assertThat(air.timing().jam()).isOne();

        for (int frame = 0; frame < FRAMES; frame++) {
            air.timing().arrivedOneIn(50);
        }
        assertThat(air.timing().jam()).isGreaterThan(2);
    }

    private void send(long radioUs, long handoverUs) {
        air.setEpoch(1);
        air.send(air.newFrame(), left -> {});
        clock.advance(radioUs + handoverUs);
        air.frameSent(radio.ticket, true, radioUs);
        clock.advance(50_000);
    }

    private static final class TicketKeeper implements GatewayRadio {
        long ticket;

        @Override
        public int payloadLimitBytes() {
            return Frame.MAX_PAYLOAD_BYTES;
        }

        @Override
        public void listen(Listener listener) {}

        @Override
        public void send(long newTicket, Frame frame, List<Long> hardwareIds) {
            ticket = newTicket;
        }

        @Override
        public void wake(long newTicket, List<WakeAddress> addresses) {
            ticket = newTicket;
        }
    }
}
