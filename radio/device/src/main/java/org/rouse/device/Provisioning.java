package org.rouse.device;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import org.rouse.tuples.Nameplate;
import org.rouse.wire.DeviceKeys;

/**
 * What an installer burns into a device. It is not in the flash that firmware writes, so it survives a wipe.
 *
 * @param points in the order of their indexes on the radio
 */
public record Provisioning(
        String name,
        long hardwareId,
        List<DevicePoint> points,
        long wakePeriodUs,
        boolean onDemand,
        double allowanceUa,
        DeviceKeys keys) {
    public Provisioning {
        points = List.copyOf(points);
    }

    public Nameplate nameplate() {
        return installed().withRevision(Nameplate.TAKES_TIMES_LEFT, points.size());
    }

    private Nameplate installed() {
        List<Nameplate.Rating> ratings = points.stream()
                .map(point -> new Nameplate.Rating(
                        point.name(),
                        point.role().name(),
                        point.type().name(),
                        point.min(),
                        point.max(),
                        point.expiresMs()))
                .toList();
        List<String> deadbands = points.stream()
                .map(point -> Nameplate.deadband(point.name(), point.deadband()))
                .toList();
        return Nameplate.of(ratings, Nameplate.settings(wakePeriodUs / 1_000, onDemand, allowanceUa, deadbands));
    }

    /** A digest of all that gives the indexes and the address in flash their meaning: the points, their order, the id and the keys. */
    public int unitDigest() {
        CRC32 crc = new CRC32();
        crc.update(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(flashDigest())
                .putLong(hardwareId)
                .array());
        crc.update(keys.device().getEncoded());
        return (int) crc.getValue();
    }

    /** The same without the id and the device's key. Wired equipment has neither, and firmware before 0.3.0 left them out. */
    public int flashDigest() {
        Nameplate nameplate = installed();
        CRC32 crc = new CRC32();
        crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(nameplate.points()).array());
        crc.update(nameplate.order().toByteArray());
        crc.update(keys.cell().getEncoded());
        return (int) crc.getValue();
    }
}
