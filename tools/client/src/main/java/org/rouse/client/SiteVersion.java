package org.rouse.client;

import org.jspecify.annotations.Nullable;

/** Who changed the site, when and why. {@code rollbackTo} is zero unless it is a rollback, and null if the cluster has not logged that. */
public record SiteVersion(
        long version,
        String at,
        String who,
        String why,
        @Nullable Long rollbackTo) {}
