package org.rouse.bacnet.server;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.BadPacketException;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.ReadMultiple;
import org.rouse.bacnet.codec.ReadProperty;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WhoIs;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.platform.Loop;

/** Answers Who-Is, ReadProperty, ReadPropertyMultiple, WriteProperty and SubscribeCOV from a table of objects, and rejects every other request. */
public final class ObjectServer {
    public static final int TIMEOUT_MS = 3_000;
    public static final int RETRIES = 3;

    private static final Set<Integer> ARRAYS =
            Set.of(PropertyRef.OBJECT_LIST, PropertyRef.PRIORITY_ARRAY, PropertyRef.STATE_TEXT);

    private final IAm self;
    private final ObjectTable table;
    private final BiConsumer<BacnetAddress, Apdu> network;
    private final Subscribers subscribers;
    private final SegmentedAnswers segmented;

    public ObjectServer(
            IAm self, ObjectTable table, int mostSubscriptions, Loop loop, BiConsumer<BacnetAddress, Apdu> network) {
        this.self = self;
        this.table = table;
        this.network = network;
        subscribers = new Subscribers(self.device(), table, mostSubscriptions, loop, network);
        segmented = new SegmentedAnswers(loop, network);
    }

    public void receive(BacnetAddress from, Apdu apdu) {
        if (apdu instanceof Apdu.Confirmed request) {
            try {
                serve(from, request);
            } catch (BadPacketException bad) {
                network.accept(from, new Apdu.Reject(request.invoke(), Apdu.Reject.INVALID_TAG));
            }
        } else if (apdu instanceof Apdu.Unconfirmed told) {
            if (told.service() == WhoIs.SERVICE && WhoIs.decode(told.body()).includes(self.device())) {
                network.accept(from, self.apdu());
            }
        } else if (apdu instanceof Apdu.SegmentAck ack) {
            segmented.acknowledged(from, ack);
        } else if (apdu instanceof Apdu.Response response) {
            subscribers.answered(from, response.invoke());
        }
    }

    /** Tells the object's subscribers, if its value or status differs from what they were last told. */
    public void changed(ObjectId object) {
        subscribers.changed(object);
    }

    private void serve(BacnetAddress from, Apdu.Confirmed request) {
        Consumer<Optional<BacnetError>> end = error -> network.accept(
                from,
                error.<Apdu>map(why -> new Apdu.Failed(request.invoke(), request.service(), why))
                        .orElse(new Apdu.SimpleAck(request.invoke(), request.service())));
        if (request.isSegment()) {
            network.accept(from, new Apdu.Abort(request.invoke(), Apdu.Abort.SEGMENTATION_NOT_SUPPORTED, true));
            return;
        }
        switch (request.service()) {
            case ReadProperty.SERVICE -> {
                PropertyRef ref = own(ReadProperty.decode(request.body()).ref());
                PropertyResult result = read(ref);
                if (result instanceof BacnetError error) {
                    end.accept(Optional.of(error));
                } else {
                    answer(from, request, new ReadProperty(ref).encodeAnswer(result.tags()));
                }
            }
            case ReadMultiple.SERVICE -> readMany(from, request);
            case WriteProperty.SERVICE -> {
                WriteProperty write = WriteProperty.decode(request.body());
                if (write.slot() < 1 || write.slot() > PropertyRef.SLOTS) {
                    network.accept(from, new Apdu.Reject(request.invoke(), Apdu.Reject.OUT_OF_RANGE));
                } else if (read(write.ref()) instanceof BacnetError error) {
                    end.accept(Optional.of(error));
                } else {
                    table.write(from, request.invoke(), write, end);
                }
            }
            case SubscribeCov.SERVICE -> subscribers.subscribe(from, SubscribeCov.decode(request.body()), end);
            default -> network.accept(from, new Apdu.Reject(request.invoke(), Apdu.Reject.UNRECOGNIZED_SERVICE));
        }
    }

    /** Each tag takes a byte at least, so a request for a long list many times over is stopped before its answer is built. */
    private void readMany(BacnetAddress from, Apdu.Confirmed request) {
        List<PropertyRef> refs = ReadMultiple.decode(request.body()).refs().stream()
                .map(this::own)
                .flatMap(this::expanded)
                .toList();
        Map<PropertyRef, PropertyResult> results = new HashMap<>();
        Function<PropertyRef, PropertyResult> once = ref -> results.computeIfAbsent(ref, this::read);
        if (refs.stream().mapToLong(ref -> once.apply(ref).tags().size()).sum()
                > (long) Apdu.MOST_SEGMENTS * Apdu.LARGEST_BYTES) {
            network.accept(from, new Apdu.Abort(request.invoke(), Apdu.Abort.BUFFER_OVERFLOW, true));
        } else {
            answer(from, request, ReadMultiple.encodeAnswer(refs, once));
        }
    }

    private void answer(BacnetAddress to, Apdu.Confirmed request, ByteString body) {
        int largest = Math.min(request.largestAnswer(), self.largestApdu());
        if (Apdu.ComplexAck.HEAD_BYTES + body.size() <= largest) {
            network.accept(to, new Apdu.ComplexAck(request.invoke(), request.service(), body));
        } else if (request.mostSegments() == 1 || self.segmentation() == IAm.NO_SEGMENTS) {
            network.accept(to, new Apdu.Abort(request.invoke(), Apdu.Abort.SEGMENTATION_NOT_SUPPORTED, true));
        } else {
            segmented.send(to, request, body, largest - Apdu.Segment.HEAD_BYTES);
        }
    }

    private PropertyRef own(PropertyRef ref) {
        return ref.object().equals(ObjectId.ANY_DEVICE)
                ? new PropertyRef(ObjectId.device(self.device()), ref.property(), ref.index())
                : ref;
    }

    private Stream<PropertyRef> expanded(PropertyRef ref) {
        Collection<Integer> all = table.properties(ref.object());
        if (all.isEmpty()
                || !List.of(PropertyRef.ALL, PropertyRef.REQUIRED, PropertyRef.OPTIONAL)
                        .contains(ref.property())) {
            return Stream.of(ref);
        }
        Set<Integer> optional = Set.of(
                PropertyRef.DESCRIPTION, PropertyRef.RELIABILITY, PropertyRef.STATE_TEXT, PropertyRef.COV_INCREMENT);
        return all.stream()
                .filter(property -> ref.property() == PropertyRef.ALL
                        || optional.contains(property) == (ref.property() == PropertyRef.OPTIONAL))
                .map(ref.object()::property);
    }

    private PropertyResult read(PropertyRef ref) {
        Collection<Integer> properties = table.properties(ref.object());
        if (!properties.contains(ref.property())) {
            return properties.isEmpty() ? BacnetError.UNKNOWN_OBJECT : BacnetError.UNKNOWN_PROPERTY;
        }
        List<Tag> tags = table.read(ref.object(), ref.property());
        if (ref.index() == PropertyRef.WHOLE) {
            return new PropertyResult.Contents(tags);
        }
        if (!ARRAYS.contains(ref.property())) {
            return BacnetError.NOT_AN_ARRAY;
        }
        return ref.index() > tags.size()
                ? BacnetError.INVALID_ARRAY_INDEX
                : PropertyResult.of(ref.index() == 0 ? Tag.ofUnsigned(tags.size()) : tags.get((int) ref.index() - 1));
    }
}
