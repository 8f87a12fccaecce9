package org.rouse.shard.inspect;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.Figures;
import org.rouse.messages.Protos;
import org.rouse.messages.Units;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BatteryRow;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.LinkRow;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.RadioPath;
import org.rouse.messages.proto.RuleRow;
import org.rouse.messages.proto.ServiceMark;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.messages.proto.TupleData;
import org.rouse.rules.Rule;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.firing.Firings;
import org.rouse.shard.firing.MovingRules;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.Participant;
import org.rouse.shard.participant.PendingParts;
import org.rouse.shard.participant.TimedParts;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.recording.PointValues;
import org.rouse.shard.state.ActuatorPositions;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.OperatorNotes;
import org.rouse.shard.state.ServiceMarks;
import org.rouse.shard.tracing.Timeline;
import org.rouse.shard.tracing.Trace;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;
import org.rouse.wire.HardwareId;

/** Answers with one page of one list, after one pass over what the leader knows. It wakes no device. */
public final class Inspector {
    private static final int TUPLES_SHOWN = 32;
    /** Else, at a peak, the newest timelines would all be undecided, and have no rule's name yet. */
    private static final long UNDECIDED_SHOWN_AFTER_US = 1_000_000;

    private final LeaderContext context;
    private final Participant participant;
    private final Firings firings;
    private final Cells cells;
    private final PointTree tree;

    public Inspector(LeaderContext context, Participant participant, Firings firings, Cells cells) {
        this.cells = cells;
        this.context = context;
        this.participant = participant;
        this.firings = firings;
        tree = new PointTree(context);
    }

    public void followPlan() {
        context.trace()
                .keepOnly(
                        context.plan().devices().keySet(),
                        context.plan().rules().values().stream().map(Rule::name).collect(Collectors.toSet()));
    }

    /** The answer waits for the commit of what it shows, but not for a barrier: looking must not write to the disks. */
    public void inspect(Inspect request, Consumer<ShardReply> reply) {
        if (request.getView() != Inspect.View.SETTINGS && !tree.has(request.getUnder())) {
            reply.accept(ShardReply.newBuilder()
                    .setNotFound(tree.whyNoZone(request.getUnder()))
                    .build());
            return;
        }
        WordFilter search = new WordFilter(request.getSearch(), request.getScopeList(), context.building());
        Inspection.Builder found = Inspection.newBuilder();
        switch (request.getView()) {
            case DEVICES -> devices(request, search).forEach(found::addDevices);
            case ZONES -> tree.zones(request, search).forEach(found::addZones);
            case POINTS -> found.addAllPoints(tree.points(request, search));
            case LINKS -> links(request, search).forEach(found::addLinks);
            case SLOW -> SlowRows.page(context, cells, request, search).forEach(found::addSlow);
            case RULES -> rules(request, search).forEach(found::addRules);
            case SETTINGS -> SettingRows.page(context, request, search).forEach(found::addSettings);
            case HOLDS -> holds(request, search).forEach(found::addHolds);
            case LATCHES -> LatchRows.page(context, request, search).forEach(found::addLatches);
            case LOCKS -> locks(request, search).forEach(found::addLocks);
            case BATTERIES -> batteries(request, search).forEach(found::addBatteries);
            case TIMELINES -> timelines(request, search).forEach(timeline -> found.addTimelines(timeline.summary()));
            case TIMELINE ->
                context.trace().timelines().stream()
                        .flatMap(timeline ->
                                timeline.shareOf(request.getSearch()).map(row -> withUnapplied(timeline, row)).stream())
                        .forEach(found::addTimelines);
            case WAITS -> found.addAllWaits(context.trace().waits());
            case CELLS ->
                cells.rows().stream()
                        .filter(cell -> search.fits(() -> cell.getName() + " " + cell.getGateway()))
                        .forEach(found::addCells);
            case METRICS ->
                found.addAllCells(cells.rows()).setTotals(context.trace().totals());
            case DISABLED ->
                context.state().notes().disabled(context.steadyUs()).forEach(order -> found.getDisabledBuilder()
                        .addOrdersBuilder()
                        .setRule(order.getRule())
                        .setLeftMs((order.getUntilSteadyUs() - context.steadyUs()) / 1000 + 1)
                        .setBy(order.getBy()));
            case PROGRESS ->
                request.getProgressOfList()
                        .forEach(rule -> found.getProgressBuilder().addRules(MovingRules.progressOf(context, rule)));
            case UNRECOGNIZED -> {}
        }
        ShardReply answer = ShardReply.newBuilder()
                .setInspection(found.setTotal(search.found())
                        .setNowUs(context.loop().wallUs())
                        .setLedSinceUs(context.loop().wallUs() - context.trace().ageUs()))
                .build();
        context.log().afterCommit(() -> reply.accept(answer));
    }

    private TimelineRow withUnapplied(Timeline timeline, TimelineRow row) {
        Settled unapplied = context.state().unapplied().of(timeline.txn());
        return row.toBuilder()
                .addAllDropped(unapplied.getDroppedList())
                .addAllSuperseded(unapplied.getSupersededList())
                .addAllLeftOut(unapplied.getLeftOutList())
                .setUnproven(unapplied.getUnproven() > 0)
                .addAllApart(unapplied.getApartList().stream()
                        .map(TimedParts::sentence)
                        .toList())
                .build();
    }

    private Stream<DeviceRow> devices(Inspect request, WordFilter search) {
        FirstRows<DeviceSpec> page = new FirstRows<>(Comparator.comparing(DeviceSpec::getName), request.getLimit());
        for (DeviceSpec device : context.plan().devices().values()) {
            if ((request.getChangedWithinMs() == 0 || unchangedUs(device) / 1000 <= request.getChangedWithinMs())
                    && search.shows(device.getName())
                    && search.fits(() -> device.getName() + " " + search.known(device.getCell()) + " " + health(device))
                    && device.getName().compareTo(request.getAfter()) > 0) {
                page.offer(device);
            }
        }
        return page.rows().map(this::row);
    }

    private DeviceRow row(DeviceSpec device) {
        String name = device.getName();
        DeviceState state = context.state().device(name);
        List<HoldRow> holds = HoldRows.of(context, name);
        ServiceMark mark = context.state().serviceMarks().of(name);
        return DeviceRow.newBuilder()
                .setStamp(Stamps.ofService(mark, holds))
                .setOutOfService(mark == null ? "" : ServiceMarks.words(mark))
                .setOutOfServiceUntilUs(mark == null ? 0 : context.wallUs(mark.getUntilSteadyUs()))
                .setName(name)
                .setCell(device.getCell())
                .setHardwareId(WiredSpecs.isWired(device) ? "" : HardwareId.text(Units.hardwareId(device)))
                .setHealth(health(device))
                .setNeverJoined(state.incarnation() == 0)
                .addAllTuples(newest(context.state().shardBags().entries(name)))
                .setSampledUs(state.loggedSample() == 0 ? 0 : context.sampledWallUs(state))
                .setLocks(participant.holders(name).size())
                .setPending(state.pending().size())
                .addAllOutputs(HoldRows.outputs(context, name, holds))
                .addAllHolds(holds)
                .addAllUnobserved(PointValues.unobserved(context.state(), device))
                .addAllEndedHolds(HoldRows.endedUnseen(context, device))
                .addAllStanding(ActuatorPositions.of(context.state(), device))
                .setRadioVersion(cells.radioVersion(device))
                .setHops(cells.path(device).getHops())
                .setLossPercent(cells.path(device).getLossPercent())
                .setSlowerPercent(cells.path(device).getSlowerPercent())
                .build();
    }

    /** The newest tuple of every point, and of the others the newest that there is room for. Oldest first. */
    private static List<TupleData> newest(List<Entry> entries) {
        Map<Value, Entry> byPoint = new HashMap<>();
        entries.forEach(entry -> byPoint.put(entry.tuple().get(0), entry));
        int spare = entries.size() - Math.max(TUPLES_SHOWN, byPoint.size());
        List<TupleData> shown = new ArrayList<>();
        for (Entry entry : entries) {
            if (spare > 0 && !entry.equals(byPoint.get(entry.tuple().get(0)))) {
                spare--;
            } else {
                shown.add(Protos.data(entry.tuple()));
            }
        }
        return shown;
    }

    /** A sample may be logged long after it was taken, and a new leader does not know when. */
    private long unchangedUs(DeviceSpec spec) {
        String device = spec.getName();
        OperatorNotes.Change change = context.state().notes().lastChange(device);
        long steadyUs = Math.max(context.state().device(device).diagnosedUs(), change == null ? 0 : change.steadyUs());
        steadyUs = Math.max(steadyUs, HoldRows.lastEndedUs(context.state().device(device), context.steadyUs()));
        steadyUs = Math.max(steadyUs, cells.outageChangedUs(spec));
        long unsampledUs =
                context.trace().usage(device).unchangedUs(context.loop().nowUs());
        return Math.min(context.trace().ageUs(), Math.min(unsampledUs, context.steadyUs() - steadyUs));
    }

    private String health(DeviceSpec device) {
        return HealthFacts.word(context.state(), device);
    }

    private Stream<HoldRow> holds(Inspect request, WordFilter search) {
        FirstRows<List<HoldRow>> page =
                new FirstRows<>(Comparator.comparing(rows -> rows.get(0).getDevice()), request.getLimit());
        for (String device : context.plan().devices().keySet()) {
            List<HoldRow> rows = Stream.concat(
                            HoldRows.of(context, device).stream(),
                            request.getOwed() ? HoldRows.owed(context, device) : Stream.empty())
                    .filter(row -> search.shows(device)
                            && search.fits(() -> String.join(
                                    " ", device, row.getPoint(), row.getPriority(), search.shown(row.getOwner()))))
                    .toList();
            if (!rows.isEmpty() && device.compareTo(request.getAfter()) > 0) {
                page.offer(rows);
            }
        }
        return page.rows().flatMap(List::stream);
    }

    private Stream<RuleRow> rules(Inspect request, WordFilter search) {
        Set<String> throttled = firings.throttled().keySet();
        Set<String> setAside = firings.setAside();
        Function<Rule, String> state = rule -> context.state().notes().disabled(rule.name(), context.steadyUs()) != null
                        || setAside.contains(rule.name())
                ? "disabled"
                : throttled.contains(rule.name()) ? "throttled" : rule.watchOnly() ? "watching" : "enabled";
        FirstRows<Rule> page =
                new FirstRows<>(Comparator.comparing(rule -> search.shown(rule.name())), request.getLimit());
        for (Rule rule : context.plan().rules().values()) {
            if (search.showsAny(() -> rule.lines().stream().flatMap(line -> Stream.ofNullable(line.bag())))
                    && search.fits(() -> search.shown(rule.name()) + " " + rule.priority() + " " + state.apply(rule))
                    && search.shown(rule.name()).compareTo(request.getAfter()) > 0) {
                page.offer(rule);
            }
        }
        return page.rows().map(rule -> {
            Trace.Attempts attempts = context.trace().attempts(rule.name());
            return RuleRow.newBuilder()
                    .setName(rule.name())
                    .setBuilding(context.building())
                    .setPriority(rule.priority().word())
                    .setState(state.apply(rule))
                    .setCommitted(attempts.committed())
                    .setAborted(attempts.aborted())
                    .setDecidedUs(attempts.decidedUs())
                    .build();
        });
    }

    private Stream<LockRow> locks(Inspect request, WordFilter search) {
        FirstRows<LockRow> page = new FirstRows<>(Figures.OLDEST_FIRST, request.getLimit());
        Consumer<LockRow> consider = row -> {
            if (search.shows(row.getBag())
                    && search.fits(() -> row.getBag() + " " + row.getTxn() + " " + row.getState())) {
                page.offer(row);
            }
        };
        participant.locks().forEach(consider);
        context.state().pending().values().stream()
                .flatMap(Set::stream)
                .distinct()
                .filter(context.plan().devices()::containsKey)
                .forEach(device -> context.state()
                        .device(device)
                        .pending()
                        .values()
                        .forEach(part -> consider.accept(row(device, part))));
        context.state().staged().all().stream()
                .filter(part -> part.getOpsCount() > 0)
                .forEach(part -> consider.accept(row(part)));
        return page.rows();
    }

    private LockRow row(StagedPart part) {
        return LockRow.newBuilder()
                .setBag(part.getBag())
                .setTxn(Protos.text(part.getStage().getTxn()))
                .setState(LeftOut.is(part) ? "left-out" : "waiting")
                .setSinceUs(context.dateUs(part.getSinceSteadyUs()))
                .build();
    }

    private LockRow row(String device, PendingPart part) {
        return LockRow.newBuilder()
                .setBag(device)
                .setTxn(Protos.text(part.getTxn()))
                .setState(context.steadyUs() > PendingParts.dueUs(context, device, part) ? "overdue" : "pending")
                .setSinceUs(context.dateUs(part.getSinceSteadyUs()))
                .build();
    }

    private Stream<BatteryRow> batteries(Inspect request, WordFilter search) {
        boolean onlyDue = request.getDueWithinMs() > 0;
        String lastDay = LocalDate.ofInstant(
                        Instant.ofEpochMilli(context.loop().wallUs() / 1000 + request.getDueWithinMs()), ZoneOffset.UTC)
                .toString();
        FirstRows<BatteryRow> page =
                new FirstRows<>(onlyDue ? Figures.BY_DEVICE : Figures.WORST_FIRST, request.getLimit());
        for (DeviceSpec device : context.plan().devices().values()) {
            if (!Batteries.powers(device) || !search.shows(device.getName())) {
                continue;
            }
            BatteryRow row = Batteries.row(context, device);
            boolean isDue =
                    row.getLow() || (!row.getDue().isEmpty() && row.getDue().compareTo(lastDay) <= 0);
            if ((isDue || !onlyDue)
                    && search.fits(() -> row.getDevice() + " " + search.shown(row.getDrainedBy()))
                    && row.getDevice().compareTo(request.getAfter()) > 0) {
                page.offer(row);
            }
        }
        return page.rows();
    }

    private Stream<LinkRow> links(Inspect request, WordFilter search) {
        FirstRows<LinkRow> page = new FirstRows<>(Figures.LOSSIEST_FIRST, request.getLimit());
        for (DeviceSpec device : context.plan().devices().values()) {
            RadioPath path = cells.path(device);
            String health = health(device);
            if (!WiredSpecs.isWired(device)
                    && search.shows(device.getName())
                    && (path.getHops() > 0 || health.equals("silent"))
                    && search.fits(() -> device.getName() + " " + search.known(device.getCell()) + " " + health)) {
                double arrives = Math.pow(1 - path.getLossPercent() / 100.0, path.getHops());
                page.offer(LinkRow.newBuilder()
                        .setDevice(device.getName())
                        .setCell(device.getCell())
                        .setHealth(health)
                        .setHops(path.getHops())
                        .setLossPercent(path.getLossPercent())
                        .setPathLossPercent((int) Math.round(100 * (1 - arrives)))
                        .build());
            }
        }
        return page.rows();
    }

    private Stream<Timeline> timelines(Inspect request, WordFilter search) {
        FirstRows<Timeline> page =
                new FirstRows<>(Comparator.comparingLong(Timeline::begunUs).reversed(), request.getLimit());
        for (Timeline timeline : context.trace().timelines()) {
            if (timeline.txn().getHome().equals(context.building())
                    && (timeline.isDecided() || context.loop().wallUs() - timeline.begunUs() > UNDECIDED_SHOWN_AFTER_US)
                    && search.showsAny(() -> Stream.of(timeline.bags().split(" ")))
                    && search.fits(() -> Protos.text(timeline.txn()) + " " + search.shown(timeline.cause()) + " "
                            + timeline.outcome() + (timeline.isConfirmed() ? " confirmed " : " ")
                            + search.known(timeline.bags()))) {
                page.offer(timeline);
            }
        }
        return page.rows();
    }
}
