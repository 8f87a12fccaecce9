package org.rouse.bacnet.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.messages.proto.BacnetSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.platform.Loop;
import org.rouse.proxy.Port;
import org.rouse.tuples.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One device's points as objects of a controller. It finds out how much the controller can be asked at once. */
final class BacnetPort implements Port, ControllerQueue.Asker {
    private static final Logger LOG = LoggerFactory.getLogger(BacnetPort.class);
    /** A controller that answers single readings, and so many times in a row not the others, ignores those. */
    private static final int MOST_IGNORED = 2;
    /** Fewer than make the whole device a fault. */
    private static final int MOST_BUSY_READINGS = 8;

    private final BacnetSpec spec;
    private final String name;
    private final List<MappedObject> objects;
    private final Loop loop;
    private final ControllerContact contact;
    private final Subscriptions subscriptions;
    private final Consumer<BacnetPort> onClose;
    private final Map<ObjectId, List<Integer>> sensors = new LinkedHashMap<>();
    private final Map<Integer, Map<Integer, Tag>> arrays = new HashMap<>();
    private final Map<Integer, Set<Integer>> spared = new HashMap<>();
    private final Set<Integer> doubted = new HashSet<>();
    private final Set<Integer> readAlone = new HashSet<>();
    private final Map<List<Integer>, Integer> busyReadings = new HashMap<>();
    private final Map<Integer, Map<PropertyRef, PropertyResult>> lastPiecewise = new HashMap<>();

    private IntConsumer onChange = point -> {};
    private Urgency urgency = Urgency.POLL;
    /** How long an answer may be. With zero, each property takes a request. */
    private int answerBytes = Apdu.LARGEST_BYTES;

    private int longestAnsweredBytes;
    private int ignored;
    private boolean isClosed;

    BacnetPort(
            DeviceSpec device,
            List<MappedObject> objects,
            BacnetClient client,
            Loop loop,
            Consumer<BacnetPort> onClose) {
        this.objects = objects;
        this.loop = loop;
        this.onClose = onClose;
        spec = device.getBacnet();
        name = device.getName();
        for (int point = 0; point < objects.size(); point++) {
            if (!objects.get(point).isActuator()) {
                sensors.computeIfAbsent(objects.get(point).id(), first -> new ArrayList<>())
                        .add(point);
            }
        }
        contact = new ControllerContact(spec, client, loop);
        subscriptions =
                new Subscriptions(loop, this, device.getAddress(), spec.getPolled() ? Set.of() : sensors.keySet());
    }

    /** Actuators are kept apart from sensors, since no notification tells of a priority array. */
    @Override
    public List<List<Integer>> batches(Collection<Integer> points) {
        List<List<Integer>> batches = new ArrayList<>();
        for (boolean ofActuators : List.of(true, false)) {
            int room = 0;
            for (int point : points) {
                MappedObject object = objects.get(point);
                if (object.isActuator() == ofActuators) {
                    if (room < object.answerBytes() || readAlone.contains(point)) {
                        batches.add(new ArrayList<>());
                        room = answerBytes - Apdu.ComplexAck.HEAD_BYTES - ControllerContact.IDENTITY_BYTES;
                    }
                    batches.get(batches.size() - 1).add(point);
                    room = readAlone.contains(point) ? 0 : room - object.answerBytes();
                }
            }
        }
        return batches;
    }

    @Override
    public void read(List<Integer> batch, Urgency first, Consumer<Reply> then) {
        urgency = first;
        contact.reach(
                this,
                controller -> {
                    answerBytes = Math.min(answerBytes, controller.largestApdu());
                    if (batches(batch).size() > 1) {
                        replyLater(new TooMany(), then);
                    } else {
                        read(
                                new PropertyReader(controller.queue(), this),
                                batch,
                                reply -> endReading(controller.queue(), batch, reply, then));
                    }
                },
                why -> then.accept(new Unanswered(why)));
    }

    @Override
    public void write(int point, Value value, Urgency first, long untilUs, Consumer<Reply> then) {
        urgency = first;
        ControllerContact.Identified controller = contact.identified();
        if (controller == null) {
            writeSlots(point, value, untilUs, then);
            return;
        }
        new PropertyReader(controller.queue(), this).readOne(contact.identity(), ending -> {
            if (!(ending instanceof Ending.Answered<PropertyResult> answered)) {
                Reply failure = failure(ending);
                then.accept(failure instanceof Unanswered ? new NotSent() : failure);
                return;
            }
            if (isOfAStranger(answered.answer())) {
                lose(contact.isAStranger(controller.queue()));
            }
            writeSlots(point, value, untilUs, then);
        });
    }

    private void writeSlots(int point, Value value, long untilUs, Consumer<Reply> then) {
        SlotWrites writes = SlotWrites.toReach(
                value, objects.get(point), arrays.getOrDefault(point, Map.of()), spared.getOrDefault(point, Set.of()));
        writeEach(point, writes.needed().iterator(), untilUs, reply -> {
            if (reply instanceof Accepted) {
                writeEach(point, writes.tidying().iterator(), untilUs, tidied -> then.accept(reply));
            } else {
                then.accept(reply);
            }
        });
    }

    @Override
    public void spare(int point, Set<Integer> ranks) {
        spared.put(point, ranks);
    }

    @Override
    public void follow(IntConsumer listener) {
        onChange = listener;
    }

    @Override
    public boolean isFollowed(int point) {
        return !objects.get(point).isActuator()
                && subscriptions.covers(objects.get(point).id());
    }

    @Override
    public void hurry(Urgency raised) {
        urgency = Collections.min(List.of(urgency, raised));
    }

    @Override
    public Urgency urgency() {
        return urgency;
    }

    @Override
    public long timeoutUs() {
        return spec.getTimeoutMs() * 1_000L;
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        isClosed = true;
        onClose.accept(this);
    }

    void announcedAt(BacnetAddress from) {
        contact.announcedAt(from);
    }

    /** The value in a notification is never used, since a late or repeated one would take the point back in time. */
    void notified(BacnetAddress from, ObjectId object) {
        if (contact.isAt(from)) {
            sensors.getOrDefault(object, List.of()).forEach(onChange::accept);
        }
    }

    private void read(PropertyReader reader, List<Integer> batch, Consumer<Reply> then) {
        List<PropertyRef> refs = Stream.concat(
                        batch.stream().flatMap(point -> objects.get(point).properties().stream()),
                        Stream.of(contact.identity()))
                .toList();
        int bytes = Apdu.ComplexAck.HEAD_BYTES
                + ControllerContact.IDENTITY_BYTES
                + batch.stream()
                        .mapToInt(point -> objects.get(point).answerBytes())
                        .sum();
        Consumer<Ending<Map<PropertyRef, PropertyResult>>> finish = ending -> {
            if (ending instanceof Ending.Answered<Map<PropertyRef, PropertyResult>> answered) {
                PropertyResult identity = answered.answer().get(contact.identity());
                if (identity == null || isOfAStranger(identity)) {
                    then.accept(lose(contact.isAStranger(reader.queue())));
                    return;
                }
                subscriptions.renew(reader.queue());
                then.accept(readings(batch, answered.answer()));
            } else {
                then.accept(failure(ending));
            }
        };
        if (answerBytes == 0) {
            readPiecewise(reader, batch.get(0), finish);
            return;
        }
        reader.readTogether(refs, ending -> {
            boolean isUnproven = bytes > longestAnsweredBytes;
            ignored = ending instanceof Ending.Lost && isUnproven ? ignored + 1 : 0;
            if (ending instanceof Ending.Answered) {
                longestAnsweredBytes = Math.max(longestAnsweredBytes, bytes);
            }
            if (ignored == MOST_IGNORED
                    || (ending instanceof Ending.Declined<?> declined
                            && ((isUnproven && !saysOnlyBusy(declined)) || isTooLong(declined)))) {
                answerBytes = batch.size() == 1 || (ignored > 0 && longestAnsweredBytes == 0) ? 0 : bytes / 2;
                ignored = 0;
                then.accept(new TooMany());
            } else {
                finish.accept(ending);
            }
        });
    }

    /** Sensors that stay busy while another of the device's objects answers are broken, and take none of its other points with them. */
    private void endReading(ControllerQueue queue, List<Integer> batch, Reply reply, Consumer<Reply> then) {
        int inARow = reply instanceof Busy ? busyReadings.getOrDefault(batch, 0) + 1 : 0;
        busyReadings.put(List.copyOf(batch), Math.min(inARow, MOST_BUSY_READINGS));
        if (inARow <= MOST_BUSY_READINGS || objects.get(batch.get(0)).isActuator()) {
            then.accept(reply);
            return;
        }
        Optional<MappedObject> other = IntStream.range(0, objects.size())
                .filter(point -> !batch.contains(point))
                .mapToObj(objects::get)
                .max(Comparator.comparing(MappedObject::isActuator));
        if (other.isEmpty()) {
            then.accept(reply);
            return;
        }
        new PropertyReader(queue, this)
                .readOne(
                        other.get().id().property(PropertyRef.PRESENT_VALUE),
                        ending -> then.accept(ending instanceof Ending.Answered ? withoutBusySensor(batch) : reply));
    }

    /** Several are read one by one from now on, which shows the busy one. */
    private Reply withoutBusySensor(List<Integer> batch) {
        if (batch.size() > 1) {
            readAlone.addAll(batch);
            batch.forEach(point -> busyReadings.put(List.of(point), MOST_BUSY_READINGS));
            return new TooMany();
        }
        MappedObject sensor = objects.get(batch.get(0));
        ObjectReading reading = ObjectReading.of(
                sensor, Map.of(sensor.id().property(PropertyRef.PRESENT_VALUE), BacnetError.DEVICE_BUSY));
        noteDoubt(batch.get(0), reading);
        return new Readings(Map.of(batch.get(0), reading.value()));
    }

    private void readPiecewise(
            PropertyReader reader, int point, Consumer<Ending<Map<PropertyRef, PropertyResult>>> then) {
        new PiecewiseReading(reader, objects.get(point), lastPiecewise.getOrDefault(point, Map.of()), ending -> {
                    if (ending instanceof Ending.Answered<Map<PropertyRef, PropertyResult>> answered) {
                        lastPiecewise.put(point, answered.answer());
                        reader.readOne(
                                contact.identity(),
                                identity -> then.accept(identity.map(result -> {
                                    Map<PropertyRef, PropertyResult> all = new HashMap<>(answered.answer());
                                    all.put(contact.identity(), result);
                                    return all;
                                })));
                    } else {
                        then.accept(ending);
                    }
                })
                .begin();
    }

    /** An abort for want of time or memory that is given again and again may mean that the request is too large. */
    private static boolean saysOnlyBusy(Ending.Declined<?> declined) {
        return declined.isBusy() && declined.response() instanceof Apdu.Failed;
    }

    private static boolean isTooLong(Ending.Declined<?> declined) {
        return declined.response() instanceof Apdu.Abort abort
                && (abort.reason() == Apdu.Abort.SEGMENTATION_NOT_SUPPORTED
                        || abort.reason() == Apdu.Abort.BUFFER_OVERFLOW);
    }

    private Reply readings(List<Integer> batch, Map<PropertyRef, PropertyResult> results) {
        for (Map.Entry<PropertyRef, PropertyResult> each : results.entrySet()) {
            if (each.getValue().isBusy()) {
                return new Busy(each.getKey().object() + " is busy, or changes whenever it is read");
            }
        }
        Map<Integer, Value> values = new HashMap<>();
        Map<Integer, OutputReport> reports = new HashMap<>();
        for (int point : batch) {
            ObjectReading reading = ObjectReading.of(objects.get(point), results);
            if (!reading.object().isActuator()) {
                noteDoubt(point, reading);
            } else if (reading.trouble() != null) {
                return new Refused(reading.trouble());
            } else {
                arrays.put(point, new HashMap<>(reading.filled()));
                reports.put(point, reading.report());
            }
            values.put(point, reading.value());
        }
        return new Readings(values, reports);
    }

    private void noteDoubt(int point, ObjectReading reading) {
        Optional<String> doubt = reading.doubt();
        if (doubt.isEmpty()) {
            doubted.remove(point);
        } else if (doubted.add(point)) {
            LOG.warn(
                    "{} has no reading of {}: {}", name, reading.object().spec().getPoint(), doubt.get());
        }
    }

    private void writeEach(int point, Iterator<WriteProperty> writes, long untilUs, Consumer<Reply> then) {
        ControllerContact.Identified controller = contact.identified();
        if (!writes.hasNext() || controller == null) {
            replyLater(writes.hasNext() ? new NotSent() : new Accepted(false), then);
            return;
        }
        WriteProperty write = writes.next();
        controller.queue().ask(this, WriteProperty.SERVICE, write.encode(), untilUs, ending -> {
            if (ending instanceof Ending.Answered) {
                Tag value = write.value().get(0);
                arrays.computeIfAbsent(point, first -> new HashMap<>())
                        .compute(write.slot(), (slot, before) -> value.equals(Tag.NULL) ? null : value);
                writeEach(point, writes, untilUs, then);
            } else {
                then.accept(failure(ending));
            }
        });
    }

    private Reply failure(Ending<?> ending) {
        if (ending instanceof Ending.Lost<?> lost) {
            return lose(lost.why());
        }
        if (ending instanceof Ending.Declined<?> declined) {
            return declined.isBusy() ? new Busy(declined.why()) : new Refused(declined.why());
        }
        return new NotSent();
    }

    private static boolean isOfAStranger(PropertyResult identity) {
        return !identity.isBusy() && !ControllerContact.provesIdentity(identity);
    }

    private Reply lose(String why) {
        contact.lose();
        subscriptions.lapse();
        return new Unanswered(why);
    }

    private void replyLater(Reply reply, Consumer<Reply> then) {
        loop.execute(() -> {
            if (!isClosed) {
                then.accept(reply);
            }
        });
    }
}
