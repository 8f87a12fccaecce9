package org.rouse.hardware;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Stimulus;

/**
 * The simulated devices that share an agenda, and all that a scenario does to them. Call it on the agenda's loop: {@link
 * #powerOn}, then {@link #play} once time 0 is known, and {@link #finish} at the end.
 */
public final class DeviceRack {
    /** Devices are installed one after another, so their first requests to join do not all meet on the channel. */
    private static final long POWER_ON_GAP_US = 20_000;

    private static final long ENERGY_PERIOD_US = 600_000_000;

    private final Agenda agenda;
    private final FrameFormat format;
    private final Bench bench;
    private final Map<String, SimulatedDevice> devices = new LinkedHashMap<>();

    public DeviceRack(Agenda agenda, FrameFormat format, Bench bench) {
        this.agenda = agenda;
        this.format = format;
        this.bench = bench;
        agenda.afterSteps(bench.recorder()::flush);
    }

    /** Returns where the air should deliver the device's frames and calls. */
    public Station install(DeviceSetup setup, Antenna antenna) {
        SimulatedDevice device = new SimulatedDevice(agenda, setup, bench, format, antenna);
        devices.put(setup.provisioning().name(), device);
        return device;
    }

    Station installPowered(DeviceSetup setup, Antenna antenna) {
        Station station = install(setup, antenna);
        agenda.input(named(setup.provisioning().name())::restorePower);
        return station;
    }

    /** Does an installer's job on a device that is here already. */
    public void reinstall(DeviceSetup setup) {
        SimulatedDevice device = named(setup.provisioning().name());
        agenda.input(() -> device.reinstall(setup));
    }

    public Set<String> names() {
        return devices.keySet();
    }

    /** Before {@link #powerOn}: an earlier process recorded these lines of the device, and died at {@code endedWallUs}. */
    public void recall(String name, List<DeviceLine> lines, long endedWallUs) {
        named(name).recall(lines, endedWallUs);
    }

    public void powerOn() {
        agenda.input(() -> {
            long delayUs = 0;
            for (SimulatedDevice device : devices.values()) {
                agenda.after(delayUs, device::restorePower);
                delayUs += POWER_ON_GAP_US;
            }
        });
    }

    /** Zeroes the meters at time 0, and plays those of the stimuli that are for these devices. */
    public void play(long zeroWallUs, List<Stimulus> stimuli) {
        long zeroUs = agenda.fromWallUs(zeroWallUs);
        List<Stimulus> own = stimuli.stream()
                .filter(stimulus -> devices.containsKey(stimulus.device()))
                .sorted(Comparator.comparingLong(Stimulus::atUs))
                .toList();
        agenda.input(() -> agenda.at(zeroUs, () -> {
            agenda.forgetLag();
            devices.values().stream()
                    .map(SimulatedDevice::zeroMeter)
                    .filter(spent -> spent.allowanceUcADay() > 0)
                    .max(Comparator.comparingDouble(Energy::days))
                    .ifPresent(most -> bench.recorder().write(new RecordLine.ColdStart(most.device(), most.days())));
            recordEnergyLater();
            playNext(zeroUs, own.iterator());
        }));
    }

    /** Plays a stimulus now, whatever its time. */
    public void stimulate(Stimulus stimulus) {
        SimulatedDevice device = named(stimulus.device());
        agenda.input(() -> device.stimulate(stimulus.point(), stimulus.value(), stimulus.row()));
    }

    /** Begins or ends any fault that a scenario may aim at a device. */
    public void fault(String name, Fault.Action action, boolean begins) {
        SimulatedDevice device = named(name);
        agenda.input(() -> device.fault(action, begins));
    }

    public boolean isFlashBusy(String name) {
        return named(name).isFlashBusy();
    }

    /** How many devices have power and hold a lock. */
    public int locked() {
        return (int)
                devices.values().stream().filter(SimulatedDevice::isWaiting).count();
    }

    /** Stops for good, and records each device's energy and bag, and the timer lag. */
    public void finish() {
        agenda.stop();
        for (SimulatedDevice device : devices.values()) {
            device.recordEnergy();
            device.recordBag();
        }
        agenda.writeLag(bench.recorder());
        bench.recorder().flush();
    }

    private void playNext(long zeroUs, Iterator<Stimulus> stimuli) {
        if (stimuli.hasNext()) {
            Stimulus stimulus = stimuli.next();
            agenda.at(zeroUs + stimulus.atUs(), () -> {
                named(stimulus.device()).stimulate(stimulus.point(), stimulus.value(), stimulus.row());
                playNext(zeroUs, stimuli);
            });
        }
    }

    private void recordEnergyLater() {
        agenda.after(ENERGY_PERIOD_US, () -> {
            devices.values().forEach(SimulatedDevice::recordEnergy);
            recordEnergyLater();
        });
    }

    private SimulatedDevice named(String name) {
        SimulatedDevice device = devices.get(name);
        if (device == null) {
            throw new IllegalArgumentException("the device " + name + " is not hosted here");
        }
        return device;
    }
}
