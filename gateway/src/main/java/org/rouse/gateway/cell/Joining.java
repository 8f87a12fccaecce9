package org.rouse.gateway.cell;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.wire.Downlink;
import org.rouse.wire.Uplink;

/**
 * The handshake with a blank device: join, challenge, join with the challenge's token, welcome.
 *
 * <p>A join withdraws the device's votes, so a recorded one must not count when it is played again. Only a join that
 * echoes a fresh random token reaches the shard, and the token is forgotten once the device has joined. The
 * challenge also tells a new device its {@link JoinTurns turn}.
 */
final class Joining {
    private static final long TOKEN_LASTS_US = 120_000_000;

    private Downlink.@Nullable Challenge challenge;
    private Downlink.@Nullable Welcome welcome;
    private long challengedUs;
    private long turnUs;

    void asked(Peer peer, Uplink.Join join, long nowUs, RandomGenerator random, JoinTurns turns) {
        if (challenge == null || challenge.nonce() != join.nonce() || nowUs - challengedUs > TOKEN_LASTS_US) {
            challenge = new Downlink.Challenge(peer.address(), join.nonce(), random.nextInt() | 1);
            challengedUs = nowUs;
            // One that has joined before may have parts pending, which must not wait.
            turnUs = peer.incarnation == 0 ? turns.next(peer.path().hops(), nowUs) : nowUs;
        }
        if (join.token() != challenge.token()) {
            int waitMs = (int) (Math.max(0, turnUs - nowUs) / 1_000);
            peer.reply(new Downlink.Challenge(peer.address(), challenge.nonce(), challenge.token(), waitMs));
            return;
        }
        peer.silence().end();
        peer.windows().learn(nowUs - peer.path().hops() * Air.hopUs(0), join.windowInMs(), 0);
        if (welcome != null && welcome.nonce() == join.nonce()) {
            peer.reply(welcome);
        } else {
            peer.tell(peer.item().setJoin(join.nonce()));
        }
    }

    void welcome(Peer peer, Downlink.Welcome snapshot) {
        welcome = snapshot;
        peer.reply(snapshot);
    }

    /** The shard has a new leader, which is asked afresh. */
    void forgetWelcome() {
        welcome = null;
    }

    /** The device has been heard in the incarnation that the shard gave it last. */
    void joined() {
        if (welcome != null) {
            challenge = null;
            welcome = null;
        }
    }
}
