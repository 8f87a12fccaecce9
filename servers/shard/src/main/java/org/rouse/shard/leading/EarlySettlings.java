package org.rouse.shard.leading;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.PendingPart;

/** Cluster version 2 settles a device's parts when its join is logged. The leader calls them pending until the device has its snapshot. */
public final class EarlySettlings {
    private final Map<String, Set<TxnId>> byDevice = new LinkedHashMap<>();

    public void note(String device, Collection<PendingPart> parts) {
        parts.forEach(part ->
                byDevice.computeIfAbsent(device, any -> new LinkedHashSet<>()).add(part.getTxn()));
    }

    /** Gives the commits that have waited for the device. */
    public Set<TxnId> end(String device) {
        Set<TxnId> waited = byDevice.remove(device);
        return waited == null ? Set.of() : waited;
    }

    public List<String> devicesOf(TxnId txn) {
        return byDevice.isEmpty()
                ? List.of()
                : byDevice.entrySet().stream()
                        .filter(device -> device.getValue().contains(txn))
                        .map(Map.Entry::getKey)
                        .toList();
    }
}
