package org.rouse.shard.home;

import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.Receipt;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.SiteMap;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.state.Parcels;
import org.rouse.shard.state.SafetyReserve;

/** Takes this shard's {@link Parcels} to their buildings, one shipment to each at a time, until it has their receipts. */
public final class ParcelSender {
    private static final int ORIGINS_VERSION = 7;
    private static final int MOST_PARCELS = 500;
    private static final int MOST_BYTES = 64 << 10;
    private static final long REPEAT_AFTER_US = 1_000_000;
    private static final long FULL_FOR_US = 5 * REPEAT_AFTER_US;

    private final LeaderContext context;
    private final ShardSender peers;
    private final CommitNotifier deliveries;
    private final Supplier<SiteMap> sites;
    private final Map<String, Awaited> awaited = new TreeMap<>();

    /** The buildings whose last receipt said that their bags are full. Behind a cut line that may have changed. */
    private final Map<String, Long> fullUntilUs = new HashMap<>();

    /** A shipment with no receipt. {@code sinceUs} is when the last one came, or the first parcel was sent. */
    private record Awaited(long sinceUs, long sentUs, long safetyNumber) {}

    ParcelSender(LeaderContext context, ShardSender peers, CommitNotifier deliveries, Supplier<SiteMap> sites) {
        this.sites = sites;
        this.context = context;
        this.peers = peers;
        this.deliveries = deliveries;
    }

    static Parcel.Builder number(Parcel.Builder parcel, LeaderContext context) {
        return parcel.setNumber(context.uniqueId()).setOrigin(logsOrigins(context) ? context.origin() : 0);
    }

    static boolean logsOrigins(LeaderContext context) {
        return context.log().latestVersion() >= ORIGINS_VERSION;
    }

    /** Since when a receipt has been awaited, by building. */
    public Map<String, Long> waitingSinceUs() {
        Map<String, Long> since = new TreeMap<>();
        awaited.forEach((building, shipment) -> since.put(building, shipment.sinceUs));
        return since;
    }

    /** Safety may go a quarter further, as in a full bag. */
    boolean hasRoomFor(Urgency urgency) {
        long bytes = parcels().heapBytes();
        context.heapLimits().parcels().use(context.building(), bytes);
        return context.heapLimits().parcels().permits(context.building(), bytes, SafetyReserve.of(urgency));
    }

    /** Whether the building is full and a whole shipment waits for it. Any more would stand in the way of a {@code safety} parcel. */
    boolean isBackedUp(String building) {
        Collection<Parcel> queued = isFull(building) ? parcels().queuedFor(building) : List.of();
        return queued.size() >= MOST_PARCELS
                || queued.stream().mapToLong(Parcel::getSerializedSize).sum() >= MOST_BYTES;
    }

    private boolean isFull(String building) {
        return context.steadyUs() < fullUntilUs.getOrDefault(building, Long.MIN_VALUE);
    }

    public void received(String building, long number, boolean isFull) {
        if (isFull) {
            fullUntilUs.put(building, context.steadyUs() + FULL_FOR_US);
        } else {
            fullUntilUs.remove(building);
        }
        Iterator<Parcel> queued = parcels().queuedFor(building).iterator();
        if (!context.isPaused() && queued.hasNext() && queued.next().getNumber() <= number) {
            context.log()
                    .record(Fact.newBuilder()
                            .setParcelsDelivered(
                                    Receipt.newBuilder().setBuilding(building).setNumber(number)));
            context.heapLimits().parcels().use(context.building(), parcels().heapBytes());
            awaited.remove(building);
            sendWhatIsDue();
        }
    }

    void sendWhatIsDue() {
        if (parcels().isEmpty() || context.isPaused()) {
            return;
        }
        long nowUs = context.steadyUs();
        for (String building : List.copyOf(parcels().buildings())) {
            Awaited last = awaited.get(building);
            long safetyNumber = parcels().newestSafetyFor(building);
            if (last == null
                    || nowUs - last.sentUs >= REPEAT_AFTER_US
                    || (isFull(building) && safetyNumber > last.safetyNumber)) {
                awaited.put(building, new Awaited(last == null ? nowUs : last.sinceUs, nowUs, safetyNumber));
                ship(building, last != null);
            }
        }
    }

    void tick() {
        for (Stage stage : parcels().isEmpty() || context.isPaused()
                ? List.<Stage>of()
                : parcels().heldStages()) {
            if (deliveries.firstUnfinishedAtThisSite(stage.getTxn()) > stage.getNumber()
                    && parcels().firstUnfinished(stage.getTxn()) == stage.getNumber()) {
                release(stage);
            }
        }
        sendWhatIsDue();
    }

    /** A stage's parcels go once the rest of it has. */
    void release(Stage stage) {
        if (parcels().holds(stage)) {
            context.log()
                    .record(Fact.newBuilder()
                            .setParcelsReleased(number(Parcel.newBuilder().setStage(stage), context)));
        }
    }

    /** A repeat goes to every member, perhaps for days, so it has only one parcel. */
    private void ship(String building, boolean isRepeat) {
        PeerMessage.Builder message = PeerMessage.newBuilder();
        message.getShipmentBuilder()
                .setSafetyNumber(parcels().newestSafetyFor(building))
                .setSiteVersion(
                        Math.max(sites.get().version(), context.plan().source().getVersion()));
        Iterator<Parcel> queued = parcels().queuedFor(building).iterator();
        for (int count = 0, bytes = 0;
                queued.hasNext() && count < (isRepeat ? 1 : MOST_PARCELS) && bytes < MOST_BYTES;
                count++) {
            Parcel parcel = queued.next();
            bytes += parcel.getSerializedSize();
            message.getShipmentBuilder().addParcels(parcel);
        }
        context.log()
                .afterCommit(isRepeat ? () -> peers.sendAgain(building, message) : () -> peers.send(building, message));
    }

    private Parcels parcels() {
        return context.state().parcels();
    }
}
