package org.rouse.shard.cells;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.RadioPath;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cells in which this shard has devices. */
public final class Cells {
    public static final String GATEWAY_MAILBOX = "gateway";

    private static final Logger LOG = LoggerFactory.getLogger(Cells.class);
    private static final long UNWATCHED_US = Long.MAX_VALUE / 2;
    private static final long WARNS_EVERY_US = 60_000_000;

    private final LeaderContext context;
    private final UnreadBatches unread;
    private final Transport transport;
    private final RandomGenerator random;
    private final DevicesAhead devicesAhead = new DevicesAhead();
    /** They become witnesses once this leader knows that it has not been deposed. */
    private final Set<String> doubted = new HashSet<>();

    private final Map<String, CellSession> cells = new LinkedHashMap<>();
    private Loop.Timer watch = () -> {};
    private long watchDueUs = UNWATCHED_US;
    private @Nullable ReportLanes lanes;
    private long warnedUs = Long.MIN_VALUE / 2;

    /** The shard's side of the talk with devices. */
    public interface Listener {
        Member member(DeviceSpec device);

        /** The gateway knows nothing beyond the roster: whatever the device is owed must be sent again. */
        void sessionOpened(DeviceSpec device);

        void heard(DeviceSpec device, GatewayItem item);
    }

    private boolean hasHeardAGateway;

    public Cells(LeaderContext context, Transport transport, RandomGenerator random) {
        this.random = random;
        this.context = context;
        this.transport = transport;
        unread = new UnreadBatches(context.loop(), context::steadyUs, context.leaderLag()::unreadSince);
        context.intake().waitBehind(unread::afterAll);
        context.intake().onChange(this::followIntake);
    }

    public static String mailbox(String building) {
        return "cells/" + building;
    }

    public static ErrorSource.Duty hearingOf(String cell) {
        return new ErrorSource.Duty("the hearing of the cell " + cell, false);
    }

    public void followPlan() {
        Map<String, List<DeviceSpec>> members = new HashMap<>();
        for (DeviceSpec device : context.plan().devices().values()) {
            if (!context.state().device(device.getName()).awaitsHandover()) {
                members.computeIfAbsent(device.getCell(), any -> new ArrayList<>())
                        .add(device);
            }
        }
        lanes = new ReportLanes(context.plan());
        Map<String, CellSession> before = new LinkedHashMap<>(cells);
        cells.clear();
        for (CellSpec spec : context.plan().source().getCellsList()) {
            CellSession cell = before.remove(spec.getGateway());
            if (cell == null) {
                cell = new CellSession(context, transport, random, spec);
                cell.announce();
            }
            cell.install(spec, members.getOrDefault(spec.getGateway(), List.of()), lanes);
            cells.put(spec.getGateway(), cell);
        }
        before.values().forEach(removed -> removed.monitor.end());
        before.values().forEach(CellSession::reopen);
        devicesAhead.forget(
                device -> !context.plan().devices().containsKey(device),
                context.loop().wallUs());
    }

    /** Whether a reading of the device may stand for others that are not logged. */
    public boolean takesSummariesOf(DeviceSpec device) {
        return !context.isPaused() && lanes != null && lanes.isMergeable(device);
    }

    private void followIntake() {
        cells.values().forEach(CellSession::tellOfIntake);
        if (context.intake().isLimited() && context.steadyUs() - warnedUs >= WARNS_EVERY_US) {
            warnedUs = context.steadyUs();
            LOG.warn(
                    "{} has more work than its leader has processor time for, so reports wait. If that lasts, give the coordinators more cores, or split the building.",
                    context.building());
        }
    }

    public void tick() {
        cells.values().forEach(CellSession::tick);
        // After the batches of this tick, which may begin a rest.
        context.agenda().soon(() -> context.agenda().atEnd(this::watchResting));
        if (!devicesAhead.isEmpty()) {
            cells.forEach((name, cell) -> {
                DevicesAhead.Server server = cell.server();
                if (server != null) {
                    devicesAhead.servedBy(name, server, context.loop().wallUs());
                }
            });
        }
    }

    /** Runs what reads a batch: at once, unless the leader is short of time and no {@code safety} rule waits for it. */
    public void inTurn(FromGateway message, Runnable reader) {
        if (context.intake().isLimited() || !unread.isEmpty()) {
            CellSession cell = cells.get(message.getCell());
            if (cell == null || !cell.isUrgent(message)) {
                unread.add(message.getCell(), message.getSerializedSize(), reader);
                return;
            }
            unread.readAllOf(message.getCell());
        }
        reader.run();
    }

    /** Reads a batch that had reached this node by {@code cameUs}. */
    public void receive(String gateway, FromGateway message, long cameUs, Listener listener) {
        CellSession cell = cells.get(message.getCell());
        if (cell != null) {
            hasHeardAGateway = true;
            cell.receive(gateway, message, cameUs, listener);
            if (message.getItemsCount() > 0) {
                context.intake().look();
            }
            watchWithin(cell.calmForUs());
        }
    }

    /** Looks at the resting cells alone, which is far less work than a tick. */
    private void watchResting() {
        long calmUs = Long.MAX_VALUE;
        for (CellSession cell : cells.values()) {
            calmUs = Math.min(calmUs, cell.calmForUs());
        }
        watchWithin(calmUs);
    }

    private void watchWithin(long us) {
        if (us == 0) {
            context.ticker().within(0);
        } else if (us < watchDueUs - context.steadyUs()) {
            watchDueUs = context.steadyUs() + us;
            watch.cancel();
            watch = context.loop().poll(us, () -> {
                watchDueUs = UNWATCHED_US;
                context.agenda().runQuietly(this::watchResting);
            });
        }
    }

    public boolean isGatewayOf(String name, String gateway) {
        CellSession cell = cells.get(name);
        return cell != null && cell.hasGateway(gateway);
    }

    /** It is dropped if there is no session. */
    public void send(DeviceSpec device, ShardItem.Builder item) {
        CellSession cell = cells.get(device.getCell());
        if (cell != null) {
            cell.send(device, item.setDevice(device.getAddress()).build());
        }
    }

    /** Has the device's report read next, if one waits for the leader's time. */
    public void hurryReport(DeviceSpec device) {
        CellSession cell = cells.get(device.getCell());
        if (cell != null) {
            cell.hurryReport(device);
        }
    }

    /** The cell's gateway gets a new roster when it is next heard. */
    public void reopen(String name) {
        CellSession cell = cells.get(name);
        if (cell != null) {
            cell.reopen();
        }
    }

    /** What a gateway has told this leader of the way to the device. It has no hops if none has. */
    public RadioPath path(DeviceSpec device) {
        CellSession cell = cells.get(device.getCell());
        return cell == null ? RadioPath.getDefaultInstance() : cell.path(device);
    }

    /** The newest batch from the device's cell may have been sent as early as this, so it says nothing of any later time. */
    public long sentByUs(DeviceSpec device) {
        CellSession cell = cells.get(device.getCell());
        return cell == null ? context.steadyUs() : cell.sentByUs;
    }

    /** When the device's cell may last have lost or regained its gateway, on the steady clock. */
    public long outageChangedUs(DeviceSpec device) {
        CellSession cell = cells.get(device.getCell());
        return cell == null ? 0 : cell.monitor.changedUs();
    }

    /** The version of the radio protocol in which the device was last heard, or zero. */
    public int radioVersion(DeviceSpec device) {
        CellSession cell = cells.get(device.getCell());
        return cell == null ? 0 : cell.versions.radioVersion(device.getAddress());
    }

    public void describeVersions(ShardStatus.Builder status) {
        cells.values().forEach(cell -> cell.describeVersions(status));
    }

    /** The device knows of transactions that the log lacks. A deposed leader hears this too, but its barrier never commits. */
    public void showsMoreThanTheLog(DeviceSpec device) {
        CellSession cell = cells.get(device.getCell());
        DevicesAhead.Server server = cell == null ? null : cell.server();
        if (cell != null && server != null) {
            doubted.add(device.getName());
            context.log().afterBarrier(() -> {
                if (doubted.remove(device.getName()) && stopsBuilding(device, cell, server)) {
                    context.halt("the devices " + devicesAhead.devices()
                            + " know of transactions that this shard's log lacks;"
                            + " its members may have been restored from old disks. 'rouse pause' starts a new epoch");
                }
            });
        }
    }

    /** A building's only gateway is believed, since no other could ever bear it out. */
    private boolean stopsBuilding(DeviceSpec device, CellSession cell, DevicesAhead.Server server) {
        Set<String> gateways = cell.gateways();
        boolean borneOut = devicesAhead.heard(
                device.getName(),
                device.getCell(),
                gateways,
                server,
                context.loop().wallUs());
        return borneOut || (cells.size() == 1 && gateways.size() == 1 && !halted().isEmpty());
    }

    /** Whether the device knows of transactions that the log lacks. It then takes part in no more. */
    public boolean isAhead(String device) {
        return doubted.contains(device) || devicesAhead.has(device);
    }

    public boolean anyIsAhead() {
        return !doubted.isEmpty() || !devicesAhead.isEmpty();
    }

    public boolean areAllUnheard() {
        return !cells.isEmpty() && !hasHeardAGateway;
    }

    /** The device has forgotten whatever it knew. */
    public void joined(String device) {
        doubted.remove(device);
        devicesAhead.forget(device::equals, context.loop().wallUs());
    }

    /** The devices that are ahead, while they are too few to stop a cell, and since when on the wall clock. */
    public Map<String, Long> haltedDevices() {
        return devicesAhead.haltedDevices();
    }

    /** The cells that one gateway's word has stopped, and since when on the wall clock. */
    public Map<String, Long> halted() {
        return devicesAhead.haltedCells();
    }

    /** Whether the gateway that the cell is named for has taken the present roster, and so runs no equipment beyond that. */
    public boolean ownGatewayHasItsRoster(String name) {
        CellSession cell = cells.get(name);
        return cell != null && cell.ownGatewayHasItsRoster();
    }

    public boolean isServed(String name) {
        CellSession cell = cells.get(name);
        return cell != null && cell.isServed();
    }

    /** How short of processor time its gateway says that it is. */
    public int strain(String name) {
        CellSession cell = cells.get(name);
        return cell == null ? 0 : cell.monitor.strain();
    }

    /** When its gateway was last seen to stand still, on the steady clock. Asking keeps the cell from resting. */
    public long stalledUs(String name) {
        CellSession cell = cells.get(name);
        if (cell == null) {
            return Long.MIN_VALUE / 2;
        }
        cell.rest.noteProbe();
        return cell.monitor.stalledUs(cell.rest);
    }

    /** Whether its gateway has delayed firings badly within the last few seconds, whatever the cause. */
    public boolean wasSlowLately(String name) {
        CellSession cell = cells.get(name);
        return cell != null && cell.serving.wasSlowLately();
    }

    /** Whether its channel has little room, or its gateway little time. */
    public boolean isCrowded(String name) {
        CellSession cell = cells.get(name);
        return cell != null && cell.monitor.isCrowded();
    }

    /** Whether it is served, and by a gateway that has its radio. */
    public boolean isOnAir(String name) {
        return isServed(name) && !hasLostRadio(name);
    }

    /** By the word of the gateway that serves the cell. */
    public boolean hasLostRadio(String name) {
        CellSession cell = cells.get(name);
        return cell != null && cell.hasLostRadio();
    }

    /** Whether its own gateway has lost its radio, and runs the wired equipment beside the backup. */
    public boolean hasOnlyItsWire(String name) {
        CellSession cell = cells.get(name);
        return cell != null && cell.hasOnlyItsWire();
    }

    /** Whether some gateway can talk to the device. */
    public boolean reaches(DeviceSpec device) {
        return WiredSpecs.isWired(device) ? isServed(device.getCell()) : isOnAir(device.getCell());
    }

    /** Each counts only this building's devices. */
    public List<CellRow> rows() {
        return cells.entrySet().stream()
                .map(cell -> {
                    CellRow.Builder row = cell.getValue().monitor.row();
                    cell.getValue().serving.describe(row);
                    return row.setDevices(context.plan().namesIn(cell.getKey()).size())
                            .build();
                })
                .toList();
    }

    /** Null unless the gateway that serves the cell is slow. */
    public @Nullable String whySlow(String name) {
        CellSession cell = cells.get(name);
        return cell == null ? null : cell.serving.whySlow();
    }

    /** Null unless the cell has a gateway on standby that could not serve it well. */
    public @Nullable String whyNoSpare(String name) {
        CellSession cell = cells.get(name);
        return cell == null ? null : cell.serving.whyNoSpare();
    }

    public List<String> unserved() {
        return cells.keySet().stream().filter(name -> !isServed(name)).toList();
    }
}
