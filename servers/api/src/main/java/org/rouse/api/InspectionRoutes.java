package org.rouse.api;

import com.google.protobuf.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspect.View;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.LatchRow;
import org.rouse.messages.proto.PointStateRow;
import org.rouse.messages.proto.RuleRow;
import org.rouse.messages.proto.SettingRow;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.messages.proto.ZoneRow;
import org.rouse.rules.Names;

/**
 * The lists that the console shows. Each leader sends its own first rows, and the first rows of them all are the answer.
 * A building that does not answer at once is named as missing, so that one outage does not blank the others.
 */
final class InspectionRoutes {
    private static final int DEFAULT_ROWS = 50;
    private static final int MOST_ROWS = 1_000;
    private static final int LONGEST_TEXT = 500;
    private static final long LONGEST_WITHIN_MS = Duration.ofDays(1).toMillis();
    private static final long LONGEST_DUE_MS = Duration.ofDays(3_660).toMillis();
    static final long PATIENCE_MS = 800;
    static final int FIRST_BYTES = 48 << 10;
    private static final int USUAL_ROW_BYTES = 192;

    private final Coordinator coordinator;

    private record Gathered(Inspection all, List<String> missing, Map<String, ShardReply> replies) {}

    /** A second question, and the buildings to put it to next, given the replies so far. Its reply replaces the first. */
    private record Followup(Inspect question, Function<Map<String, ShardReply>, List<String>> buildings) {
        static final Followup NONE = new Followup(Inspect.getDefaultInstance(), replies -> List.of());
    }

    InspectionRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void devices(Call call) {
        list(
                call,
                View.DEVICES,
                Inspection::getDevicesList,
                Comparator.comparing(DeviceRow::getName),
                "after",
                "changed_within_ms");
    }

    void rules(Call call) {
        list(call, View.RULES, Inspection::getRulesList, Comparator.comparing(RuleRow::getName), "after");
    }

    void holds(Call call) {
        RequestFields query = call.query(List.of("search", "building", "limit", "after", "owed"));
        int limit = (int) query.number("limit", DEFAULT_ROWS, MOST_ROWS);
        Inspect.Builder request = request(View.HOLDS, query, limit).setOwed(query.number("owed", 0, 1) == 1);
        listByDevice(call, query, request, limit, Inspection::getHoldsList, HoldRow::getDevice);
    }

    void latches(Call call) {
        RequestFields query = call.query(List.of("search", "building", "limit", "after"));
        int limit = (int) query.number("limit", DEFAULT_ROWS, MOST_ROWS);
        listByDevice(
                call,
                query,
                request(View.LATCHES, query, limit),
                limit,
                Inspection::getLatchesList,
                LatchRow::getDevice);
    }

    /** A page has all the rows of its devices, so that the last one's name can begin the next. */
    private <T extends Message> void listByDevice(
            Call call,
            RequestFields query,
            Inspect.Builder request,
            int limit,
            Function<Inspection, List<T>> rows,
            Function<T, String> device) {
        gather(call, query, request, gathered -> {
            Collection<List<T>> byDevice = rows.apply(gathered.all).stream()
                    .collect(Collectors.groupingBy(device, TreeMap::new, Collectors.toList()))
                    .values();
            replyWithPage(
                    call,
                    gathered,
                    gathered.all.getTotal(),
                    byDevice.size() > limit,
                    byDevice.stream().limit(limit).flatMap(List::stream).toList());
        });
    }

    void settings(Call call) {
        list(
                call,
                View.SETTINGS,
                Inspection::getSettingsList,
                Comparator.comparing(SettingRow::getName),
                "after",
                "under");
    }

    void locks(Call call) {
        list(call, View.LOCKS, Inspection::getLocksList, Figures.OLDEST_FIRST);
    }

    void batteries(Call call) {
        RequestFields query = listQuery(call, "due_within_ms", "after");
        boolean onlyDue = query.has("due_within_ms");
        if (query.has("after") && !onlyDue) {
            throw Rejection.invalid(
                    "after needs due_within_ms, since only the batteries that are due come in order of name");
        }
        list(
                call,
                query,
                View.BATTERIES,
                Inspection::getBatteriesList,
                onlyDue ? Figures.BY_DEVICE : Figures.WORST_FIRST);
    }

    void links(Call call) {
        list(call, View.LINKS, Inspection::getLinksList, Figures.LOSSIEST_FIRST);
    }

    void slow(Call call) {
        list(call, View.SLOW, Inspection::getSlowList, Figures.SLOWEST_FIRST, "by");
    }

    private static Inspect.Grouping grouping(@Nullable String by) {
        return switch (by == null ? "rule" : by) {
            case "rule" -> Inspect.Grouping.RULE;
            case "room" -> Inspect.Grouping.ROOM;
            case "template" -> Inspect.Grouping.TEMPLATE;
            default -> throw Rejection.invalid("by must be rule, room or template");
        };
    }

    void zones(Call call) {
        list(call, View.ZONES, Inspection::getZonesList, Comparator.comparing(ZoneRow::getName), "after", "under");
    }

    void points(Call call, PointUnits units) {
        RequestFields query = listQuery(call, "after", "after_point", "under", "point");
        call.await(
                units.lookUp(),
                known -> list(
                        call,
                        query,
                        View.POINTS,
                        all -> all.getPointsList().stream()
                                .map(row -> row.toBuilder()
                                        .setUnit(known.unit(row.getDevice(), row.getPoint()))
                                        .build())
                                .toList(),
                        Comparator.comparing(PointStateRow::getDevice).thenComparing(PointStateRow::getPoint)));
    }

    void timelines(Call call) {
        list(call, View.TIMELINES, Inspection::getTimelinesList, Figures.NEWEST_FIRST);
    }

    void timeline(Call call) {
        String txn = bounded("the id", call.path("txn"));
        gather(
                call,
                call.query(List.of()),
                Inspect.newBuilder().setView(View.TIMELINE).setSearch(txn),
                gathered -> {
                    List<TimelineRow> shares = gathered.all.getTimelinesList();
                    if (shares.stream().allMatch(share -> share.getTxn().isEmpty())) {
                        throw gathered.missing.isEmpty()
                                ? new Rejection(
                                        Kind.NOT_FOUND,
                                        "no leader has a timeline of it: it called no device, is too old, or ran under an earlier leader")
                                : new Rejection(
                                        Kind.UNAVAILABLE,
                                        "no leader answered for " + String.join(", ", gathered.missing));
                    }
                    reply(call, gathered, json -> {
                        TimelineRow whole = whole(txn, gathered);
                        JsonWriter.strings(json, "new_leaders", newLeaders(gathered, whole.getBegunUs()));
                        RowWriter.write(json, whole);
                    });
                });
    }

    void cells(Call call) {
        list(call, View.CELLS, all -> CellRows.merged(all.getCellsList()), Figures.BUSIEST_FIRST);
    }

    /** Only the home knows the decision, and a new leader there has no timeline. A part that was told to act shows a commit. */
    private static TimelineRow whole(String txn, Gathered gathered) {
        List<TimelineRow> shares = gathered.all.getTimelinesList();
        TimelineRow.Builder whole = TimelineRow.newBuilder();
        shares.forEach(whole::mergeFrom);
        List<TimelineRow.Part> parts = whole.getPartsList().stream()
                .filter(part -> !part.getLaterStage())
                .toList();
        boolean homeKnows = gathered.replies.entrySet().stream()
                .anyMatch(reply -> txn.matches(Pattern.quote(reply.getKey()) + "\\.\\d+\\.\\d+")
                        && reply.getValue().getInspection().getTimelinesList().stream()
                                .anyMatch(share -> share.getTxn().equals(txn)));
        if (!homeKnows) {
            whole.setOutcome(
                    parts.stream().anyMatch(part -> part.getToldUs() != 0 && !part.getReleased())
                            ? "committed"
                            : "unknown");
        }
        long begunUs = shares.stream().mapToLong(TimelineRow::getBegunUs).min().orElseThrow();
        boolean confirmed = whole.getOutcome().equals("committed")
                && newLeaders(gathered, begunUs).isEmpty()
                && gathered.missing.isEmpty()
                && parts.stream().allMatch(part -> part.getReleased() || part.getActedUs() != 0);
        List<String> dropped = whole.getDroppedList().stream().distinct().toList();
        List<String> superseded = whole.getSupersededList().stream().distinct().toList();
        List<String> leftOut = whole.getLeftOutList().stream().distinct().toList();
        List<String> apart = whole.getApartList().stream().distinct().toList();
        return whole.clearApart()
                .addAllApart(apart)
                .clearDropped()
                .addAllDropped(dropped)
                .clearLeftOut()
                .addAllLeftOut(leftOut)
                .clearSuperseded()
                .addAllSuperseded(superseded)
                .setDoneUs(
                        confirmed
                                ? parts.stream()
                                        .mapToLong(part -> Math.max(part.getToldUs(), part.getActedUs()))
                                        .max()
                                        .orElse(0)
                                : 0)
                .setPartCount(whole.getPartsCount())
                .setBegunUs(begunUs)
                .build();
    }

    /** The buildings whose leaders have taken over since then, and so know only a part of that time. */
    private static List<String> newLeaders(Gathered gathered, long sinceUs) {
        return gathered.replies.entrySet().stream()
                .filter(reply -> reply.getValue().getInspection().getLedSinceUs() > sinceUs)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    void waits(Call call) {
        gather(
                call,
                call.query(List.of("building")),
                Inspect.newBuilder().setView(View.WAITS),
                gathered -> reply(call, gathered, json -> {
                    long nowUs = gathered.all.getNowUs();
                    long fromUs = nowUs - Figures.WAIT_INTERVALS * Figures.WAIT_INTERVAL_US;
                    JsonWriter.strings(json, "new_leaders", newLeaders(gathered, fromUs));
                    WaitChart.write(json, gathered.all.getWaitsList(), nowUs);
                }));
    }

    private <T extends Message> void list(
            Call call, View view, Function<Inspection, List<T>> rows, Comparator<T> order, String... extras) {
        list(call, listQuery(call, extras), view, rows, order);
    }

    private static RequestFields listQuery(Call call, String... extras) {
        return call.query(Stream.concat(Stream.of("search", "building", "limit"), Stream.of(extras))
                .toList());
    }

    /** Empty for the whole site. */
    private static String zone(RequestFields query) {
        return bounded("under", query.optionalText("under")).replaceFirst("/$", "");
    }

    /** Null for all. */
    private static @Nullable String building(RequestFields query) {
        String named = query.optionalText("building");
        String ofZone = Names.building(zone(query));
        if (!zone(query).isEmpty() && named != null && !named.equals(ofZone)) {
            throw Rejection.invalid("under names a zone of another building; leave building out");
        }
        return zone(query).isEmpty() ? named : ofZone;
    }

    private <T extends Message> void list(
            Call call, RequestFields query, View view, Function<Inspection, List<T>> rows, Comparator<T> order) {
        int limit = (int) query.number("limit", DEFAULT_ROWS, MOST_ROWS);
        Inspect.Builder whole = request(view, query, limit);
        // Several buildings have shares of one cell, so those rows cannot be cut short.
        int sharers = view == View.CELLS
                ? 1
                : Buildings.chosen(coordinator, building(query)).size();
        PageMerge<T> merge = new PageMerge<>(order, whole.getLimit(), sharers);
        Followup followup = new Followup(
                whole.build(),
                replies -> merge.next(replies.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                reply -> rows.apply(reply.getValue().getInspection())))));
        gather(call, query, whole.setLimit(merge.firstShare()), followup, gathered -> {
            List<T> found = rows.apply(gathered.all);
            replyWithPage(
                    call,
                    gathered,
                    view == View.CELLS ? found.size() : gathered.all.getTotal(),
                    found.size() > limit,
                    found.stream().sorted(order).limit(limit).toList());
        });
    }

    private static Inspect.Builder request(View view, RequestFields query, int limit) {
        return Inspect.newBuilder()
                .setView(view)
                .setSearch(bounded("search", query.optionalText("search")))
                .setAfter(bounded("after", query.optionalText("after")))
                .setChangedWithinMs(query.number("changed_within_ms", 0, LONGEST_WITHIN_MS))
                .setBy(grouping(query.optionalText("by")))
                .setUnder(zone(query))
                .setPoint(bounded("point", query.optionalText("point")))
                .setAfterPoint(bounded("after_point", query.optionalText("after_point")))
                .setDueWithinMs(query.number("due_within_ms", 0, LONGEST_DUE_MS))
                .setLimit(limit + 1);
    }

    private static void replyWithPage(
            Call call, Gathered gathered, long total, boolean more, List<? extends Message> rows) {
        reply(call, gathered, json -> {
            json.writeNumberField("total", total);
            json.writeBooleanField("more", more);
            JsonWriter.objects(json, "rows", rows, row -> RowWriter.write(json, row));
        });
    }

    private void poll(
            Call call,
            List<String> buildings,
            Inspect inspect,
            Followup followup,
            Map<String, ShardReply> replies,
            Runnable then) {
        int firstBytes = FIRST_BYTES + inspect.getLimit() * USUAL_ROW_BYTES;
        new ScatterGather(
                        coordinator, call, buildings, ShardRequest.newBuilder().setInspect(inspect), firstBytes)
                .within(PATIENCE_MS)
                .then(newer -> {
                    replies.putAll(newer);
                    List<String> next = followup.buildings.apply(replies);
                    if (next.isEmpty()) {
                        then.run();
                    } else {
                        poll(call, next, followup.question, followup, replies, then);
                    }
                });
    }

    private void gather(Call call, RequestFields query, Inspect.Builder inspect, Consumer<Gathered> then) {
        gather(call, query, inspect, Followup.NONE, then);
    }

    private void gather(
            Call call, RequestFields query, Inspect.Builder inspect, Followup followup, Consumer<Gathered> then) {
        String only = building(query);
        boolean inDoubt = only == null && coordinator.mayLackBuildings();
        List<String> buildings = Buildings.chosen(coordinator, only);
        Map<String, ShardReply> replies = new LinkedHashMap<>();
        poll(call, buildings, inspect.build(), followup, replies, () -> {
            Inspection.Builder all = Inspection.newBuilder();
            List<String> missing = new ArrayList<>();
            replies.forEach((building, reply) -> {
                if (reply.hasNotFound() && !inspect.getUnder().isEmpty()) {
                    throw Rejection.of(reply);
                }
                Inspection share = reply.getInspection();
                long total = all.getTotal() + share.getTotal();
                long nowUs = Math.max(all.getNowUs(), share.getNowUs());
                all.mergeFrom(share).setTotal(total).setNowUs(nowUs);
                if (!reply.hasInspection()) {
                    missing.add(building);
                }
            });
            if (inDoubt && missing.isEmpty()) {
                throw Buildings.mayLackSome(coordinator);
            }
            if (all.getNowUs() == 0) {
                all.setNowUs(System.currentTimeMillis() * 1000);
            }
            then.accept(new Gathered(all.build(), missing, replies));
        });
    }

    private static void reply(Call call, Gathered gathered, JsonWriter.Content content) {
        call.reply(200, json -> {
            json.writeNumberField("now_us", gathered.all.getNowUs());
            JsonWriter.strings(json, "missing", gathered.missing);
            content.write(json);
        });
    }

    private static String bounded(String what, @Nullable String text) {
        if (text != null && text.length() > LONGEST_TEXT) {
            throw Rejection.invalid(what + " may have at most " + LONGEST_TEXT + " characters");
        }
        return text == null ? "" : text;
    }
}
