package org.rouse.coordinator;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.rouse.coordinator.catalog.Places;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Seat;
import org.rouse.site.Place;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The places in this node's cluster file. Files may differ, so after a coordinator has been seated only its own file moves it:
 * this node asks the catalog until the directory agrees with its row.
 */
final class ListedPlaces {
    private static final Logger LOG = LoggerFactory.getLogger(ListedPlaces.class);
    private static final long LOOK_EVERY_US = 1_000_000;

    private volatile Map<String, Place> places;
    private String complaint = "";

    ListedPlaces(Map<String, Place> places) {
        this.places = places;
    }

    void set(Map<String, Place> newer) {
        places = newer;
    }

    Place of(String node) {
        return places.getOrDefault(node, Place.UNSTATED);
    }

    /** Runs on the node's first loop, for good. */
    void keepOnRecord(HostedGroups hostedGroups, Function<Seat, CompletableFuture<Void>> record) {
        Directory directory = hostedGroups.directory();
        String self = hostedGroups.self();
        Place own = Places.respelt(directory, of(self));
        Runnable again = () -> hostedGroups.loop().after(LOOK_EVERY_US, () -> keepOnRecord(hostedGroups, record));
        if (!places.containsKey(self) || own.equals(Places.of(directory, self))) {
            again.run();
            return;
        }
        var unused = record.apply(Seat.newBuilder()
                        .setNode(self)
                        .setSite(own.site())
                        .setRoom(own.room())
                        .build())
                .whenCompleteAsync(
                        (done, failure) -> {
                            if (failure instanceof MistakeException && !complaint.equals(failure.getMessage())) {
                                complaint = String.valueOf(failure.getMessage());
                                LOG.warn(
                                        "{} cannot take the place that its cluster file gives it: {}", self, complaint);
                            }
                            again.run();
                        },
                        hostedGroups.loop()::execute);
    }
}
