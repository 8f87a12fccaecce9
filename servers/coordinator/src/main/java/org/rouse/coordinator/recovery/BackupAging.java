package org.rouse.coordinator.recovery;

import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;

/** What the time for which a backup has lain does to a building's image. It counts towards rests and shelvings, and outdates acknowledgements. */
final class BackupAging {
    /** After this, a cause that is present may well have ended and returned since somebody saw to it. */
    private static final long ACKNOWLEDGEMENTS_KEEP_US = 600_000_000;

    private BackupAging() {}

    static BuildingImage aged(BuildingImage image, long lainUs, long wallUs) {
        if (!image.hasOversight()) {
            return image;
        }
        BuildingImage.Builder aged = image.toBuilder();
        BuildingImage.Oversight.Builder oversight = aged.getOversightBuilder();
        long passedUs = Math.max(0, lainUs);
        oversight.getRestingBuilderList().forEach(rest -> rest.setForUs(rest.getForUs() + passedUs));
        oversight.clearShelvings();
        image.getOversight().getShelvingsList().stream()
                .filter(shelving -> shelving.getUntilSteadyUs() > passedUs)
                .forEach(shelving -> oversight.addShelvings(
                        shelving.toBuilder().setUntilSteadyUs(shelving.getUntilSteadyUs() - passedUs)));
        // One that loses its acknowledgement, now or in the shard, has its whole time before it escalates.
        oversight.getOpenAlarmsBuilderList().stream()
                .filter(Alarm.Builder::hasAcknowledged)
                .forEach(alarm -> alarm.setUnacknowledgedUs(wallUs).clearEscalatedTo());
        if (Math.abs(lainUs) > ACKNOWLEDGEMENTS_KEEP_US) {
            oversight.getOpenAlarmsBuilderList().forEach(Alarm.Builder::clearAcknowledged);
            oversight.getAlarmsBuilderList().forEach(alarm -> alarm.clearAcknowledgedBy()
                    .clearAcknowledgedUs());
        }
        return aged.build();
    }
}
