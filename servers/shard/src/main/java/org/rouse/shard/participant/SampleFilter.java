package org.rouse.shard.participant;

import java.time.Duration;
import java.util.regex.Pattern;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ValueData;
import org.rouse.rules.Limits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps out of the log whatever a replica could not apply. A sample with a bad value is logged as no reading, because the
 * device's later samples and votes wait for its number.
 */
final class SampleFilter {
    private static final Logger LOG = LoggerFactory.getLogger(SampleFilter.class);
    private static final long OLDEST_MS = Duration.ofDays(36_500).toMillis();
    private static final Pattern NUMBER =
            Pattern.compile("-?[0-9]{1," + Limits.WHOLE_DIGITS + "}(\\.[0-9]{1," + Limits.FRACTION_DIGITS + "})?");

    private long dropped;

    /** A copy, since a parsed message also carries any fields that this release does not know. */
    Sample sound(String device, Sample heard, int clusterVersion) {
        Sample.Builder sample = Sample.newBuilder()
                .setMayBeOlderMs(heard.getMayBeOlderMs())
                .setMadeEarlierMs(clusterVersion >= 6 ? heard.getMadeEarlierMs() : 0)
                .setUnsureMs(heard.getUnsureMs())
                .setNumber(heard.getNumber())
                .setKindValue(heard.getKindValue())
                .setPoint(heard.getPoint())
                .setFollowsGap(heard.getFollowsGap())
                .setHoldsGoOn(heard.getHoldsGoOn());
        if (heard.hasAfterPreviousMs()) {
            sample.setAfterPreviousMs(bounded(heard.getAfterPreviousMs()));
        } else {
            sample.setAgeMs(bounded(heard.getAgeMs()));
        }
        if (fitsADevice(heard.getValue())) {
            sample.setValue(heard.getValue());
        } else if (heard.getKind() == Sample.Kind.READING) {
            sample.setKind(Sample.Kind.NO_READING);
            if (Long.bitCount(++dropped) == 1) {
                LOG.warn(
                        "{} sent a reading that no device can hold; check it and its gateway ({} so far)",
                        device,
                        dropped);
            }
        }
        return sample.build();
    }

    private static long bounded(long unsignedMs) {
        return Long.compareUnsigned(unsignedMs, OLDEST_MS) > 0 ? OLDEST_MS : unsignedMs;
    }

    static boolean fitsADevice(ValueData value) {
        return value.getUnknownFields().getSerializedSize() == 0
                && switch (value.getKindCase()) {
                    case INTEGER, TRUTH -> true;
                    case TEXT -> Limits.fitsIn(value.getText(), Limits.DEVICE_STRING_BYTES);
                    case DECIMAL -> NUMBER.matcher(value.getDecimal()).matches();
                    case KIND_NOT_SET -> false;
                };
    }
}
