package org.rouse.platform.mesh;

import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Transport;

/**
 * The route to one other node, and what has come back from it. Any thread may call it.
 *
 * <pre>
 * direct --no answer, and a probe returns through a relay--> relayed
 * relayed --no answer, and a probe returns another way--> relayed or direct
 * relayed --several probes in a row return directly, or a gateway's does so late--> direct
 * </pre>
 *
 * <p>The receiver drops what still comes by an earlier route, so a change may lose messages but cannot reorder them.
 */
final class MeshRoute {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NOTHING_OWED = Long.MAX_VALUE / 2;
    private static final int PROBES_TO_RETURN = 5;

    /** A node that was found to be slow still is, if its echo is this old. */
    private static final long LATE_ECHO_US = 500_000;

    private static final long BREAK_US = 6 * Mesh.BEAT_US;

    final String node;
    final boolean toCoordinator;
    private final Stalls stalls = new Stalls();
    private final Deafness deafness;

    private Route route = new Route(null, 0);
    private long usedUs = NEVER;
    private long unansweredSinceUs = NOTHING_OWED;

    /** When the newest message or probe was sent that is known to have got through by the present route. */
    private long provenUs = NEVER;

    private long movedOnUs = NEVER;
    private long probedUs = NEVER;
    private long patientUntilUs = NEVER;
    private int directProbesBack;
    private boolean directProbeOut;
    private long heardUs = NEVER;
    private long echoUs = NEVER;
    private long echoCameUs = NEVER;
    private long resumedUs;
    private int theirLife;
    private int theirFormerLife;
    private int theirRoute;

    /** {@code relay} is null for the direct one. */
    record Route(@Nullable String relay, int number) {}

    /** A message as it is to be sent. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Stamped(@Nullable String relay, byte[] bytes) {}

    MeshRoute(String node, Deafness deafness) {
        this.deafness = deafness;
        this.node = node;
        toCoordinator = Transport.isCoordinator(node);
    }

    Stamped stamp(byte[] message, int life, long nowUs) {
        Route taken;
        long echoedUs;
        synchronized (this) {
            unansweredSinceUs = Math.min(unansweredSinceUs, nowUs);
            taken = route;
            echoedUs = echoUs;
        }
        return new Stamped(taken.relay, Stamp.add(message, life, taken.number, nowUs, echoedUs));
    }

    /** The beat is made from how long ago the message that it echoes came. */
    synchronized Stamped stampBeat(LongFunction<byte[]> beat, int life, long nowUs) {
        return stamp(beat.apply(nowUs - echoCameUs), life, nowUs);
    }

    /** The node's own protocols have something for it. */
    synchronized void use(long nowUs) {
        usedUs = nowUs;
    }

    synchronized boolean wasUsedSince(long sinceUs) {
        return usedUs >= sinceUs;
    }

    /** False if the message has been overtaken. A gateway is answered by the way that it chose. */
    synchronized boolean accept(Stamp stamp, @Nullable String relay, long nowUs) {
        if (stamp.route() == Stamp.PROBE) {
            return true;
        }
        if (heardUs == NEVER || stamp.life() != theirLife) {
            // Lives have no order, so the one that seems former may be the one that runs. Then the other falls silent.
            if (stamp.life() == theirFormerLife && nowUs - heardUs <= BREAK_US) {
                return false;
            }
            theirFormerLife = heardUs == NEVER ? stamp.life() : theirLife;
            theirLife = stamp.life();
            echoUs = NEVER;
        } else if (stamp.route() < theirRoute) {
            return false;
        } else if (toCoordinator) {
            long stallUs = nowUs - heardUs - Mesh.BEAT_US;
            if (!deafness.explains(heardUs, nowUs) || stallUs <= Stalls.BRIEF_US) {
                stalls.note(stallUs, nowUs);
            }
        }
        theirRoute = stamp.route();
        resumedUs = nowUs - heardUs > BREAK_US ? nowUs : resumedUs;
        heardUs = Math.max(heardUs, nowUs);
        // Each mailbox has its own thread. A message that was overtaken while it waited for that says nothing of the
        // link.
        if (stamp.sentUs() >= echoUs) {
            echoUs = stamp.sentUs();
            echoCameUs = heardUs;
        }
        // An echo from the future was meant for an earlier life, which had another clock.
        if (stamp.echoUs() <= nowUs) {
            hearEcho(stamp.echoUs(), nowUs);
        }
        if (!toCoordinator) {
            goThrough(relay);
        }
        return true;
    }

    /** A node that is behind echoes what was sent long ago. While its echo moves on, the route works, and a search would only add to its queue. */
    private void hearEcho(long sentUs, long nowUs) {
        if (sentUs >= unansweredSinceUs) {
            unansweredSinceUs = NOTHING_OWED;
        }
        if (sentUs > provenUs) {
            provenUs = sentUs;
            movedOnUs = nowUs;
            if (nowUs < patientUntilUs && nowUs - sentUs >= LATE_ECHO_US) {
                patientUntilUs = Math.max(patientUntilUs, nowUs + Math.min(nowUs - sentUs, Mesh.MOST_EXCUSED_US));
            }
        }
    }

    /** Whether a probe that was sent then can tell nothing new, as the present route has carried something since. */
    synchronized boolean isProvenSince(long sentUs) {
        return provenUs >= sentUs;
    }

    /** A probe that was sent then has returned by this way. */
    synchronized void prove(@Nullable String relay, long sentUs) {
        if (Objects.equals(relay, route.relay)) {
            provenUs = Math.max(provenUs, sentUs);
        }
    }

    synchronized long heardUs() {
        return heardUs;
    }

    /** A node that has been paused answers what has piled up, and that says nothing of the link. */
    synchronized boolean isUnbrokenSince(long sinceUs) {
        return sinceUs >= resumedUs;
    }

    synchronized boolean wasEverHeard() {
        return heardUs != NEVER;
    }

    synchronized @Nullable String relay() {
        return route.relay;
    }

    /** For how long nothing that was sent is known to have arrived. Negative if all has. */
    synchronized long unansweredUs(long nowUs) {
        return nowUs - Math.max(unansweredSinceUs, movedOnUs);
    }

    /** Nobody wants the node now, so its silence is not held against the next message. */
    synchronized void rest() {
        unansweredSinceUs = NOTHING_OWED;
    }

    synchronized void bePatientUntil(long untilUs) {
        patientUntilUs = untilUs;
    }

    /** Whether a round of probes may go now, which always includes a direct one. */
    synchronized boolean beginProbes(long everyUs, long nowUs) {
        if (nowUs - probedUs < everyUs || nowUs < patientUntilUs) {
            return false;
        }
        probedUs = nowUs;
        directProbesBack = directProbeOut ? 0 : directProbesBack;
        directProbeOut = true;
        return true;
    }

    /** {@code lost} says that the present route has been given up. */
    synchronized void probeReturned(@Nullable String relay, boolean lost) {
        if (relay == null) {
            directProbeOut = false;
            directProbesBack++;
        }
        if (lost || Objects.equals(relay, route.relay) || (relay == null && directProbesBack >= PROBES_TO_RETURN)) {
            goThrough(relay);
            unansweredSinceUs = NOTHING_OWED;
        }
    }

    /** The direct route works, and only the node is slow. No other route is sought until then. */
    synchronized void probeReturnedLate(long untilUs) {
        probeReturned(null, true);
        patientUntilUs = Math.max(patientUntilUs, untilUs);
    }

    synchronized long briefStallUs(long nowUs) {
        return stalls.briefUs(nowUs);
    }

    synchronized long usualStallUs(long nowUs) {
        return stalls.usualUs(nowUs);
    }

    private void goThrough(@Nullable String relay) {
        if (!Objects.equals(relay, route.relay)) {
            route = new Route(relay, route.number + 1);
            directProbesBack = 0;
        }
    }
}
