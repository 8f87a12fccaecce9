package org.rouse.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.ActionLog;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.RuleText;
import org.rouse.rules.TreeScope;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/**
 * How a token's scope applies to each kind of request to a building: what it must cover, and what is left of the reply. The switches have
 * no default, so a new kind of request or list does not compile until it has a rule here.
 */
final class ScopedRequests {
    private final Coordinator cluster;
    private final TokenGrant token;
    private final Call call;
    private final TreeScope readable;
    private final TreeScope writable;
    private final ScopeFilter filter;
    private final RowNames names;

    ScopedRequests(Coordinator cluster, TokenGrant token, Call call) {
        this.cluster = cluster;
        this.token = token;
        this.call = call;
        readable = token.scope(TokenGrant.Role.VIEWER);
        writable = token.scope(TokenGrant.Role.OPERATOR);
        filter = new ScopeFilter(token, cluster);
        names = new RowNames(readable, filter);
    }

    /** Throws a {@link Rejection}, and sends nothing, unless the scope allows the request. */
    void send(String building, ShardRequest request, Consumer<ShardReply> reply) {
        require(request.hasAudit() || readable.overlaps(building), "see", building);
        ShardRequest allowed = allowed(building, request.toBuilder()).build();
        Runnable send =
                () -> cluster.request(building, allowed, answer -> call.thread().runOnContext(turn -> {
                    ShardReply shown = ShardReply.newBuilder()
                            .setUnavailable("this node failed; its log says why")
                            .build();
                    try {
                        shown = shown(building, request, answer.toBuilder()).build();
                    } finally {
                        reply.accept(shown);
                    }
                }));
        if (!writable.covers(building) && (request.hasAcknowledge() || request.hasShelve())) {
            Acknowledge alarm = request.hasShelve() ? request.getShelve().getAlarm() : request.getAcknowledge();
            requireAlarm(building, AlarmIds.text(alarm), request.hasShelve(), send);
        } else {
            send.run();
        }
    }

    private ShardRequest.Builder allowed(String building, ShardRequest.Builder request) {
        return switch (request.getKindCase()) {
            case SUBMIT -> {
                requireLines(building, request.getSubmit());
                yield request;
            }
            case READ -> {
                String bag = request.getRead().getBag();
                if (isPartOfHealth(bag)) {
                    request.getReadBuilder().clearPattern().setLimit(Integer.MAX_VALUE);
                } else {
                    require(bag.equals(Names.CLOCK) || readable.covers(bag), "see", bag);
                }
                yield request;
            }
            case HAND_BACK, SERVICE -> {
                String device = request.hasService()
                        ? request.getService().getDevice()
                        : request.getHandBack().getDevice();
                require(writable.covers(device), "operate", device);
                yield request;
            }
            case ACKNOWLEDGE, SHELVE -> {
                require(writable.overlaps(building), "operate", building);
                yield request;
            }
            case INSPECT -> {
                if (!readable.isEverywhere()) {
                    request.getInspectBuilder().addAllScope(readable.zones());
                }
                yield searching(request.getInspect().getUnder(), request);
            }
            case EXPLAIN -> searching(request.getExplain(), request);
            case RECALL -> searching(request.getRecall().getName(), request);
            case AUDIT -> {
                if (!readable.overlaps(building)) {
                    request.getAuditBuilder().addAllReaching(readable.zones());
                }
                yield searching(request.getAudit().getName(), request);
            }
            case ACTIONS -> {
                if (!readable.covers(building)) {
                    request.getActionsBuilder().setLimit(ActionLog.KEPT);
                }
                yield searching(request.getActions().getName(), request);
            }
            case TREND -> {
                String name = request.getTrend().getName();
                require(readable.covers(name) || readable.covers(name.replaceFirst("\\.[^./]*$", "")), "see", name);
                yield request;
            }
            case LOOK_UP, STATUS, WATCH, POINT_VALUES -> request;
            case MEND -> {
                require(request.getMend().hasReplacementsOf() && readable.isEverywhere(), "do this in", building);
                yield request;
            }
            case DUMP, DISABLE, RAISE, ROLL, BAR, RENAME_NOTICE, RESTORE_AUDIT, VOUCHED, KIND_NOT_SET ->
                throw Rejection.outOfScope(token, "do this");
        };
    }

    private ShardReply.Builder shown(String building, ShardRequest request, ShardReply.Builder reply) {
        return switch (reply.getKindCase()) {
            case ANSWER -> {
                Decision decision = reply.getAnswer().getDecision();
                if (request.hasLookUp()
                        && decision.getOutcome() != Outcome.UNDECIDED
                        && !filter.shows(building, decision)) {
                    yield reply.setNotFound("no transaction in this token's scope has this key");
                }
                yield reply.setAnswer(Answer.newBuilder()
                        .setDecision(filter.trimmed(decision))
                        .addAllParts(
                                kept(reply.getAnswer().getPartsList(), part -> readable.covers(part.getDevice()))));
            }
            case CONTENTS ->
                isPartOfHealth(request.getRead().getBag())
                        ? health(request.getRead(), reply.getContents().getBags(0))
                        : reply.setContents(names.shown(reply.getContents()));
            case STATUS -> reply.setStatus(filter.status(building, reply.getStatus()));
            case DECISIONS -> {
                Decisions.Builder shown = reply.getDecisions().toBuilder().clearDecisions();
                for (Decision decision : reply.getDecisions().getDecisionsList()) {
                    if (filter.shows(building, decision)) {
                        shown.addDecisions(filter.trimmed(decision));
                    } else if (request.hasWatch()) {
                        shown.addDecisions(OutcomeStream.HIDDEN);
                    }
                }
                yield reply.setDecisions(shown);
            }
            case EXPLANATION ->
                request.hasHandBack() || request.hasService()
                        ? reply.setExplanation(Explanation.newBuilder()
                                .addAllFacts(reply.getExplanation().getFactsList().stream()
                                        .map(filter::masked)
                                        .toList()))
                        : filter.explanation(building, reply.getExplanation())
                                .map(reply::setExplanation)
                                .orElseGet(() -> reply.setNotFound(
                                        "no rule, bag or recent transaction in this token's scope has this name"));
            case INSPECTION ->
                reply.setInspection(rows(building, request.getInspect().getView(), reply.getInspection()));
            case ACTIONS ->
                reply.setActions(reply.getActions().toBuilder()
                        .clearActions()
                        .addAllActions(
                                each(reply.getActions().getActionsList(), action -> filter.action(building, action))));
            case AUDIT ->
                reply.setAudit(reply.getAudit().toBuilder()
                        .clearRecords()
                        .addAllRecords(
                                each(reply.getAudit().getRecordsList(), record -> filter.record(building, record))));
            case TREND ->
                reply.setTrend(reply.getTrend().toBuilder()
                        .clearSeries()
                        .addAllSeries(
                                kept(reply.getTrend().getSeriesList(), series -> readable.covers(series.getDevice()))));
            case NOT_FOUND -> reply.setNotFound(filter.masked(reply.getNotFound()));
            case MISTAKE -> reply.setMistake(filter.masked(reply.getMistake()));
            case UNAVAILABLE, KEY_REUSED, NEEDS_BYTES, REVOKED -> reply;
            case MENDED -> request.getMend().hasReplacementsOf() ? reply : reply.clear();
            case ROLLED, BARRED, KIND_NOT_SET -> reply.clear();
        };
    }

    private Inspection rows(String building, Inspect.View view, Inspection found) {
        Inspection none = Inspection.newBuilder().setNowUs(found.getNowUs()).build();
        return switch (view) {
            // The leader has applied the scope to these, so that pages are full and totals right.
            case DEVICES, RULES, SETTINGS, HOLDS, LATCHES, LOCKS, BATTERIES, TIMELINES, ZONES, POINTS, LINKS, SLOW ->
                names.shown(found);
            case TIMELINE ->
                found.toBuilder()
                        .clearTimelines()
                        .addAllTimelines(each(found.getTimelinesList(), row -> filter.timeline(building, row)
                                .map(names::shown)))
                        .build();
            case CELLS, WAITS, METRICS -> readable.covers(building) ? found : none;
            case DISABLED, PROGRESS, UNRECOGNIZED -> none;
        };
    }

    /** A line's bag is written out, so a glob is covered only if its text lies in a zone, and then so does all that it matches. */
    private void requireLines(String home, Submit submit) {
        require(writable.overlaps(home), "operate", home);
        for (Line line : RuleText.parseLines(submit.getLines())) {
            String name = subject(home, line);
            if (name != null) {
                boolean onlyReads = line.is(Line.Verb.RD) || line.is(Line.Verb.NONE) || line instanceof Line.Proof;
                require((onlyReads ? readable : writable).covers(name), onlyReads ? "see" : "operate", name);
            }
        }
    }

    /** The name that a scope must cover for this line, if any. An alarm is its whole building's. */
    static @Nullable String subject(String home, Line line) {
        String bag = line.bag();
        if (bag == null || bag.equals(Names.CLOCK)) {
            return null;
        }
        if (Names.isHealth(bag) && line instanceof Line.Seek seek) {
            return seek.fields().get(0).condition().only() instanceof Value.Text device
                            && Names.building(device.text()).equals(Names.building(bag))
                    ? device.text()
                    : Names.building(bag);
        }
        return bag.equals(Names.ALARMS) ? home : bag;
    }

    /** An alarm's id is never used again, so it cannot come to mean another alarm between the look and the order. */
    private void requireAlarm(String building, String id, boolean shelves, Runnable then) {
        cluster.request(building, ShardRequest.newBuilder().setStatus(true).build(), call.resume(reply -> {
            if (!reply.hasStatus()) {
                throw Rejection.of(reply);
            }
            // A shelving silences every alarm of its subject, whatever zone their texts name.
            boolean isOwn = reply.getStatus().getAlarmsList().stream()
                            .anyMatch(alarm -> id.equals(AlarmIds.text(alarm))
                                    && filter.isAbout(
                                            writable, building, alarm.getSubject(), shelves ? "" : alarm.getText()))
                    || reply.getStatus().getShelvingsList().stream()
                            .anyMatch(shelving -> id.equals(shelving.getId())
                                    && filter.isAbout(writable, building, shelving.getSubject(), ""));
            if (!isOwn) {
                throw Rejection.outOfScope(token, "act on the alarm " + building + ":" + id + ", or it has cleared");
            }
            then.run();
        }));
    }

    private ShardRequest.Builder searching(String name, ShardRequest.Builder request) {
        // Records have no aliases, and finding none would pass for an answer.
        require(!filter.namesOutside(name) && (request.hasExplain() || !TreeScope.isAlias(name)), "see", name);
        return request;
    }

    private boolean isPartOfHealth(String bag) {
        return Names.isHealth(bag) && !readable.covers(Names.building(bag));
    }

    private ShardReply.Builder health(ReadBag read, BagContents.Bag all) {
        if (all.getSize() > ApiLimits.TUPLES) {
            return ShardReply.newBuilder()
                    .setMistake(
                            all.getName() + " is too large to be read in part; /v1/devices has each device's health");
        }
        List<EntryData> own = kept(
                all.getEntriesList(),
                entry -> readable.covers(entry.getTuple().getFields(0).getText()));
        Pattern pattern = read.getPatternCount() == 0 ? null : Protos.pattern(read.getPatternList());
        return ShardReply.newBuilder()
                .setContents(BagContents.newBuilder()
                        .addBags(BagContents.Bag.newBuilder()
                                .setName(all.getName())
                                .setSize(own.size())
                                .addAllEntries(own.stream()
                                        .filter(entry ->
                                                pattern == null || pattern.fits(Protos.tuple(entry.getTuple())))
                                        .limit(read.getLimit())
                                        .toList())));
    }

    private void require(boolean isAllowed, String verb, String name) {
        if (!isAllowed) {
            throw Rejection.outOfScope(token, verb + " " + Names.quoted(name));
        }
    }

    private static <T> List<T> kept(List<T> all, Predicate<T> isShown) {
        return all.stream().filter(isShown).toList();
    }

    private static <T> List<T> each(List<T> all, Function<T, Optional<T>> shown) {
        return all.stream().flatMap(one -> shown.apply(one).stream()).toList();
    }
}
