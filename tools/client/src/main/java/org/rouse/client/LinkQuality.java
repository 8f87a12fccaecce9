package org.rouse.client;

/** The way to a radio device, as its gateway has seen it. {@code lossPercent} is of each hop, and {@code pathLossPercent} of all together. */
public record LinkQuality(String device, String cell, String health, int hops, int lossPercent, int pathLossPercent) {}
