package org.rouse.exporter;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.ReadMultiple;
import org.rouse.bacnet.codec.ReadProperty;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.server.ObjectServer;
import org.rouse.bacnet.server.ObjectTable;
import org.rouse.messages.Release;
import org.rouse.site.BacnetType;

/** The site as a table of BACnet objects. Only the server's loop uses it. */
final class SiteObjects implements ObjectTable {
    private static final int LONGEST_DESCRIPTION = 400;
    private static final int FAULT_STATE = 1;
    private static final int OFFNORMAL_STATE = 2;
    private static final int COMMUNICATION_FAILURE = 12;
    private static final int WHO_IS_BIT = 34;
    /** Revision 12 of the standard knows so many services and types of object. */
    private static final int REVISION = 12;

    private static final int SERVICES = 40;
    private static final int OBJECT_TYPES = 51;

    private final ObjectId device;
    private final SiteView view;
    private final FrontEndWrites writes;
    private final Map<Integer, List<Tag>> deviceProperties = new TreeMap<>();
    private Map<ObjectId, ServedObject> objects = Map.of();

    SiteObjects(IAm self, SiteView view, FrontEndWrites writes) {
        this.view = view;
        this.writes = writes;
        device = ObjectId.device(self.device());
        BiConsumer<Integer, Tag> put = identify(deviceProperties, device, "Rouse " + self.device());
        put.accept(PropertyRef.SYSTEM_STATUS, Tag.ofEnumerated(0));
        put.accept(PropertyRef.VENDOR_NAME, Tag.of("Rouse"));
        put.accept(PropertyRef.VENDOR_IDENTIFIER, Tag.ofUnsigned(self.vendor()));
        put.accept(PropertyRef.MODEL_NAME, Tag.of("rouse bacnet"));
        put.accept(PropertyRef.FIRMWARE_REVISION, Tag.of(Release.CURRENT.name()));
        put.accept(PropertyRef.APPLICATION_SOFTWARE_VERSION, Tag.of(Release.CURRENT.name()));
        put.accept(PropertyRef.PROTOCOL_VERSION, Tag.ofUnsigned(1));
        put.accept(PropertyRef.PROTOCOL_REVISION, Tag.ofUnsigned(REVISION));
        put.accept(
                PropertyRef.SERVICES_SUPPORTED,
                Tag.ofBits(
                        SERVICES,
                        List.of(
                                SubscribeCov.SERVICE,
                                ReadProperty.SERVICE,
                                ReadMultiple.SERVICE,
                                WriteProperty.SERVICE,
                                WHO_IS_BIT)));
        put.accept(
                PropertyRef.OBJECT_TYPES_SUPPORTED,
                Tag.ofBits(
                        OBJECT_TYPES,
                        List.of(
                                ObjectId.DEVICE,
                                BacnetType.ANALOG_INPUT.code,
                                BacnetType.ANALOG_OUTPUT.code,
                                BacnetType.BINARY_INPUT.code,
                                BacnetType.BINARY_OUTPUT.code,
                                BacnetType.MULTI_STATE_INPUT.code)));
        put.accept(PropertyRef.MAX_APDU_LENGTH, Tag.ofUnsigned(self.largestApdu()));
        put.accept(PropertyRef.SEGMENTATION_SUPPORTED, Tag.ofEnumerated(self.segmentation()));
        put.accept(PropertyRef.APDU_SEGMENT_TIMEOUT, Tag.ofUnsigned(ObjectServer.TIMEOUT_MS));
        put.accept(PropertyRef.APDU_TIMEOUT, Tag.ofUnsigned(ObjectServer.TIMEOUT_MS));
        put.accept(PropertyRef.APDU_RETRIES, Tag.ofUnsigned(ObjectServer.RETRIES));
        deviceProperties.put(PropertyRef.DEVICE_ADDRESS_BINDING, List.of());
        show(Map.of(), 0);
    }

    void show(Map<ObjectId, ServedObject> served, long siteVersion) {
        objects = served;
        deviceProperties.put(PropertyRef.DATABASE_REVISION, List.of(Tag.ofUnsigned(siteVersion)));
        deviceProperties.put(
                PropertyRef.OBJECT_LIST,
                Stream.concat(Stream.of(device), served.keySet().stream())
                        .map(Tag::of)
                        .toList());
    }

    @Override
    public Collection<Integer> properties(ObjectId id) {
        return all(id).keySet();
    }

    @Override
    public List<Tag> read(ObjectId id, int property) {
        return requireNonNull(all(id).get(property));
    }

    @Override
    public void write(BacnetAddress from, int invoke, WriteProperty write, Consumer<Optional<BacnetError>> then) {
        if (objects.get(write.ref().object()) instanceof ServedPoint point
                && write.ref().property() == PropertyRef.PRESENT_VALUE) {
            writes.write(from, invoke, point, write, then);
        } else {
            then.accept(Optional.of(BacnetError.WRITE_ACCESS_DENIED));
        }
    }

    private Map<Integer, List<Tag>> all(ObjectId id) {
        ServedObject object = objects.get(id);
        if (object == null) {
            return id.equals(device) ? deviceProperties : Map.of();
        }
        ServedObject.ObjectState state = object.state(view);
        boolean isUnknown = state.isUnknown() || view.isStale(object.subject());
        List<Boolean> flags = List.of(state.isInAlarm(), isUnknown, state.isOverridden(), false);
        Map<Integer, List<Tag>> properties = new TreeMap<>(state.more());
        BiConsumer<Integer, Tag> put = identify(properties, id, object.name());
        put.accept(PropertyRef.PRESENT_VALUE, state.value());
        put.accept(
                PropertyRef.DESCRIPTION,
                Tag.of(state.description()
                        .substring(0, Math.min(state.description().length(), LONGEST_DESCRIPTION))));
        put.accept(
                PropertyRef.STATUS_FLAGS,
                Tag.ofBits(
                        flags.size(),
                        IntStream.range(0, flags.size())
                                .filter(flags::get)
                                .boxed()
                                .toList()));
        put.accept(
                PropertyRef.EVENT_STATE,
                Tag.ofEnumerated(!state.isInAlarm() ? 0 : isUnknown ? FAULT_STATE : OFFNORMAL_STATE));
        put.accept(PropertyRef.RELIABILITY, Tag.ofEnumerated(isUnknown ? COMMUNICATION_FAILURE : 0));
        put.accept(PropertyRef.OUT_OF_SERVICE, Tag.of(false));
        return properties;
    }

    /** Puts in the properties that every object has, and gives a way to put in more. */
    private static BiConsumer<Integer, Tag> identify(Map<Integer, List<Tag>> properties, ObjectId id, String name) {
        BiConsumer<Integer, Tag> put = (property, tag) -> properties.put(property, List.of(tag));
        put.accept(PropertyRef.OBJECT_IDENTIFIER, Tag.of(id));
        put.accept(PropertyRef.OBJECT_NAME, Tag.of(name));
        put.accept(PropertyRef.OBJECT_TYPE, Tag.ofEnumerated(id.type()));
        return put;
    }
}
