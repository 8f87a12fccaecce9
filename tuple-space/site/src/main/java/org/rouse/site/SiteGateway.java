package org.rouse.site;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A row of gateways.csv. Its cell has its name, and {@code backup} can serve that cell too. */
public record SiteGateway(String name, @Nullable String backup, SortedMap<String, String> labels) {}
