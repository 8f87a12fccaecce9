package org.rouse.client;

import org.jspecify.annotations.Nullable;

/**
 * The newest certificate that the cluster has seen of a coordinator or gateway. The first has generation 0.
 *
 * @param state "good", "expiring", "expired", "revoked" or "unseen"; release 0.3.0 does not say
 * @param expires null if its node has not connected to the coordinator that answered
 */
public record NodeCertificate(
        String node,
        int generation,
        boolean revoked,
        @Nullable String state,
        @Nullable String expires) {}
