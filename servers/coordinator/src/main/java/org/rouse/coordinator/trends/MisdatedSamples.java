package org.rouse.coordinator.trends;

import static org.rouse.shard.recording.TrendSample.DAY_US;
import static org.rouse.shard.recording.TrendSample.TICK_US;

import org.rouse.coordinator.volumes.Volume;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.shard.recording.TrendDates;
import org.rouse.shard.recording.TrendSample;

/**
 * Finds the samples that were stored under a date that was ahead, before cluster version 5 noted its steps. Their true dates are lost. They show by
 * being dated later than the steady clock allows, which stays so after the wrong date has come.
 */
final class MisdatedSamples {
    private static final long CLOCKS_AGREE_TICKS = 60_000_000 / TICK_US;
    /** A search takes the value at its start from so far back. */
    private static final long CARRIED_TICKS = 2 * DAY_US / TICK_US;

    private MisdatedSamples() {}

    /** Any later sample of the volume is misdated. */
    static long latestSoundTick(Volume volume, TrendDates dates) {
        return dates.latestTickAt(volume.outline().getLastSteadyUs()) + CLOCKS_AGREE_TICKS;
    }

    /** Whether a trend between these dates may lack one. */
    static boolean mayBelongIn(VolumeStore.Contents<TrendSample> trends, TrendDates dates, long since, long until) {
        long sinceTick = dates.firstTickAt(since);
        long untilTick = dates.firstTickAt(until);
        long soundTick = Long.MIN_VALUE;
        for (Volume volume : trends.volumes()) {
            long latest = volume.outline().getLatestUs() / TICK_US;
            long allowed = latestSoundTick(volume, dates);
            if (latest <= allowed) {
                soundTick = Math.max(soundTick, volume.outline().getEarliestUs() / TICK_US);
            } else if (untilTick > soundTick && sinceTick <= allowed + CARRIED_TICKS) {
                return true;
            }
        }
        long present = dates.latestTickAt(Long.MAX_VALUE) + CLOCKS_AGREE_TICKS;
        return trends.unwritten().stream().anyMatch(sample -> sample.tick() > present);
    }
}
