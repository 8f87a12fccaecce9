package org.rouse.coordinator;

import java.util.List;

/** A site that every shard has installed. If it was not {@code changed}, the version is the one that was in force. */
public record InstalledSite(
        long version, boolean changed, int buildings, int devices, int rules, List<String> warnings) {}
