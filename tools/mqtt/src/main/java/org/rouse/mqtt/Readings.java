package org.rouse.mqtt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Device;
import org.rouse.client.DeviceChanges;
import org.rouse.client.Hold;
import org.rouse.client.RouseClient;

/** Keeps one building's devices on the broker, each as a retained message. */
final class Readings {
    static final String TOPIC = "readings";

    /** A leader is replaced in far fewer. */
    static final int MOST_BLIND_LOOKS = 5;

    private final DeviceChanges changes;
    private final Broker broker;
    private final Map<String, byte[]> published = new HashMap<>();
    private final Map<String, Reading> last = new HashMap<>();
    private boolean hasSeenAll;
    private int blindLooks;

    private record Reading(
            String health,
            Map<String, Object> values,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Holder> held,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Object> standing,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> units,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String sampled) {
        Reading lastKnown() {
            return new Reading("unknown", values, held, standing, units, sampled);
        }
    }

    private record Holder(@Nullable String owner, String priority) {}

    Readings(String building, RouseClient cluster, Broker broker) {
        changes = new DeviceChanges(building, cluster);
        this.broker = broker;
    }

    /** The broker may have lost what it retained. */
    void startAgain() {
        changes.startAgain();
        published.replaceAll((device, payload) -> new byte[0]);
    }

    /** The units are by device and point. */
    void look(long version, Map<String, Map<String, String>> units) {
        Set<String> names = new HashSet<>();
        DeviceChanges.Seen seen = changes.look(version, device -> {
            publish(device, units.getOrDefault(device.name(), Map.of()));
            names.add(device.name());
        });
        if (seen == DeviceChanges.Seen.UNKNOWN) {
            cannotLook();
            return;
        }
        blindLooks = 0;
        if (seen == DeviceChanges.Seen.ALL) {
            keepOnly(names);
            hasSeenAll = true;
        }
    }

    /** In place of a look at a building that takes no samples, or does not tell of them. */
    void cannotLook() {
        blindLooks = Math.min(blindLooks + 1, MOST_BLIND_LOOKS);
        if (blindLooks == MOST_BLIND_LOOKS) {
            changes.startAgain();
            last.forEach((device, reading) -> {
                if (!reading.equals(reading.lastKnown()) || published.getOrDefault(device, new byte[0]).length == 0) {
                    publish(device, reading.lastKnown());
                }
            });
        }
    }

    /** The cluster has not answered, though it has been asked for longer than a failover takes. */
    void lostTheCluster() {
        blindLooks = MOST_BLIND_LOOKS;
        cannotLook();
    }

    boolean has(String device) {
        return published.containsKey(device);
    }

    /** Whether the device has gone, or nothing can be learned of it. */
    boolean cannotVouchFor(String device) {
        return (hasSeenAll || blindLooks == MOST_BLIND_LOOKS) && !has(device);
    }

    void keepOnly(Set<String> devices) {
        for (String device : List.copyOf(published.keySet())) {
            if (!devices.contains(device)) {
                published.remove(device);
                last.remove(device);
                broker.delete(topic(device));
            }
        }
    }

    private void publish(Device device, Map<String, String> units) {
        Long sampledUs = device.sampledUs();
        String sampled = sampledUs == null
                ? null
                : Instant.EPOCH.plus(sampledUs, ChronoUnit.MICROS).toString();
        Map<String, Holder> held = new TreeMap<>();
        for (Hold hold : device.holds()) {
            if (hold.inForce()) {
                held.put(hold.point(), new Holder(hold.owner(), hold.priority()));
            }
        }
        publish(
                device.name(),
                new Reading(device.health(), device.values(), held, Device.byPoint(device.standing()), units, sampled));
    }

    private void publish(String device, Reading reading) {
        byte[] payload = Payloads.write(reading);
        last.put(device, reading);
        if (!Arrays.equals(published.put(device, payload), payload)) {
            broker.publish(topic(device), payload, true);
        }
    }

    static String topic(String device) {
        return TOPIC + "/" + device;
    }
}
