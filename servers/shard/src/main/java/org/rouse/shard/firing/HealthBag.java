package org.rouse.shard.firing;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.rules.Fitness;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.Devices;
import org.rouse.shard.participant.Participant;
import org.rouse.shard.proto.Diagnosed;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.LeftOut;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * Keeps this building's share of the bag {@code health}. It stands between the cells and {@link Devices}, so it sees
 * every sign of life.
 *
 * <pre>
 * nothing yet --heard--> what the device says of itself --no heartbeat, or no answer--> silent --heard--> as it says
 * any but silent --its cell has no gateway or radio, or has only just got one and the heartbeat is overdue--> unreachable
 * </pre>
 *
 * <p>Quiet counts from the newest logged sample, so no run of elections keeps a dead device healthy. A device is blamed
 * for it only once it has had time to be heard, so an outage above it does not turn a whole cell silent. A paused shard takes in no sign
 * of life, so it judges none; and each device is sought when it resumes, since it must join again.
 */
public final class HealthBag implements Cells.Listener {
    /** Firmware sends a heartbeat in its first window after at most ten quiet minutes. The rest is for retries. */
    private static final long LONGEST_QUIET_US = 12 * 60_000_000L;
    /** Firmware repeats an unanswered heartbeat every 150 s, and a bad path loses half of them. */
    private static final long CATCH_UP_US = 10 * 60_000_000L;

    private static final long UNREACHABLE_AFTER_US = 10_000_000;
    private static final long SWEEP_EVERY_US = 10_000_000;
    private static final int SWEPT_A_TICK = 1_000;

    private final LeaderContext context;
    private final Cells cells;
    private final Participant participant;
    private final Devices devices;
    private final LivenessProbes livenessProbes;
    private final SilentDevices silentDevices;
    private final WiredContacts wiredContacts;
    private final Watermarks watermarks;
    private final Consumer<String> onDiagnosed;
    private final Map<String, Service> services = new HashMap<>();
    private final Map<String, Service> radios = new HashMap<>();
    private final Set<DeviceSpec> news = Collections.newSetFromMap(new IdentityHashMap<>());

    private long sweptUs;
    private Iterator<DeviceSpec> unswept = Collections.emptyIterator();

    /** Whether a cell has a gateway, or one with a radio, and since when this leader has seen it so. */
    private record Service(boolean served, long sinceUs) {}

    public HealthBag(
            LeaderContext context,
            Cells cells,
            Participant participant,
            Watermarks watermarks,
            Consumer<String> onDiagnosed) {
        this.onDiagnosed = onDiagnosed;
        this.watermarks = watermarks;
        this.context = context;
        this.cells = cells;
        this.participant = participant;
        this.devices = participant.devices();
        this.livenessProbes = new LivenessProbes(context, cells);
        this.silentDevices = new SilentDevices(context, cells);
        this.wiredContacts = new WiredContacts(context, cells);
    }

    @Override
    public Member member(DeviceSpec device) {
        return devices.member(device);
    }

    @Override
    public void sessionOpened(DeviceSpec device) {
        devices.sessionOpened(device);
    }

    @Override
    public void heard(DeviceSpec device, GatewayItem item) {
        wiredContacts.hearing(device, item);
        if (item.getPresumed()) {
            devices.heard(device, item);
            return;
        }
        watermarks.hearing(device, item);
        devices.heard(device, item);
        if (!item.hasSilent()) {
            context.state().device(device.getName()).heard(context.steadyUs());
        }
        // After the whole batch: a boot and the fault that outlasted it must not show as a moment of health.
        if (mayChangeHealth(device, item) && news.add(device)) {
            context.agenda().soon(() -> {
                news.remove(device);
                review(device);
            });
        }
    }

    public void followPlan() {
        livenessProbes.followPlan();
        wiredContacts.followPlan();
        beginSweep();
        sweepSome();
    }

    public void tick() {
        livenessProbes.tick();
        watermarks.tick();
        boolean due = context.steadyUs() - sweptUs >= SWEEP_EVERY_US;
        for (CellSpec cell : context.plan().source().getCellsList()) {
            note(services, cell.getGateway(), cells.isServed(cell.getGateway()));
            note(radios, cell.getGateway(), cells.isOnAir(cell.getGateway()));
        }
        if (due && !unswept.hasNext()) {
            beginSweep();
        }
        sweepSome();
        // No gateway tells of a silence that the leader has found by itself: in a device's windows, or of one that has
        // never joined.
        for (String name : List.copyOf(devices.silentSince().keySet())) {
            DeviceSpec device = context.plan().devices().get(name);
            boolean isNew = device != null && context.state().device(name).incarnation() == 0;
            if (device != null && (isNew || !device.getOnDemand()) && LeftOut.absence(context.state(), name) == null) {
                review(device);
                if (isNew) {
                    context.wakeups().signal(name);
                }
            }
        }
        silentDevices.tick();
        context.ticker().within(unswept.hasNext() ? 0 : sweptUs + SWEEP_EVERY_US - context.steadyUs());
    }

    private Service note(Map<String, Service> known, String cell, boolean served) {
        Service service = known.get(cell);
        if (service == null || service.served != served) {
            service = new Service(served, context.steadyUs());
            known.put(cell, service);
        }
        return service;
    }

    /** Most items are votes and acknowledgements, which say of a healthy device only that it still is. */
    private boolean mayChangeHealth(DeviceSpec device, GatewayItem item) {
        return !(item.hasVote() || item.hasOffer() || item.hasApplied())
                || HealthFacts.shown(context.state(), device.getName()) != Fitness.OK;
    }

    private void beginSweep() {
        sweptUs = context.steadyUs();
        unswept = context.plan().devices().values().iterator();
    }

    private void sweepSome() {
        for (int swept = 0; swept < SWEPT_A_TICK && unswept.hasNext(); swept++) {
            review(unswept.next());
        }
    }

    public void review(DeviceSpec device) {
        Fitness shown = HealthFacts.shown(context.state(), device.getName());
        Fitness fitness = diagnose(device, shown);
        silentDevices.diagnosed(device, fitness == Fitness.SILENT);
        if (fitness != null && fitness != shown && context.plan().devices().containsKey(device.getName())) {

            wiredContacts.losing(device);
            Tuple tuple = fitness.tuple(device.getName());
            participant.expiry().builtInShows(context.plan().health(), tuple);
            context.log()
                    .record(Fact.newBuilder()
                            .setDiagnosed(Diagnosed.newBuilder()
                                    .setEntry(Protos.data(new Entry(context.uniqueId(), tuple)))
                                    .setSteadyUs(context.steadyUs())));
            onDiagnosed.accept(device.getName());
        }
    }

    private @Nullable Fitness diagnose(DeviceSpec device, @Nullable Fitness shown) {
        if (device.getOutOfService() || context.state().serviceMarks().of(device.getName()) != null) {
            return Fitness.OUT_OF_SERVICE;
        }
        long nowUs = context.steadyUs();
        DeviceState state = context.state().device(device.getName());
        if (!state.fits()) {
            return Fitness.MISMATCH;
        }
        if (context.isPaused()) {
            return shown;
        }
        // A device may be heard, and commanded, between its cell's return and the next tick.
        Service service = note(WiredSpecs.isWired(device) ? services : radios, device.getCell(), cells.reaches(device));
        long heardUs = state.heardUs();
        boolean wasSilent =
                shown == Fitness.SILENT || (shown == Fitness.OUT_OF_SERVICE && state.isSilentUnderItsMark());
        if (devices.silentSince().containsKey(device.getName())
                || livenessProbes.isOverdue(device)
                || (wasSilent && (heardUs == 0 || heardUs < state.diagnosedUs()))) {
            return Fitness.SILENT;
        }
        if (!service.served && (shown == Fitness.UNREACHABLE || nowUs - service.sinceUs >= UNREACHABLE_AFTER_US)) {
            return Fitness.UNREACHABLE;
        }
        long quietUs = nowUs - Math.max(state.sampledUs(), heardUs);
        if (quietUs > LONGEST_QUIET_US + device.getWakePeriodMs() * 1000L) {
            boolean hadItsChance = service.served && nowUs - service.sinceUs >= CATCH_UP_US;
            boolean awaited = state.incarnation() == 0 || state.mustJoin();
            return hadItsChance ? Fitness.SILENT : awaited ? shown : Fitness.UNREACHABLE;
        }
        if (state.loggedSample() > 0) {
            return state.unreadable(device).isEmpty() ? state.condition() : Fitness.FAULT;
        }
        return shown == Fitness.OUT_OF_SERVICE ? Fitness.UNREACHABLE : shown;
    }
}
