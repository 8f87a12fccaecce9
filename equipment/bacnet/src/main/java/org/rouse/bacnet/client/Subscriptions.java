package org.rouse.bacnet.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.platform.Loop;
import org.rouse.proxy.Port;

/** Keeps up one device's subscriptions to changes of value, a request at a time. An object without one is polled. */
final class Subscriptions implements ControllerQueue.Asker {
    private static final int LIFETIME_S = 300;
    private static final long LIFETIME_US = LIFETIME_S * 1_000_000L;
    /** A controller may ignore the service, and each try then holds up its other requests for a time-out. */
    private static final long FIRST_PAUSE_US = 10_000_000;

    private static final long LONGEST_PAUSE_US = 3_600_000_000L;

    private final Loop loop;
    private final ControllerQueue.Asker owner;
    private final long process;
    /** In the order of their turns. */
    private final Deque<Turn> turns = new ArrayDeque<>();

    private final Map<ObjectId, Long> untilUs = new HashMap<>();
    private long pausedUntilUs = Long.MIN_VALUE;
    private long pauseUs = FIRST_PAUSE_US;
    private int lapses;
    private boolean isAsking;

    /** It is due at once if the subscriptions have lapsed since. */
    private record Turn(ObjectId object, long dueUs, int lapses) {}

    Subscriptions(Loop loop, ControllerQueue.Asker owner, long process, Collection<ObjectId> objects) {
        this.loop = loop;
        this.owner = owner;
        this.process = process;
        objects.forEach(object -> turns.add(new Turn(object, Long.MIN_VALUE, 0)));
    }

    boolean covers(ObjectId object) {
        return loop.nowUs() < untilUs.getOrDefault(object, Long.MIN_VALUE);
    }

    /** The controller may have restarted, and forgotten them. */
    void lapse() {
        untilUs.clear();
        lapses++;
    }

    void renew(ControllerQueue queue) {
        Turn turn = turns.peek();
        long askedUs = loop.nowUs();
        if (turn == null || isAsking || askedUs < pausedUntilUs || (askedUs < turn.dueUs && turn.lapses == lapses)) {
            return;
        }
        isAsking = true;
        int lapsesBefore = lapses;
        SubscribeCov request = new SubscribeCov(process, turn.object, SubscribeCov.Notices.CONFIRMED, LIFETIME_S);
        queue.ask(this, SubscribeCov.SERVICE, request.encode(), Long.MAX_VALUE, ending -> {
            isAsking = false;
            if (ending instanceof Ending.Lost) {
                pausedUntilUs = loop.nowUs() + pauseUs;
                pauseUs = Math.min(4 * pauseUs, LONGEST_PAUSE_US);
                return;
            }
            pauseUs = FIRST_PAUSE_US;
            turns.add(new Turn(turns.remove().object, askedUs + LIFETIME_US / 2, lapsesBefore));
            untilUs.remove(turn.object);
            if (ending instanceof Ending.Answered && lapses == lapsesBefore) {
                untilUs.put(turn.object, askedUs + LIFETIME_US);
            } else if (ending instanceof Ending.Declined<ByteString> declined
                    && declined.response() instanceof Apdu.Reject) {
                pausedUntilUs = loop.nowUs() + LONGEST_PAUSE_US;
            }
            renew(queue);
        });
    }

    @Override
    public Port.Urgency urgency() {
        return Port.Urgency.POLL;
    }

    @Override
    public long timeoutUs() {
        return owner.timeoutUs();
    }

    @Override
    public boolean isClosed() {
        return owner.isClosed();
    }
}
