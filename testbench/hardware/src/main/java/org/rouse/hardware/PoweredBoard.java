package org.rouse.hardware;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.BoardCondition;
import org.rouse.device.DeviceLog;
import org.rouse.device.Firmware;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/**
 * A device from one power-on to the next power cut.
 *
 * <pre>
 * asleep --(sample, wake call, timer)--> waking --(2 ms)--> awake --(not listening, sending or writing)--> asleep
 * asleep --(window opens)--> awake, for free until it closes
 * any    --(power cut)--> dead
 * </pre>
 *
 * Firmware runs only through {@link #run}, which charges for the time up to then. So nothing that it does goes unpaid,
 * and once the board is dead nothing that it had set in motion reaches it.
 */
final class PoweredBoard implements Board {
    /** Some 140 years: a timer set beyond it never fires. */
    private static final long FAR_FUTURE_US = 1L << 52;

    private final Agenda agenda;
    private final SimulatedDevice device;
    private final DeviceClock clock;
    private final Antenna antenna;
    private final RandomGenerator random;
    private final Receiver receiver;
    private final FlashController flash;
    private final Loop.@Nullable Timer[] timers = new Loop.Timer[TIMERS];
    private final int[] timerSettings = new int[TIMERS];
    private @Nullable Firmware firmware;
    private @Nullable List<Consumer<Firmware>> onceAwake;
    private Loop.@Nullable Timer windowEdge;
    private int[] groups = {};
    private boolean hearsCalls = true;
    private int framesQueued;
    private boolean dead;

    private long accountedUntilUs;
    private boolean charging;
    private long extraUs;

    PoweredBoard(
            Agenda agenda,
            SimulatedDevice device,
            DeviceClock clock,
            NorFlash flash,
            Antenna antenna,
            RandomGenerator random) {
        this.agenda = agenda;
        this.device = device;
        this.clock = clock;
        this.antenna = antenna;
        this.random = random;
        this.receiver = new Receiver(clock);
        this.flash = new FlashController(agenda, flash, () -> run(Firmware::flashWritten));
    }

    void boot(FirmwareImage image) {
        startWaking().add(Firmware::boot);
        agenda.after(Physics.WAKING_US, () -> {
            if (!dead) {
                firmware = image.load(this);
                finishWaking();
            }
        });
    }

    void cutPower() {
        account();
        dead = true;
        flash.cutPower(random);
    }

    void sampled(Reading reading, boolean bootWillSenseIt) {
        if (firmware != null || !bootWillSenseIt) {
            wakeFor(program -> program.sampled(reading));
        }
    }

    void fitnessChanged() {
        wakeFor(Firmware::fitnessChanged);
    }

    void frameArrives(Frame frame) {
        if (receiver.listenedThroughout(agenda.nowUs() - device.format().airtimeUs(frame), agenda.nowUs())) {
            wakeFor(program -> program.received(frame));
        }
    }

    void callArrives(List<WakeAddress> addresses) {
        for (WakeAddress address : addresses) {
            if (hearsCalls && answersTo(address)) {
                device.meter().wakeCall();
                wakeFor(Firmware::wakeCall);
                return;
            }
        }
    }

    boolean isFlashBusy() {
        return flash.isBusy();
    }

    /** Charges for the time since it was last called. */
    void account() {
        if (charging) {
            long spanUs = clock.outsideWindowsUs(accountedUntilUs, agenda.nowUs());
            extraUs += spanUs;
            device.meter().awake(spanUs);
        }
        accountedUntilUs = agenda.nowUs();
    }

    private boolean answersTo(WakeAddress address) {
        if (address instanceof WakeAddress.Device named) {
            return named.hardwareId() == device.provisioning().hardwareId();
        }
        return !(address instanceof WakeAddress.Group group) || isIn(group.group());
    }

    private boolean isIn(int called) {
        for (int group : groups) {
            if (group == called) {
                return true;
            }
        }
        return false;
    }

    private void wakeFor(Consumer<Firmware> call) {
        if (dead) {
            return;
        }
        if (onceAwake != null) {
            onceAwake.add(call);
        } else if (charging || clock.isInWindow(agenda.nowUs())) {
            run(call);
        } else {
            startWaking().add(call);
            agenda.after(Physics.WAKING_US, this::finishWaking);
        }
    }

    private List<Consumer<Firmware>> startWaking() {
        account();
        charging = true;
        onceAwake = new ArrayList<>(2);
        return onceAwake;
    }

    private void finishWaking() {
        List<Consumer<Firmware>> calls = Objects.requireNonNull(onceAwake);
        onceAwake = null;
        calls.forEach(this::run);
    }

    private void run(Consumer<Firmware> call) {
        if (dead) {
            return;
        }
        account();
        call.accept(Objects.requireNonNull(firmware));
        device.log().checkOutputs();
        charging = onceAwake != null || receiver.isOn() || framesQueued > 0 || flash.isBusy();
    }

    @Override
    public Provisioning provisioning() {
        return device.provisioning();
    }

    @Override
    public long uptimeUs() {
        return clock.uptimeAt(agenda.nowUs());
    }

    @Override
    public void setTimer(int timer, long atUptimeUs) {
        cancelTimer(timer);
        if (atUptimeUs >= FAR_FUTURE_US) {
            return;
        }
        int setting = timerSettings[timer];
        timers[timer] = agenda.at(
                clock.trueTimeOf(Math.max(0, atUptimeUs)),
                () -> wakeFor(program -> {
                    // An earlier call may have set it anew while the board was waking.
                    if (timerSettings[timer] == setting) {
                        program.timer(timer);
                    }
                }));
    }

    @Override
    public void cancelTimer(int timer) {
        timerSettings[timer]++;
        Loop.Timer earlier = timers[timer];
        if (earlier != null) {
            earlier.cancel();
            timers[timer] = null;
        }
    }

    @Override
    public void listen() {
        receiver.turnOn(agenda.nowUs());
    }

    @Override
    public void sleep() {
        receiver.turnOff(agenda.nowUs());
    }

    @Override
    public int payloadLimitBytes() {
        return device.format().payloadLimitBytes();
    }

    @Override
    public void send(Frame frame) {
        device.format().requireFits(frame);
        framesQueued++;
        antenna.send(frame, new Antenna.Sender() {
            @Override
            public boolean isHeard() {
                return !dead && !device.isJammed();
            }

            @Override
            public void sent(boolean left) {
                framesQueued--;
                if (left && !dead) {
                    receiver.sentUntil(agenda.nowUs());
                    device.meter().frameSent();
                }
                run(program -> program.sent(frame, left));
            }
        });
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        return flash.read(offset, length);
    }

    @Override
    public void writeFlash(int offset, byte[] bytes) {
        flash.write(offset, bytes);
        device.meter().flashWrite(bytes.length);
    }

    @Override
    public int flashPages() {
        return flash.pages();
    }

    @Override
    public void eraseFlash(int page, int slice) {
        flash.erase(page, slice);
        if (slice == 0) {
            device.meter().flashErase(page);
        }
    }

    @Override
    public void setWakeGroups(List<Integer> newGroups) {
        if (newGroups.size() > WakeAddress.MAX_GROUPS_A_DEVICE) {
            throw new IllegalArgumentException("a wake-up receiver holds four groups, not " + newGroups.size());
        }
        groups = newGroups.stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public void hearWakeCalls(boolean hear) {
        hearsCalls = hear;
    }

    @Override
    public Optional<Reading> sense(int point) {
        return device.sense(point);
    }

    @Override
    public void drive(int point, Value value) {
        device.drive(point, value);
    }

    @Override
    public Optional<Value> position(int point) {
        return device.position(point);
    }

    @Override
    public BoardCondition fitness() {
        return device.fitness();
    }

    @Override
    public long random() {
        return random.nextLong();
    }

    @Override
    public long nextWindowUs() {
        return clock.nextOpening(agenda.nowUs());
    }

    @Override
    public boolean isInWindow() {
        return clock.isInWindow(agenda.nowUs());
    }

    @Override
    public void watchWindows(boolean watch) {
        if (watch && windowEdge == null) {
            awaitWindowEdge();
        } else if (!watch && windowEdge != null) {
            windowEdge.cancel();
            windowEdge = null;
        }
    }

    private void awaitWindowEdge() {
        boolean closes = isInWindow();
        long edgeUs = closes ? clock.closing(agenda.nowUs()) : clock.trueTimeOf(nextWindowUs());
        windowEdge = agenda.at(edgeUs, () -> {
            if (!dead) {
                awaitWindowEdge();
                run(closes ? Firmware::windowCloses : Firmware::windowOpens);
            }
        });
    }

    @Override
    public long extraAwakeUs() {
        return extraUs;
    }

    @Override
    public DeviceLog log() {
        return device.log();
    }
}
