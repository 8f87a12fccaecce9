package org.rouse.coordinator.volumes;

import com.google.protobuf.ByteString;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.BlockOutline;

/** The unit in which a volume is read. Its outline has no offset until it is in one. */
public record VolumeBlock(BlockOutline outline, ByteString deflated) {
    public static VolumeBlock of(String firstKey, long earliestUs, long latestUs, byte[] plain) {
        ByteString deflated = Compression.deflate(plain);
        return new VolumeBlock(
                BlockOutline.newBuilder()
                        .setFirstKey(firstKey)
                        .setEarliestUs(earliestUs)
                        .setLatestUs(latestUs)
                        .setBytes(deflated.size())
                        .build(),
                deflated);
    }
}
