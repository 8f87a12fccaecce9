package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.wire.BareOutcome;
import org.rouse.wire.Downlink;
import org.rouse.wire.DownlinkPacker;
import org.rouse.wire.Frame;

class BareOutcomeTest {
    private final Rig rig = Rig.joined();

    @Test
    void aBareCommitAppliesOnlyTheLockThatItsTagIsFor() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        rig.deliver(bareCommit(ME, 2));
        rig.deliver(bareCommit(ME + 1, 1));
        assertThat(rig.bag()).contains("position=20");

        rig.deliver(bareCommit(ME, 1));
        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void aBareCommitThatIsPlayedAgainAfterAPowerCutLeavesALaterLockAlone() {
        Frame old = bareCommit(ME, 1);
        rig.tell(prepare(17, 17, put(DAMPER, 99)));
        rig.board.cutPower();
        rig.board.runMs(100);
        rig.deliver(old);

        assertThat(rig.bag()).contains("position=20");
    }

    @Test
    void aBareCommitUnderAnotherDevicesKeyMovesNothing() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        DownlinkPacker packer = new DownlinkPacker();
        add(packer, ME, 1);
        rig.deliver(rig.link.seal(rig.epoch, packer, address -> 100, any -> rig.mark));

        assertThat(rig.bag()).contains("position=20");
    }

    @Test
    void aFrameHoldsTwentySixBareCommitsAndTheLastIsTaken() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        DownlinkPacker packer = new DownlinkPacker(Frame.MAX_PAYLOAD_BYTES);
        for (int device = ME + 25; device >= ME; device--) {
            assertThat(add(packer, device, 1)).isTrue();
        }
        assertThat(add(packer, ME + 26, 1)).isFalse();
        assertThat(packer.add(new Downlink.Ping(ME))).isFalse();

        rig.deliver(seal(packer));
        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void aDeviceThatIsToldMoreGetsItsOutcomeInFull() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        DownlinkPacker packer = new DownlinkPacker();
        add(packer, ME, 1);
        add(packer, ME + 1, 1);
        packer.add(new Downlink.Ping(ME));

        assertThat(packer.items()).containsExactly(Rig.commit(1), new Downlink.Ping(ME));
        rig.deliver(seal(packer));
        assertThat(rig.bag()).contains("position=70");
    }

    private Frame bareCommit(int device, long number) {
        DownlinkPacker packer = new DownlinkPacker();
        add(packer, device, number);
        assertThat(packer.sizeBytes()).isEqualTo(1);
        return seal(packer);
    }

    private Frame seal(DownlinkPacker packer) {
        return rig.link.seal(rig.epoch, packer, address -> 99 + address - ME, any -> rig.mark);
    }

    private boolean add(DownlinkPacker packer, int device, long number) {
        return packer.add(
                new BareOutcome(true, null, false),
                new BareOutcome.Subject(device, rig.incarnation, number, 0),
                List.of(new Downlink.Commit(device, number, Downlink.Ack.NOW, null)));
    }
}
