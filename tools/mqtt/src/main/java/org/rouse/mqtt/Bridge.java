package org.rouse.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.broker.BrokerSettings;
import org.rouse.client.AlarmWatch;
import org.rouse.client.Answer;
import org.rouse.client.NoAnswerException;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.mqtt.UnconfirmedEvents.Gap;
import org.rouse.rules.Names;
import org.rouse.site.ListedPoint;

/**
 * Readings and alarms are state: the bridge looks once a second, publishes what differs, and publishes all of it again on
 * each new connection. Outcomes are events: their stream waits while the broker is away, and goes on from where it was.
 */
public final class Bridge implements RouseClient.Watcher {
    private static final long LOOK_EVERY_MS = 1_000;
    private static final int LOOKS_BETWEEN_REPEATS = 10;
    /** Giving up on the stream would lose its place. */
    private static final Duration STREAM_PATIENCE = Duration.ofDays(3650);

    private final RouseClient cluster;
    private final Broker broker;
    private final @Nullable PublishedTransactions orders;
    private final Consumer<String> log;
    private final Map<String, Readings> readings = new HashMap<>();
    private final LeftoverReadings leftovers;
    private final UnconfirmedEvents outbox;
    private final AlarmList alarms;
    private final AlarmWatch alarmWatch = new AlarmWatch();

    /** The buildings whose outcomes an earlier stream may have been publishing, or that may have begun without one. */
    private final Set<String> startedLate = ConcurrentHashMap.newKeySet();

    private Map<String, Map<String, String>> units = Map.of();
    private long unitsVersion;
    private long readUnitsAtLook;
    private long looks;
    private String state = "";
    private String trouble = "";

    public Bridge(
            RouseClient cluster,
            BrokerSettings settings,
            String prefix,
            boolean acceptsTransactions,
            Consumer<String> log)
            throws IOException {
        this.cluster = cluster;
        this.log = log;
        broker = new Broker(settings, prefix, log);
        leftovers = new LeftoverReadings(broker, log);
        outbox = new UnconfirmedEvents(broker);
        alarms = new AlarmList(broker);
        orders = acceptsTransactions ? new PublishedTransactions(cluster, broker, log) : null;
    }

    /** Fails at once if it cannot start. After that it ends only if the cluster turns its token away. */
    public void run() throws IOException, InterruptedException {
        cluster.status();
        connect();
        CompletableFuture<Void> stream = CompletableFuture.completedFuture(null);
        for (; ; Thread.sleep(LOOK_EVERY_MS)) {
            try {
                if (orders != null && broker.isConnected() && orders.needsANewConnection()) {
                    broker.disconnect();
                }
                if (!broker.isConnected()) {
                    connect();
                }
                Status status = cluster.status();
                Map<String, OpenAlarm> open = alarmWatch.read(status);
                // It cannot start before there is a site.
                if (stream.isDone() && !status.buildings().isEmpty()) {
                    status.buildings().forEach(building -> startedLate.add(building.name()));
                    stream = CompletableFuture.runAsync(
                            () -> cluster.withPatience(STREAM_PATIENCE).watch(null, this),
                            task -> daemon(task).start());
                }
                look(status, open);
                boolean isLed = status.buildings().isEmpty()
                        || status.buildings().stream().anyMatch(building -> building.leader() != null);
                announce(isLed ? "online" : "stale", isLed ? "" : "no building has a leader");
            } catch (IOException failure) {
                announce("offline", String.valueOf(failure.getMessage()));
            } catch (NoAnswerException silence) {
                readings.values().forEach(Readings::lostTheCluster);
                announce("stale", String.valueOf(silence.getMessage()));
            } catch (RejectedException rejected) {
                if (rejected.status() == 401) {
                    throw rejected;
                }
                readings.values().forEach(Readings::cannotLook);
                announce("stale", String.valueOf(rejected.getMessage()));
            }
        }
    }

    @Override
    public boolean outcome(Answer answer) {
        return publishEvent(() -> outbox.outcome(answer.building(), answer));
    }

    @Override
    public boolean missed(String building, long count) {
        return publishEvent(() -> outbox.missed(building, new Gap(count, false)));
    }

    @Override
    public boolean following(String building) {
        return !startedLate.remove(building) || publishEvent(() -> outbox.missed(building, new Gap(0, true)));
    }

    static Thread daemon(Runnable task) {
        Thread thread = new Thread(task, "rouse-mqtt");
        thread.setDaemon(true);
        return thread;
    }

    private void connect() throws IOException, InterruptedException {
        broker.connect();
        if (orders != null) {
            broker.subscribe(PublishedTransactions.TOPIC, orders.receiver());
        }
        readings.values().forEach(Readings::startAgain);
        outbox.sendAgain();
        alarms.startAgain();
        leftovers.seek();
        state = "";
    }

    private void look(Status status, Map<String, OpenAlarm> open) {
        outbox.sendAgain();
        if (++looks % LOOKS_BETWEEN_REPEATS == 0) {
            broker.repeatRefused();
        }
        alarms.show(open);
        if (status.siteVersion() != unitsVersion && looks >= readUnitsAtLook) {
            readUnits(status.siteVersion());
        }
        Set<String> gone = new HashSet<>(readings.keySet());
        for (Status.Building building : status.buildings()) {
            gone.remove(building.name());
            Readings own = readings.computeIfAbsent(building.name(), name -> new Readings(name, cluster, broker));
            if (building.leader() == null || building.alarms().stream().anyMatch(alarm -> stills(alarm, building))) {
                own.cannotLook();
            } else {
                own.look(building.siteVersion(), units);
            }
        }
        gone.forEach(
                building -> Objects.requireNonNull(readings.remove(building)).keepOnly(Set.of()));
        deleteLeftovers(status);
    }

    private static boolean stills(Status.Alarm alarm, Status.Building building) {
        return Set.of("paused", "halted").contains(alarm.kind())
                && alarm.subject().equals(building.name())
                && !Boolean.FALSE.equals(alarm.active());
    }

    /** A coordinator that knows of no building may only have yet to learn the site. */
    private void deleteLeftovers(Status status) {
        Set<String> buildings =
                status.buildings().stream().map(Status.Building::name).collect(Collectors.toSet());
        leftovers.forget(
                device -> readingsOf(device).filter(each -> each.has(device)).isPresent());
        leftovers.delete(device -> readingsOf(device)
                .map(each -> each.cannotVouchFor(device))
                .orElse(!buildings.isEmpty() && !buildings.contains(Names.building(device))));
    }

    private Optional<Readings> readingsOf(String device) {
        return Optional.ofNullable(readings.get(Names.building(device)));
    }

    private void readUnits(long version) {
        Map<String, Map<String, String>> byDevice = new HashMap<>();
        try {
            ListedPoint.readAll(cluster.withPatience(Duration.ofSeconds(1)).pointsTable(version)).stream()
                    .filter(listed -> !listed.unit().isEmpty())
                    .forEach(listed -> byDevice.computeIfAbsent(listed.device(), first -> new TreeMap<>())
                            .put(listed.point().name(), listed.unit()));
        } catch (NoAnswerException | RejectedException failure) {
            // A site whose line is down cannot reach the catalog. Its readings go without units meanwhile.
            readUnitsAtLook = looks + LOOKS_BETWEEN_REPEATS;
            return;
        }
        if (!byDevice.equals(units)) {
            readings.values().forEach(Readings::startAgain);
        }
        units = byDevice;
        unitsVersion = version;
    }

    private void announce(String newState, String why) {
        if (!newState.equals(state) && broker.isConnected()) {
            broker.publish(Broker.STATUS, newState.getBytes(UTF_8), true);
        }
        if (!newState.equals(state) || !why.equals(trouble)) {
            log.accept("The bridge is " + newState + (why.isEmpty() ? "." : ", and tries again each second: " + why));
        }
        state = newState;
        trouble = why;
    }

    private boolean publishEvent(Runnable publish) {
        try {
            while (!broker.isConnected()) {
                Thread.sleep(LOOK_EVERY_MS / 10);
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            return false;
        }
        publish.run();
        return true;
    }
}
