package org.rouse.bacnet.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WhoIs;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.platform.Loop;
import org.rouse.site.BacnetLink;
import org.rouse.site.UdpAddress;

/** Finds the controllers that answer, and lists their objects. It writes nothing to any of them. */
public final class Discovery {
    private static final int ROUNDS = 3;
    private static final int MOST_CONTROLLERS = 10_000;

    private final Loop loop;
    private final BacnetClient client;
    private final Map<Integer, BacnetAddress> addresses = new TreeMap<>();
    private final Set<String> notes = new TreeSet<>();
    private final List<ListedController> listed = new ArrayList<>();
    private final CompletableFuture<Found> result;
    /** The searching itself counts as one. */
    private int unfinished = 1;

    /** The controllers in the order of their numbers. The {@code gaps} say what could not be listed. */
    public record Found(List<ListedController> controllers, List<String> gaps) {}

    private Discovery(BacnetNode node, Loop loop, RandomGenerator random, CompletableFuture<Found> result) {
        this.loop = loop;
        this.result = result;
        client = new BacnetClient(node, loop, random, (from, device) -> found(device.device(), from));
    }

    /** Asks these hosts, and wherever the node broadcasts, and takes answers for so long. */
    public static CompletableFuture<Found> run(
            BacnetNode node, Loop loop, RandomGenerator random, List<UdpAddress> hosts, long waitUs) {
        CompletableFuture<Found> result = new CompletableFuture<>();
        loop.execute(() -> {
            Discovery discovery = new Discovery(node, loop, random, result);
            // The registration with a BBMD goes first.
            loop.execute(() -> discovery.search(hosts, waitUs / ROUNDS, ROUNDS));
        });
        return result;
    }

    /** A host is also asked for its number outright, since its I-Am may be a broadcast that never gets here. */
    private void search(List<UdpAddress> hosts, long roundUs, int roundsLeft) {
        if (roundsLeft == 0) {
            hosts.stream()
                    .filter(host -> !addresses.containsValue(BacnetAddress.of(host)))
                    .forEach(host -> notes.add("No controller was listed at " + host + "."));
            finishOne();
            return;
        }
        client.node().broadcast(WhoIs.ANYBODY.apdu());
        hosts.stream()
                .map(BacnetAddress::of)
                .filter(host -> !addresses.containsValue(host))
                .forEach(host -> {
                    client.node().send(host, WhoIs.ANYBODY.apdu());
                    new PropertyReader(client.queueTo(host), new ObjectSurvey.Patient(roundUs))
                            .readOne(ObjectId.ANY_DEVICE.property(PropertyRef.OBJECT_IDENTIFIER), ending -> {
                                if (ending instanceof Ending.Answered<PropertyResult> answered) {
                                    answered.answer()
                                            .single()
                                            .filter(Tag::isObjectId)
                                            .ifPresent(id -> found(id.objectId().instance(), host));
                                }
                            });
                });
        loop.after(roundUs, () -> search(hosts, roundUs, roundsLeft - 1));
    }

    private void found(int device, BacnetAddress address) {
        if (device > BacnetLink.LAST_INSTANCE || result.isDone()) {
            return;
        }
        if (addresses.size() + notes.size() >= MOST_CONTROLLERS) {
            notes.add("More than " + MOST_CONTROLLERS + " controllers answered, and the rest are left out.");
            return;
        }
        BacnetAddress earlier = addresses.putIfAbsent(device, address);
        if (earlier == null) {
            unfinished++;
            new ObjectSurvey(
                            device,
                            client.queueTo(address),
                            controller -> {
                                listed.add(controller);
                                finishOne();
                            },
                            why -> {
                                notes.add("Controller " + device + " at " + address + " is left out: " + why + ".");
                                finishOne();
                            })
                    .start();
        } else if (!earlier.equals(address)) {
            notes.add("The controller at " + address + " is left out, since the one at " + earlier
                    + " also has the number " + device + ". Renumber one.");
        }
    }

    private void finishOne() {
        if (--unfinished == 0) {
            listed.sort(Comparator.comparingInt(ListedController::device));
            result.complete(new Found(List.copyOf(listed), List.copyOf(notes)));
        }
    }
}
