package org.rouse.gateway.cell;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Uplink;

/**
 * The handshake with a blank device: join, challenge, join with the challenge's token, welcome.
 *
 * <p>A join withdraws the device's votes, so a recorded one must not count when it is played again. Only a join that
 * echoes a fresh random token reaches the shard, and the token is forgotten once the device has joined. The
 * challenge also tells a new device its {@link JoinTurns turn}.
 */
final class JoinHandshake {
    private static final long TOKEN_LASTS_US = 120_000_000;

    /** Past this, a new device that asks again is sent to sleep instead of being left to listen. */
    private static final long SHARD_IS_SLOW_US = 50_000;

    private static final long LONGEST_WAIT_FOR_SHARD_US = 2_000_000;

    /** A welcome has the time that was left of each timed hold, so an older one that has any is asked for again. */
    private static final long WELCOME_LASTS_US = 1_000_000;

    private Downlink.@Nullable Challenge challenge;
    private Downlink.@Nullable Welcome welcome;
    private long welcomeLastsUntilUs;
    private long challengedUs;
    private long turnUs;
    private long passedOnUs;

    void asked(Peer peer, Uplink.Join join, int version, long nowUs, RandomGenerator random, JoinTurns turns) {
        if (challenge == null || challenge.nonce() != join.nonce() || nowUs - challengedUs > TOKEN_LASTS_US) {
            challenge = new Downlink.Challenge(peer.address(), join.nonce(), random.nextInt() | 1);
            challengedUs = nowUs;
            turnUs = turns.book(peer, nowUs);
            passedOnUs = Long.MAX_VALUE;
        }
        if (join.token() != challenge.token()) {
            peer.reply(challenge.after(turnUs - nowUs));
            return;
        }
        peer.retryBackoff().end();
        if (passedOnUs == Long.MAX_VALUE) {
            // A wiped device has a new phase, however close that is to the old one.
            peer.listenWindows().forget();
        }
        peer.learnWindows(nowUs, join.windowInMs(), 0, false, 0);
        boolean wasWelcomed = welcome != null && welcome.nonce() == join.nonce();
        if (welcome != null && wasWelcomed && nowUs <= welcomeLastsUntilUs) {
            peer.reply(welcome);
        } else {
            GatewayItem.Builder item =
                    peer.item().setJoin(join.nonce()).setMarked(version > GatewayLink.PREVIOUS_VERSION);
            item.putAllLongHoldsLeftMs(peer.holdEnds.leftMs(nowUs));
            Value nameplate = join.nameplate();
            peer.tell(nameplate == null ? item : item.setNameplate(Protos.data(nameplate)));
            passedOnUs = Math.min(passedOnUs, nowUs);
            if (wasWelcomed) {
                // It asks seldom by now, and may stop listening before the shard has answered.
                peer.reply(challenge.after(SHARD_IS_SLOW_US));
            } else if (peer.incarnation == 0 && nowUs - passedOnUs > SHARD_IS_SLOW_US) {
                peer.reply(challenge.after(Math.min(2 * (nowUs - passedOnUs), LONGEST_WAIT_FOR_SHARD_US)));
            }
        }
    }

    void welcome(Peer peer, Downlink.Welcome snapshot, long nowUs) {
        boolean isTimed = snapshot.tuples().stream().anyMatch(tuple -> tuple.lastsMs() > 0);
        welcomeLastsUntilUs = isTimed ? nowUs + WELCOME_LASTS_US : Long.MAX_VALUE;
        welcome = snapshot;
        peer.reply(snapshot);
    }

    /** The welcome lacks a command that has been left out since. */
    void outdateWelcome() {
        welcomeLastsUntilUs = Long.MIN_VALUE;
    }

    /** The device may have joined through another gateway meanwhile, and a late join with the old token would undo that. */
    void forgetChallenge() {
        challenge = null;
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
