package org.rouse.coordinator;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The newest certificate that the cluster has seen of a coordinator or gateway. The first has generation 0.
 *
 * @param expires null if its node has not connected to this coordinator since that started
 */
public record SeenCertificate(
        String node, int generation, State state, @Nullable Instant expires) {
    /** Time enough to visit every gateway of a large site. */
    private static final Duration WARNING = Duration.ofDays(180);

    public enum State {
        GOOD,
        EXPIRING,
        EXPIRED,
        REVOKED,
        UNSEEN;

        static State of(@Nullable Instant expires, long wallUs) {
            Instant now = Instant.ofEpochMilli(wallUs / 1000);
            if (expires == null) {
                return UNSEEN;
            }
            return now.isAfter(expires) ? EXPIRED : now.plus(WARNING).isAfter(expires) ? EXPIRING : GOOD;
        }
    }
}
