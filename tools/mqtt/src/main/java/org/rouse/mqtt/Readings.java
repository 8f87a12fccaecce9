package org.rouse.mqtt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Device;
import org.rouse.client.Hold;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;

/** Keeps one building's devices on the broker, each as a retained message, by asking what has changed since the last look. */
final class Readings {
    private static final int PAGE = 1_000;
    /** A request that takes longer than this may have been answered for a later span than was meant. */
    private static final Duration OVERLAP = Duration.ofSeconds(2);

    private static final Duration LONGEST_SPAN = Duration.ofHours(1);

    private final String building;
    private final RouseClient cluster;
    private final Broker broker;
    private final Map<String, byte[]> published = new HashMap<>();
    /** The version of the site at the last look at every device, or zero if such a look is due. */
    private long siteVersion;

    private long lookedNs;

    private record Reading(
            String health,
            Map<String, Object> values,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Holder> held,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Object> standing) {}

    private record Holder(@Nullable String owner, String priority) {}

    Readings(String building, RouseClient cluster, Broker broker) {
        this.building = building;
        this.cluster = cluster;
        this.broker = broker;
    }

    /** The broker may have lost what it retained. */
    void startAgain() {
        siteVersion = 0;
        published.replaceAll((device, payload) -> new byte[0]);
    }

    void look(long version) {
        long startedNs = System.nanoTime();
        boolean atAll = version != siteVersion || startedNs - lookedNs > LONGEST_SPAN.toNanos();
        boolean prompt = true;
        Set<String> seen = new HashSet<>();
        for (String after = ""; ; ) {
            long askedNs = System.nanoTime();
            Rows<Device> page =
                    cluster.devices(building, after, PAGE, atAll ? null : OVERLAP.plusNanos(askedNs - lookedNs));
            prompt &= atAll || System.nanoTime() - askedNs < OVERLAP.toNanos();
            if (!page.missing().isEmpty()) {
                return;
            }
            for (Device device : page.rows()) {
                publish(device);
                seen.add(device.name());
                after = device.name();
            }
            if (!page.more()) {
                break;
            }
        }
        if (atAll) {
            keepOnly(seen);
        }
        siteVersion = version;
        lookedNs = prompt ? startedNs : lookedNs;
    }

    void keepOnly(Set<String> devices) {
        for (String device : List.copyOf(published.keySet())) {
            if (!devices.contains(device)) {
                published.remove(device);
                broker.delete(topic(device));
            }
        }
    }

    private void publish(Device device) {
        Map<String, Object> values = byPoint(device.tuples());
        Map<String, Holder> held = new TreeMap<>();
        for (Hold hold : device.holds()) {
            if (hold.inForce()) {
                values.put(hold.point(), hold.value());
                held.put(hold.point(), new Holder(hold.owner(), hold.priority()));
            }
        }
        byte[] payload = Payloads.write(new Reading(device.health(), values, held, byPoint(device.standing())));
        if (!Arrays.equals(published.put(device.name(), payload), payload)) {
            broker.publish(topic(device.name()), payload, true);
        }
    }

    private static Map<String, Object> byPoint(List<List<Object>> tuples) {
        Map<String, Object> values = new TreeMap<>();
        tuples.forEach(tuple -> values.put(tuple.get(0).toString(), tuple.get(1)));
        return values;
    }

    private static String topic(String device) {
        return "readings/" + device;
    }
}
