package org.rouse.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Backup;
import org.rouse.shard.state.Epoch;

class RestoredEpochTest {
    private static final long TAKEN_US = 1_800_000_000_000_000L;
    private static final long DAY_US = 86_400_000_000L;

    @Test
    void aSlowClockStillPassesAllThatTheBackupHasUsed() {
        Backup backup = backup(TAKEN_US, TAKEN_US);
        assertThat(RestoredEpoch.toPass(backup, TAKEN_US - DAY_US)).isGreaterThanOrEqualTo(Epoch.at(TAKEN_US));
    }

    @Test
    void aClockPastAllThatTheBackupHasUsedIsBelievedOverItsDate() {
        Backup misdated = backup(TAKEN_US + 40 * DAY_US, TAKEN_US);
        assertThat(RestoredEpoch.toPass(misdated, TAKEN_US + DAY_US)).isEqualTo(Epoch.at(TAKEN_US + DAY_US));
    }

    @Test
    void anEpochThatIsAheadGrowsByTheTimeBetweenTwoRestores() {
        Backup ahead = backup(TAKEN_US + 40 * DAY_US, TAKEN_US + 40 * DAY_US);
        int first = RestoredEpoch.toPass(ahead, TAKEN_US + DAY_US);
        assertThat(RestoredEpoch.toPass(ahead, TAKEN_US + 2 * DAY_US) - first).isEqualTo(86_400);
    }

    private static Backup backup(long datedUs, long epochBeganUs) {
        Backup.Builder backup = Backup.newBuilder().setTakenWallUs(datedUs).setEarliestWallUs(TAKEN_US);
        backup.addBuildingsBuilder().getOversightBuilder().setEpoch(Epoch.at(epochBeganUs));
        return backup.build();
    }
}
