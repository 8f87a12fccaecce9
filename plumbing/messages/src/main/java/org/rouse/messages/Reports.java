package org.rouse.messages;

import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Sample;

/** Devices' samples and the offers that come with them. They start new work, so they may wait while a leader is short of processor time. */
public final class Reports {
    private Reports() {}

    /** The other kinds of sample tell of faults, and raise alarms. */
    public static boolean isRoutineSample(GatewayItem item) {
        Sample.Kind kind = item.getSample().getKind();
        return item.hasSample() && (kind == Sample.Kind.READING || kind == Sample.Kind.BOOT || kind == Sample.Kind.FIT);
    }

    public static boolean isOffer(GatewayItem item) {
        return item.getOffer().getNumber() > 0 && item.getOffer().getKind() == Offer.Kind.WITH_REPORT;
    }

    /** An offer's age is rounded up and a sample's down, so that no vote seems fresher, and no timer further on, than it is. */
    public static GatewayItem afterWaiting(GatewayItem item, long waitedUs) {
        GatewayItem.Builder aged = item.toBuilder();
        if (item.getSample().hasAgeMs()) {
            aged.getSampleBuilder().setAgeMs(older(item.getSample().getAgeMs(), waitedUs / 1_000));
        } else if (item.getOffer().hasAgeMs()) {
            aged.getOfferBuilder().setAgeMs(older(item.getOffer().getAgeMs(), (waitedUs + 999) / 1_000));
        }
        return aged.build();
    }

    /** An age that is beyond all reason must not wrap around. */
    public static long older(long unsignedMs, long byMs) {
        return unsignedMs < 0 ? unsignedMs : unsignedMs + byMs;
    }
}
