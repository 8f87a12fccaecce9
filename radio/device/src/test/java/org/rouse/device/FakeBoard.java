package org.rouse.device;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.firmware.VotingFirmware;
import org.rouse.tuples.Value;
import org.rouse.wire.Frame;

/** A board on a virtual clock, whose scheduled windows have a time but no length, and whose power can be cut at any flash write. */
final class FakeBoard implements Board {
    /** How much of a write a power cut lets through. */
    enum Cut {
        BEFORE,
        TORN,
        ALL_BYTES_BUT_NO_CALLBACK,
        AFTER
    }

    private record Task(long atUs, long order, Runnable action) {}

    private static final long SEND_US = 2_400;

    final byte[] flash = new byte[FLASH_BYTES];
    final FakeLog log = new FakeLog();
    final Map<Integer, Value> sensors = new HashMap<>();
    final Map<Integer, Value> outputs = new HashMap<>();
    final List<Value> moves = new ArrayList<>();
    /** The first and last slices of an erase count as writes of no bytes. The others change nothing here. */
    final List<Integer> writeSizes = new ArrayList<>();

    Consumer<Frame> air = frame -> {};
    List<Integer> groups = List.of();
    BoardCondition fitness = BoardCondition.OK;
    boolean listening;
    int cuts;
    long nowUs;
    long awakeUs;
    long windowUs;

    private final Provisioning provisioning;
    private final Random random = new Random(1);
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atUs).thenComparingLong(Task::order));
    private VotingFirmware firmware;
    private long order;
    private final long[] timerOrder = new long[TIMERS];
    private long bootUs;
    private long awakeAtBootUs;
    private long radioFreeUs;
    private long flashFreeUs;
    private long wakingUntilUs;
    private boolean hearsCalls;
    private int writesBeforeCut;
    private @Nullable Cut plannedCut;

    FakeBoard(Provisioning provisioning) {
        this.provisioning = provisioning;
        Arrays.fill(flash, BLANK);
        firmware = new VotingFirmware(this);
        cutPower();
    }

    VotingFirmware firmware() {
        return firmware;
    }

    /** Power comes back at once. */
    void cutPower() {
        tasks.clear();
        listening = false;
        hearsCalls = true;
        groups = List.of();
        bootUs = nowUs;
        radioFreeUs = nowUs;
        flashFreeUs = nowUs;
        awakeAtBootUs = awakeUs;
        firmware = new VotingFirmware(this);
        firmware.boot();
    }

    void wipe() {
        Arrays.fill(flash, BLANK);
        cutPower();
    }

    void planCut(int writesFirst, Cut cut) {
        writesBeforeCut = writesFirst;
        plannedCut = cut;
    }

    void runMs(long ms) {
        long endUs = nowUs + ms * 1000;
        for (int steps = 0; !tasks.isEmpty() && tasks.element().atUs <= endUs; steps++) {
            if (steps > 1000 + ms * 10) {
                throw new IllegalStateException("the firmware's timer spins");
            }
            Task task = tasks.remove();
            advanceTo(task.atUs);
            task.action.run();
        }
        advanceTo(endUs);
    }

    void sample(int point, Value value) {
        sensors.put(point, value);
        firmware.sampled(new Reading(point, value, 0));
    }

    void call() {
        if (hearsCalls) {
            wakeFor(() -> firmware.wakeCall());
        }
    }

    private void wakeFor(Runnable action) {
        if (!listening && Math.max(radioFreeUs, flashFreeUs) <= nowUs && wakingUntilUs < nowUs) {
            wakingUntilUs = nowUs + WAKING_US;
        }
        at(Math.max(nowUs, wakingUntilUs), action);
    }

    private void advanceTo(long us) {
        long busyUntilUs = listening ? us : Math.max(wakingUntilUs, Math.max(radioFreeUs, flashFreeUs));
        awakeUs += Math.max(0, Math.min(us, busyUntilUs) - nowUs);
        nowUs = us;
    }

    private void at(long us, Runnable action) {
        tasks.add(new Task(us, order++, action));
    }

    private void finishWrite(int offset, byte[] bytes) {
        Cut cut = writesBeforeCut-- == 0 ? plannedCut : null;
        if (cut == Cut.TORN) {
            int whole = random.nextInt(bytes.length + 1);
            System.arraycopy(bytes, 0, flash, offset, whole);
            if (whole < bytes.length) {
                flash[offset + whole] = (byte) (bytes[whole] | random.nextInt());
            }
        } else if (cut != Cut.BEFORE) {
            System.arraycopy(bytes, 0, flash, offset, bytes.length);
        }
        if (cut == null || cut == Cut.AFTER) {
            firmware.flashWritten();
        }
        if (cut != null) {
            cuts++;
            cutPower();
        }
    }

    @Override
    public Provisioning provisioning() {
        return provisioning;
    }

    @Override
    public long uptimeUs() {
        return nowUs - bootUs;
    }

    @Override
    public void setTimer(int timer, long atUptimeUs) {
        long mine = ++timerOrder[timer];
        at(bootUs + atUptimeUs, () -> {
            if (timerOrder[timer] == mine) {
                wakeFor(() -> firmware.timer(timer));
            }
        });
    }

    @Override
    public void cancelTimer(int timer) {
        timerOrder[timer]++;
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
    public void send(Frame frame) {
        radioFreeUs = Math.max(radioFreeUs, nowUs) + SEND_US;
        at(radioFreeUs, () -> {
            firmware.sent(frame, true);
            air.accept(frame);
        });
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        return Arrays.copyOfRange(flash, offset, offset + length);
    }

    @Override
    public void writeFlash(int offset, byte[] bytes) {
        for (int at = offset; at < offset + bytes.length; at++) {
            if (flash[at] != BLANK) {
                throw new IllegalStateException("the firmware writes at " + at + " without an erase");
            }
        }
        writeSizes.add(bytes.length);
        flashFreeUs = Math.max(flashFreeUs, nowUs) + (bytes.length + 31) / 32 * 1000L;
        at(flashFreeUs, () -> finishWrite(offset, bytes));
    }

    @Override
    public int flashPages() {
        return flash.length / PAGE_BYTES;
    }

    @Override
    public void eraseFlash(int page, int slice) {
        byte[] bytes = new byte[slice == ERASE_SLICES - 1 ? PAGE_BYTES : 0];
        Arrays.fill(bytes, BLANK);
        flashFreeUs = Math.max(flashFreeUs, nowUs) + 1000;
        if (slice == 0 || bytes.length > 0) {
            writeSizes.add(0);
            at(flashFreeUs, () -> finishWrite(page * PAGE_BYTES, bytes));
        } else {
            at(flashFreeUs, () -> firmware.flashWritten());
        }
    }

    @Override
    public void setWakeGroups(List<Integer> groups) {
        this.groups = groups;
    }

    @Override
    public void hearWakeCalls(boolean hear) {
        hearsCalls = hear;
    }

    @Override
    public Optional<Reading> sense(int point) {
        return Optional.ofNullable(sensors.get(point)).map(value -> new Reading(point, value, 0));
    }

    @Override
    public void drive(int point, Value value) {
        outputs.put(point, value);
        moves.add(value);
    }

    @Override
    public Optional<Value> position(int point) {
        return Optional.ofNullable(outputs.get(point));
    }

    @Override
    public BoardCondition fitness() {
        return fitness;
    }

    @Override
    public long random() {
        return random.nextLong();
    }

    @Override
    public int payloadLimitBytes() {
        return Frame.MAX_PAYLOAD_BYTES;
    }

    @Override
    public long nextWindowUs() {
        return uptimeUs() + Math.floorMod(windowUs - nowUs, provisioning.wakePeriodUs());
    }

    @Override
    public boolean isInWindow() {
        return false;
    }

    @Override
    public void watchWindows(boolean watch) {
        throw new UnsupportedOperationException("this board has no windows");
    }

    @Override
    public long extraAwakeUs() {
        return awakeUs - awakeAtBootUs;
    }

    @Override
    public DeviceLog log() {
        return log;
    }
}
