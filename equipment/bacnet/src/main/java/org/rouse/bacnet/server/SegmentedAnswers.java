package org.rouse.bacnet.server;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.platform.Loop;

/** Sends long answers a segment at a time, each once the one before is acknowledged. */
final class SegmentedAnswers {
    private static final int MOST_AT_ONCE = 64;

    private final Loop loop;
    private final BiConsumer<BacnetAddress, Apdu> network;
    private final Map<Key, Transfer> transfers = new HashMap<>();

    private record Key(BacnetAddress client, int invoke) {}

    private static final class Transfer {
        final Apdu.Confirmed request;
        final Queue<Apdu.Segment> left = new ArrayDeque<>();
        Loop.Timer timer = () -> {};

        Transfer(Apdu.Confirmed request) {
            this.request = request;
        }
    }

    SegmentedAnswers(Loop loop, BiConsumer<BacnetAddress, Apdu> network) {
        this.loop = loop;
        this.network = network;
    }

    /** A repeat of the request goes on with the first answer, or the client would join pieces of two. */
    void send(BacnetAddress to, Apdu.Confirmed request, ByteString body, int bytesEach) {
        Key key = new Key(to, request.invoke());
        Transfer transfer = transfers.remove(key);
        if (transfer != null) {
            transfer.timer.cancel();
        }
        if (body.size() > bytesEach * request.mostSegments() || transfers.size() == MOST_AT_ONCE) {
            network.accept(to, new Apdu.Abort(request.invoke(), Apdu.Abort.BUFFER_OVERFLOW, true));
            return;
        }
        if (transfer == null || !transfer.request.equals(request)) {
            transfer = new Transfer(request);
            for (int from = 0; from < body.size(); from += bytesEach) {
                int end = Math.min(body.size(), from + bytesEach);
                transfer.left.add(new Apdu.Segment(
                        request.invoke(),
                        request.service(),
                        from / bytesEach,
                        1,
                        end < body.size(),
                        body.substring(from, end)));
            }
        }
        transfers.put(key, transfer);
        sendNext(key, transfer, 1 + ObjectServer.RETRIES);
    }

    void acknowledged(BacnetAddress from, Apdu.SegmentAck ack) {
        Key key = new Key(from, ack.invoke());
        Transfer transfer = transfers.get(key);
        if (transfer != null && transfer.left.element().sequence() == ack.sequence()) {
            transfer.left.remove();
            transfer.timer.cancel();
            sendNext(key, transfer, 1 + ObjectServer.RETRIES);
        }
    }

    private void sendNext(Key key, Transfer transfer, int triesLeft) {
        if (transfer.left.isEmpty() || triesLeft == 0) {
            transfers.remove(key);
        } else {
            network.accept(key.client, transfer.left.element());
            transfer.timer = loop.after(ObjectServer.TIMEOUT_MS * 1_000L, () -> sendNext(key, transfer, triesLeft - 1));
        }
    }
}
