package org.rouse.mqtt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.client.OpenAlarm;

/** Keeps the open alarms on the broker as one retained message, which is cut down until the broker takes it. */
final class AlarmList {
    private static final int MOST = 1_000;

    /** A connection that breaks under a smaller message broke for some other reason. */
    private static final int LARGE_BYTES = 8 << 10;

    private final Broker broker;
    private @Nullable Map<String, Shown> shown;
    private int shownMost;
    private volatile int most = MOST;

    private record Shown(String text, long count) {}

    private record Alarms(int total, List<OpenAlarm> alarms) {}

    AlarmList(Broker broker) {
        this.broker = broker;
    }

    /** The broker may have lost what it retained. */
    void startAgain() {
        shown = null;
    }

    void show(Map<String, OpenAlarm> open) {
        Map<String, Shown> now = new HashMap<>();
        open.forEach((key, alarm) -> now.put(key, new Shown(alarm.text(), alarm.count())));
        if (now.equals(shown) && shownMost == most) {
            return;
        }
        if (open.size() < most) {
            most = MOST;
        }
        shown = now;
        shownMost = most;
        List<OpenAlarm> listed = open.values().stream().limit(shownMost).toList();
        byte[] payload = Payloads.write(new Alarms(open.size(), listed));
        broker.publish("alarms", payload, true, fate -> {
            if (fate == Broker.Fate.REFUSED || (fate == Broker.Fate.LOST && payload.length > LARGE_BYTES)) {
                most = listed.size() / 2;
            }
        });
    }
}
