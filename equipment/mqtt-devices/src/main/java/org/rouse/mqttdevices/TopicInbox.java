package org.rouse.mqttdevices;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.platform.Loop;

/** The messages of one topic on their way to the loop. A flood loses its oldest, and so takes a bounded share of the loop and the heap. */
final class TopicInbox implements BrokerLink.Receiver {
    /** Mosquitto queues 1,000 messages for a line that is down, and delivers them at once. */
    static final int MOST_WAITING = 1_024;

    static final int MOST_WAITING_BYTES = 512 * 1_024;
    static final long TURN_US = 100_000;

    private final Loop loop;
    private final Consumer<Message> reader;
    private final ArrayDeque<Message> waiting = new ArrayDeque<>();
    private long lastConnection = -1;
    private long waitingBytes;
    private boolean hasTurn;

    /** If it {@code followsGap}, the message before it may have been missed. */
    record Message(ByteString payload, boolean retained, boolean followsGap) {}

    TopicInbox(Loop loop, Consumer<Message> reader) {
        this.loop = loop;
        this.reader = reader;
    }

    @Override
    public synchronized void received(byte[] payload, boolean retained, long connection) {
        waiting.add(new Message(ByteString.copyFrom(payload), retained, connection != lastConnection));
        lastConnection = connection;
        waitingBytes += payload.length;
        while (waiting.size() > MOST_WAITING || (waitingBytes > MOST_WAITING_BYTES && waiting.size() > 1)) {
            waitingBytes -= waiting.remove().payload.size();
            Message next = waiting.remove();
            waiting.addFirst(new Message(next.payload, next.retained, true));
        }
        if (!hasTurn) {
            hasTurn = true;
            loop.execute(this::turn);
        }
    }

    private void turn() {
        List<Message> messages = take();
        if (!messages.isEmpty()) {
            loop.after(TURN_US, this::turn);
            messages.forEach(reader);
        }
    }

    private synchronized List<Message> take() {
        List<Message> messages = List.copyOf(waiting);
        waiting.clear();
        waitingBytes = 0;
        hasTurn = !messages.isEmpty();
        return messages;
    }
}
