package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.tuples.Nameplate;

/**
 * A boot ends brief holds, but its sample can wait in a backlog while the acknowledgement of a later hold passes it. All of that
 * device's brief holds are then kept, and it reports those that the boot did end.
 */
final class HoldsAfterBoots {
    /** A sample's date leaves out its time in the air. */
    private static final long MARGIN_US = 1_000_000;

    private final LeaderContext context;
    private final long tookOverUs;
    private final Map<String, Long> acknowledgedUs = new HashMap<>();

    HoldsAfterBoots(LeaderContext context) {
        this.context = context;
        tookOverUs = context.steadyUs();
    }

    void briefHoldAcknowledged(String device) {
        acknowledgedUs.put(device, context.steadyUs());
    }

    /** The sample as the log should have it. */
    Sample judged(DeviceSpec device, Sample sample, long takenUs) {
        return sample.getKind() == Sample.Kind.BOOT
                        && !WiredSpecs.isWired(device)
                        && context.state().device(device.getName()).holds().stream()
                                .anyMatch(ActuatorHolds::isBrief)
                        && mayHaveOneFromAfter(device, takenUs - sample.getMayBeOlderMs() * 1_000L)
                ? sample.toBuilder().setHoldsGoOn(true).build()
                : sample;
    }

    /** Older firmware may not report the ends, so there a mere doubt keeps no hold. */
    private boolean mayHaveOneFromAfter(DeviceSpec device, long bootUs) {
        return ConfigurationCheck.hasRevision(context.state(), device, Nameplate.TAKES_LASTING_EVENTS)
                ? acknowledgedUs.getOrDefault(device.getName(), tookOverUs) >= bootUs - MARGIN_US
                : acknowledgedUs.getOrDefault(device.getName(), Long.MIN_VALUE) >= bootUs;
    }
}
