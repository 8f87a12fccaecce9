package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.PendingPart;

/** What the log knows of one device, apart from its bag. It is kept when a site drops the device: numbers never repeat. */
public final class DeviceState {
    int incarnation;
    long nonce;
    boolean mustJoin;
    long loggedSample;
    long sampledUs;
    Sample.Kind condition = Sample.Kind.FIT;
    long diagnosedUs;
    long overflows;
    long outageUs;
    long nextNumber = 1;
    /** Its tuple in the bag {@code health}, kept at hand once {@link #knowsShown}. It is in no snapshot. */
    @Nullable
    Fitness shown;

    boolean knowsShown;
    private long heardUs;

    final TreeMap<Long, PendingPart> pending = new TreeMap<>();
    /** When each event that can expire does so, by its id. */
    final TreeMap<Long, Long> expiries = new TreeMap<>();

    /** The holds on its outputs, for its snapshot. Only the device knows when a timed one ends, so those are left out. */
    final List<Op> holds = new ArrayList<>(0);

    private DeviceState() {}

    static DeviceState unheard() {
        DeviceState device = new DeviceState();
        device.knowsShown = true;
        return device;
    }

    DeviceState(DeviceState other) {
        incarnation = other.incarnation;
        nonce = other.nonce;
        mustJoin = other.mustJoin;
        loggedSample = other.loggedSample;
        sampledUs = other.sampledUs;
        condition = other.condition;
        diagnosedUs = other.diagnosedUs;
        overflows = other.overflows;
        outageUs = other.outageUs;
        nextNumber = other.nextNumber;
        shown = other.shown;
        knowsShown = other.knowsShown;
        pending.putAll(other.pending);
        expiries.putAll(other.expiries);
        if (!other.holds.isEmpty()) {
            holds.addAll(other.holds);
        }
    }

    DeviceState(DeviceImage image) {
        incarnation = image.getIncarnation();
        nonce = image.getNonce();
        mustJoin = image.getMustJoin();
        loggedSample = image.getLoggedSample();
        sampledUs = image.getSampledSteadyUs();
        condition =
                image.hasCondition() ? image.getCondition() : image.getUnfit() ? Sample.Kind.UNFIT : Sample.Kind.FIT;
        diagnosedUs = image.getDiagnosedSteadyUs();
        overflows = image.getOverflows();
        outageUs = image.getOutageUs();
        nextNumber = image.getNextNumber();
        holds.addAll(image.getHoldsList());
        image.getPendingList().forEach(part -> pending.put(part.getNumber(), part));
        image.getEventsList().forEach(event -> expiries.put(event.getId(), event.getExpiresSteadyUs()));
    }

    DeviceImage image(String name) {
        DeviceImage.Builder image = DeviceImage.newBuilder()
                .setName(name)
                .setIncarnation(incarnation)
                .setNonce(nonce)
                .setMustJoin(mustJoin)
                .setLoggedSample(loggedSample)
                .setSampledSteadyUs(sampledUs)
                .setCondition(condition)
                .setDiagnosedSteadyUs(diagnosedUs)
                .setOverflows(overflows)
                .setOutageUs(outageUs)
                .setNextNumber(nextNumber)
                .addAllHolds(holds)
                .addAllPending(pending.values());
        expiries.forEach((id, atUs) ->
                image.addEvents(DeviceImage.Event.newBuilder().setId(id).setExpiresSteadyUs(atUs)));
        return image.build();
    }

    public int incarnation() {
        return incarnation;
    }

    /** Whether no unit has this incarnation: the device was replaced, or its shard has a new epoch. */
    public boolean mustJoin() {
        return mustJoin;
    }

    public long nonce() {
        return nonce;
    }

    public long loggedSample() {
        return loggedSample;
    }

    /** When the newest logged sample was taken, on the steady clock. */
    public long sampledUs() {
        return sampledUs;
    }

    public boolean unfit() {
        return condition == Sample.Kind.UNFIT || condition == Sample.Kind.OVERRIDDEN;
    }

    /** What the device last said of itself. */
    public Fitness condition() {
        return switch (condition) {
            case UNFIT -> Fitness.FAULT;
            case OVERRIDDEN -> Fitness.OVERRIDE;
            case LOW_BATTERY -> Fitness.LOW_BATTERY;
            default -> Fitness.OK;
        };
    }

    /** When its tuple in the bag {@code health} last changed, on the steady clock. */
    public long diagnosedUs() {
        return diagnosedUs;
    }

    /** When the present leader last heard it, on the steady clock, or zero. It is not logged. */
    public long heardUs() {
        return heardUs;
    }

    public void heard(long steadyUs) {
        heardUs = steadyUs;
    }

    public int pendingCount() {
        return pending.size();
    }

    public long overflows() {
        return overflows;
    }

    /** Above every number that the log has given out. */
    public long nextNumber() {
        return nextNumber;
    }

    public NavigableMap<Long, PendingPart> pending() {
        return Collections.unmodifiableNavigableMap(pending);
    }

    public List<Op> holds() {
        return Collections.unmodifiableList(holds);
    }

    public Map<Long, Long> expiries() {
        return Collections.unmodifiableMap(expiries);
    }
}
