package org.rouse.gateway.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.rouse.platform.VirtualClock;
import org.rouse.textbook.Textbook;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.WakeAddress;

/** What a gateway that knows of no radio device says when no driver answers it. */
class AbsentRadioTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final Cell cell = new Cell(
            "a/gw",
            clock,
            new SplittableRandom(1),
            new Absent(),
            new CellSecret(new byte[16]),
            air -> new Textbook(clock, air));

    @Test
    void aBackupSaysSoBeforeItIsGivenTheCell() {
        assertThat(cell.hasLostRadio("a/spare")).isTrue();
    }

    @Test
    void theCellsOwnGatewayMayNeedNone() {
        assertThat(cell.hasLostRadio("a/gw")).isFalse();
    }

    private static final class Absent implements GatewayRadio {
        @Override
        public boolean isPresent() {
            return false;
        }

        @Override
        public int payloadLimitBytes() {
            return Frame.MAX_PAYLOAD_BYTES;
        }

        @Override
        public void listen(Listener listener) {}

        @Override
        public void send(long ticket, Frame frame, List<Long> hardwareIds) {}

        @Override
        public void wake(long ticket, List<WakeAddress> addresses) {}
    }
}
