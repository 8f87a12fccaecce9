package org.rouse.exporter;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.server.ObjectServer;
import org.rouse.client.Device;
import org.rouse.client.OpenAlarm;
import org.rouse.platform.Loop;
import org.rouse.rules.Names;

/** The BACnet device that stands for a site. It is told what the cluster says, and tells its subscribers what that changes. Only its loop uses it. */
final class SiteDeviceServer {
    /** ASHRAE keeps this vendor number for examples, and Rouse has none of its own. */
    private static final int VENDOR = 999;

    private static final long LOOK_EVERY_US = 1_000_000;

    private final Loop loop;
    private final IAm self;
    private final SiteView view;
    private final FrontEndWrites writes;
    private final SiteObjects objects;
    private final ObjectServer server;
    private Map<String, List<ObjectId>> idsBySubject = Map.of();
    private Map<String, List<String>> subjectsByBuilding = Map.of();
    private Collection<OpenAlarm> alarms = List.of();
    private final Set<String> staleBuildings = new HashSet<>();

    SiteDeviceServer(
            int number,
            Set<String> writers,
            FrontEndWrites.Submitter submitter,
            UnsettledWrites unsettled,
            Loop loop,
            BiConsumer<BacnetAddress, Apdu> network) {
        this.loop = loop;
        self = new IAm(number, Apdu.LARGEST_BYTES, IAm.SENDS_SEGMENTS, VENDOR);
        view = new SiteView(loop);
        writes = new FrontEndWrites(loop, writers, view, submitter, unsettled);
        objects = new SiteObjects(self, view, writes);
        server = new ObjectServer(self, objects, BacnetExporter.MOST_OBJECTS, loop, network);
        loop.execute(this::watchForStaleness);
    }

    IAm self() {
        return self;
    }

    void receive(BacnetAddress from, Apdu apdu) {
        if (apdu instanceof Apdu.Confirmed request && request.service() != WriteProperty.SERVICE) {
            writes.reused(from, request.invoke());
        }
        server.receive(from, apdu);
    }

    void siteIsOutdated() {
        writes.setKnowsTheSite(false);
    }

    void show(Map<ObjectId, ServedObject> served, long siteVersion) {
        List<ObjectId> gone = idsBySubject.values().stream()
                .flatMap(List::stream)
                .filter(id -> !served.containsKey(id))
                .toList();
        objects.show(served, siteVersion);
        gone.forEach(server::changed);
        idsBySubject = served.entrySet().stream()
                .collect(Collectors.groupingBy(
                        each -> each.getValue().subject(), Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
        subjectsByBuilding = idsBySubject.keySet().stream().collect(Collectors.groupingBy(Names::building));
        view.keepOnly(idsBySubject.keySet());
        writes.setKnowsTheSite(true);
        subjectsByBuilding.keySet().forEach(this::noteStaleness);
    }

    void take(Device device) {
        view.take(device);
        changed(device.name());
    }

    void take(Collection<OpenAlarm> open) {
        view.take(open);
        Stream.concat(
                        Stream.concat(alarms.stream(), open.stream()).map(SiteView::subjectOf),
                        subjectsByBuilding.keySet().stream())
                .distinct()
                .forEach(this::changed);
        alarms = open;
    }

    void heardFrom(String building) {
        view.heardFrom(building);
        noteStaleness(building);
    }

    private void watchForStaleness() {
        subjectsByBuilding.keySet().forEach(this::noteStaleness);
        loop.after(LOOK_EVERY_US, this::watchForStaleness);
    }

    private void noteStaleness(String building) {
        boolean isStale = view.isStale(building) || view.standsStill(building);
        if (isStale ? staleBuildings.add(building) : staleBuildings.remove(building)) {
            subjectsByBuilding.getOrDefault(building, List.of()).forEach(this::changed);
        }
    }

    private void changed(String subject) {
        idsBySubject.getOrDefault(subject, List.of()).forEach(server::changed);
    }
}
