package org.rouse.coordinator.audit;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.coordinator.history.NameFilter;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.messages.ActionLog;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.Decision;
import org.rouse.rules.TreeScope;

/** Finds one page of a group's audit. It reads the disk. */
public final class AuditSearch {
    public static final int MOST_A_PAGE = 5_000;
    public static final List<String> KINDS = List.of("action", "transaction", "firing", "alarm");
    private static final int PAGE_BYTES = 256 << 10;
    /** A search for something rare gives an empty page now and then, so that none takes long. */
    private static final int MOST_LOOKED_AT = 100_000;

    private AuditSearch() {}

    public static AuditPage page(VolumeStore.Contents<AuditRecord> audit, AuditQuery query) {
        AuditWalk walk = new AuditWalk(
                audit.volumes(),
                audit.unwritten(),
                query.getSinceUs(),
                query.getUntilUs() == 0 ? Long.MAX_VALUE : query.getUntilUs(),
                query.getNewestFirst());
        int limit = query.getLimit() <= 0 ? MOST_A_PAGE : Math.min(query.getLimit(), MOST_A_PAGE);
        AuditPage.Builder page = AuditPage.newBuilder().setIncomplete(!audit.whole());
        TreeScope reaching = new TreeScope(query.getReachingList());
        long bytes = 0;
        for (int seen = 1; walk.hasNext(); seen++) {
            AuditRecord record = walk.next();
            if (isWanted(record, query) && (reaching.zones().isEmpty() || reaches(record.getDecision(), reaching))) {
                page.addRecords(record);
                bytes += record.getSerializedSize();
            }
            boolean isFull = page.getRecordsCount() >= limit || bytes >= PAGE_BYTES || seen >= MOST_LOOKED_AT;
            if (isFull && walk.hasNext() && walk.nextUs() != record.getAtUs()) {
                return page.setNextUs(walk.nextUs() + (query.getNewestFirst() ? 1 : 0))
                        .build();
            }
        }
        return page.build();
    }

    /** A member that returns after a forced recovery keeps its audit, since devices may have acted on what the recovery undid. */
    public static AuditPage withUndoneMarked(AuditPage page, String building, List<Action> undoings) {
        AuditPage.Builder marked = page.toBuilder();
        for (Action undoing : undoings) {
            marked.getRecordsBuilderList().stream()
                    .filter(record -> record.getBuilding().equals(building)
                            && record.getAtUs() > undoing.getUndoesAfterUs()
                            && record.getAtUs() < undoing.getAtUs())
                    .forEach(record -> record.setMayBeUndone(true));
        }
        return marked.build();
    }

    /** One page of several groups' pages. It ends where the first of them does, since that one may have more. */
    public static AuditPage merged(Collection<AuditPage> pages, int limit, boolean newestFirst) {
        Comparator<Long> turn = newestFirst ? Comparator.reverseOrder() : Comparator.naturalOrder();
        long endUs = pages.stream()
                .map(AuditPage::getNextUs)
                .filter(nextUs -> nextUs != 0)
                .min(turn)
                .orElse(0L);
        List<AuditRecord> all =
                pages.stream().flatMap(page -> page.getRecordsList().stream()).toList();
        AuditQuery.Builder query = AuditQuery.newBuilder().setLimit(limit).setNewestFirst(newestFirst);
        AuditPage page = page(
                new VolumeStore.Contents<>(List.of(), all, true),
                (newestFirst ? query.setSinceUs(endUs) : query.setUntilUs(endUs)).build());
        return page.getNextUs() != 0 ? page : page.toBuilder().setNextUs(endUs).build();
    }

    /** One of {@link #KINDS}. */
    public static String kind(AuditRecord record) {
        if (record.hasDecision()) {
            return record.getDecision().hasKey() ? "transaction" : "firing";
        }
        return record.hasAlarm() ? "alarm" : "action";
    }

    private static boolean reaches(Decision decision, TreeScope zones) {
        return zones.covers(decision.getBag())
                || decision.getOpsList().stream().anyMatch(op -> zones.covers(op.getBag()));
    }

    /** The subject is a device, or a limit or rule that is named after one. */
    private static boolean isAboutItsDevice(String subject, String point) {
        return NameFilter.isAPointOf(subject.substring(subject.indexOf(':') + 1), point);
    }

    private static boolean isWanted(AuditRecord record, AuditQuery query) {
        String name = query.getName();
        if (!query.getKind().isEmpty() && !query.getKind().equals(kind(record))) {
            return false;
        }
        Alarm alarm = record.getAlarm().getAlarm();
        return name.isEmpty()
                || name.equals(record.getBuilding())
                || switch (record.getKindCase()) {
                    case ACTION ->
                        ActionLog.concerns(record.getAction(), name)
                                || isAboutItsDevice(record.getAction().getSubject(), name)
                                || Stream.of(",", ":")
                                        .anyMatch(end ->
                                                record.getAction().getDetail().startsWith("alarm " + name + end));
                    case DECISION -> NameFilter.of(record.getDecision(), name);
                    case ALARM ->
                        name.equals(alarm.getKind())
                                || ActionLog.isAbout(alarm.getSubject(), name)
                                || isAboutItsDevice(alarm.getSubject(), name)
                                || name.equals(record.getBuilding() + ":" + AlarmIds.text(alarm));
                    case KIND_NOT_SET -> false;
                };
    }
}
