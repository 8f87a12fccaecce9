package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.platform.Loop;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.wire.Downlink;
import org.rouse.wire.HardwareId;
import org.rouse.wire.OfferClock;
import org.rouse.wire.WakeAddress;

/** A device answers a stray call unheard, and dies. Its frames arrive when a part has that number. */
class LateReadyTest {
    private static final long LATE_US = 4 * SECOND;
    /** The offer clock shows the same after this long. It keeps an uptime above zero. */
    private static final long CYCLE_US = 65_536L << 20;

    private final TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));

    @Test
    void aFreshOneCounts() {
        List<Runnable> frames = readyUnheard();
        cell.wires.cut.clear();

        assertThat(commandAndHear(frames).committed).isTrue();
    }

    @Test
    void aLateOneDoesNotCountAtABackupThatStartedThatMuchLater() {
        cell.startGateway("backup", behind(cell.clock, LATE_US));
        List<Runnable> frames = readyUnheard();
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(LATE_US);

        assertThat(commandAndHear(frames).committed).isFalse();
    }

    /** The other tests pass without this, since a gateway also distrusts a stamp that is not proven to be its own. */
    @Test
    void aBackupThatStartedSecondsLaterGivesDevicesAClockThatIsHoursApart() {
        cell.startGateway("backup", behind(cell.clock, LATE_US));
        int first = clockGivenAfterABoot();
        cell.shard.front.passCellTo("backup");
        int second = clockGivenAfterABoot();

        assertThat(Math.floorMod((second - first) * 65_536L, CYCLE_US))
                .isBetween(3_600 * SECOND, CYCLE_US - 3_600 * SECOND);
    }

    @Test
    void aLateOneDoesNotCountAtABackupWhoseClockHappensToAgreeWithIt() {
        cell.startGateway("backup", behind(cell.clock, LATE_US + OfferClock.aheadUs(2) - CYCLE_US));
        List<Runnable> frames = readyUnheard();
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(LATE_US);

        assertThat(commandAndHear(frames).committed).isFalse();
    }

    @Test
    void aLateOneDoesNotCountFromADeviceThatBootedAndThenHeardItsFormerGatewayLate() {
        long briefLateUs = 27 * SECOND;
        cell.startGateway(
                "backup", behind(cell.clock, briefLateUs + LATE_US - SECOND / 2 + OfferClock.aheadUs(2) - CYCLE_US));
        makeBusy();
        cell.sent.clear();
        reboot();
        List<Runnable> briefing = List.copyOf(cell.sent);
        cell.shard.front.passCellTo("backup");
        makeBusy();

        long device = HardwareId.of("a0", 1);
        cell.unheard.add(device);
        reboot();
        briefing.forEach(Runnable::run);
        cell.clock.advance(SECOND / 2);
        int offers = cell.lines(DeviceLine.Event.OFFER).size();
        cell.hardware.attach().wake(0, List.of(new WakeAddress.Device(device)));
        cell.clock.advance(SECOND / 5);
        cell.fault("a0", Action.KILL, true);
        assertThat(cell.lines(DeviceLine.Event.OFFER)).hasSize(offers + 1);
        cell.clock.advance(LATE_US);

        assertThat(commandAndHear(List.copyOf(cell.withheld)).committed).isFalse();
    }

    private int clockGivenAfterABoot() {
        cell.frames.clear();
        makeBusy();
        reboot();
        return cell.frames.stream()
                .flatMap(frame -> cell.itemsOf(frame, "a0", 1).stream())
                .filter(Downlink.Briefing.class::isInstance)
                .map(item -> ((Downlink.Briefing) item).clock())
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    private void reboot() {
        cell.fault("a0", Action.KILL, true);
        cell.fault("a0", Action.KILL, false);
        cell.clock.advance(SECOND);
    }

    private void makeBusy() {
        for (int value = 0; value < 5; value++) {
            cell.command(0, 1, value);
            cell.clock.advance(5 * SECOND);
        }
    }

    private List<Runnable> readyUnheard() {
        makeBusy();
        int offers = cell.lines(DeviceLine.Event.OFFER).size();
        cell.wires.cut.add(ShardFront.CELL);
        cell.echoes.clear();
        cell.hardware.attach().wake(0, List.of(new WakeAddress.Device(HardwareId.of("a0", 1))));
        cell.clock.advance(SECOND / 5);
        cell.fault("a0", Action.KILL, true);
        assertThat(cell.lines(DeviceLine.Event.OFFER)).hasSize(offers + 1);
        return List.copyOf(cell.echoes);
    }

    private Transaction commandAndHear(List<Runnable> frames) {
        Transaction transaction = cell.command(0, 1, 9);
        cell.clock.advance(SECOND / 10);
        frames.forEach(Runnable::run);
        cell.clock.advance(SECOND);
        return transaction;
    }

    private static Loop behind(Loop loop, long byUs) {
        return new Loop() {
            @Override
            public long nowUs() {
                return loop.nowUs() - byUs;
            }

            @Override
            public long wallUs() {
                return loop.wallUs();
            }

            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }

            @Override
            public Timer after(long delayUs, Runnable task) {
                return loop.after(delayUs, task);
            }
        };
    }
}
