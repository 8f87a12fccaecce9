package org.rouse.tether;

import java.util.List;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/**
 * One message between a cell and a radio in another process. It stands for a wire to a radio chip, and takes no airtime.
 *
 * @param cell the {@link org.rouse.wire.HardwareId} of the cell's name
 * @param radio the same of the gateway's name, or the device's own hardware id
 */
public record Datagram(long cell, long radio, Body body) {
    /** In place of a time, to or from an end that dates no frames. */
    public static final long UNDATED = Long.MIN_VALUE;

    public sealed interface Body {}

    /** To the cell: this gateway's radio is here, and its clock shows this. */
    public record Attach(long clockUs) implements Body {}

    /** To the cell: this gateway wants no {@link Arrived} until its next {@link Attach}. A driver may ignore it. */
    public record Mute() implements Body {}

    /** To the cell: this radio is here, and is a unit of the device whose name gives this id. */
    public record Fit(long deviceName) implements Body {}

    /** From the cell, to a gateway that has said so. */
    public record Attached(int payloadLimitBytes) implements Body {
        public Attached {
            if (payloadLimitBytes < Frame.LEAST_PAYLOAD_LIMIT_BYTES || payloadLimitBytes > Frame.MAX_PAYLOAD_BYTES) {
                throw new IllegalArgumentException("no radio has a payload limit of " + payloadLimitBytes + " bytes");
            }
        }
    }

    /** To the cell, from a gateway. */
    public record SendDown(long ticket, Frame frame, List<Long> hardwareIds) implements Body {}

    /** To the cell, from a device. */
    public record SendUp(long ticket, Frame frame) implements Body {}

    /** From a gateway to the cell, and from the cell to a device. */
    public record Call(long ticket, List<WakeAddress> addresses) implements Body {}

    /** From the cell. {@code atUs} is the newest {@link Attach}'s clock plus the time since it came, or undated if that is. */
    public record Arrived(Frame frame, int hops, long atUs) implements Body {}

    /** From the cell. {@code tookUs} is by the radio's clock, and 0 for a device. */
    public record Sent(long ticket, boolean isCall, boolean left, long tookUs) implements Body {}
}
