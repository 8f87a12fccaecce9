package org.rouse.client;

import org.jspecify.annotations.Nullable;

/**
 * The waits of a rule, a room or a template in one building, and the device that took longest in most of them.
 *
 * @param deviceShare how much of the waits was that device's own, from 0 to 1
 * @param channelUse how busy its cell's channel is now, from 0 to 1
 */
public record SlowRule(
        String name,
        String building,
        long firings,
        long meanMs,
        long worstMs,
        long countedS,
        @Nullable String device,
        double deviceShare,
        int hops,
        int lossPercent,
        @Nullable String cell,
        double channelUse,
        int gatewayDelayMs) {}
