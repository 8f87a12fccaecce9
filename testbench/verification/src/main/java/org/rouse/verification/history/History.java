package org.rouse.verification.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.BadRecordException;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.SiteMap;
import org.rouse.rules.SyntaxException;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A record together with its scenario, indexed for the checks and the report. Any number of threads may read it. */
public final class History {
    /** Processes of one machine read the clock a little before or after what they write down. */
    private static final long PROCESS_SLACK_US = 2_000;
    /** How long it may take to collect the final bags, while rules go on firing. */
    private static final long CLOSING_US = 10 * Times.SECOND_US;

    private static final int LARGE_COMMITS = 10_000;
    private static final String SIMULATED = "sim";

    private final Scenario scenario;
    private final RunRecord record;
    private final long slackUs;
    private final Outages outages;
    private final Absences absences;
    private final List<Commit> commits = new ArrayList<>();
    private final List<TimedStage> timedStages = new ArrayList<>();
    private final Map<CommittedPart, TimedStage> stagesByPart = new HashMap<>();
    private final Map<String, Attempt> attempts = new HashMap<>();
    private final Map<String, List<Commit>> firings = new HashMap<>();
    private final Map<String, List<Attempt>> failures = new HashMap<>();
    private final Map<String, RecordLine.StaleVote> staleVotes = new HashMap<>();
    private final Map<String, Set<String>> withheld = new HashMap<>();
    private final Map<String, Long> proposalsUs = new HashMap<>();
    private final Map<String, Rule> rules = new HashMap<>();
    private final Set<String> keysAcrossSites = new HashSet<>();
    private final Map<String, DeviceHistory> devices = new LinkedHashMap<>();
    private final Map<String, BagHistory> bags = new LinkedHashMap<>();
    private final Map<Integer, Stimulus> stimuli = new HashMap<>();
    private final Map<Integer, Long> takenUsByRow = new HashMap<>();
    private final Map<RecordLine.AddedRules, List<Rule>> addedRules = new ConcurrentHashMap<>();
    private final Map<String, Pattern> patterns = new ConcurrentHashMap<>();

    /** Throws {@link BadRecordException} if the record is not of this scenario's site. */
    public History(Scenario scenario, RunRecord record) {
        this.scenario = scenario;
        this.slackUs = record.uncertaintyUs() + (record.run().mode().equals(SIMULATED) ? 0 : PROCESS_SLACK_US);
        this.absences = new Absences(record.extras(RecordLine.Health.class), slackUs);
        this.outages = new Outages(
                scenario,
                Stream.concat(record.faults().stream(), absences.asFaults().stream())
                        .toList());
        scenario.site().rules().forEach(rule -> rules.put(rule.name(), rule.runnable()));
        scenario.requests().stream()
                .filter(request -> RuleText.isAcrossSites(request.ops()))
                .forEach(request -> keysAcrossSites.add(request.key()));
        scenario.stimuli().forEach(stimulus -> stimuli.put(stimulus.row(), stimulus));
        scenario.site().bags().forEach(bag -> bags.put(bag.name(), new BagHistory(bag.name(), bag.holds(), null)));
        scenario.site().devices().forEach(this::add);
        for (DeviceLine line : record.devices()) {
            ofTheSite(devices.get(line.device()), line.device()).lines().add(line);
        }
        record.extras(RecordLine.StaleVote.class).forEach(report -> staleVotes.putIfAbsent(report.txn(), report));
        record.extras(RecordLine.Proposed.class).forEach(line -> proposalsUs.putIfAbsent(line.txn(), line.atUs()));
        record.extras(RecordLine.Withheld.class)
                .forEach(line -> withheld.computeIfAbsent(line.txn(), txn -> new HashSet<>())
                        .add(line.device()));
        this.record = withheld.isEmpty()
                ? record
                : new RunRecord(
                        record.run(),
                        record.uncertaintyUs(),
                        record.devices(),
                        record.transactions().stream().map(this::asCarriedOut).toList(),
                        record.answers(),
                        record.bags(),
                        record.energy(),
                        record.faults(),
                        record.extras());
        Map<String, String> homes = new HashMap<>();
        for (Attempt attempt : this.record.transactions()) {
            if (attempts.putIfAbsent(attempt.txn(), attempt) != null) {
                continue;
            }
            if (attempt.committed()) {
                add(new Commit(
                        attempt,
                        commits.size(),
                        homes.computeIfAbsent(attempt.home(), home -> home),
                        withheld.getOrDefault(attempt.txn(), Set.of())));
            } else if (attempt.rule() != null) {
                failures.computeIfAbsent(attempt.rule(), name -> new ArrayList<>())
                        .add(attempt);
            }
        }
        linkFollowUps();
        spread(devices.values()).forEach(device -> device.index(slackUs));
        commits.stream()
                .flatMap(commit -> commit.attempt().ops().stream())
                .filter(op -> op.isOwed() && op.verb() == RecordedOp.Verb.HOLD)
                .map(RecordedOp::bag)
                .distinct()
                .forEach(name -> ofTheSite(devices.get(name), name).noteSnapshotHolds(commits));
        spread(bags.values()).forEach(BagHistory::index);
        dateStimuli();
        commits.forEach(commit -> timedStages.addAll(TimedStage.of(commit, absences)));
        timedStages.forEach(stage -> stage.parts().forEach(part -> stagesByPart.put(part, stage)));
    }

    /** A parallel stream if the record is large. Small ones come from seeded runs, which fill the cores themselves. */
    public <T> Stream<T> spread(Collection<T> items) {
        return commits.size() > LARGE_COMMITS ? items.parallelStream() : items.stream();
    }

    public Scenario scenario() {
        return scenario;
    }

    public RunRecord record() {
        return record;
    }

    public Absences absences() {
        return absences;
    }

    public Outages outages() {
        return outages;
    }

    public boolean isSimulated() {
        return record.run().mode().equals(SIMULATED);
    }

    /** The cluster's first report that this commit's votes grew too old in the log. */
    public RecordLine.@Nullable StaleVote staleVote(Commit commit) {
        return staleVotes.get(commit.attempt().txn());
    }

    /**
     * When the leader decided on the commit. A simulation records that by its true clock. Real processes have none, so there it is the
     * commit's own time, less any wait that the cluster reported.
     */
    public long proposedUs(Commit commit) {
        if (isSimulated()) {
            return Math.min(
                    commit.decidedUs(),
                    proposalsUs.getOrDefault(commit.attempt().txn(), Spans.FOREVER_US));
        }
        RecordLine.StaleVote report = staleVote(commit);
        return report == null ? commit.decidedUs() : Math.max(commit.begunUs(), commit.decidedUs() - report.waitedUs());
    }

    /** How far apart two processes may have timed the same moment. */
    public long slackUs() {
        return slackUs;
    }

    public long endUs() {
        return record.run().endUs();
    }

    /** What was decided from here on may or may not be in the final bags. */
    public long closingUs() {
        return Math.min(endUs(), Math.max(Times.micros(scenario.settings().duration()), endUs() - CLOSING_US));
    }

    public boolean hadFaults() {
        return !record.faults().isEmpty();
    }

    public List<Commit> commits() {
        return commits;
    }

    public List<TimedStage> timedStages() {
        return timedStages;
    }

    /** Null unless the part's stage has timed holds that count from its start. */
    public @Nullable TimedStage sharedStage(CommittedPart part) {
        TimedStage stage = stagesByPart.get(part);
        return stage != null && stage.isShared() ? stage : null;
    }

    public List<Commit> firings(Rule rule) {
        return firings.getOrDefault(rule.name(), List.of());
    }

    /** The rule's attempts that did not commit, in the order of their decisions. */
    public List<Attempt> failures(Rule rule) {
        return failures.getOrDefault(rule.name(), List.of());
    }

    public @Nullable Attempt attempt(@Nullable String txn) {
        return attempts.get(txn);
    }

    public @Nullable CommittedPart part(String txn, String deviceName) {
        Attempt attempt = attempts.get(txn);
        DeviceHistory device = devices.get(deviceName);
        if (attempt == null || device == null) {
            return null;
        }
        long atUs = attempt.decidedUs();
        return Times.between(device.parts(), part -> part.commit().decidedUs(), atUs, atUs).stream()
                .filter(part -> part.commit().attempt().txn().equals(txn))
                .findFirst()
                .orElse(null);
    }

    public @Nullable Rule rule(@Nullable String name) {
        return rules.get(name);
    }

    /** The scenario's rule of this name, or else each that an edit added under it. */
    public List<Rule> versionsOf(@Nullable String name) {
        Rule own = rule(name);
        return own != null
                ? List.of(own)
                : record.extras(RecordLine.AddedRules.class).stream()
                        .flatMap(added -> addedRules.computeIfAbsent(added, this::rulesWith).stream())
                        .filter(rule -> rule.name().equals(name))
                        .map(Rule::runnable)
                        .toList();
    }

    private List<Rule> rulesWith(RecordLine.AddedRules added) {
        Map<String, String> files = new HashMap<>(scenario.siteFiles().files());
        files.put("rules/added-by-an-edit.rules", added.text());
        return SiteLoader.load(SiteFiles.of(files)).rules();
    }

    public Collection<DeviceHistory> devices() {
        return devices.values();
    }

    public @Nullable DeviceHistory device(@Nullable String name) {
        return devices.get(name);
    }

    public List<DeviceHistory> devicesOf(List<Line> lines) {
        return lines.stream()
                .map(line -> devices.get(line.bag()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Every store bag and device bag. */
    public Collection<BagHistory> bags() {
        return bags.values();
    }

    /** Null for a built-in bag. */
    public @Nullable BagHistory bag(String name) {
        return bags.get(name);
    }

    public @Nullable Stimulus stimulus(int row) {
        return stimuli.get(row);
    }

    /** Whether the stimulus came while its device had no power. */
    public boolean wentUnseen(Stimulus stimulus) {
        DeviceHistory device = device(stimulus.device());
        return device != null
                && device.interrupted()
                && outages.unpowered(device).touches(stimulus.atUs(), stimulus.atUs());
    }

    /** When the room first showed what this line published. */
    public long takenUs(DeviceLine publish) {
        return Math.min(takenUsByRow.getOrDefault(publish.row(), Spans.FOREVER_US), publish.atUs());
    }

    /** A match begins at a {@code sample} line, which a corrected clock moves. So the scenario dates only what no device saw happen. */
    private void dateStimuli() {
        stimuli.values().stream()
                .filter(this::wentUnseen)
                .forEach(unseen -> takenUsByRow.put(unseen.row(), unseen.atUs()));
        for (DeviceLine line : record.devices()) {
            if (line.event() == DeviceLine.Event.SAMPLE && stimuli.containsKey(line.row())) {
                takenUsByRow.putIfAbsent(line.row(), line.atUs());
            }
        }
    }

    /** What an {@code rd} or {@code none} needed. Without a recorded pattern, an {@code rd} needs its very tuple. */
    public Pattern pattern(RecordedOp op) {
        String text = op.pattern();
        if (text == null || text.equals("()")) {
            List<Value> fields = op.tuple() == null ? List.of() : op.tuple().fields();
            return new Pattern(fields.stream().map(Condition::equalTo).toList());
        }
        try {
            return patterns.computeIfAbsent(text, RuleText::parsePattern);
        } catch (SyntaxException e) {
            throw new BadRecordException("transactions.jsonl: " + text + " is not a pattern: " + e.problem(), e);
        }
    }

    /** Whether the commit leaves this op, or its follow-up's, to a parcel. */
    public boolean isSent(Commit commit, RecordedOp op) {
        SiteMap sites = scenario.site().siteMap();
        if (op.verb() != RecordedOp.Verb.PUT
                || !sites.isStoreBag(op.bag())
                || Objects.equals(sites.siteOf(commit.home()), sites.siteOf(Names.building(op.bag())))) {
            return false;
        }
        Rule rule = rule(commit.attempt().rule());
        return rule != null
                ? !rule.acrossSites()
                : !keysAcrossSites.contains(commit.attempt().key());
    }

    /** One shard's log orders its own commits exactly. Those of two shards are ordered only by their clocks. */
    public boolean surelyBefore(Commit one, Commit other) {
        return one.home().equals(other.home())
                ? one.index() < other.index()
                : one.decidedUs() + slackUs < other.decidedUs();
    }

    private void add(SiteDevice spec) {
        DeviceHistory device = new DeviceHistory(spec);
        List<Tuple> initial = new ArrayList<>();
        for (Point point : spec.points()) {
            if (point.initial() != null && (point.role() == Point.Role.ACTUATOR || point.role() == Point.Role.SLOT)) {
                initial.add(Tuple.point(point.name(), point.initial()));
            }
        }
        devices.put(spec.name(), device);
        bags.put(spec.name(), new BagHistory(spec.name(), initial, device));
    }

    private void add(Commit commit) {
        commits.add(commit);
        String rule = commit.attempt().rule();
        if (rule != null) {
            firings.computeIfAbsent(rule, name -> new ArrayList<>()).add(commit);
        }
        for (RecordedOp op : commit.ops()) {
            if (Names.isBuiltIn(op.bag())) {
                continue;
            }
            BagHistory bag = ofTheSite(bags.get(op.bag()), op.bag());
            bag.uses().add(new BagHistory.Use(commit, op));
            if (bag.device() != null) {
                partOf(commit, bag.device()).ops().add(op);
            }
        }
    }

    /** The commit with its withheld commands as promises. The holds that those would have ended are the follow-up's to end. */
    private Attempt asCarriedOut(Attempt commit) {
        Set<String> owed = withheld.get(commit.txn());
        if (owed == null || commit.follows() != null) {
            return commit;
        }
        List<RecordedOp> ops = new ArrayList<>();
        for (RecordedOp op : commit.ops()) {
            if (op.stage() > 0
                    || !owed.contains(op.bag())
                    || !op.writes()
                    || ofTheSite(devices.get(op.bag()), op.bag()).role(op.tuple()) != Point.Role.ACTUATOR) {
                ops.add(op);
            } else if (!op.preempts()) {
                ops.add(new RecordedOp(
                        op.verb(),
                        op.bag(),
                        op.tuple(),
                        op.id(),
                        op.pattern(),
                        op.number(),
                        op.claim(),
                        RecordedOp.TO_OTHER_SITE,
                        op.ifAble(),
                        null));
            }
        }
        return new Attempt(
                commit.txn(),
                commit.rule(),
                commit.key(),
                commit.begunUs(),
                commit.decidedUs(),
                commit.outcome(),
                commit.reason(),
                commit.bag(),
                ops,
                null,
                commit.doubt(),
                commit.votingUs());
    }

    private void linkFollowUps() {
        Map<String, Commit> staged = new HashMap<>();
        commits.stream()
                .filter(commit -> commit.promisedOps() > 0 || commit.leavesOut())
                .forEach(commit -> staged.put(commit.attempt().txn(), commit));
        for (Commit commit : commits) {
            Attempt.Stage follows = commit.attempt().follows();
            Commit origin = follows == null ? null : staged.get(follows.txn());
            if (origin != null) {
                commit.follow(origin);
            }
        }
        for (Attempt attempt : record.transactions()) {
            Commit origin = attempt.follows() == null
                    ? null
                    : staged.get(attempt.follows().txn());
            if (origin != null && ProofCourse.UNPROVEN.equals(attempt.reason())) {
                origin.course().failures().add(attempt);
            }
        }
    }

    private static CommittedPart partOf(Commit commit, DeviceHistory device) {
        List<CommittedPart> parts = device.parts();
        if (parts.isEmpty() || parts.get(parts.size() - 1).commit().index() != commit.index()) {
            CommittedPart part = new CommittedPart(commit, device);
            parts.add(part);
            commit.parts().add(part);
        }
        return parts.get(parts.size() - 1);
    }

    private static <T> T ofTheSite(@Nullable T found, String name) {
        if (found == null) {
            throw new BadRecordException(
                    "the record names " + Names.quoted(name) + ", which is not in its scenario's site");
        }
        return found;
    }
}
