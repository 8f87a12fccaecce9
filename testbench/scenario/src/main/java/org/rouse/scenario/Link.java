package org.rouse.scenario;

/** The radio path between a device and its gateway. {@code loss} is the share of frames that each hop drops. */
public record Link(int hops, double loss) {}
