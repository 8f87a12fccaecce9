package org.rouse.client;

/** Who changed the site, when and why. */
public record SiteVersion(long version, String at, String who, String why) {}
