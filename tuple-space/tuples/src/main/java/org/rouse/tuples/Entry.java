package org.rouse.tuples;

/** A tuple in a bag. Its id tells it from equal tuples of that bag, and says nothing about its age. */
public record Entry(long id, Tuple tuple) {}
