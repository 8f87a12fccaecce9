package org.rouse.tuples;

/** A tuple of a large bag. An older tuple has a lower arrival. */
record IndexedTuple(long arrival, Entry entry) {}
