package org.rouse.hardware;

/** How much a cell's channels have carried so far, and what they dropped for waiting too long. */
public record ChannelUse(long dataBusyUs, long wakeBusyUs, long droppedFrames, long droppedCalls) {}
