package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.messages.CellAddress;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Watermark;
import org.rouse.shard.state.BagRef;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.SensorTrust;
import org.rouse.tuples.Value;

/**
 * How far each bag has been heard: no change to it can still come that is older than its watermark.
 *
 * <p>A device numbers its samples, and puts the oldest that are not logged on each frame that it sends. So a sample is a watermark at its own
 * time, and any other word is one at the time of its batch, unless it came with a backlog that may go on. Another building tells of its own bags when asked.
 * The watermark of a faulty or overridden device stands still, as a silent one's does.
 */
public final class Watermarks {
    /** A gateway may answer a probe by itself for so long after it has heard the device.  */
    private static final long HEARSAY_US = 1_000_000;

    private static final long BACKLOG_ENDS_US = HEARSAY_US + 200_000;

    private static final long ASK_AGAIN_US = 1_500_000;

    private final LeaderContext context;
    private final Cells cells;
    private final Map<String, Hearing> hearings = new HashMap<>();
    private final Map<String, Long> earlyByUs = new HashMap<>();
    private final Map<String, Integer> gapsInPauses = new HashMap<>();
    private final Set<String> askedAbroad = new TreeSet<>();

    private final Set<WatermarkQueries> waiting = new LinkedHashSet<>();

    /** The devices of the plan under which the hearings were made. */
    private Map<String, DeviceSpec> sources = Map.of();

    private long allGapsInPauses;

    private static final class Hearing {
        boolean isGuessedInPause;
        boolean isDated;
        long untilUs = LineHistory.EVER_US;
        long backlogUs = LineHistory.EVER_US;
        long beforeGapUs = LineHistory.EVER_US;
        long askedUs = LineHistory.EVER_US;
        long lateByUs;
    }

    public Watermarks(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    /** Forgets the words of each name that may have passed to another unit. Of another building's names that cannot be told. */
    void followPlan() {
        hearings.keySet().removeIf(bag -> !isStillItsSource(bag));
        sources = context.plan().devices();
        askedAbroad.clear();
    }

    private boolean isStillItsSource(String bag) {
        DeviceSpec before = sources.get(bag);
        DeviceSpec now = context.plan().devices().get(bag);
        return before != null
                && now != null
                && CellAddress.of(before).equals(CellAddress.of(now))
                && before.getReplacements() == now.getReplacements()
                && before.getPointsList().equals(now.getPointsList());
    }

    /** Whether the line reads what a device senses, or a bag of another building. */
    boolean mayComeLate(Line.Seek line) {
        DeviceSpec device = context.plan().devices().get(line.bag());
        return device == null
                ? context.plan().imports(line.bag())
                : device.getPointsList().stream()
                        .anyMatch(point -> isSensed(point)
                                && line.fields().get(0).condition().accepts(Value.of(point.getName())));
    }

    public long of(String bag) {
        return of(new BagRef(bag));
    }

    long of(BagRef bag) {
        Hearing hearing = hearings.get(bag.name());
        long untilUs = hearing == null ? LineHistory.EVER_US : hearing.untilUs;
        DeviceState device = bag.device(context.state());
        if (device == null || (SensorTrust.isImpaired(device) && !isOutOfService(bag.name()))) {
            return untilUs;
        }
        if (isOutOfService(bag.name())) {
            return context.steadyUs();
        }
        return device.isSampledBeforeAnOutage() ? untilUs : Math.max(untilUs, device.sampledUs());
    }

    /** Whether it is a device of this building whose readings no rule sees. Then no word of it is awaited either. */
    boolean isOutOfService(String bag) {
        return SensorTrust.isOutOfService(context.state(), bag)
                && context.clusterVersion() >= SensorTrust.CLUSTER_VERSION;
    }

    void datedEarlyBy(String building, long atMostUs) {
        earlyByUs.put(building, atMostUs);
    }

    /** By how much the bag's newest change may be dated too early. Only another building's can be. */
    long earlyByUs(String bag) {
        return context.plan().imports(bag) ? earlyByUs.getOrDefault(Names.building(bag), 0L) : 0;
    }

    void datedLateBy(String bag, int atMostMs, boolean isDated) {
        hearing(bag).lateByUs = atMostMs * 1_000L;
        hearing(bag).isDated = isDated;
    }

    /** Whether the newest change to another building's bag came with its time. */
    boolean isDated(String bag) {
        return hearing(bag).isDated;
    }

    /** By how much the bag's newest change may be dated too late. */
    long lateByUs(String bag) {
        if (context.plan().devices().containsKey(bag) && !context.isPaused()) {
            return context.state().device(bag).lateByUs();
        }
        Hearing hearing = hearings.get(bag);
        return hearing == null ? 0 : hearing.lateByUs;
    }

    /** The watermark that the bag had before the gap that its newest sample tells of. */
    long beforeGap(String bag) {
        Hearing hearing = hearings.get(bag);
        return hearing == null ? LineHistory.EVER_US : hearing.beforeGapUs;
    }

    /** Call it before the item is taken into the log. */
    void hearing(DeviceSpec device, GatewayItem item) {
        if (item.hasSample()) {
            Sample sample = item.getSample();
            long beforeUs = of(device.getName());
            Hearing hearing = hearing(device.getName());
            hearing.lateByUs = sample.getMayBeOlderMs() * 1_000L;
            noteTimeBeforeGap(device.getName(), sample);
            if (sample.hasAfterPreviousMs()
                    || sample.getMadeEarlierMs() > 0
                    || sample.getAgeMs() > MatchTimeline.BLUR_US / 1000
                    || sample.getNumber()
                            > context.state().device(device.getName()).loggedSample() + 1) {
                hearing.backlogUs = context.steadyUs();
                hearing.untilUs = LineHistory.EVER_US;
            }
            if (sample.getKind() == Sample.Kind.UNFIT || sample.getKind() == Sample.Kind.OVERRIDDEN) {
                hearing.untilUs = beforeUs;
            }
        } else if (item.getOffer().getSample()
                > context.state().device(device.getName()).loggedSample()) {
            // The offer has come without its report, which waits for the leader's time.
            hearing(device.getName()).backlogUs = context.steadyUs();
        } else if (isWordOfTheDevice(item) && !isImpaired(device.getName())) {
            Hearing hearing = hearing(device.getName());
            if (context.steadyUs() - hearing.backlogUs > BACKLOG_ENDS_US) {
                long heardUs = cells.sentByUs(device) - keptUs(device, item);
                hearing.untilUs = Math.max(hearing.untilUs, heardUs);
            }
        }
    }

    /** That an earlier offer covers a part is the gateway's own finding, so that counts only as of the offer's age. */
    private static boolean isWordOfTheDevice(GatewayItem item) {
        return item.hasVote()
                || (item.hasOffer() && (!covers(item) || item.getOffer().hasAgeMs()))
                || item.hasApplied()
                || item.hasReachableMs();
    }

    /** How long the gateway may have had the word before it sent it. */
    private static long keptUs(DeviceSpec device, GatewayItem item) {
        if (covers(item)) {
            return item.getOffer().getAgeMs() * 1_000L;
        }
        boolean mayBeHearsay = item.hasReachableMs()
                && item.getReachableMs() == 0
                && !item.getFirsthand()
                && !WiredSpecs.isWired(device);
        return mayBeHearsay ? HEARSAY_US : 0;
    }

    private static boolean covers(GatewayItem item) {
        return item.getOffer().getKind() == Offer.Kind.COVERS;
    }

    /** No word of a device sets a rule off unless it changes a bag, so these are looked at for as long as they wait. */
    void poll(WatermarkQueries inquiries) {
        waiting.add(inquiries);
    }

    void tick() {
        if (!waiting.isEmpty()) {
            waiting.removeIf(inquiries -> !inquiries.poll());
        }
        context.ticker().briskIf(!waiting.isEmpty());
    }

    /** A paused shard has heard a sample that was taken then, and does not log it. */
    void heardInPause(String device, long takenUs) {
        Hearing hearing = hearing(device);
        hearing.untilUs = isImpaired(device) ? hearing.untilUs : Math.max(hearing.untilUs, takenUs);
    }

    void datedInPause(String device, boolean isGuess) {
        hearing(device).isGuessedInPause = isGuess;
    }

    /** Whether the date of the device's newest sample is only the earliest that it can have. */
    boolean isLooselyDated(String device) {
        return context.isPaused()
                ? hearing(device).isGuessedInPause
                : context.state().device(device).isLooselyDated();
    }

    /** A paused shard has heard that the device was blind since its last sample. Call it before that moves the watermark. */
    void gapInPause(String device, Sample sample) {
        noteTimeBeforeGap(device, sample);
        allGapsInPauses++;
        gapsInPauses.merge(device, 1, Integer::sum);
    }

    /** Between the two ends of an overflow the device is heard, and passes readings over all the same. */
    private void noteTimeBeforeGap(String device, Sample sample) {
        hearing(device).beforeGapUs = followsGap(sample) || isImpaired(device) ? of(device) : LineHistory.EVER_US;
    }

    private boolean isImpaired(String device) {
        return SensorTrust.isImpaired(context.state().device(device));
    }

    /** How many blind times of the bag this leader has heard of and not logged. */
    int gapsInPauses(String bag) {
        return gapsInPauses.getOrDefault(bag, 0);
    }

    /** Counts the gaps of all bags, logged or not. */
    long allGaps() {
        return allGapsInPauses + context.state().shardBags().allGaps();
    }

    static boolean followsGap(Sample sample) {
        return sample.getKind() == Sample.Kind.BOOT || sample.getFollowsGap();
    }

    /** Whether the device's health has said since that time that it cannot be heard, or believed. */
    boolean wasLostBy(String bag, long atUs) {
        Fitness fitness = HealthFacts.shown(context.state(), bag);
        return context.plan().devices().containsKey(bag)
                && (fitness == Fitness.SILENT
                        || fitness == Fitness.UNREACHABLE
                        || fitness == Fitness.OUT_OF_SERVICE
                        || isImpaired(bag))
                && context.state().device(bag).diagnosedUs() <= atUs;
    }

    boolean isLeaderShortOfTime() {
        return context.agenda().unstarted() > 0 || context.intake().isLimited();
    }

    /** Seeks a word from the bag's device. Without {@code hurry} that waits for its window, which costs it little. */
    public void ask(String bag, boolean hurry) {
        DeviceSpec device = context.plan().devices().get(bag);
        if (device == null) {
            askedAbroad.add(bag);
            return;
        }
        Hearing hearing = hearing(bag);
        if (!context.isPaused()
                && !isImpaired(bag)
                && cells.reaches(device)
                && context.state().device(bag).incarnation() > 0
                && context.steadyUs() - hearing.askedUs >= (hurry ? ASK_AGAIN_US : LivenessProbes.ASK_AGAIN_US)
                && context.steadyUs() - hearing.backlogUs > BACKLOG_ENDS_US) {
            hearing.askedUs = context.steadyUs();
            ShardItem.Builder probe = LivenessProbes.probe(device, hurry);
            probe.getProbeBuilder().setWantsAFrame(true);
            cells.send(device, probe);
        }
    }

    /** The bags of that building which rules have asked after since the last call. */
    List<String> takeAsked(String building) {
        List<String> bags = askedAbroad.stream()
                .filter(bag -> Names.building(bag).equals(building))
                .toList();
        bags.forEach(askedAbroad::remove);
        return bags;
    }

    /** Answers another building's question about one of this shard's bags, and seeks its device for the next answer. */
    Watermark tell(String bag) {
        DeviceSpec device = context.plan().devices().get(bag);
        Watermark.Builder answer = Watermark.newBuilder().setBag(bag);
        if (device != null && device.getPointsList().stream().anyMatch(Watermarks::isSensed)) {
            answer.setAgeUs(Math.max(0, context.steadyUs() - of(bag)));
            if (answer.getAgeUs() > ASK_AGAIN_US / 3) {
                ask(bag, true);
            }
        }
        return answer.build();
    }

    /** The log has all the changes that the building had made when it gave these answers. */
    void fed(String building, long sentUs, List<Watermark> answers) {
        answers.forEach(answer -> hearing(answer.getBag()).untilUs = sentUs - answer.getAgeUs());
    }

    private Hearing hearing(String bag) {
        return hearings.computeIfAbsent(bag, any -> new Hearing());
    }

    private static boolean isSensed(PointSpec point) {
        return point.getRole() == PointSpec.Role.SENSOR || point.getRole() == PointSpec.Role.EVENT;
    }
}
