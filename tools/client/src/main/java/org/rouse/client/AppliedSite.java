package org.rouse.client;

import java.util.List;

/** A site that is in force. It is not {@code changed} if it already was. */
public record AppliedSite(
        long version, boolean changed, int buildings, int devices, int rules, List<String> warnings) {}
