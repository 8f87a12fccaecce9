package org.rouse.coordinator;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Who changed the site, when and why.
 *
 * @param rollbackTo zero unless it is a rollback, and null if the log does not say
 */
public record SiteRevision(
        long version,
        Instant at,
        String who,
        String why,
        @Nullable Long rollbackTo) {}
