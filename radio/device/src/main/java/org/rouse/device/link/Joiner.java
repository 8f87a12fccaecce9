package org.rouse.device.link;

import static org.rouse.device.Uptime.NEVER;

import java.util.ArrayList;
import java.util.List;
import org.rouse.device.Board;
import org.rouse.device.Point;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Room;
import org.rouse.device.memory.Stored;
import org.rouse.tuples.Value;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Frame;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;

/**
 * A blank device's request to join.
 *
 * <pre>
 * asking --a challenge for its nonce--> asleep until its turn --> asking with the token
 * asking with the token --a welcome for its nonce--> joined
 * </pre>
 *
 * The nonce is drawn afresh each time the device finds itself blank, so no earlier welcome can be played to it.
 */
final class Joiner {
    private final Board board;
    private final Outbox outbox;
    private final DeviceLink link;
    private final long nonce;

    private int address = -1;
    private int token;
    private long count;
    private int tries;
    private long queuedUs;
    private long askAtUs;
    private long listenUntilUs;

    Joiner(Board board, Outbox outbox, DeviceLink link) {
        this.board = board;
        this.outbox = outbox;
        this.link = link;
        nonce = board.random();
        askAtUs = board.uptimeUs() + Math.floorMod(board.random(), Timing.FIRST_JOIN_JITTER_US);
    }

    /** The address that the challenge gave, or -1. */
    int address() {
        return address;
    }

    void challenged(Downlink.Challenge challenge) {
        if (challenge.nonce() == nonce && (challenge.token() != token || challenge.waitMs() > 0)) {
            address = challenge.device();
            token = challenge.token();
            tries = 0;
            queuedUs = 0;
            listenUntilUs = 0;
            askAtUs = board.uptimeUs() + Math.min(challenge.waitMs() * Uptime.MS, Timing.LONGEST_JOIN_WAIT_US);
        }
    }

    /** A gateway takes the device for joined, so there is one to hear it, and a part may be waiting. */
    void sought(int soughtAddress) {
        if (askAtUs != NEVER && (address < 0 || soughtAddress == address)) {
            tries = Math.min(tries, Timing.JOIN_TRIES_WHEN_SOUGHT);
            queuedUs = 0;
            askAtUs = Math.min(askAtUs, listenUntilUs);
        }
    }

    boolean accepts(Downlink.Welcome welcome) {
        List<Point> points = board.provisioning().points();
        int[][] counts = new int[points.size()][Op.HIGHEST_LEVEL + 1];
        for (Downlink.Held tuple : welcome.tuples()) {
            if (tuple.point() >= points.size()) {
                return false;
            }
            int most =
                    switch (points.get(tuple.point()).role()) {
                        case SENSOR, EVENT -> 0;
                        case ACTUATOR -> tuple.level() > 0 ? Integer.MAX_VALUE : 1;
                        case SLOT -> tuple.level() > 0 ? 0 : Room.TUPLES_A_POINT;
                    };
            if (++counts[tuple.point()][tuple.level()] > most) {
                return false;
            }
        }
        int bytes = welcome.tuples().stream()
                .mapToInt(tuple -> Stored.bytesFor(tuple.value()))
                .sum();
        return welcome.nonce() == nonce && bytes <= Room.POOL_FOR_READINGS_BYTES;
    }

    void tick(int windowInMs) {
        long askedUs = board.uptimeUs();
        if (askAtUs > askedUs || outbox.isSending()) {
            return;
        }
        askAtUs = NEVER;
        Value nameplate = token == 0 ? null : board.provisioning().nameplate().toValue();
        List<Frame> copies = new ArrayList<>();
        while (copies.size() < Timing.joinCopies(tries)) {
            copies.add(link.sealJoin(count++, new Uplink.Join(nonce, token, windowInMs, nameplate)));
        }
        outbox.send(copies, () -> sent((board.uptimeUs() - askedUs) / copies.size()));
    }

    boolean listens() {
        return board.uptimeUs() < listenUntilUs;
    }

    long nextUs() {
        return outbox.isSending() ? NEVER : Math.min(askAtUs, listens() ? listenUntilUs : NEVER);
    }

    private void sent(long tookUs) {
        if (askAtUs != NEVER) {
            // A challenge came while the request waited for the channel.
            return;
        }
        listenUntilUs = board.uptimeUs() + Timing.joinListenUs(tookUs);
        queuedUs += Timing.queuedUs(tookUs);
        long pauseUs = Timing.joinPauseUs(++tries, queuedUs);
        askAtUs = listenUntilUs + pauseUs / 2 + Math.floorMod(board.random(), pauseUs);
    }
}
