package org.rouse.hardware;

/** How much a cell's channels have carried so far, what found no turn on them, and how many hops collided. */
public record ChannelUse(long dataBusyUs, long wakeBusyUs, long droppedFrames, long droppedCalls, long collidedHops) {}
