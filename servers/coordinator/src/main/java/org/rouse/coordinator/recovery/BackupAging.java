package org.rouse.coordinator.recovery;

import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;

/**
 * What a restore changes in a building's image. The time for which the backup has lain counts towards rests and shelvings. No acknowledgement comes
 * back, since a backup cannot tell whether its cause has ended and returned.
 */
final class BackupAging {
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
        // One that loses its acknowledgement has its whole time before it escalates.
        oversight.getOpenAlarmsBuilderList().stream()
                .filter(Alarm.Builder::hasAcknowledged)
                .forEach(alarm ->
                        alarm.setUnacknowledgedUs(wallUs).clearEscalatedTo().clearAcknowledged());
        oversight.getAlarmsBuilderList().forEach(alarm -> alarm.clearAcknowledgedBy()
                .clearAcknowledgedUs());
        return aged.build();
    }
}
