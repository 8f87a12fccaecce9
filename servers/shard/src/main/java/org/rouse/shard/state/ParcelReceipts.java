package org.rouse.shard.state;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.Receipt;

/**
 * How far this shard has carried out each sender's parcels. A sender that is back on an old disk gives out its numbers again, so a number
 * is compared only with those of its origin: the leader that gave it. Origin zero stands for all that are not listed.
 */
final class ParcelReceipts {
    private static final int MOST_ORIGINS = 16;
    private static final long UNLISTED = 0;

    /** By sender, and then by origin. */
    private final Map<String, Map<Long, Long>> numbers = new TreeMap<>();

    boolean covers(String sender, Parcel parcel) {
        Map<Long, Long> origins = numbers.getOrDefault(sender, Map.of());
        return parcel.getNumber() <= origins.getOrDefault(parcel.getOrigin(), origins.getOrDefault(UNLISTED, 0L));
    }

    void add(Receipt receipt) {
        Map<Long, Long> origins = numbers.computeIfAbsent(receipt.getBuilding(), first -> new TreeMap<>());
        if (receipt.getOrigin() != UNLISTED
                && !origins.containsKey(receipt.getOrigin())
                && origins.size() - (origins.containsKey(UNLISTED) ? 1 : 0) == MOST_ORIGINS) {
            long oldest = origins.keySet().stream()
                    .filter(origin -> origin != UNLISTED)
                    .min(Comparator.comparing(origins::get))
                    .orElseThrow();
            origins.merge(UNLISTED, origins.remove(oldest), Math::max);
        }
        origins.merge(receipt.getOrigin(), receipt.getNumber(), Math::max);
    }

    List<Receipt> all() {
        return numbers.entrySet().stream()
                .flatMap(sender -> sender.getValue().entrySet().stream().map(origin -> Receipt.newBuilder()
                        .setBuilding(sender.getKey())
                        .setOrigin(origin.getKey())
                        .setNumber(origin.getValue())
                        .build()))
                .toList();
    }

    void setAll(List<Receipt> all) {
        numbers.clear();
        all.forEach(this::add);
    }
}
