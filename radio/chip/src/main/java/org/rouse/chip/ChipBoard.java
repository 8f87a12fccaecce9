package org.rouse.chip;

import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.BoardCondition;
import org.rouse.device.DeviceLog;
import org.rouse.device.DevicePoint;
import org.rouse.device.Firmware;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.device.firmware.VotingFirmware;
import org.rouse.device.trace.BoardCodec;
import org.rouse.device.trace.PeripheralCodes;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.Frame;
import org.rouse.wire.ValueCodec;
import org.teavm.interop.Address;

/** The firmware's board on the chip. The clock, timers, windows and flash are here, and the rest is at the end of a serial line, in {@link Peripherals}. */
final class ChipBoard implements Board, DeviceLog {
    /** An nRF52840's. */
    private static final long WORD_US = 41;

    private static final int WINDOWS_IN_A_PERIOD = 100;

    private final Provisioning provisioning;
    private final RandomSource random;
    private final long phaseUs;
    private final long[] timers = new long[TIMERS];
    private final @Nullable Reading[] samples;
    private final @Nullable Value[] positions;
    private int payloadLimitBytes;
    private List<Integer> groups = List.of();
    private boolean listening;
    private boolean hearsCalls = true;
    private int framesQueued;
    private int freeAfterCollection = Integer.MAX_VALUE;
    private long flashDoneUs = NEVER;
    /** It stands still for a turn, as firmware expects. */
    private long nowUs;

    private long extraAwakeUs;

    ChipBoard(Provisioning provisioning, RandomSource random) {
        this.provisioning = provisioning;
        this.random = random;
        phaseUs = Math.floorMod(random.nextLong(), provisioning.wakePeriodUs());
        samples = new Reading[provisioning.points().size()];
        positions = new Value[samples.length];
        Arrays.fill(timers, NEVER);
    }

    /** Returns only by an exception. */
    void run() {
        awaitPeripherals();
        Firmware firmware = new VotingFirmware(this);
        tick();
        firmware.boot();
        while (true) {
            tick();
            int timer = firstTimer();
            ByteReader message = flashDoneUs <= nowUs ? null : Peripherals.poll();
            if (message != null) {
                deliver(firmware, message);
            } else if (flashDoneUs <= nowUs) {
                flashDoneUs = NEVER;
                firmware.flashWritten();
            } else if (timers[timer] <= nowUs) {
                timers[timer] = NEVER;
                wake();
                firmware.timer(timer);
            } else if (flashDoneUs == NEVER && isCollectionDue()) {
                Drivers.collect();
                freeAfterCollection = Drivers.heapFreeBytes();
            } else {
                Drivers.sleepUntil(Math.min(flashDoneUs, timers[timer]));
            }
        }
    }

    /** Garbage is collected between turns, while there is still room for several, so that a vote seldom waits for it. */
    private boolean isCollectionDue() {
        return Drivers.heapFreeBytes() < freeAfterCollection / 4;
    }

    private void awaitPeripherals() {
        while (payloadLimitBytes == 0) {
            ByteReader in = Peripherals.await();
            switch (in.u8()) {
                case PeripheralCodes.SAMPLE -> sample(in);
                case PeripheralCodes.POSITION -> positions[in.natural()] = ValueCodec.read(in);
                case PeripheralCodes.READY -> payloadLimitBytes = in.u8();
                default -> throw in.malformed("the peripherals are not ready");
            }
        }
    }

    private void deliver(Firmware firmware, ByteReader in) {
        switch (in.u8()) {
            case PeripheralCodes.SAMPLE -> {
                wake();
                firmware.sampled(sample(in));
            }
            case PeripheralCodes.ARRIVED -> {
                if (listening || isInWindow()) {
                    firmware.received(BoardCodec.frame(in));
                }
            }
            case PeripheralCodes.CALL -> {
                if (provisioning.onDemand() && hearsCalls && isCalled(in)) {
                    wake();
                    firmware.wakeCall();
                }
            }
            case PeripheralCodes.SENT -> {
                framesQueued--;
                firmware.sent(BoardCodec.frame(in), in.u8() == 1);
            }
            default -> throw in.malformed("a peripheral's message is unknown");
        }
    }

    private Reading sample(ByteReader in) {
        Reading reading = BoardCodec.reading(in);
        if (provisioning.points().get(reading.point()).role() == DevicePoint.Role.SENSOR) {
            samples[reading.point()] = reading;
        }
        return reading;
    }

    private boolean isCalled(ByteReader in) {
        boolean called = in.u8() == 1;
        while (!called && in.hasMore()) {
            called = groups.contains((int) in.fixed(Integer.BYTES));
        }
        return called;
    }

    private int firstTimer() {
        int first = 0;
        for (int timer = 1; timer < TIMERS; timer++) {
            first = timers[timer] < timers[first] ? timer : first;
        }
        return first;
    }

    private boolean isBusy() {
        return listening || framesQueued > 0 || flashDoneUs != NEVER;
    }

    private void tick() {
        long beforeUs = nowUs;
        nowUs = Drivers.uptimeUs();
        if (isBusy()) {
            extraAwakeUs += nowUs - beforeUs - (inWindowsUs(nowUs) - inWindowsUs(beforeUs));
        }
    }

    /** Firmware counts on the time that a board takes to wake. */
    private void wake() {
        if (!isBusy() && !isInWindow()) {
            for (long awakeUs = nowUs + WAKING_US; nowUs < awakeUs; nowUs = Drivers.uptimeUs()) {
                Drivers.sleepUntil(awakeUs);
            }
            extraAwakeUs += WAKING_US;
        }
    }

    /** The time spent in windows up to an uptime, plus a constant. */
    private long inWindowsUs(long uptimeUs) {
        long periodUs = provisioning.wakePeriodUs();
        long windowUs = periodUs / WINDOWS_IN_A_PERIOD;
        return (uptimeUs + phaseUs) / periodUs * windowUs + Math.min((uptimeUs + phaseUs) % periodUs, windowUs);
    }

    private long sinceWindowUs() {
        return (nowUs + phaseUs) % provisioning.wakePeriodUs();
    }

    private void occupyFlash(long us) {
        if (flashDoneUs != NEVER) {
            throw new IllegalStateException("this board's flash does one thing at a time");
        }
        flashDoneUs = Drivers.uptimeUs() + us;
    }

    @Override
    public Provisioning provisioning() {
        return provisioning;
    }

    @Override
    public long uptimeUs() {
        return nowUs;
    }

    @Override
    public long extraAwakeUs() {
        return extraAwakeUs;
    }

    @Override
    public long nextWindowUs() {
        return nowUs - sinceWindowUs() + provisioning.wakePeriodUs();
    }

    @Override
    public boolean isInWindow() {
        return sinceWindowUs() < provisioning.wakePeriodUs() / WINDOWS_IN_A_PERIOD;
    }

    @Override
    public void watchWindows(boolean watch) {
        throw new UnsupportedOperationException("this board does not announce its windows");
    }

    @Override
    public void setTimer(int timer, long atUptimeUs) {
        timers[timer] = atUptimeUs;
    }

    @Override
    public void cancelTimer(int timer) {
        timers[timer] = NEVER;
    }

    @Override
    public void listen() {
        listening = true;
    }

    @Override
    public void sleep() {
        listening = false;
    }

    @Override
    public int payloadLimitBytes() {
        return payloadLimitBytes;
    }

    @Override
    public void send(Frame frame) {
        framesQueued++;
        Peripherals.send(BoardCodec.write(new ByteWriter().u8(PeripheralCodes.SEND), frame));
    }

    @Override
    public void setWakeGroups(List<Integer> newGroups) {
        groups = List.copyOf(newGroups);
    }

    @Override
    public void hearWakeCalls(boolean hear) {
        hearsCalls = hear;
    }

    @Override
    public int flashPages() {
        return Drivers.flashPages();
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        byte[] bytes = new byte[length];
        Drivers.flashRead(offset, Address.ofData(bytes), length);
        return bytes;
    }

    @Override
    public void writeFlash(int offset, byte[] bytes) {
        occupyFlash(bytes.length / WORD_BYTES * WORD_US);
        Drivers.flashWrite(offset, Address.ofData(bytes), bytes.length);
    }

    @Override
    public void eraseFlash(int page, int slice) {
        occupyFlash(MS);
        Drivers.flashErase(page, slice == ERASE_SLICES - 1);
    }

    @Override
    public Optional<Reading> sense(int point) {
        return Optional.ofNullable(samples[point]);
    }

    @Override
    public void drive(int point, Value value) {
        positions[point] = value;
        Peripherals.send(BoardCodec.write(new ByteWriter().u8(PeripheralCodes.DRIVE), point, value));
    }

    @Override
    public Optional<Value> position(int point) {
        return Optional.ofNullable(positions[point]);
    }

    @Override
    public BoardCondition fitness() {
        return BoardCondition.OK;
    }

    @Override
    public long random() {
        return random.nextLong();
    }

    @Override
    public DeviceLog log() {
        return this;
    }

    @Override
    public void lock(long number) {
        Peripherals.send(new ByteWriter().u8(PeripheralCodes.LOCKED));
    }

    @Override
    public void ready(long number) {
        lock(number);
    }
}
