package org.rouse.coordinator;

import java.time.Instant;

/** Who changed the site, when and why. */
public record SiteRevision(long version, Instant at, String who, String why) {}
