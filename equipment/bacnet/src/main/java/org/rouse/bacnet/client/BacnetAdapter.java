package org.rouse.bacnet.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.rouse.bacnet.codec.CovNotification;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BacnetObjectSpec;
import org.rouse.messages.proto.BacnetSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.platform.Loop;
import org.rouse.proxy.Adapter;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.Port;
import org.rouse.site.BacnetType;

/** All of one gateway's BACnet controllers. Several devices of the site may be on one controller. */
public final class BacnetAdapter implements Adapter {
    private final Loop loop;
    private final BacnetClient client;
    private final Map<Integer, List<BacnetPort>> portsByController = new HashMap<>();

    public BacnetAdapter(BacnetNode node, Loop loop, RandomGenerator random) {
        this.loop = loop;
        client = new BacnetClient(node, loop, random, new BacnetClient.News() {
            @Override
            public void announced(BacnetAddress from, IAm device) {
                portsByController.getOrDefault(device.device(), List.of()).forEach(port -> port.announcedAt(from));
            }

            @Override
            public void notified(BacnetAddress from, CovNotification notice) {
                portsByController
                        .getOrDefault(notice.device(), List.of())
                        .forEach(port -> port.notified(from, notice.object()));
            }
        });
    }

    @Override
    public boolean serves(DeviceSpec device) {
        return device.hasBacnet();
    }

    @Override
    public Equipment describe(DeviceSpec device) {
        BacnetSpec bacnet = device.getBacnet();
        List<Equipment.Point> points = objects(device).stream()
                .map(object -> new Equipment.Point(
                        object.rating(),
                        digest(BacnetSpec.newBuilder()
                                                .setDevice(bacnet.getDevice())
                                                .addObjects(object.spec())
                                                .build())
                                        << Byte.SIZE
                                | 3,
                        Equipment.Reading.DIRECT,
                        Equipment.Signal.NONE,
                        object,
                        new Equipment.Recovery(object.spec().getWritesInDoubt(), null)))
                .toList();
        return Equipment.of(device, points, bacnet, (int) digest(bacnet));
    }

    @Override
    public Port connect(DeviceSpec device) {
        List<BacnetPort> ports =
                portsByController.computeIfAbsent(device.getBacnet().getDevice(), first -> new ArrayList<>());
        BacnetPort port = new BacnetPort(device, objects(device), client, loop, ports::remove);
        ports.add(port);
        return port;
    }

    /** In the order of the points. */
    private static List<MappedObject> objects(DeviceSpec device) {
        Map<String, BacnetObjectSpec> byPoint = device.getBacnet().getObjectsList().stream()
                .collect(Collectors.toMap(BacnetObjectSpec::getPoint, spec -> spec));
        List<Integer> slots = List.copyOf(device.getBacnet().getSlotsList());
        return device.getPointsList().stream()
                .map(point -> {
                    BacnetObjectSpec spec = requireNonNull(byPoint.get(point.getName()), "every point has an object");
                    return new MappedObject(
                            spec,
                            BacnetType.of(spec.getType()).orElseThrow(),
                            Equipment.rating(
                                    point, spec.hasDeadband() ? spec.getDeadband() : null, spec.getCommandable()),
                            slots);
                })
                .toList();
    }

    private static long digest(BacnetSpec spec) {
        CRC32 crc = new CRC32();
        crc.update(WiredSpecs.mapping(spec).toByteArray());
        return crc.getValue();
    }
}
