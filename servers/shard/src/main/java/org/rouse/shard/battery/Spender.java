package org.rouse.shard.battery;

import org.rouse.messages.proto.Urgency;

/**
 * Who wants a device to take part, as far as its battery is concerned.
 *
 * @param cause equal for all attempts of one rule, and for clients' transactions of one priority on the same bags
 * @param onReadings it follows a state, so a later firing does the work of those that were left out
 * @param urgent its priority is {@code manual} or {@code safety}
 * @param timeUs how long it has for its votes
 */
public record Spender(int cause, boolean onReadings, boolean urgent, long timeUs) {
    public static Spender of(int cause, boolean onReadings, Urgency urgency, long timeUs) {
        return new Spender(cause, onReadings, urgency == Urgency.SAFETY || urgency == Urgency.MANUAL, timeUs);
    }
}
