package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;

/**
 * Saves a building's alarms and shelvings in a backup, and adds them to those of the building that is restored from it.
 *
 * <p>A backup must silence nothing new. A shard that has run the building knows better what is acknowledged and shelved, and takes neither from it.
 */
final class AlarmBackups {
    /** These conditions are about the log that a restore leaves behind. */
    private static final Set<String> OF_THE_EPOCH = Set.of("paused", "halted");

    private AlarmBackups() {}

    static void save(ShardState state, BuildingImage.Oversight.Builder backup, long steadyUs) {
        backup.setAlarmsRaised(state.alarms.lastId());
        if (state.factVersion >= AlarmKey.DETAILS_VERSION) {
            backup.addAllOpenAlarms(state.alarms.all());
            state.conditions.all().stream()
                    .filter(alarm -> !OF_THE_EPOCH.contains(alarm.getKind()))
                    .forEach(backup::addOpenAlarms);
        } else {
            state.alarms.all().forEach(alarm -> backup.addAlarms(inOlderForm(alarm)));
        }
        state.shelvedAlarms.writeTo(backup, steadyUs);
    }

    static void restore(ShardState state, BuildingImage.Oversight backup, long steadyUs) {
        boolean knowsBetter = state.factVersion >= AlarmKey.DETAILS_VERSION
                && (state.committed > 0 || state.roll().stream().anyMatch(device -> device.sampledUs != 0));
        Map<Boolean, List<Alarm>> byWaiting = Stream.concat(
                        backup.getAlarmsList().stream().map(AlarmBackups::fromOlderForm),
                        backup.getOpenAlarmsList().stream())
                .map(alarm ->
                        knowsBetter ? alarm.toBuilder().clearAcknowledged().build() : alarm)
                .collect(Collectors.partitioningBy(alarm -> alarm.getId() != 0));
        state.alarms.restore(requireNonNull(byWaiting.get(true)), backup.getAlarmsRaised(), state.factVersion);
        if (!knowsBetter) {
            state.conditions.restore(requireNonNull(byWaiting.get(false)));
            state.shelvedAlarms.restore(backup, steadyUs);
        }
    }

    private static BuildingImage.Raised.Builder inOlderForm(Alarm alarm) {
        BuildingImage.Raised.Builder saved = BuildingImage.Raised.newBuilder()
                .setKind(alarm.getKind())
                .setSubject(alarm.getSubject())
                .setText(alarm.getText())
                .setSinceUs(alarm.getSinceUs())
                .setId(alarm.getId())
                .setCount(alarm.getCount())
                .setCauseEnded(alarm.getCauseEnded())
                .setLatestText(alarm.getLatestText())
                .setEscalatedTo(alarm.getEscalatedTo());
        if (alarm.hasAcknowledged()) {
            saved.setAcknowledgedBy(alarm.getAcknowledged().getBy())
                    .setAcknowledgedUs(alarm.getAcknowledged().getAtUs());
        }
        return saved;
    }

    private static Alarm fromOlderForm(BuildingImage.Raised saved) {
        Alarm.Builder alarm = Alarm.newBuilder()
                .setKind(saved.getKind())
                .setSubject(saved.getSubject())
                .setText(saved.getText())
                .setSinceUs(saved.getSinceUs())
                .setId(saved.getId())
                .setCount(saved.getCount())
                .setCauseEnded(saved.getCauseEnded())
                .setLatestText(saved.getLatestText())
                .setEscalatedTo(saved.getEscalatedTo());
        if (saved.hasAcknowledgedBy()) {
            alarm.getAcknowledgedBuilder().setBy(saved.getAcknowledgedBy()).setAtUs(saved.getAcknowledgedUs());
        }
        return alarm.build();
    }
}
