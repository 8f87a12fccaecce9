package org.rouse.simulation.equipment;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.ReadMultiple;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.server.ObjectServer;
import org.rouse.bacnet.server.ObjectTable;
import org.rouse.platform.Loop;
import org.rouse.simulation.equipment.SimulatedDrive.Ailment;
import org.rouse.simulation.equipment.SimulatedDrive.Observer;

/** One BACnet controller: its objects, how it answers a request, and what a power cut or an operator does to it. */
public final class SimulatedController implements SimulatedEquipment, ObjectTable {
    public static final int OPERATOR_SLOT = 8;
    /** How long it takes to start once it has power. */
    public static final long BOOT_US = 2_500_000;

    private static final long LATE_US = 3_000_000;

    /** What a controller does with a request for a service. */
    public enum Support {
        SERVES,
        REJECTS,
        IGNORES
    }

    /**
     * What a controller always does.
     *
     * @param claimedApdu the size of message that it says it takes, which may be more than the {@code largestApdu} that it sends in one piece
     * @param keepsSlots whether its priority arrays outlast a power cut
     * @param echoShare of its datagrams, how many come a second time, much later
     */
    public record Habits(
            Support readsMany,
            Support subscribes,
            int mostSubscriptions,
            int claimedApdu,
            int largestApdu,
            boolean segments,
            boolean keepsSlots,
            double echoShare,
            long answerUs) {
        public static final Habits SOUND = new Habits(
                Support.SERVES, Support.SERVES, 1_000, Apdu.LARGEST_BYTES, Apdu.LARGEST_BYTES, true, false, 0, 2_000);
    }

    /** A write replaced what somebody else had in a slot, though an answer had shown that since {@code readUs}. */
    public record Erasure(String point, int slot, long readUs, long sentUs) {}

    private record Slot(String point, int number) {}

    private final Loop clock;
    private final RandomGenerator random;
    private final IAm self;
    private final Habits habits;
    private final Observer observer;
    private final Map<String, SimulatedObject> byName = new HashMap<>();
    private final Map<ObjectId, SimulatedObject> byId = new LinkedHashMap<>();
    private final List<Ailment> ailments = new ArrayList<>();
    private final Set<Integer> slotsWritten = new TreeSet<>();
    /** The slots that somebody else has filled, each with when it was first read. */
    private final Map<Slot, Long> foreignReadUs = new HashMap<>();

    private final Set<Slot> unreadWrites = new HashSet<>();
    private final List<Erasure> erasures = new ArrayList<>();
    private BiConsumer<BacnetAddress, Apdu> network = (to, apdu) -> {};
    private ObjectServer server;
    private @Nullable ObjectId busyObject;
    private int life;
    private int powerCuts;
    private long upUs = Long.MIN_VALUE;
    private long sentUs;
    private long requests;

    public SimulatedController(
            Loop clock,
            RandomGenerator random,
            int device,
            List<SimulatedObject> objects,
            Habits habits,
            Observer observer) {
        this.clock = clock;
        this.random = random;
        this.habits = habits;
        this.observer = observer;
        self = new IAm(device, habits.largestApdu, habits.segments ? IAm.SENDS_SEGMENTS : IAm.NO_SEGMENTS, 0);
        for (SimulatedObject object : objects) {
            byName.put(object.name, object);
            byId.put(object.id, object);
        }
        server = boot();
    }

    @Override
    public double value(String point) {
        return object(point).value();
    }

    public Map<Integer, Double> slots(String point) {
        return Map.copyOf(object(point).slots);
    }

    /** By anybody over the network. */
    public Set<Integer> slotsWritten() {
        return slotsWritten;
    }

    public List<Erasure> erasures() {
        return erasures;
    }

    /** Whether the slot has been written over the network, and not read since. */
    public boolean awaitsReadBack(String point, int slot) {
        return unreadWrites.contains(new Slot(point, slot));
    }

    public long requests() {
        return requests;
    }

    /** Changes a sensor, and its notice is lost. */
    public void setUntold(String point, double value) {
        object(point).plain = value;
    }

    @Override
    public void set(String point, double value) {
        if (object(point).isCommandable) {
            command(point, OPERATOR_SLOT, value);
        } else {
            object(point).plain = value;
            server.changed(object(point).id);
        }
    }

    /** Fills or empties a slot as somebody else than Rouse does. */
    public void command(String point, int slot, @Nullable Double value) {
        object(point).slots.compute(slot, (same, before) -> value);
        foreignReadUs.compute(new Slot(point, slot), (same, before) -> value == null ? null : Long.MAX_VALUE);
        observer.changed(point, value(point));
    }

    /** Each request that begins with this point's object is answered as busy from now on. */
    public void keepBusy(String point) {
        busyObject = object(point).id;
    }

    public void flag(String point, int flag, boolean isSet) {
        object(point).flags.remove(flag);
        if (isSet) {
            object(point).flags.add(flag);
        }
        server.changed(object(point).id);
    }

    @Override
    public void ail(Ailment ailment, boolean begins) {
        var unused = begins ? ailments.add(ailment) : ailments.remove(ailment);
    }

    @Override
    public void cutPower(boolean begins) {
        powerCuts += begins ? 1 : -1;
        upUs = clock.nowUs() + BOOT_US;
        server = boot();
        for (SimulatedObject object : byId.values()) {
            if (!habits.keepsSlots && !object.slots.isEmpty()) {
                object.slots.clear();
                foreignReadUs.clear();
                observer.changed(object.name, object.value());
            }
        }
    }

    @Override
    public Collection<Integer> properties(ObjectId id) {
        SimulatedObject object = byId.get(id);
        return object != null
                ? object.properties()
                : id.equals(ObjectId.device(self.device()))
                        ? List.of(PropertyRef.MAX_APDU_LENGTH, PropertyRef.OBJECT_LIST)
                        : List.of();
    }

    @Override
    public List<Tag> read(ObjectId id, int property) {
        if (property == PropertyRef.PRIORITY_ARRAY) {
            String point = requireNonNull(byId.get(id)).name;
            unreadWrites.removeIf(slot -> slot.point.equals(point));
            foreignReadUs.replaceAll(
                    (slot, readUs) -> slot.point.equals(point) ? Math.min(readUs, clock.nowUs()) : readUs);
        }
        return switch (property) {
            case PropertyRef.MAX_APDU_LENGTH -> List.of(Tag.ofUnsigned(habits.claimedApdu));
            case PropertyRef.OBJECT_LIST ->
                Stream.concat(Stream.of(id), byId.keySet().stream())
                        .map(Tag::of)
                        .toList();
            default -> requireNonNull(byId.get(id)).read(property);
        };
    }

    /** The observer hears only of a write that reaches the output. */
    @Override
    public void write(BacnetAddress from, int invoke, WriteProperty write, Consumer<Optional<BacnetError>> then) {
        SimulatedObject object = requireNonNull(byId.get(write.ref().object()));
        Tag tag = write.value().get(0);
        Double value = tag.decimal().map(BigDecimal::doubleValue).orElse(null);
        slotsWritten.add(write.slot());
        if (ailments.contains(Ailment.REFUSES_WRITES) || (value != null && !tag.equals(object.tag(value)))) {
            then.accept(Optional.of(BacnetError.WRITE_ACCESS_DENIED));
            return;
        }
        if (!ailments.contains(Ailment.IGNORES_WRITES)) {
            Long readUs = foreignReadUs.remove(new Slot(object.name, write.slot()));
            if (readUs != null && readUs < sentUs) {
                erasures.add(new Erasure(object.name, write.slot(), readUs, sentUs));
            }
            boolean reachesTheOutput = object.slots.headMap(write.slot()).isEmpty()
                    && (value != null || object.slots.containsKey(write.slot()));
            if (object.isCommandable) {
                object.slots.compute(write.slot(), (same, before) -> value);
            } else {
                object.plain = requireNonNull(value, "an object without slots is never relinquished");
            }
            boolean uncoversAnothers = !object.slots.isEmpty()
                    && foreignReadUs.containsKey(new Slot(object.name, object.slots.firstKey()));
            unreadWrites.add(new Slot(object.name, write.slot()));
            if (reachesTheOutput && uncoversAnothers) {
                observer.changed(object.name, object.value());
            } else if (reachesTheOutput) {
                observer.written(object.name, sentUs, object.value(), object.value());
            }
        }
        then.accept(Optional.empty());
    }

    void connect(BiConsumer<BacnetAddress, Apdu> sender) {
        network = sender;
    }

    void receive(BacnetAddress from, Apdu apdu, long leftUs) {
        if (apdu instanceof Apdu.Confirmed) {
            observer.asked();
        }
        if (!hears()) {
            return;
        }
        sentUs = leftUs;
        if (!(apdu instanceof Apdu.Confirmed request)) {
            server.receive(from, apdu);
            return;
        }
        requests++;
        Support support = request.service() == ReadMultiple.SERVICE
                ? habits.readsMany
                : request.service() == SubscribeCov.SERVICE ? habits.subscribes : Support.SERVES;
        if (ailments.contains(Ailment.BUSY) || (busyObject != null && beginsWith(request, busyObject))) {
            send(from, new Apdu.Failed(request.invoke(), request.service(), BacnetError.DEVICE_BUSY));
        } else if (ailments.contains(Ailment.CROSSED)) {
            send(
                    from,
                    new Apdu.ComplexAck(
                            request.invoke(),
                            request.service(),
                            ReadMultiple.encodeAnswer(
                                    List.of(new ObjectId(0, 999).property(PropertyRef.PRESENT_VALUE)),
                                    ref -> PropertyResult.of(Tag.ofReal(-1)))));
        } else if (support == Support.REJECTS) {
            send(from, new Apdu.Reject(request.invoke(), Apdu.Reject.UNRECOGNIZED_SERVICE));
        } else if (support == Support.SERVES) {
            server.receive(from, apdu);
        }
    }

    /** Subscriptions end with a life, and what an earlier one had yet to send is never sent. */
    private ObjectServer boot() {
        int own = ++life;
        return new ObjectServer(self, this, habits.mostSubscriptions, clock, (to, apdu) -> {
            if (own == life) {
                send(to, apdu);
            }
        });
    }

    private void send(BacnetAddress to, Apdu apdu) {
        if (hears() && !ailments.contains(Ailment.MUTE)) {
            clock.after(ailments.contains(Ailment.LATE) ? LATE_US : habits.answerUs, () -> network.accept(to, apdu));
            if (random.nextDouble() < habits.echoShare) {
                clock.after(habits.answerUs * random.nextInt(2, 100), () -> network.accept(to, apdu));
            }
        }
    }

    private static boolean beginsWith(Apdu.Confirmed request, ObjectId id) {
        return request.body().substring(1).asReadOnlyByteBuffer().getInt() == ((id.type() << 22) | id.instance());
    }

    private boolean hears() {
        return powerCuts == 0 && clock.nowUs() >= upUs && !ailments.contains(Ailment.UNPLUGGED);
    }

    private SimulatedObject object(String point) {
        return requireNonNull(byName.get(point), point);
    }
}
