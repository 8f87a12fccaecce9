package org.rouse.client;

import java.util.List;

/** The first rows of a list, and how many there are in all. The buildings that are {@code missing} did not answer. */
public record Rows<T>(List<T> rows, long total, boolean more, List<String> missing) {}
