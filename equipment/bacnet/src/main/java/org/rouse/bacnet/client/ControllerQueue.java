package org.rouse.bacnet.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.platform.Loop;
import org.rouse.proxy.Port.Urgency;

/**
 * The requests to one controller. One is under way at a time, which is all that a small controller takes, and the most urgent goes next.
 * A reading is sent again half way through its time. A write never is, since its copy could land after a later one.
 * A request that finds the controller busy is made again, for half a second.
 */
final class ControllerQueue {
    private static final int INVOKE_IDS = 256;
    /** An id whose answer may still come is not used for so long, or that answer would pass for a fresh one. */
    private static final long QUARANTINE_US = 60_000_000;

    private static final long BUSY_PAUSE_US = 50_000;
    private static final int BUSY_PAUSES = 10;

    private final BacnetNode node;
    private final Loop loop;
    private final BacnetAddress address;
    private final List<Asked> waiting = new ArrayList<>();
    private final Map<Integer, Long> quarantinedUntilUs = new HashMap<>();
    private int invoke;
    private boolean lastWasLost;
    private @Nullable UnderWay underWay;

    /** Whoever has a request in the queue. */
    interface Asker {
        Urgency urgency();

        long timeoutUs();

        /** Its requests are then neither sent nor answered. */
        boolean isClosed();
    }

    private record Asked(Asker asker, int service, ByteString body, long untilUs, Consumer<Ending<ByteString>> then) {
        void end(Ending<ByteString> ending) {
            if (!asker.isClosed()) {
                then.accept(ending);
            }
        }
    }

    ControllerQueue(BacnetNode node, Loop loop, BacnetAddress address, RandomGenerator random) {
        this.node = node;
        this.loop = loop;
        this.address = address;
        invoke = random.nextInt(INVOKE_IDS);
    }

    BacnetAddress address() {
        return address;
    }

    void ask(Asker asker, int service, ByteString body, long untilUs, Consumer<Ending<ByteString>> then) {
        ask(asker, service, body, untilUs, answer -> false, then);
    }

    /** For a service whose answer may itself say that a part of the controller is busy. */
    void ask(
            Asker asker,
            int service,
            ByteString body,
            long untilUs,
            Predicate<Ending<ByteString>> saysBusy,
            Consumer<Ending<ByteString>> then) {
        askWhileBusy(new Asked(asker, service, body, untilUs, then), saysBusy, BUSY_PAUSES);
    }

    void receive(Apdu.Response response) {
        if (underWay != null && response.invoke() == invoke) {
            underWay.receive(response);
        }
    }

    private void askWhileBusy(Asked asked, Predicate<Ending<ByteString>> saysBusy, int pausesLeft) {
        waiting.add(new Asked(asked.asker, asked.service, asked.body, asked.untilUs, ending -> {
            boolean isBusy = ending instanceof Ending.Declined<?> declined ? declined.isBusy() : saysBusy.test(ending);
            if (isBusy && pausesLeft > 0) {
                loop.after(BUSY_PAUSE_US, () -> askWhileBusy(asked, saysBusy, pausesLeft - 1));
            } else {
                asked.end(ending);
            }
        }));
        loop.execute(this::sendNext);
    }

    private void sendNext() {
        while (underWay == null && !waiting.isEmpty()) {
            Asked next = Collections.min(waiting, Comparator.comparing(asked -> asked.asker.urgency()));
            waiting.remove(next);
            if (loop.nowUs() >= next.untilUs || next.asker.isClosed()) {
                next.end(new Ending.Unsent<>());
            } else {
                takeNextId();
                underWay = new UnderWay(next);
                underWay.send(Apdu.Confirmed.of(invoke, next.service, next.body));
            }
        }
    }

    private void takeNextId() {
        quarantinedUntilUs.values().removeIf(untilUs -> untilUs <= loop.nowUs());
        do {
            invoke = (invoke + 1) % INVOKE_IDS;
        } while (quarantinedUntilUs.containsKey(invoke) && quarantinedUntilUs.size() < INVOKE_IDS);
    }

    private final class UnderWay {
        private final Asked asked;
        private final List<ByteString> segments = new ArrayList<>();
        private Loop.Timer timer = () -> {};

        UnderWay(Asked asked) {
            this.asked = asked;
        }

        void send(Apdu apdu) {
            long halfUs = asked.asker.timeoutUs() / 2;
            node.send(address, apdu);
            timer.cancel();
            timer = loop.after(halfUs, () -> {
                quarantinedUntilUs.put(invoke, loop.nowUs() + QUARANTINE_US);
                if (asked.service != WriteProperty.SERVICE) {
                    node.send(address, apdu);
                }
                timer = loop.after(halfUs, this::timedOut);
            });
        }

        void receive(Apdu.Response response) {
            if (response instanceof Apdu.SimpleAck ack && ack.service() == asked.service) {
                end(new Ending.Answered<>(ByteString.EMPTY));
            } else if (response instanceof Apdu.ComplexAck ack
                    && ack.service() == asked.service
                    && asked.service != WriteProperty.SERVICE) {
                end(new Ending.Answered<>(ack.body()));
            } else if (response instanceof Apdu.Segment segment && segment.service() == asked.service) {
                receiveSegment(segment);
            } else if ((response instanceof Apdu.Failed failed && failed.service() == asked.service)
                    || response instanceof Apdu.Reject
                    || (response instanceof Apdu.Abort abort && abort.isFromServer())) {
                end(new Ending.Declined<>(response));
            }
        }

        /** The window is one segment, so each is acknowledged. */
        private void receiveSegment(Apdu.Segment segment) {
            if (segment.sequence() != segments.size()) {
                if (!segments.isEmpty()) {
                    node.send(address, new Apdu.SegmentAck(invoke, segments.size() - 1, 1, true));
                }
                return;
            }
            if (segments.size() == Apdu.MOST_SEGMENTS) {
                Apdu.Abort abort = new Apdu.Abort(invoke, Apdu.Abort.BUFFER_OVERFLOW, false);
                node.send(address, abort);
                end(new Ending.Declined<>(abort));
                return;
            }
            segments.add(segment.body());
            send(new Apdu.SegmentAck(invoke, segment.sequence(), 1, false));
            if (!segment.hasMore()) {
                end(new Ending.Answered<>(ByteString.copyFrom(segments)));
            }
        }

        /** From the second time-out in a row, those who wait share it, or a dead controller would take one for each of its devices. */
        private void timedOut() {
            Ending<ByteString> lost =
                    new Ending.Lost<>("no answer from " + address + " in " + asked.asker.timeoutUs() / 1_000 + " ms");
            List<Asked> behind = lastWasLost ? List.copyOf(waiting) : List.of();
            waiting.removeAll(behind);
            end(lost);
            behind.forEach(other -> other.end(other.service == WriteProperty.SERVICE ? new Ending.Unsent<>() : lost));
        }

        private void end(Ending<ByteString> ending) {
            timer.cancel();
            underWay = null;
            lastWasLost = ending instanceof Ending.Lost && asked.service != SubscribeCov.SERVICE;
            asked.end(ending);
            loop.execute(ControllerQueue.this::sendNext);
        }
    }
}
