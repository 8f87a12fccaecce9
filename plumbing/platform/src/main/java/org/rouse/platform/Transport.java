package org.rouse.platform;

import java.time.Instant;
import java.util.Map;
import java.util.Set;

/**
 * Carries messages between named mailboxes on named nodes, this node included.
 *
 * <p>Messages from one thread to one node arrive in order and at most once, but any may be lost, and nobody is told.
 * The sender's name is authenticated. All methods are safe to call from any thread.
 */
public interface Transport {
    /** This node's name: a coordinator's is {@code coordinator-N}, a gateway's is its name in the site. */
    String self();

    void send(String node, String mailbox, byte[] message);

    /** Delivers the mailbox's messages on the given loop, in place of any earlier receiver. */
    void listen(String mailbox, Loop loop, Receiver receiver);

    /**
     * Whether the node's process seems to have ended: its machine refuses connections, or the one that it made has
     * closed. This only saves waiting out a silence. A node that is paused or cut off is not gone.
     */
    default boolean isGone(String node) {
        return false;
    }

    /**
     * Whether a coordinator that was heard before has said nothing for longer than its link explains, as when it is paused or
     * cut off. Like {@link #isGone}, this is a guess that only saves time.
     */
    default boolean isSilent(String node) {
        return false;
    }

    /** From now on {@link #isSilent} and {@link #delays} need know only these coordinators. Measuring a link keeps it busy. */
    default void measureOnly(Set<String> nodes) {}

    /** The node has said that it is busy, so for this long its silence is no reason to look for another way to it. */
    default void bePatient(String node, long forUs) {}

    /** Whether messages to that node go through another, because the direct link is cut. */
    default boolean isRelayed(String node) {
        return false;
    }

    /** Measured only between coordinators. */
    default Delays delays(String node) {
        return Delays.NONE;
    }

    /**
     * Shuts out, from now on, each of these nodes' certificates that is of a lower generation than this. A node's first
     * certificate has generation 0, and each renewal one more. It also shuts out each that was issued in or before its node's second since 1970.
     */
    default void admitFrom(Map<String, Integer> leastGenerations, Map<String, Long> issuedAfterS) {}

    /** The newest generation that each renewed node has shown here, this node included. */
    default Map<String, Integer> renewalsSeen() {
        return Map.of();
    }

    /** When the certificate expires that each node last showed here, this node included. Any thread may ask. */
    default Map<String, Instant> certificateExpiries() {
        return Map.of();
    }

    static boolean isCoordinator(String node) {
        return node.startsWith("coordinator-");
    }

    /** Takes the messages of one mailbox. */
    interface Receiver {
        void receive(String from, byte[] message);
    }
}
