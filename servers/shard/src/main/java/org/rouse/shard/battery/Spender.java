package org.rouse.shard.battery;

import org.rouse.messages.proto.Urgency;
import org.rouse.shard.proto.Advance;

/**
 * Who wants a device to take part, as far as its battery is concerned.
 *
 * @param cause equal for all attempts of one rule, and for clients' transactions of one priority on the same bags
 * @param onReadings it follows a state, so a later firing does the work of those that were left out
 * @param urgent its priority is {@code manual} or {@code safety}
 */
public record Spender(int cause, boolean onReadings, boolean urgent) {
    public static Spender of(Advance request) {
        return of(request.getCause(), request.getOnReadings(), request.getUrgency());
    }

    public static Spender of(int cause, boolean onReadings, Urgency urgency) {
        return new Spender(cause, onReadings, urgency == Urgency.SAFETY || urgency == Urgency.MANUAL);
    }
}
