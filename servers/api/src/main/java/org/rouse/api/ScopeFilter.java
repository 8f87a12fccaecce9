package org.rouse.api;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.Shelving;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.rules.Names;
import org.rouse.rules.Severity;
import org.rouse.rules.TreeScope;

/**
 * What the holder of a token may see of the cluster's records.
 *
 * <p>A record is shown if it concerns a name that the scope covers, or is kept by a building that the scope covers whole. Its lines on
 * other names are left out. Sentences are searched for such names too, since a leader writes them without knowing who will read them.
 */
final class ScopeFilter {
    private static final String MASK = "(out of scope)";
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}\\p{Nd}\\p{Cf}_.:/-]++");
    private static final Pattern VALUE =
            Pattern.compile("\"[^\"]*+\"|\\B'[^']*+'|-?\\b\\d++(?:\\.\\d++)?|\\b(?:true|false)\\b");
    private static final Pattern STOPS = Pattern.compile("(?<![.:/])[.:/]++$");

    private final TreeScope scope;
    private final String holder;
    private final Set<String> buildings;

    ScopeFilter(TokenGrant token, Coordinator cluster) {
        scope = token.scope(TokenGrant.Role.VIEWER);
        holder = token.name();
        buildings = Set.copyOf(Buildings.pastAndPresent(cluster));
    }

    /** Whether the text names something of which the scope covers nothing. */
    boolean namesOutside(String text) {
        return paths(text).anyMatch(path -> !scope.overlaps(path));
    }

    String masked(String text) {
        return WORD.matcher(text)
                .replaceAll(word -> Matcher.quoteReplacement(namesOutside(word.group()) ? MASK : word.group()));
    }

    /** The tuples of the scope's own bags stay as they are, since they are its data. */
    private Op masked(Op op) {
        Op.Builder shown = op.toBuilder().setOwner(scope.shown(op.getOwner()));
        if (op.hasHeldBy()) {
            shown.getHeldByBuilder().setOwner(scope.shown(op.getHeldBy().getOwner()));
        }
        if (op.getBag().equals(Names.ALARMS) && op.hasEntry()) {
            shown.getEntryBuilder().getTupleBuilder().getFieldsBuilderList().stream()
                    .filter(field -> namesOutside(field.getText()))
                    .forEach(field -> field.setText(maskedWithValues(field.getText())));
        }
        return shown.build();
    }

    /** The values that follow a name are taken to be its own, up to the next name. */
    private String maskedWithValues(String text) {
        StringBuilder shown = new StringBuilder();
        Matcher word = WORD.matcher(text);
        int from = 0;
        boolean outside = false;
        while (word.find()) {
            if (paths(word.group()).findAny().isPresent()) {
                shown.append(withoutValuesIf(outside, text.substring(from, word.start())));
                outside = namesOutside(word.group());
                shown.append(outside ? MASK : word.group());
                from = word.end();
            }
        }
        return shown.append(withoutValuesIf(outside, text.substring(from))).toString();
    }

    private static String withoutValuesIf(boolean hides, String text) {
        return hides ? VALUE.matcher(text).replaceAll("…") : text;
    }

    boolean shows(String building, Decision decision) {
        return scope.covers(building)
                || decision.getBy().equals(holder)
                || scope.covers(decision.getBag())
                || paths(decision.getRule()).anyMatch(scope::covers)
                || decision.getOpsList().stream().anyMatch(op -> scope.covers(subject(op)));
    }

    Decision trimmed(Decision decision) {
        List<Op> ops = decision.getOpsList().stream()
                .filter(op -> Names.belongsToNoBuilding(op.getBag()) || scope.covers(subject(op)))
                .map(this::masked)
                .toList();
        Decision.Builder shown = decision.toBuilder()
                .clearOps()
                .addAllOps(ops)
                .clearUnheard()
                .addAllUnheard(covered(decision.getUnheardList()))
                .setWhy(masked(decision.getWhy()));
        if (decision.hasRule()) {
            shown.setRule(scope.shown(decision.getRule()));
        } else if (decision.hasKey() && !decision.getBy().equals(holder)) {
            shown.setKey(masked(decision.getKey()));
        }
        if (!decision.getBag().isEmpty() && !isReadable(decision.getBag())) {
            shown.clearBag().clearLatchedBy().clearInterlock().setDetail("the cause is out of scope");
        } else if (namesOutside(decision.getDetail())) {
            // The sentence may go on to give the value of what it names.
            String detail = masked(decision.getDetail());
            shown.setDetail(detail.substring(0, detail.indexOf(MASK) + MASK.length()));
        } else if (decision.getDetail().isEmpty() && ops.size() < decision.getOpsCount()) {
            shown.setDetail("it has more lines, which are out of scope");
        }
        return shown.build();
    }

    /** Whether an alarm, or an action on one, lies in these zones. One about a rule or a key goes by the names in its text. */
    boolean isAbout(TreeScope zones, String building, String subject, String text) {
        List<String> named = places(subject, text);
        return zones.covers(building) || (!named.isEmpty() && named.stream().allMatch(zones::covers));
    }

    private List<String> places(String subject, String text) {
        return paths(paths(subject).findAny().isPresent() ? subject : text).toList();
    }

    ClusterStatus status(ClusterStatus status) {
        if (scope.isEverywhere()) {
            return status;
        }
        ClusterStatus.Margin margin = status.margin();
        return new ClusterStatus(
                status.siteVersion(),
                status.clusterVersion(),
                status.catalogLeader(),
                status.coordinators(),
                status.buildings().stream()
                        .filter(building -> scope.overlaps(building.name()))
                        .map(this::building)
                        .toList(),
                overlapping(status.formerBuildings()),
                new ClusterStatus.Margin(
                        margin.replicas(),
                        margin.failuresToSpare(),
                        margin.safeToRestart(),
                        margin.rooms().stream()
                                .map(room -> new ClusterStatus.Room(
                                        room.place(),
                                        room.coordinators(),
                                        overlapping(room.stops()),
                                        room.stopsCatalog(),
                                        room.outOfReach()))
                                .toList(),
                        margin.sites()));
    }

    ShardStatus status(String building, ShardStatus status) {
        ShardStatus.Builder shown =
                status.toBuilder().clearAlarms().clearShelvings().clearBlockedRules();
        status.getBlockedRulesList().stream()
                .filter(blocked -> isAbout(scope, building, blocked.getRule(), blocked.getCause()))
                .forEach(blocked -> shown.addBlockedRules(blocked.toBuilder()
                        .setRule(masked(blocked.getRule()))
                        .setCause(maskedWithValues(blocked.getCause()))));
        status.getAlarmsList().forEach(alarm -> alarm(building, alarm).ifPresent(shown::addAlarms));
        status.getShelvingsList().stream()
                .filter(shelving -> isAbout(scope, building, shelving.getSubject(), "")
                        || shown.getAlarmsList().stream()
                                .anyMatch(alarm -> alarm.getShelved().getId().equals(shelving.getId())))
                .forEach(shelving -> shown.addShelvings(shelving(shelving)));
        status.getGatewayReleasesMap().keySet().stream()
                .filter(this::namesOutside)
                .forEach(shown::removeGatewayReleases);
        return shown.build();
    }

    Optional<Action> action(String building, Action action) {
        return isAbout(scope, building, action.getSubject(), action.getDetail())
                ? Optional.of(action.toBuilder()
                        .setSubject(masked(action.getSubject()))
                        .setDetail(maskedWithValues(action.getDetail()))
                        .setWhy(masked(action.getWhy()))
                        .build())
                : Optional.empty();
    }

    Optional<AuditRecord> record(String building, AuditRecord record) {
        AuditRecord.Builder shown = record.toBuilder();
        return switch (record.getKindCase()) {
            case ACTION ->
                action(building, record.getAction())
                        .map(action -> shown.setAction(action).build());
            case DECISION ->
                Optional.of(record.getDecision())
                        .filter(decision -> shows(building, decision))
                        .map(decision -> shown.setDecision(trimmed(decision)).build());
            case ALARM ->
                alarm(building, record.getAlarm().getAlarm()).map(alarm -> shown.setAlarm(
                                record.getAlarm().toBuilder().setAlarm(alarm))
                        .build());
            case KIND_NOT_SET -> Optional.empty();
        };
    }

    /** An explanation that has lines outside the scope loses its facts and verdicts too, since they tell how those lines stand. */
    Optional<Explanation> explanation(String building, Explanation explanation) {
        List<Explanation.Item> items = explanation.getItemsList();
        if (!scope.covers(building)
                && items.stream().noneMatch(item -> scope.covers(item.getBag()))
                && !(items.isEmpty() && isAbout(scope, building, "", String.join(" ", explanation.getFactsList())))) {
            return Optional.empty();
        }
        Predicate<Explanation.Item> isShown = item -> item.getBag().isEmpty() || isReadable(item.getBag());
        Explanation.Builder shown = Explanation.newBuilder().setKind(explanation.getKind());
        if (items.stream().allMatch(isShown)) {
            items.forEach(item -> shown.addItems(item(item)));
            explanation.getFactsList().stream()
                    .filter(fact -> !namesOutside(fact))
                    .forEach(shown::addFacts);
        } else {
            items.stream()
                    .filter(isShown)
                    .forEach(item -> shown.addItems(item(item).clearVerdict()));
        }
        return Optional.of(
                shown.build().equals(explanation)
                        ? explanation
                        : shown.addFacts("The rest is out of scope.").build());
    }

    Optional<TimelineRow> timeline(String building, TimelineRow row) {
        List<TimelineRow.Part> parts = row.getPartsList().stream()
                .filter(part -> scope.covers(part.getDevice()))
                .toList();
        return parts.isEmpty() && !scope.covers(building)
                ? Optional.empty()
                : Optional.of(row.toBuilder()
                        .clearParts()
                        .addAllParts(parts)
                        .clearDropped()
                        .addAllDropped(covered(row.getDroppedList()))
                        .clearLeftOut()
                        .addAllLeftOut(covered(row.getLeftOutList()))
                        .clearSuperseded()
                        .addAllSuperseded(covered(row.getSupersededList()))
                        .clearApart()
                        .addAllApart(row.getApartList().stream()
                                .filter(why -> !namesOutside(why))
                                .toList())
                        .build());
    }

    private ClusterStatus.Building building(ClusterStatus.Building building) {
        ShardStatus status = building.status();
        return new ClusterStatus.Building(
                building.name(),
                building.site(),
                building.moving(),
                building.outOfReach(),
                building.members(),
                status == null ? null : status(building.name(), status),
                building.waitingFor());
    }

    private Optional<Alarm> alarm(String building, Alarm alarm) {
        boolean isWide = Severity.standsForOthers(alarm.getKind()) && scope.overlaps(building);
        if (!isWide
                && !scope.covers(building)
                && places(alarm.getSubject(), alarm.getText()).stream().noneMatch(scope::covers)) {
            return Optional.empty();
        }
        Alarm.Builder shown = alarm.toBuilder()
                .setSubject(masked(alarm.getSubject()))
                .setText(maskedWithValues(alarm.getText()))
                .setLatestText(maskedWithValues(alarm.getLatestText()));
        if (alarm.hasShelved()) {
            shown.setShelved(shelving(alarm.getShelved()).setSubject(shown.getSubject()));
        }
        return Optional.of(shown.build());
    }

    private Shelving.Builder shelving(Shelving shelving) {
        Shelving.Builder shown =
                shelving.toBuilder().setSubject(masked(shelving.getSubject())).setWhy(masked(shelving.getWhy()));
        return shelving.hasDetail() ? shown.setDetail(maskedWithValues(shelving.getDetail())) : shown;
    }

    private Explanation.Item.Builder item(Explanation.Item item) {
        return item.toBuilder()
                .setLine(masked(item.getLine()))
                .setChangedBy(masked(item.getChangedBy()))
                .clearHolds()
                .addAllHolds(item.getHoldsList().stream().map(this::masked).toList());
    }

    private boolean isReadable(String bag) {
        return Names.belongsToNoBuilding(bag) || scope.covers(bag);
    }

    private List<String> covered(List<String> names) {
        return names.stream().filter(scope::covers).toList();
    }

    private List<String> overlapping(List<String> zones) {
        return zones.stream().filter(scope::overlaps).toList();
    }

    private static String subject(Op op) {
        return Names.isHealth(op.getBag()) && op.hasEntry()
                ? op.getEntry().getTuple().getFields(0).getText()
                : op.getBag();
    }

    /** The paths in a text that start with a building of the site, as in {@code purge:b03/lab-2}. */
    private Stream<String> paths(String text) {
        return WORD.matcher(text).results().map(MatchResult::group).flatMap(word -> {
            String rest = STOPS.matcher(word).replaceFirst("");
            while (!buildings.contains(Names.building(rest))) {
                if (rest.indexOf(':') < 0) {
                    return Stream.empty();
                }
                rest = rest.substring(rest.indexOf(':') + 1);
            }
            // A building's bare name may be any word, such as "a".
            return rest.contains("/") ? Stream.of(rest) : Stream.empty();
        });
    }
}
