package org.rouse.bacnet.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.CovNotification;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.platform.Loop;

/** Those who have subscribed to a server's objects. A confirmed notification that is not answered is sent again, with the newest values. */
final class Subscribers {
    private static final long SECOND_US = 1_000_000;
    private static final long FOR_EVER = Long.MAX_VALUE;
    /** How long a client that has left every try unanswered is let alone. */
    private static final long REST_US = 30 * SECOND_US;

    private static final List<Tag> FAULT = List.of(Tag.ofBits(4, List.of(PropertyRef.FAULT_FLAG)));
    private static final int INVOKE_IDS = 256;
    /** A burst of changes must not overrun a small client, nor use up the invoke ids. */
    private static final int MOST_UNANSWERED = 32;

    private final int device;
    private final ObjectTable table;
    private final int most;
    private final Loop loop;
    private final BiConsumer<BacnetAddress, Apdu> network;
    private final Map<ObjectId, Map<Key, Subscription>> byObject = new HashMap<>();
    private final Map<BacnetAddress, Confirmations> confirmations = new HashMap<>();
    private int count;
    private int invoke;
    private long sweepUs = Long.MIN_VALUE;

    private record Key(BacnetAddress client, long process, ObjectId object) {}

    private static final class Subscription {
        final boolean isConfirmed;
        final long untilUs;
        Map<Integer, List<Tag>> told = Map.of();
        Loop.Timer rest = () -> {};
        /** A subscription outlasts its object for long enough to tell of that. */
        long droppedUs = FOR_EVER;

        Subscription(boolean isConfirmed, long untilUs) {
            this.isConfirmed = isConfirmed;
            this.untilUs = untilUs;
        }
    }

    /** One client's confirmed notifications: those that wait, each with its tries left, and the timers of those that are under way. */
    private record Confirmations(Map<Key, Integer> waiting, Map<Integer, Loop.Timer> unanswered) {}

    Subscribers(int device, ObjectTable table, int most, Loop loop, BiConsumer<BacnetAddress, Apdu> network) {
        this.device = device;
        this.table = table;
        this.most = most;
        this.loop = loop;
        this.network = network;
    }

    void subscribe(BacnetAddress from, SubscribeCov request, Consumer<Optional<BacnetError>> end) {
        Collection<Integer> properties = table.properties(request.object());
        if (!properties.contains(PropertyRef.PRESENT_VALUE)) {
            end.accept(Optional.of(properties.isEmpty() ? BacnetError.UNKNOWN_OBJECT : BacnetError.NOT_SUPPORTED));
            return;
        }
        sweep();
        Key key = new Key(from, request.process(), request.object());
        Map<Key, Subscription> ofObject = byObject.computeIfAbsent(key.object, first -> new LinkedHashMap<>());
        count -= ofObject.remove(key) == null ? 0 : 1;
        if (request.notices() == SubscribeCov.Notices.NONE) {
            end.accept(Optional.empty());
        } else if (count >= most) {
            end.accept(Optional.of(BacnetError.NO_SPACE));
        } else {
            Subscription subscription = new Subscription(
                    request.notices() == SubscribeCov.Notices.CONFIRMED,
                    request.seconds() == 0 ? FOR_EVER : loop.nowUs() + request.seconds() * SECOND_US);
            ofObject.put(key, subscription);
            count++;
            end.accept(Optional.empty());
            tell(key, subscription);
        }
    }

    void changed(ObjectId object) {
        byObject.getOrDefault(object, Map.of()).forEach((key, subscription) -> {
            subscription.droppedUs = table.properties(object).isEmpty() ? loop.nowUs() + 10 * REST_US : FOR_EVER;
            if (isLive(subscription) && !values(object, subscription).equals(subscription.told)) {
                tell(key, subscription);
            }
        });
    }

    void answered(BacnetAddress from, int id) {
        Confirmations client = confirmations.get(from);
        Loop.Timer timer = client == null ? null : client.unanswered.remove(id);
        if (client != null && timer != null) {
            timer.cancel();
            sendWaiting(from, client);
        }
    }

    private void tell(Key key, Subscription subscription) {
        if (subscription.isConfirmed) {
            Confirmations client = confirmations.computeIfAbsent(
                    key.client, first -> new Confirmations(new LinkedHashMap<>(), new HashMap<>()));
            client.waiting.put(key, ObjectServer.RETRIES);
            sendWaiting(key.client, client);
        } else {
            network.accept(
                    key.client, new Apdu.Unconfirmed(CovNotification.UNCONFIRMED_SERVICE, notice(key, subscription)));
        }
    }

    private void sendWaiting(BacnetAddress address, Confirmations client) {
        while (!client.waiting.isEmpty() && client.unanswered.size() < MOST_UNANSWERED) {
            Key key = client.waiting.keySet().iterator().next();
            int triesLeft = requireNonNull(client.waiting.remove(key));
            Subscription subscription =
                    byObject.getOrDefault(key.object, Map.of()).get(key);
            if (subscription == null || !isLive(subscription)) {
                continue;
            }
            do {
                invoke = (invoke + 1) % INVOKE_IDS;
            } while (client.unanswered.containsKey(invoke));
            int id = invoke;
            network.accept(
                    address, Apdu.Confirmed.of(id, CovNotification.CONFIRMED_SERVICE, notice(key, subscription)));
            client.unanswered.put(id, loop.after(ObjectServer.TIMEOUT_MS * 1_000L, () -> {
                if (triesLeft > 0) {
                    client.waiting.putIfAbsent(key, triesLeft - 1);
                } else {
                    subscription.rest.cancel();
                    subscription.rest = loop.after(REST_US, () -> tell(key, subscription));
                }
                answered(address, id);
            }));
        }
        if (client.unanswered.isEmpty()) {
            confirmations.remove(address);
        }
    }

    private ByteString notice(Key key, Subscription subscription) {
        SortedMap<Integer, List<Tag>> values = values(key.object, subscription);
        subscription.told = values;
        long secondsLeft =
                subscription.untilUs == FOR_EVER ? 0 : Math.max(1, (subscription.untilUs - loop.nowUs()) / SECOND_US);
        return new CovNotification(key.process, device, key.object, secondsLeft, values).encode();
    }

    /** BACnet has no notice that an object is gone, so its last value is flagged as faulty. */
    private SortedMap<Integer, List<Tag>> values(ObjectId object, Subscription subscription) {
        SortedMap<Integer, List<Tag>> values = new TreeMap<>(subscription.told);
        if (table.properties(object).isEmpty()) {
            values.put(PropertyRef.STATUS_FLAGS, FAULT);
            return values;
        }
        List.of(PropertyRef.PRESENT_VALUE, PropertyRef.STATUS_FLAGS)
                .forEach(property -> values.put(property, table.read(object, property)));
        return values;
    }

    private boolean isLive(Subscription subscription) {
        return loop.nowUs() < Math.min(subscription.untilUs, subscription.droppedUs);
    }

    private void sweep() {
        if (loop.nowUs() >= sweepUs) {
            sweepUs = loop.nowUs() + SECOND_US;
            byObject.values().forEach(some -> some.entrySet().removeIf(each -> !isLive(each.getValue())));
            byObject.values().removeIf(Map::isEmpty);
            count = byObject.values().stream().mapToInt(Map::size).sum();
        }
    }
}
