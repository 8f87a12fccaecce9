package org.rouse.tuples;

/** A tuple of a large bag. An older tuple has a lower arrival. */
record Held(long arrival, Entry entry) {}
