package org.rouse.shard.battery;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Spending;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Booked;
import org.rouse.shard.proto.Finding;

/**
 * Decides which attempts may reach this building's devices. The allowance rations waste, not work:
 *
 * <pre>
 * attempts that fail        open their rule's {@link Breaker}
 * rules on readings         are slowed, as the device's level nears two days
 * commands                  are spaced out and end with "budget" in between, as it nears three
 * small rules on events     are never held back, and do not raise the level
 * </pre>
 *
 * <p>An urgent attempt after a quiet minute always goes, and what others have spent does not stop its repeats. A new leader
 * hears each level again within a few parts. What only a leader can tell, such as waste, is logged.
 */
public final class BatteryAdmission {
    private static final long OVERSPENDS_FOR_US = 3_600_000_000L;
    private static final long LOG_EVERY_US = 1_000_000;

    /** The cluster version from which the log holds what a device has spent outside its ration, and on trials. */
    private static final int UNRATIONED_VERSION = 6;

    /**
     * What becomes of an attempt.
     *
     * @param waitUs how long until it may reach the device
     * @param refuses it should end now instead of waiting
     */
    public record Ruling(long waitUs, boolean refuses) {
        static final Ruling GO = new Ruling(0, false);
    }

    /** A device that spends beyond its allowance: at what share of it, since when, and when it last said so. */
    public record Overspending(int percent, long sinceUs, long heardUs) {}

    private final LongSupplier steadyUs;
    private final Supplier<Map<String, DeviceSpec>> devices;
    /** Only for devices that have a level or waste worth knowing. */
    private final Map<String, DeviceBudget> byDevice = new HashMap<>();

    private final Map<String, Overspending> overspending = new TreeMap<>();

    /** The devices of which the log has yet to be told. */
    private final Set<String> unlogged = new LinkedHashSet<>();

    private final Set<Integer> inheritedCauses = new HashSet<>();
    private long nextLogUs;

    public BatteryAdmission(LongSupplier steadyUs, Supplier<Map<String, DeviceSpec>> devices) {
        this.steadyUs = steadyUs;
        this.devices = devices;
    }

    /** Takes up what earlier leaders have booked. */
    public void inherit(Function<String, @Nullable Booked> logged) {
        for (String device : devices.get().keySet()) {
            Booked booked = logged.apply(device);
            if (booked != null) {
                byDevice.put(device, DeviceBudget.of(booked, steadyUs.getAsLong()));
                booked.getFailingList().forEach(failing -> inheritedCauses.add(failing.getCause()));
            }
        }
    }

    /** Whether the cause was failing here under the last leader. It says so once. */
    public boolean takeInherited(int cause) {
        return inheritedCauses.remove(cause);
    }

    /** Hands the log the books that have changed, once a second. */
    public void tick(Consumer<Booked.Builder> log, int clusterVersion) {
        if (unlogged.isEmpty() || steadyUs.getAsLong() < nextLogUs) {
            return;
        }
        nextLogUs = steadyUs.getAsLong() + LOG_EVERY_US;
        for (String device : unlogged) {
            if (devices.get().containsKey(device)) {
                Booked.Builder booked =
                        byDevice.getOrDefault(device, new DeviceBudget()).book().setDevice(device);
                if (clusterVersion < UNRATIONED_VERSION) {
                    booked.getFailingBuilderList().forEach(Booked.Failing.Builder::clearWastedOnTrial);
                }
                log.accept(booked);
            }
        }
        unlogged.clear();
    }

    public void heard(DeviceSpec device, Spending spending, int clusterVersion) {
        DeviceBudget budget = open(device);
        budget.heard(spending, !spending.getGoesBeyond() || clusterVersion < UNRATIONED_VERSION);
        noteNews(device, budget);
        long nowUs = steadyUs.getAsLong();
        overspending.compute(
                device.getName(),
                (name, before) -> spending.getPercent() <= 100
                        ? null
                        : new Overspending(spending.getPercent(), before == null ? nowUs : before.sinceUs, nowUs));
    }

    /** The device has answered "budget", so it has spent more than this leader knew. */
    public void spent(DeviceSpec device) {
        open(device).spent();
    }

    /** A new unit, or one with empty flash, starts afresh. */
    public void joined(DeviceSpec device) {
        if (byDevice.remove(device.getName()) != null) {
            unlogged.add(device.getName());
        }
        overspending.remove(device.getName());
    }

    /**
     * A round that reached the device so long ago has let it go.
     *
     * @param earlierUc the {@link #partUc} of the parts that this one took the place of within the round
     */
    public void failed(
            DeviceSpec device, Spender spender, TxnId txn, long tookUs, AwakeTime awakeTime, double earlierUc) {
        DeviceBudget ration = open(device);
        ration.failed(spender, txn, tookUs, awakeTime, earlierUc);
        noteNews(device, ration);
    }

    public void pinged(DeviceSpec device) {
        DeviceBudget ration = open(device);
        ration.pinged();
        noteNews(device, ration);
    }

    /** What a part costs a device that holds it for so long. */
    public static double partUc(long tookUs, AwakeTime awakeTime) {
        return DeviceBudget.partUc(tookUs, awakeTime);
    }

    /** Whether the cause's breaker is open or half open at the device. */
    public boolean needsAProbe(DeviceSpec device, Spender spender) {
        DeviceBudget ration = find(device);
        return ration != null && ration.needsAProbe(spender);
    }

    /** How long until that breaker lets a round through, if probes go on finding the same. */
    public long openForUs(DeviceSpec device, Spender spender, Finding finding) {
        return open(device).openForUs(spender, finding);
    }

    /** {@code paid} is false if it only used a vote that the device had given for another. */
    public void committed(DeviceSpec device, Spender spender, TxnId txn, boolean paid) {
        DeviceBudget ration = find(device);
        if (ration != null) {
            ration.committed(spender, txn, paid);
            noteNews(device, ration);
        }
    }

    public Ruling rule(DeviceSpec device, Spender spender, @Nullable TxnId txn) {
        DeviceBudget ration = find(device);
        return ration == null ? Ruling.GO : ration.rule(spender, txn);
    }

    /** How long a rule had better wait before it begins an attempt on these bags. */
    public long waitUs(Collection<String> bags, Spender spender) {
        long waitUs = 0;
        for (String bag : bags) {
            DeviceSpec device = byDevice.containsKey(bag) ? devices.get().get(bag) : null;
            Ruling ruling = device == null ? Ruling.GO : rule(device, spender, null);
            waitUs = ruling.refuses ? waitUs : Math.max(waitUs, ruling.waitUs);
        }
        return waitUs;
    }

    /** By device. One that has been thrifty for an hour has nothing more to say. */
    public Map<String, Overspending> overspending() {
        overspending
                .entrySet()
                .removeIf(device -> steadyUs.getAsLong() - device.getValue().heardUs > OVERSPENDS_FOR_US
                        || !devices.get().containsKey(device.getKey()));
        return Collections.unmodifiableMap(overspending);
    }

    private void noteNews(DeviceSpec device, DeviceBudget ration) {
        if (ration.hasNews()) {
            unlogged.add(device.getName());
        }
    }

    private DeviceBudget open(DeviceSpec device) {
        return byDevice.computeIfAbsent(device.getName(), name -> new DeviceBudget())
                .at(steadyUs.getAsLong(), device.getAllowanceUa());
    }

    private @Nullable DeviceBudget find(DeviceSpec device) {
        DeviceBudget ration = byDevice.get(device.getName());
        if (ration != null
                && ration.at(steadyUs.getAsLong(), device.getAllowanceUa()).isIdle()) {
            byDevice.remove(device.getName());
            return null;
        }
        return ration;
    }
}
