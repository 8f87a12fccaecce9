package org.rouse.device.link;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.Room;
import org.rouse.wire.Bytes;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Frame;
import org.rouse.wire.Uplink;

/** Gathers what one turn has to say into as few frames as will hold it, and sends them once flash backs them. */
final class Outbox {
    /** One flash write covers the nonces of this many frames. */
    private static final int COUNTS_RESERVED = 1024;
    /** Past this many waiting frames, new ones are lost as if on the air. */
    private static final int MOST_WAITING = 24;

    /** An acknowledgement costs two bytes on a frame that goes anyway, and a wake call if it is lost. */
    private static final int ACK_RIDES = 4;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final DeviceLink link;

    private final List<Uplink> items = new ArrayList<>();
    private final TreeMap<Long, Integer> acks = new TreeMap<>();
    private final ArrayDeque<Runnable> waiting = new ArrayDeque<>(2);
    private List<Runnable> whenSent = new ArrayList<>();
    private int copies;
    private long acksDueUs = Uptime.NEVER;
    private long count;

    Outbox(Board board, Memory memory, Journal journal, DeviceLink link) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        this.link = link;
        count = memory.link().reservedCount();
    }

    void say(Uplink item, int times) {
        if (!items.contains(item)) {
            items.add(item);
        }
        speak(times);
    }

    /** Sends a frame this turn, if only for the samples and acknowledgements that ride on it. */
    void speak(int times) {
        copies = Math.max(copies, times);
    }

    void acknowledge(long number, boolean lazy) {
        acks.put(number, ACK_RIDES);
        if (!lazy || acks.size() >= Room.LOCKS) {
            speak(1);
        } else if (acksDueUs == Uptime.NEVER) {
            acksDueUs =
                    board.uptimeUs() + Timing.LAZY_ACK_US + Math.floorMod(board.random(), Timing.LAZY_ACK_JITTER_US);
        }
    }

    /** The log has the acknowledgements below a floor. */
    void forgetAcksBelow(long floor) {
        acks.headMap(floor).clear();
        if (acks.isEmpty()) {
            acksDueUs = Uptime.NEVER;
        }
    }

    /** Runs the action when this turn's last frame has left. Timers start then, since the channel may be busy. */
    void whenSent(Runnable action) {
        whenSent.add(action);
    }

    long nextUs() {
        return acksDueUs;
    }

    boolean isSpeaking() {
        return copies > 0 || acksDueUs <= board.uptimeUs();
    }

    boolean isSending() {
        return !waiting.isEmpty();
    }

    boolean isOutOfCounts() {
        return count > DeviceLink.MAX_COUNT - 2 * COUNTS_RESERVED;
    }

    /** For a new incarnation. */
    void reset() {
        count = 0;
        acks.clear();
        clear();
    }

    void flush(List<Uplink.Sample> samples) {
        List<Uplink> all = new ArrayList<>(samples);
        all.addAll(items);
        acks.keySet().forEach(number -> all.add(new Uplink.Applied(number)));
        acks.replaceAll((number, rides) -> rides - 1);
        acks.values().removeIf(rides -> rides == 0);
        List<Bytes> payloads = DeviceLink.pack(all, board.payloadLimitBytes());
        List<Frame> frames = new ArrayList<>();
        for (int copy = 0; copy < Math.max(1, copies); copy++) {
            for (Bytes payload : payloads) {
                if (waiting.size() + frames.size() < MOST_WAITING) {
                    frames.add(link.seal(memory.incarnation(), count++, payload));
                }
            }
        }
        if (count > memory.link().reservedCount()) {
            journal.write(new Change.Reserved(count + COUNTS_RESERVED));
        }
        List<Runnable> actions = whenSent;
        clear();
        send(frames, () -> actions.forEach(Runnable::run));
    }

    void send(List<Frame> frames, Runnable afterLast) {
        if (frames.isEmpty()) {
            afterLast.run();
            return;
        }
        for (int index = 1; index < frames.size(); index++) {
            waiting.add(() -> {});
        }
        waiting.add(afterLast);
        journal.afterWrites(() -> frames.forEach(board::send));
    }

    /** The board is done with the oldest frame. */
    void sent() {
        waiting.remove().run();
    }

    private void clear() {
        items.clear();
        whenSent = new ArrayList<>();
        copies = 0;
        acksDueUs = Uptime.NEVER;
    }
}
