package org.rouse.gateway.cell;

import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.proto.Start;
import org.rouse.wire.BareOutcome;
import org.rouse.wire.Downlink;
import org.rouse.wire.DownlinkPacker;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Hints;

/**
 * A frame that a policy is filling. Whatever does not fit changes nothing. Frames must be sent in the order of packing. Its first
 * device decides its version of the protocol, and it has no room for devices of the other.
 */
public final class OutgoingFrame {
    private static final int LEAST_USEFUL_BYTES = 12;

    DownlinkPacker packer;
    final List<Peer> peers = new ArrayList<>();

    /** Those whose joins it answers. A blank device has no mark. */
    final List<Peer> blank = new ArrayList<>(0);

    private final int limitBytes;
    private final long nowUs;
    private int hops;

    OutgoingFrame(int limitBytes, long nowUs) {
        this.nowUs = nowUs;
        this.limitBytes = limitBytes;
        packer = new DownlinkPacker(limitBytes);
    }

    public boolean isEmpty() {
        return packer.isEmpty();
    }

    public boolean isNearlyFull() {
        return packer.sizeBytes() > limitBytes - LEAST_USEFUL_BYTES;
    }

    public int sizeBytes() {
        return packer.sizeBytes();
    }

    /** To the farthest device that it is for. */
    public int hops() {
        return hops;
    }

    /** Whether its version of the protocol has the items that the previous one lacks. */
    public boolean hasNewItems() {
        return packer.version() > GatewayLink.PREVIOUS_VERSION;
    }

    /** Older firmware could not read a frame with a {@link Downlink.TimeLeft}, so those who are owed one share frames only with each other. */
    public boolean canReach(Peer peer) {
        return isEmpty()
                || (peer.radioVersion() == packer.version()
                        && (peers.isEmpty() || isOwedTimesLeft(peer) == isOwedTimesLeft(peers.get(0))));
    }

    /** As many as fit. */
    public void addTimesLeft(Peer peer) {
        if (isOwedTimesLeft(peer) && peers.stream().allMatch(this::isOwedTimesLeft)) {
            peer.timesLeft.items(peer, nowUs).forEach(item -> add(peer, item));
        }
    }

    private boolean isOwedTimesLeft(Peer peer) {
        return peer.timesLeft.areOwed(peer, nowUs);
    }

    public boolean add(Peer peer, Downlink item) {
        if (!admits(peer) || !packer.add(item)) {
            return false;
        }
        peer.numbers.packed(item);
        if (peer.isAnswerToJoin(item)) {
            blank.add(peer);
        }
        reach(peer);
        return true;
    }

    /** Makes the frame one for this device, which then takes its items for everyone. */
    public void reach(Peer peer) {
        if (!peers.contains(peer)) {
            peers.add(peer);
        }
        hops = Math.max(hops, peer.path().hops());
    }

    /** A long prepare goes in pieces, from the one that did not fit last time. True once the last is in. */
    public boolean addPrepare(Peer peer, Part part, Hints hints) {
        boolean whole = part.packPrepare(peer.floor, hints, item -> add(peer, item));
        if (whole) {
            peer.listenWindows().asked();
        }
        return whole;
    }

    public boolean addOutcome(Peer peer, Part part, Downlink.Ack ack) {
        Start start = part.start;
        return add(peer, part.outcome(ack, start == null ? null : peer.ageOf(start, nowUs)));
    }

    /** False also if the outcome has no short form. {@code logged} adds that the device's samples are logged. */
    public boolean addShortOutcome(Peer peer, Part part, boolean logged) {
        boolean commits = part.stage() == Part.Stage.COMMITTING;
        boolean shortens = part.mayBeShortened() && peer.numbers.mayShorten(part.number(), commits, peer.floor);
        Downlink.ShortOutcome outcome = part.shortOutcome(logged ? peer.samples.logged() : 0);
        boolean added;
        if (mayGoBare(peer, part, logged)) {
            Downlink whole = part.outcome(Downlink.Ack.LAZY, null);
            added = admits(peer)
                    && packer.add(
                            new BareOutcome(commits, outcome.value(), logged),
                            new BareOutcome.Subject(
                                    peer.address(), peer.incarnation, part.number(), peer.samples.logged()),
                            shortens ? List.of(outcome) : logged ? List.of(whole, peer.logged()) : List.of(whole));
        } else {
            added = shortens && add(peer, outcome);
        }
        if (added) {
            peer.numbers.shortened(part.number());
            reach(peer);
        }
        return added;
    }

    /** The device will try a bare outcome on its lowest lock, and on the sample that it offered with that. */
    private static boolean mayGoBare(Peer peer, Part part, boolean logged) {
        for (Part lower : peer.parts.below(part.number())) {
            if (!lower.isOutcome()) {
                return false;
            }
        }
        return part.mayGoBare() && (!logged || part.isOfferOf(peer.samples.logged()));
    }

    private boolean admits(Peer peer) {
        if (isEmpty() && peer.radioVersion() != packer.version()) {
            packer = new DownlinkPacker(limitBytes, peer.radioVersion());
        }
        return canReach(peer);
    }

    Peer peerAt(int address) {
        for (Peer peer : peers) {
            if (peer.address() == address) {
                return peer;
            }
        }
        throw new IllegalArgumentException("the frame is for no device at " + address);
    }
}
