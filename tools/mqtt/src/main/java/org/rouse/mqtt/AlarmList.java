package org.rouse.mqtt;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rouse.client.OpenAlarm;

/** Keeps the open alarms on the broker as one retained message, which is cut down until the broker takes it. */
final class AlarmList {
    private static final int MOST = 1_000;

    /** A connection that breaks under a smaller message broke for some other reason. */
    private static final int LARGE_BYTES = 8 << 10;

    /** Only a guess says that broken connections were a limit, so the whole list is tried again after this long. */
    private static final Duration GUESS_LASTS = Duration.ofMinutes(10);

    private final Broker broker;
    private final AtomicInteger breaks = new AtomicInteger();
    private final AtomicLong brokenConnection = new AtomicLong();
    private volatile long cutNs;
    private volatile @Nullable Map<String, OpenAlarm> shown;
    private int shownMost;
    private volatile int most = MOST;

    /** Whether the broker has refused a list since it last took one. */
    private volatile boolean refused;

    /** Whether the whole list is being tried once more, since a broker also refuses for a while whatever the size. */
    private volatile boolean rechecks;

    private record Alarms(int total, List<OpenAlarm> alarms) {}

    AlarmList(Broker broker) {
        this.broker = broker;
    }

    /** The broker may have lost what it retained. */
    void startAgain() {
        shown = null;
    }

    void show(Map<String, OpenAlarm> open) {
        Map<String, OpenAlarm> now = new HashMap<>();
        // A condition that is not logged has its time worked out afresh for each status.
        open.forEach((key, alarm) -> now.put(
                key, alarm.id() != null ? alarm : new OpenAlarm(null, "", "", alarm.subject(), alarm.text(), null, 1)));
        if (most < MOST && System.nanoTime() - cutNs > GUESS_LASTS.toNanos()) {
            most = MOST;
        }
        if (now.equals(shown) && shownMost == most) {
            return;
        }
        if (open.size() < most) {
            most = MOST;
        }
        shown = now;
        shownMost = most;
        List<OpenAlarm> listed = open.values().stream()
                .sorted(OpenAlarm.MOST_URGENT_FIRST)
                .limit(shownMost)
                .toList();
        byte[] payload = Payloads.write(new Alarms(open.size(), listed));
        int total = open.size();
        long connection = broker.connection();
        broker.publish("alarms", payload, true, fate -> {
            // Messages that one connection loses together count once.
            boolean broke = fate == Broker.Fate.LOST
                    && payload.length > LARGE_BYTES
                    && brokenConnection.getAndSet(connection) != connection;
            if (fate == Broker.Fate.TAKEN) {
                taken(listed.size() < total);
            } else if (fate == Broker.Fate.REFUSED && listed.isEmpty()) {
                rechecks = false;
                shown = null;
                most = MOST;
            } else if (fate == Broker.Fate.REFUSED || (broke && breaks.incrementAndGet() >= Broker.MOST_BREAKS)) {
                refused = fate == Broker.Fate.REFUSED;
                cutNs = System.nanoTime();
                most = listed.size() / 2;
            }
        });
    }

    private void taken(boolean wasCut) {
        breaks.set(0);
        rechecks = wasCut && refused && !rechecks;
        refused = false;
        if (rechecks) {
            most = MOST;
        }
    }
}
