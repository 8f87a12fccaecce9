package org.rouse.device.link;

import static org.rouse.device.Uptime.NEVER;

import java.util.ArrayList;
import java.util.List;
import org.rouse.device.Board;
import org.rouse.device.DevicePoint;
import org.rouse.device.Uptime;
import org.rouse.device.memory.RamBudget;
import org.rouse.device.memory.StoredTuple;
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
    private static final long FIRST_JITTER_US = 2 * Uptime.SECOND;
    private static final int TRIES_WHEN_SOUGHT = 5;
    private static final long LONGEST_PAUSE_US = 15 * Uptime.SECOND;

    private final Board board;
    private final Transmitter transmitter;
    private final DeviceLink link;
    private final long nonce;

    private int address = -1;
    private int token;
    private long count;
    private int tries;
    private long queuedUs;
    private long askAtUs;
    private long listenUntilUs;

    Joiner(Board board, Transmitter transmitter, DeviceLink link) {
        this.board = board;
        this.transmitter = transmitter;
        this.link = link;
        nonce = board.random();
        askAtUs = board.uptimeUs() + Math.floorMod(board.random(), FIRST_JITTER_US);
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
            askAtUs = board.uptimeUs() + Math.min(challenge.waitMs() * Uptime.MS, Uptime.MINUTE);
        }
    }

    /** A gateway takes the device for joined, so there is one to hear it, and a part may be waiting. */
    void sought(int soughtAddress) {
        if (askAtUs != NEVER && (address < 0 || soughtAddress == address)) {
            tries = Math.min(tries, TRIES_WHEN_SOUGHT);
            queuedUs = 0;
            askAtUs = Math.min(askAtUs, listenUntilUs);
        }
    }

    boolean accepts(Downlink.Welcome welcome) {
        List<DevicePoint> points = board.provisioning().points();
        int[][] counts = new int[points.size()][Op.HIGHEST_LEVEL + 1];
        for (Downlink.Held tuple : welcome.tuples()) {
            if (tuple.point() >= points.size()) {
                return false;
            }
            int most =
                    switch (points.get(tuple.point()).role()) {
                        case SENSOR -> 0;
                        case EVENT ->
                            tuple.level() > 0 || points.get(tuple.point()).expiresMs() > 0
                                    ? 0
                                    : RamBudget.TUPLES_A_POINT;
                        case ACTUATOR -> tuple.level() > 0 ? Integer.MAX_VALUE : 1;
                        case SLOT -> tuple.level() > 0 ? 0 : RamBudget.TUPLES_A_POINT;
                    };
            if (++counts[tuple.point()][tuple.level()] > most) {
                return false;
            }
        }
        int bytes = welcome.tuples().stream()
                .mapToInt(tuple -> StoredTuple.bytesFor(tuple.value()))
                .sum();
        return welcome.nonce() == nonce && bytes <= RamBudget.POOL_FOR_READINGS_BYTES;
    }

    void tick(int windowInMs) {
        long askedUs = board.uptimeUs();
        if (askAtUs > askedUs || transmitter.isSending()) {
            return;
        }
        askAtUs = NEVER;
        Value nameplate = token == 0 ? null : board.provisioning().nameplate().toValue();
        List<Frame> copies = new ArrayList<>();
        while (copies.size() < (tries > 0 && queuedUs < 10 * Uptime.MS ? 2 : 1)) {
            copies.add(link.sealJoin(count++, new Uplink.Join(nonce, token, windowInMs, nameplate)));
        }
        transmitter.send(copies, this::sent);
    }

    boolean listens() {
        return board.uptimeUs() < listenUntilUs;
    }

    long nextUs() {
        return transmitter.isSending() ? NEVER : Math.min(askAtUs, listens() ? listenUntilUs : NEVER);
    }

    /** On an empty channel a loss is chance, and the next try comes soon. Queue after queue means that all are joining. */
    private void sent(long queued) {
        if (askAtUs != NEVER) {
            // A challenge came while the request waited for the channel.
            return;
        }
        tries++;
        // It does not know how long its path is, so it listens for longer each time.
        listenUntilUs = board.uptimeUs()
                + Math.min((30 + 8L * tries) * Uptime.MS, 120 * Uptime.MS)
                + Math.min(5 * queued, 250 * Uptime.MS);
        queuedUs = queuedUs * 3 / 4 + queued;
        long pauseUs = Math.min(LONGEST_PAUSE_US, (40 + (long) tries * tries) * Uptime.MS + 40 * queuedUs);
        askAtUs = listenUntilUs + pauseUs / 2 + Math.floorMod(board.random(), pauseUs);
    }
}
