package org.rouse.exporter;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.client.AlarmWatch;
import org.rouse.client.Answer;
import org.rouse.client.DeviceChanges;
import org.rouse.client.NoAnswerException;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.client.Transaction;
import org.rouse.exporter.FrontEndWrites.Fate;
import org.rouse.platform.Loop;
import org.rouse.rules.Names;
import org.rouse.site.ListedPoint;

/** Asks the cluster once a second what has changed, and hands that to a BACnet device on its loop. It is a client of the API, and wakes no device. */
public final class BacnetExporter {
    /** Also the most subscriptions. */
    static final int MOST_OBJECTS = 500_000;

    private static final long LOOK_EVERY_MS = 1_000;
    /** A front end has given up on a write by then. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final RouseClient cluster;
    private final Choices choices;
    private final BacnetNode node;
    private final Loop loop;
    private final Executor workers;
    private final Consumer<String> log;
    private final ObjectNumbers numbers;
    private final SiteDeviceServer server;
    private final Map<String, DeviceChanges> changes = new ConcurrentHashMap<>();
    private final Map<String, Long> versions = new ConcurrentHashMap<>();
    private final AlarmWatch alarms = new AlarmWatch();
    private long siteVersion;
    private String state = "";

    /**
     * What the server is told as it starts.
     *
     * @param writers the IP addresses that may write
     * @param buildings those that it shows; with none, it shows all
     * @param numbers the file that keeps the objects' numbers
     */
    public record Choices(int device, Set<String> writers, Set<String> buildings, Path numbers) {}

    public BacnetExporter(
            RouseClient cluster, Choices choices, BacnetNode node, Loop loop, Executor workers, Consumer<String> log) {
        this.cluster = cluster.withPatience(PATIENCE);
        this.choices = choices;
        this.node = node;
        this.loop = loop;
        this.workers = workers;
        this.log = log;
        numbers = new ObjectNumbers(choices.numbers);
        RecentWrites recent = new RecentWrites(Path.of(choices.numbers + ".writes"), loop, log);
        server = new SiteDeviceServer(choices.device, choices.writers, this::submit, recent, loop, node::send);
    }

    /** It answers nothing until it knows the site, or a front end would take its objects for deleted. It ends if the cluster turns its token away. */
    public void run() throws IOException, InterruptedException {
        for (boolean listens = false; ; Thread.sleep(LOOK_EVERY_MS)) {
            try {
                look(cluster.status());
                if (!listens) {
                    listens = true;
                    loop.execute(() -> {
                        node.listen(server::receive);
                        loop.execute(() -> node.broadcast(server.self().apdu()));
                    });
                }
                announce("online.");
            } catch (NoAnswerException | RejectedException failure) {
                if (failure instanceof RejectedException rejected && rejected.status() == 401) {
                    throw failure;
                }
                announce("without the cluster, and tries again each second: " + failure.getMessage());
            }
        }
    }

    private void look(Status status) throws IOException {
        List<OpenAlarm> open = List.copyOf(alarms.read(status).values());
        if (status.siteVersion() != siteVersion) {
            loop.execute(server::siteIsOutdated);
            Map<ObjectId, ServedObject> served =
                    numbers.assign(objectsOf(ListedPoint.readAll(cluster.pointsTable(status.siteVersion()))));
            loop.execute(() -> server.show(served, status.siteVersion()));
            siteVersion = status.siteVersion();
            log.accept("Version " + siteVersion + " of the site has " + served.size() + " objects, which "
                    + choices.numbers + " lists.");
        }
        loop.execute(() -> server.take(open));
        for (Status.Building building : status.buildings()) {
            if (building.leader() != null && shows(building.name())) {
                versions.put(building.name(), building.siteVersion());
                look(building.name());
            }
        }
    }

    private void look(String building) {
        DeviceChanges.Seen seen = changes.computeIfAbsent(building, first -> new DeviceChanges(building, cluster))
                .look(versions.getOrDefault(building, 0L), device -> loop.execute(() -> server.take(device)));
        if (seen != DeviceChanges.Seen.UNKNOWN) {
            loop.execute(() -> server.heardFrom(building));
        }
    }

    private List<ServedObject> objectsOf(List<ListedPoint> points) {
        Set<ServedObject> objects = new LinkedHashSet<>();
        for (ListedPoint point : points) {
            if (shows(Names.building(point.device()))) {
                objects.add(new ServedObject.AlarmCount(Names.building(point.device())));
                objects.add(new ServedObject.DeviceHealth(point.device()));
                if (ServedPoint.canShow(point.point())) {
                    objects.add(new ServedPoint(point));
                }
            }
        }
        for (String building : choices.buildings) {
            if (!objects.contains(new ServedObject.AlarmCount(building))) {
                log.accept("The site has no points in the building " + Names.quoted(building) + "; check --building.");
            }
        }
        if (objects.size() > MOST_OBJECTS) {
            throw new IllegalArgumentException("the site has more than " + MOST_OBJECTS
                    + " objects; run several servers, each with its own --building");
        }
        return List.copyOf(objects);
    }

    private boolean shows(String building) {
        return choices.buildings.isEmpty() || choices.buildings.contains(building);
    }

    private void submit(Transaction transaction, String device, String why, long untilUs, Consumer<Fate> then) {
        long leftUs = untilUs == Long.MAX_VALUE ? untilUs : untilUs - loop.nowUs();
        long queuedNs = System.nanoTime();
        workers.execute(() -> {
            Fate fate = (System.nanoTime() - queuedNs) / 1_000 > leftUs
                    ? Fate.NOT_COMMITTED
                    : run(transaction, device, why);
            loop.execute(() -> then.accept(fate));
        });
    }

    /** It looks at the device before the write is acknowledged, so that the client reads what it wrote. */
    private Fate run(Transaction transaction, String device, String why) {
        Fate fate = Fate.UNKNOWN;
        try {
            Answer answer = cluster.because(why).submit(transaction);
            fate = answer.committed() ? Fate.COMMITTED : Fate.NOT_COMMITTED;
            log.accept(transaction.lines() + ": " + answer.outcome()
                    + (answer.committed() ? "" : ", " + answer.reason() + ": " + answer.detail()));
            look(Names.building(device));
        } catch (NoAnswerException | RejectedException failure) {
            log.accept(transaction.lines() + ": " + failure.getMessage());
            return fate == Fate.UNKNOWN && failure instanceof RejectedException rejected && rejected.status() != 401
                    ? Fate.NOT_COMMITTED
                    : fate;
        }
        return fate;
    }

    private void announce(String now) {
        if (!now.equals(state)) {
            log.accept("BACnet device " + choices.device + " is " + now);
        }
        state = now;
    }
}
