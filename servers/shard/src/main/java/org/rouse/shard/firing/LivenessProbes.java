package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.ShardItem;
import org.rouse.rules.Fitness;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WindowSearches;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Quiet;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;

/**
 * Asks after the devices whose loss has to be noticed soon.
 *
 * <pre>
 * heard --quiet for its heartbeat, less a few wake periods--> asked in its windows, which costs it little
 * asked in its windows --quiet for its heartbeat--> sought in earnest, until it answers or its gateway calls it silent
 * </pre>
 *
 * The shard asks, and the device keeps no timer, so a new rule is covered at once and an outage costs a device nothing.
 * The log keeps roughly when each was last heard, so a new leader goes on counting.
 */
final class LivenessProbes {
    private static final long LOOK_EVERY_US = 500_000;
    /** A gateway goes on seeking for somewhat longer than this. */
    static final long ASK_AGAIN_US = 4_000_000;

    /** A wake call costs a device far more than a few tries in its windows. */
    private static final int FREE_WINDOWS = 3;

    /** Those that are due when a leader or gateway begins are asked within this time, and not all at once. */
    private static final long FIRST_ASKED_WITHIN_US = 3_000_000;
    /** How long one leader seeks a device before it blames it, whatever those before it did. */
    private static final long OWN_SEARCH_US = 15_000_000;
    /** A device that is so much overdue and not yet silent has had nobody to ask after it. */
    private static final long UNWATCHED_US = 30_000_000;

    private static final class Watch {
        long begunUs;
        long notBeforeUs;
        /** Quiet counts from here at the earliest. */
        long fromUs;

        long askedUs = Long.MIN_VALUE / 2;
        boolean inEarnest;
    }

    private final LeaderContext context;
    private final Cells cells;
    private final Map<String, Watch> watches = new HashMap<>();
    private List<DeviceSpec> watched = List.of();
    private long lookedUs = Long.MIN_VALUE / 2;

    /** When some device is next to be asked. */
    private long nextUs;

    LivenessProbes(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    void followPlan() {
        watched = context.plan().devices().values().stream()
                .filter(device -> device.getHeartbeatMs() > 0 && !device.getOutOfService())
                .toList();
        watches.keySet().retainAll(watched.stream().map(DeviceSpec::getName).collect(Collectors.toSet()));
    }

    void tick() {
        if (context.steadyUs() - lookedUs >= LOOK_EVERY_US) {
            lookedUs = context.steadyUs();
            nextUs = Long.MAX_VALUE / 2;
            watched.forEach(this::look);
        }
        context.ticker().within(Math.max(nextUs, lookedUs + LOOK_EVERY_US) - context.steadyUs());
    }

    /** Whether it listens only in its windows, and has been sought in vain through several. */
    boolean isOverdue(DeviceSpec device) {
        Watch watch = watches.get(device.getName());
        return watch != null
                && !device.getOnDemand()
                && quietUs(device, watch) > device.getHeartbeatMs() * 1000L + WindowSearches.longestUs(device)
                && context.steadyUs() - watch.begunUs > Math.min(WindowSearches.longestUs(device), OWN_SEARCH_US);
    }

    private void look(DeviceSpec device) {
        if (!cells.reaches(device) || context.state().device(device.getName()).incarnation() == 0) {
            watches.remove(device.getName());
            return;
        }
        long heartbeatUs = device.getHeartbeatMs() * 1000L;
        long leadUs = Math.min(heartbeatUs / 2, FREE_WINDOWS * 1000L * device.getWakePeriodMs() + LOOK_EVERY_US);
        Watch watch = watches.computeIfAbsent(device.getName(), name -> begin(device, heartbeatUs - leadUs));
        long quietUs = quietUs(device, watch);
        keep(device, context.steadyUs() - quietUs);
        nextUs = Math.min(nextUs, lookedUs + heartbeatUs - leadUs - quietUs);
        boolean inEarnest = quietUs >= heartbeatUs;
        // A rule acts on "silent" without asking again, so that must not outlast its cause.
        boolean isSilent = HealthFacts.shown(context.state(), device.getName()) == Fitness.SILENT;
        nextUs = isSilent ? lookedUs : nextUs;
        if ((isSilent || quietUs >= heartbeatUs - leadUs)
                && lookedUs >= watch.notBeforeUs
                && (lookedUs - watch.askedUs >= ASK_AGAIN_US || (inEarnest && !watch.inEarnest))) {
            watch.askedUs = lookedUs;
            watch.inEarnest = inEarnest;
            cells.send(device, probe(device, inEarnest));
        }
    }

    /** Being sought in earnest keeps a device without a receiver awake, and finds it no sooner. */
    static ShardItem.Builder probe(DeviceSpec device, boolean inEarnest) {
        return ShardItem.newBuilder()
                .setProbe(Effort.newBuilder().setWidth(1).setRoutine(!inEarnest || !device.getOnDemand()));
    }

    /** If nobody could hear the device for a while, its count begins afresh, at a point that spreads a cell's questions out. */
    private Watch begin(DeviceSpec device, long unaskedUs) {
        long hash = (device.getName().hashCode() * 0x9e3779b97f4a7c15L) >> 16;
        long loggedUs = context.state().device(device.getName()).quietSinceUs();
        boolean goesOn = loggedUs != 0
                && lookedUs - loggedUs
                        < device.getHeartbeatMs() * 1000L + WindowSearches.longestUs(device) + UNWATCHED_US
                && HealthFacts.shown(context.state(), device.getName()) != Fitness.UNREACHABLE;
        Watch watch = new Watch();
        watch.begunUs = lookedUs;
        watch.fromUs = goesOn ? loggedUs : lookedUs - Math.floorMod(hash, unaskedUs);
        watch.notBeforeUs = lookedUs + (goesOn ? Math.floorMod(hash, FIRST_ASKED_WITHIN_US) : 0);
        return watch;
    }

    /** The log may lag by a quarter of a heartbeat, which only makes the next leader ask sooner. */
    private void keep(DeviceSpec device, long sinceUs) {
        long loggedUs = context.state().device(device.getName()).quietSinceUs();
        if (loggedUs == 0 || sinceUs - loggedUs > device.getHeartbeatMs() * 1000L / 4) {
            context.log()
                    .recordSometime(Fact.newBuilder()
                            .setQuiet(Quiet.newBuilder()
                                    .setDevice(device.getName())
                                    .setSinceSteadyUs(sinceUs)));
        }
    }

    private long quietUs(DeviceSpec device, Watch watch) {
        DeviceState state = context.state().device(device.getName());
        return context.steadyUs() - Math.max(watch.fromUs, state.heardUs() == 0 ? Long.MIN_VALUE : state.heardUs());
    }
}
