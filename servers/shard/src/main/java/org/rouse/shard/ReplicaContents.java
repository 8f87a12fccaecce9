package org.rouse.shard;

import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.LastChange;
import org.rouse.shard.proto.StateImage;

/**
 * All that a replica holds. It is equal on any two that have applied the same entries, whether from a snapshot or from the log.
 *
 * @param answers what each key that is not forgotten would be told
 */
public record ReplicaContents(long siteVersion, StateImage state, List<Decided> answers) {
    /** Sorts what is only ever looked up by name. */
    static ReplicaContents of(long siteVersion, StateImage image, List<Decided> answers) {
        return new ReplicaContents(
                siteVersion,
                image.toBuilder()
                        .clearBags()
                        .addAllBags(sorted(image.getBagsList(), StateImage.BagImage::getName))
                        .clearDevices()
                        .addAllDevices(sorted(image.getDevicesList(), DeviceImage::getName))
                        .clearLastChanges()
                        .addAllLastChanges(sorted(image.getLastChangesList(), LastChange::getBag))
                        .build(),
                sorted(answers, answer -> answer.getDecision().getKey()));
    }

    private static <T> List<T> sorted(List<T> items, Function<T, String> name) {
        return items.stream().sorted(Comparator.comparing(name)).toList();
    }
}
