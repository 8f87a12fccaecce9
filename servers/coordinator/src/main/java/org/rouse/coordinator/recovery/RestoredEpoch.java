package org.rouse.coordinator.recovery;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import org.rouse.coordinator.SiteRevision;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.Mended;
import org.rouse.shard.state.Epoch;

/**
 * The epoch that a restore must pass. It is above all that the backup has used, and it grows with the clock, so that it is also above
 * all that an earlier restore of the same backup has led to.
 */
final class RestoredEpoch {
    /** Counters that outrun their floors put an epoch a little ahead. Only a clock puts it so far. */
    private static final int AHEAD_BY_A_CLOCK_S = 3_600;

    private RestoredEpoch() {}

    /** No shard is older than the first site, and a shard's age owes nothing to the date. */
    static long earliestWallUs(List<SiteRevision> sites, Collection<Mended> images, long takenWallUs) {
        SiteRevision oldest = sites.get(0);
        long ageUs = oldest.version() == 1
                ? images.stream().mapToLong(Mended::getAgeUs).reduce(0, Math::max)
                : 0;
        return Math.min(takenWallUs, ChronoUnit.MICROS.between(Instant.EPOCH, oldest.at()) + ageUs);
    }

    /**
     * A clock that is past all that the backup has used is believed, even if the backup bears a later date. Otherwise either this
     * clock is slow or the lost cluster's was fast, so the backup's date is passed too, by as long as the backup can have lain.
     */
    static int toPass(Backup backup, long wallUs) {
        int now = Epoch.at(wallUs);
        int taken = Epoch.at(backup.getTakenWallUs());
        int used = backup.getBuildingsList().stream()
                .mapToInt(image -> image.hasOversight() ? image.getOversight().getEpoch() : taken)
                .reduce(0, Math::max);
        if (now > used && (taken == 0 || used - taken < AHEAD_BY_A_CLOCK_S)) {
            return now;
        }
        if (taken > 0 && now >= taken && used - taken < AHEAD_BY_A_CLOCK_S) {
            // Its counters have only outrun their floors, which casts no doubt on its date.
            return used + (now - taken);
        }
        int earliest = backup.getEarliestWallUs() == 0 ? taken : Epoch.at(backup.getEarliestWallUs());
        int lainS = earliest == 0 ? 0 : Math.max(0, now - earliest);
        return Math.max(now, Math.addExact(Math.max(used, taken), lainS));
    }
}
