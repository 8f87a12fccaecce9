package org.rouse.bacnet.client;

import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.CovNotification;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.platform.Loop;

/** One machine's talk with all of its controllers. Each has a queue of its own, so one that hangs holds up no other. */
final class BacnetClient {
    private final BacnetNode node;
    private final Loop loop;
    private final RandomGenerator random;
    private final News news;
    private final Map<BacnetAddress, ControllerQueue> queues = new HashMap<>();

    /** What controllers say unasked. */
    interface News {
        void announced(BacnetAddress from, IAm device);

        default void notified(BacnetAddress from, CovNotification notice) {}
    }

    BacnetClient(BacnetNode node, Loop loop, RandomGenerator random, News news) {
        this.node = node;
        this.loop = loop;
        this.random = random;
        this.news = news;
        node.listen(this::receive);
    }

    BacnetNode node() {
        return node;
    }

    ControllerQueue queueTo(BacnetAddress address) {
        return queues.computeIfAbsent(address, first -> new ControllerQueue(node, loop, address, random));
    }

    private void receive(BacnetAddress from, Apdu apdu) {
        if (apdu instanceof Apdu.Response response) {
            ControllerQueue queue = queues.get(from);
            if (queue != null) {
                queue.receive(response);
            }
        } else if (apdu instanceof Apdu.Unconfirmed told && told.service() == IAm.SERVICE) {
            news.announced(from, IAm.decode(told.body()));
        } else if (apdu instanceof Apdu.Unconfirmed told && told.service() == CovNotification.UNCONFIRMED_SERVICE) {
            news.notified(from, CovNotification.decode(told.body()));
        } else if (apdu instanceof Apdu.Confirmed request) {
            if (request.service() == CovNotification.CONFIRMED_SERVICE && !request.isSegment()) {
                node.send(from, new Apdu.SimpleAck(request.invoke(), request.service()));
                news.notified(from, CovNotification.decode(request.body()));
            } else {
                node.send(from, new Apdu.Reject(request.invoke(), Apdu.Reject.UNRECOGNIZED_SERVICE));
            }
        }
    }
}
