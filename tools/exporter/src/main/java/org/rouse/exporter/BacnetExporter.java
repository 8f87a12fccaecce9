package org.rouse.exporter;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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
import org.rouse.client.DeviceChanges;
import org.rouse.client.NoAnswerException;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.platform.Loop;
import org.rouse.platform.files.DurableFiles;
import org.rouse.rules.Names;
import org.rouse.site.ListedPoint;

/** Asks the cluster once a second what has changed, and hands that to a BACnet device on its loop. It is a client of the API, and wakes no device. */
public final class BacnetExporter {
    /** Also the most subscriptions. */
    static final int MOST_OBJECTS = 500_000;

    private static final long LOOK_EVERY_MS = 1_000;
    /** A front end has given up on a write by then. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** A try at a catalog that is out of reach holds up the looks. */
    private static final Duration READ_SITE_EVERY = Duration.ofSeconds(5);

    private final RouseClient cluster;
    private final Choices choices;
    private final BacnetNode node;
    private final Loop loop;
    private final Consumer<String> log;
    private final ObjectNumbers numbers;
    private final SiteDeviceServer server;
    private final Map<String, DeviceChanges> changes = new ConcurrentHashMap<>();
    private final Map<String, Long> versions = new ConcurrentHashMap<>();
    private final AlarmWatch alarms = new AlarmWatch();
    /** The last points.csv, for a start at a site whose line is down. */
    private final Path pointsCopy;

    private volatile long siteVersion;
    /** A cluster that was restored meanwhile may have given that number to another site. */
    private boolean wasWithoutTheCluster;

    /** Only on the loop. */
    private long shownVersion;

    private boolean showsObjects;
    private long readSiteNs = System.nanoTime();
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
        this.log = log;
        numbers = new ObjectNumbers(choices.numbers);
        UnsettledWrites unsettled = new UnsettledWrites(Path.of(choices.numbers + ".writes"), log);
        ClusterWrites writes = new ClusterWrites(
                this.cluster,
                loop,
                workers,
                log,
                () -> shownVersion,
                version -> this.cluster.status().siteVersion() == version,
                device -> look(Names.building(device)));
        pointsCopy = Path.of(choices.numbers + ".points");
        server = new SiteDeviceServer(choices.device, choices.writers, writes, unsettled, loop, node::send);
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
                wasWithoutTheCluster = true;
                announce("without the cluster, and tries again each second: " + failure.getMessage());
            }
        }
    }

    private void look(Status status) throws IOException {
        List<OpenAlarm> open = List.copyOf(alarms.read(status).values());
        boolean isOutdated = status.siteVersion() != siteVersion;
        if (isOutdated) {
            loop.execute(server::siteIsOutdated);
            siteVersion = 0;
        }
        if (status.siteVersion() != 0
                && (isOutdated || (wasWithoutTheCluster && status.catalogLeader() != null))
                && System.nanoTime() - readSiteNs >= 0) {
            readSite(status.siteVersion());
        }
        loop.execute(() -> server.take(open));
        for (Status.Building building : status.buildings()) {
            if (building.leader() != null && shows(building.name())) {
                versions.put(building.name(), building.siteVersion());
                look(building.name());
            }
        }
    }

    private void readSite(long version) throws IOException {
        String table;
        try {
            table = cluster.withPatience(Duration.ofSeconds(1)).pointsTable(version);
        } catch (NoAnswerException | RejectedException failure) {
            if (!showsObjects && !Files.exists(pointsCopy)) {
                throw failure;
            }
            readSiteNs = System.nanoTime() + READ_SITE_EVERY.toNanos();
            if (!showsObjects) {
                log.accept("The site cannot be read, so the points of " + pointsCopy
                        + " are shown, and take no writes: " + failure.getMessage());
                show(Files.readString(pointsCopy), version, false);
            }
            return;
        }
        show(table, version, true);
        siteVersion = version;
        wasWithoutTheCluster = false;
        try {
            DurableFiles.replace(pointsCopy, table.getBytes(StandardCharsets.UTF_8));
        } catch (IOException failure) {
            log.accept(pointsCopy + " cannot be written, so this server could not start while its site's line is down: "
                    + failure);
        }
    }

    private void show(String table, long version, boolean isInForce) throws IOException {
        Map<ObjectId, ServedObject> served = numbers.assign(objectsOf(ListedPoint.readAll(table)));
        loop.execute(() -> {
            shownVersion = isInForce ? version : -1;
            server.show(served, version);
            if (!isInForce) {
                server.siteIsOutdated();
            }
        });
        showsObjects = true;
        changes.values().forEach(DeviceChanges::startAgain);
        log.accept("Version " + version + " of the site has " + served.size() + " objects, which " + choices.numbers
                + " lists.");
    }

    /** False if the building's leader does not answer. */
    private boolean look(String building) {
        DeviceChanges.Seen seen = changes.computeIfAbsent(building, first -> new DeviceChanges(building, cluster))
                .look(versions.getOrDefault(building, 0L), device -> loop.execute(() -> server.take(device)));
        if (seen != DeviceChanges.Seen.UNKNOWN) {
            loop.execute(() -> server.heardFrom(building));
        }
        return seen != DeviceChanges.Seen.UNKNOWN;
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

    private void announce(String now) {
        if (!now.equals(state)) {
            log.accept("BACnet device " + choices.device + " is " + now);
        }
        state = now;
    }
}
