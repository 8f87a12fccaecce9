package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Begun;
import org.rouse.shard.proto.Counters;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Served;
import org.rouse.shard.proto.StagedPart;

/**
 * The sum of a shard's facts. Every replica keeps one of what is committed. A leader keeps a second that also has what
 * it has proposed, and schedules against that.
 */
public final class ShardState {
    Plan plan = new Plan(BuildingPlan.getDefaultInstance());
    final ShardBags shardBags = new ShardBags();
    final BagMap<DeviceState> devices = new BagMap<>();
    final Map<String, Served> cells = new LinkedHashMap<>();
    final RuleStates rules = new RuleStates();
    final Map<TxnId, Begun> undecided = new LinkedHashMap<>();
    final Map<TxnId, Prepared> prepared = new LinkedHashMap<>();
    final Map<TxnId, List<Delivery>> deliveries = new LinkedHashMap<>();
    /** The devices that have yet to apply each commit. It is derived from {@link DeviceState#pending}. */
    final Map<TxnId, Set<String>> pending = new LinkedHashMap<>();

    final Map<String, Long> followed = new LinkedHashMap<>();
    final FollowedBags copies = new FollowedBags(this);
    final FedLags lags = new FedLags();
    final HeardBags heard = new HeardBags(this);

    final TakenAbroad takenAbroad = new TakenAbroad();
    final SpreadCommits spread = new SpreadCommits(this);
    final RaisedAlarms alarms = new RaisedAlarms();
    final OpenConditions conditions = new OpenConditions();
    final Excursions excursions = new Excursions();
    final DailyFigures figures = new DailyFigures();
    final PastOutages outages = new PastOutages();
    final ShelvedAlarms shelvedAlarms = new ShelvedAlarms();
    final OperatorNotes notes = new OperatorNotes();
    final ServiceMarks serviceMarks = new ServiceMarks();
    final StagedParts staged = new StagedParts(this);
    final EarlierStages earlierStages = new EarlierStages(this);
    final Parcels parcels = new Parcels();
    final UnappliedParts unapplied = new UnappliedParts();
    /** A device's counters are lost with its name, so these are noted before each change of the site. */
    Counters highest = Counters.getDefaultInstance();

    Epoch epoch = Epoch.FIRST;
    TokenRoll tokens = TokenRoll.getDefaultInstance();
    long committed;
    long aborted;
    /** The cluster version of the fact that is being applied. It must have the effect that it has in that version's release. */
    int factVersion = Release.NEWEST_VERSION;

    @Nullable
    List<DeviceState> roll;

    /** Hears what a fact did. */
    public interface Listener {
        default void bagChanged(String bag) {}

        /** A raised alarm has been acknowledged, and its cause has ended. */
        default void alarmClosed(Alarm alarm) {}

        default void decided(Decided decided) {}

        /** A commit with {@code then} has moved on. */
        default void stagesChanged(TxnId txn) {}

        /** A commit has {@linkplain LeftOut left out} these parts. */
        default void leftOut(List<StagedPart> parts) {}
    }

    public ShardState() {
        adopt(plan);
    }

    public void apply(Fact fact, Listener listener) {
        apply(fact, Release.NEWEST_VERSION, listener);
    }

    /** For a fact from a log entry of this format. */
    public void apply(Fact fact, int format, Listener listener) {
        factVersion = format;
        switch (fact.getKindCase()) {
            case TOOK_OVER -> {
                TransactionFacts.abortUndecided(this, fact.getTookOver(), listener);
                OutageFacts.follow(this, fact.getTookOver());
            }
            case INSTALLED -> Installation.install(this, new Plan(fact.getInstalled(), plan), fact.getRenamesHealth());
            case SERVED -> cells.put(fact.getServed().getCell(), fact.getServed());
            case JOINED -> DeviceFacts.join(this, fact.getJoined());
            case FITTED -> ConfigurationCheck.fit(this, fact.getFitted());
            case STAGES_STOOD -> earlierStages.stood(fact.getStagesStood());
            case STAGES_DATED -> staged.date(fact.getStagesDated());
            case PARTS_DATED -> DeviceFacts.dateParts(this, fact.getPartsDated());
            case HOLD_DATED -> DeviceFacts.dateHold(this, fact.getHoldDated());
            case SAMPLED -> {
                ResumedSensors.heard(this, fact.getSampled().getDevice());
                DeviceFacts.sample(this, fact.getSampled());
            }
            case EXPIRED -> DeviceFacts.expire(this, fact.getExpired());
            case TICKED -> ClockFacts.tick(this, fact.getTicked());
            case MOMENT -> rules.note(fact.getMoment());
            case QUIET ->
                device(fact.getQuiet().getDevice()).quietSinceUs =
                        fact.getQuiet().getSinceSteadyUs();
            case HEARD_IN_PAUSE -> heard.hear(fact.getHeardInPause());
            case LEASED ->
                device(fact.getLeased().getDevice()).leased =
                        fact.getLeased().toBuilder().clearDevice().build();
            case BOOKED ->
                device(fact.getBooked().getDevice()).booked =
                        fact.getBooked().toBuilder().clearDevice().build();
            case CASCADED -> rules.note(fact.getCascaded());
            case COMPARED -> DeviceFacts.compare(this, fact.getCompared());
            case RECALLED -> DeviceFacts.recall(this, fact.getRecalled());
            case LOOKED_BACK -> rules.note(fact.getLookedBack());
            case HELD_UP -> rules.note(fact.getHeldUp());
            case ADMITTED -> rules.note(fact.getAdmitted());
            case MARKED -> rules.note(fact.getMarked());
            case RESTED -> rules.note(fact.getRested());
            case BEGUN -> undecided.put(fact.getBegun().getAttempt().getTxn(), fact.getBegun());
            case NUMBERED -> DeviceFacts.number(this, fact.getNumbered());
            case PREPARED -> prepared.put(fact.getPrepared().getTxn(), fact.getPrepared());
            case DECIDED -> TransactionFacts.decide(this, fact.getDecided(), listener);
            case RESOLVED -> TransactionFacts.resolve(this, fact.getResolved());
            case APPLIED ->
                DeviceFacts.settle(
                        this, fact.getApplied().getDevice(), fact.getApplied().getNumber());
            case STAGE_STARTED -> StageTimings.start(this, fact.getStageStarted());
            case TIMED -> unapplied.note(fact.getTimed());
            case PARCELS_RELEASED -> parcels.release(fact.getParcelsReleased());
            case PARCELS_DELIVERED -> parcels.delivered(fact.getParcelsDelivered(), staged::heardOf);
            case SETTLED -> TransactionFacts.settle(this, fact.getSettled());
            case SERVICE_MARKED -> {
                serviceMarks.note(fact.getServiceMarked());
                staged.sweep(fact.getServiceMarked().getDevice());
            }
            case DISABLED -> notes.disable(fact.getDisabled());
            case RENAME_NOTICE -> notes.note(fact.getRenameNotice());
            case FOLLOWED -> copies.follow(fact.getFollowed());
            case LAGGING -> lags.feed(fact.getLagging(), shardBags);
            case TALLIED -> figures.note(fact.getTallied());
            case DIAGNOSED -> HealthFacts.diagnose(this, fact.getDiagnosed());
            case RAISED -> {
                alarms.raise(fact.getRaised(), factVersion);
                if (fact.getClearsOverflows()) {
                    device(fact.getRaised().getSubject()).overflows = 0;
                }
            }
            case ROLLED -> tokens = fact.getRolled();
            case ACKNOWLEDGED -> {
                alarms.acknowledge(fact.getAcknowledged(), factVersion, listener);
                conditions.acknowledge(fact.getAcknowledged());
                staged.acknowledged(fact.getAcknowledged().getAlarm());
            }
            case DROPPED -> UnappliedParts.drop(this, fact.getDropped());
            case HANDED_OVER -> UnitCounters.handedOver(this, fact.getHandedOver());
            case ACTED -> notes.acted(fact.getActed());
            case CELL_OUTAGE -> notes.note(fact.getCellOutage());
            case ALARMS_CHANGED -> {
                conditions.follow(fact.getAlarmsChanged());
                alarms.end(Set.copyOf(fact.getAlarmsChanged().getEndedList()), listener);
                fact.getAlarmsChanged().getEscalatedList().forEach(alarms::escalate);
                fact.getAlarmsChanged().getShelvedList().forEach(shelvedAlarms::follow);
                notes.forgetRadioAlarms();
            }
            case STALE_VOTE, AUDIT_RESTORED -> {}
            case RADIO_ALARM -> notes.noteRadio(fact.getRadioAlarm());
            case MENDING -> RecoveryFacts.mend(this, fact.getMending());
            case FENCED ->
                RecoveryFacts.fence(
                        this, fact.getFenced().getDevice(), fact.getFenced().getIncarnation());
            case KIND_NOT_SET ->
                throw new IllegalStateException("the log holds a fact of a later release; upgrade this node");
        }
        shardBags.changed().forEach(heard::changed);
        heard.endFact();
        shardBags.endFact(!fact.hasMending(), bag -> {
            notes.changed(bag, fact);
            listener.bagChanged(bag);
        });
        if (factVersion < 4) {
            shardBags.feed().forgetNews();
        }
        excursions.follow(this, fact, listener);
        staged.endFact(listener);
    }

    public Parcels parcels() {
        return parcels;
    }

    public int factVersion() {
        return factVersion;
    }

    public Plan plan() {
        return plan;
    }

    public Epoch epoch() {
        return epoch;
    }

    public TokenRoll tokens() {
        return tokens;
    }

    public ServiceMarks serviceMarks() {
        return serviceMarks;
    }

    public OperatorNotes notes() {
        return notes;
    }

    public ShardBags shardBags() {
        return shardBags;
    }

    public DeviceState device(String name) {
        return requireNonNull(devices.get(name), name);
    }

    /** The plan's devices in its order, for going through them all without looking any up. */
    public List<DeviceState> roll() {
        roll = roll != null
                ? roll
                : plan.devices().keySet().stream().map(this::device).toList();
        return roll;
    }

    public @Nullable Served served(String cell) {
        return cells.get(cell);
    }

    /** Do not keep it across a fact. */
    public RuleState rule(long id) {
        return rules.of(id);
    }

    public Collection<HeldUp> heldUp() {
        return rules.heldUp();
    }

    public FollowedBags copies() {
        return copies;
    }

    /** Of the tuples in this building's own bags, and of what commits owe them. */
    public long ownHeapBytes() {
        return shardBags.heapBytes() - copies.heapBytes() + staged.heapBytes() + earlierStages.heapBytes();
    }

    public FedLags lags() {
        return lags;
    }

    public HeardBags heard() {
        return heard;
    }

    public TakenAbroad takenAbroad() {
        return takenAbroad;
    }

    public SpreadCommits spread() {
        return spread;
    }

    public StagedParts staged() {
        return staged;
    }

    public EarlierStages earlierStages() {
        return earlierStages;
    }

    public UnappliedParts unapplied() {
        return unapplied;
    }

    public OpenConditions conditions() {
        return conditions;
    }

    public DailyFigures figures() {
        return figures;
    }

    public PastOutages outages() {
        return outages;
    }

    public Excursions excursions() {
        return excursions;
    }

    public ShelvedAlarms shelvedAlarms() {
        return shelvedAlarms;
    }

    public RaisedAlarms alarms() {
        return alarms;
    }

    public Collection<Begun> undecided() {
        return Collections.unmodifiableCollection(undecided.values());
    }

    public @Nullable Prepared prepared(TxnId txn) {
        return prepared.get(txn);
    }

    public Collection<Prepared> prepared() {
        return Collections.unmodifiableCollection(prepared.values());
    }

    public Map<TxnId, List<Delivery>> deliveries() {
        return Collections.unmodifiableMap(deliveries);
    }

    /** This shard's devices that have yet to apply each commit. */
    public Map<TxnId, Set<String>> pending() {
        return Collections.unmodifiableMap(pending);
    }

    /** How far the log has followed another building's bags. */
    public long followedTo(String building) {
        return followed.getOrDefault(building, 0L);
    }

    public long committed() {
        return committed;
    }

    public long aborted() {
        return aborted;
    }

    void adopt(Plan newPlan) {
        plan = newPlan;
        roll = null;
        shardBags.exported = plan.exported();
        shardBags.bags.renumber(plan.numbers());
        devices.renumber(plan.numbers());
        notes.changes.renumber(plan.numbers());
    }

    void take(String bag, long id) {
        shardBags.remove(bag, id);
        DeviceState device = devices.get(bag);
        if (device != null) {
            device.expiries.remove(id);
        }
    }

    void feedWhole(String bag) {
        boolean paged = factVersion >= 3
                && plan.stores().contains(bag)
                && shardBags.heapBytes(bag) > ShardBags.MOST_WHOLE_BYTES;
        shardBags.feedWhole(
                paged ? ShardBags.paged(bag) : heard.whole(bag),
                factVersion >= 3 ? plan.source().getVersion() : 0);
    }
}
