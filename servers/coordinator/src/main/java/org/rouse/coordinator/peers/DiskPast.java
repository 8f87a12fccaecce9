package org.rouse.coordinator.peers;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.KeptPast;
import org.rouse.messages.EpochDates;
import org.rouse.messages.proto.LogPlace;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;

/**
 * What a coordinator's disk has done alone, and what witnesses have said against it. It is kept on that disk. Any thread may call it.
 *
 * <pre>
 * sound --a witness shows that any building's log is old--> accused --the building begins a new epoch--> sound
 * </pre>
 *
 * <p>The logs share a disk, so proof against one accuses each building that has no other voter. No evidence is lost on the way: a witness
 * is given a mark only after its own has been judged, and never of an accused building. No sound disk is accused: a life gives out marks
 * only once this file lists it.
 */
public final class DiskPast {
    private static final String PREFIX = "past-";
    private static final long WRITE_EVERY_US = 10_000;
    private static final int UNDATED = Integer.MAX_VALUE;

    private final Loop loop;
    private final WorkFile file;
    private final Consumer<String> onWord;
    private final Map<String, LoneLives> logs = new TreeMap<>();
    private final Map<String, KeptPast.Departure> departures = new TreeMap<>();
    /** The buildings whose present life is on disk. */
    private final Set<String> listed = new HashSet<>();

    /** From the file, for the logs that have yet to be read. Nothing is judged or written until there are none. */
    private final Map<String, KeptPast.Log> unread = new HashMap<>();

    private final Map<String, List<WorkMark>> unjudged = new TreeMap<>();
    private final Set<String> heard = new HashSet<>();

    /** {@code onWord} is given the name of a building whose member may have to resign. */
    public DiskPast(Disk disk, Loop loop, Consumer<String> onWord) {
        this.loop = loop;
        this.onWord = onWord;
        file = new WorkFile(disk, loop, PREFIX, WRITE_EVERY_US, this::toWrite);
    }

    /** Before any log is read or any witness heard. It blocks. Each building that is {@code held} must then be {@link #opened}. */
    public synchronized void load(Collection<String> held) throws IOException {
        KeptPast kept = KeptPast.parseFrom(file.load());
        held.forEach(building -> unread.put(
                building, KeptPast.Log.newBuilder().setBuilding(building).build()));
        kept.getLogsList().forEach(log -> unread.replace(log.getBuilding(), log));
        kept.getDeparturesList().forEach(word -> departures.put(word.getBuilding(), word));
    }

    /** The building's log has been read. {@code end} is null unless it has one, with this node as its only voter. */
    public synchronized void opened(String building, long life, @Nullable LogPlace end) {
        KeptPast.Log before = unread.remove(building);
        if (before == null) {
            return;
        }
        if (end != null) {
            logs.put(building, LoneLives.after(before, life, end));
        }
        if (unread.isEmpty() && !logs.isEmpty()) {
            unjudged.forEach(this::judge);
            List.copyOf(departures.values()).forEach(this::keep);
            changed();
        }
        if (unread.isEmpty()) {
            unjudged.clear();
        }
    }

    /** Whether a building has to wait, since another's log may yet prove old, or its commits could not be given to witnesses. */
    public synchronized boolean isUnsettled(String building) {
        return logs.containsKey(building) && !listed.contains(building);
    }

    /** The member leads alone. If it had other voters until now, or no log, its lives are counted from here. */
    public synchronized void leadsAlone(String building, long life, LogPlace place) {
        if (!logs.containsKey(building)) {
            logs.put(building, LoneLives.afresh(building, life, place));
            changed();
        }
    }

    public synchronized void isInEpoch(String building, int number, boolean hasJustBegun) {
        LoneLives log = logs.get(building);
        if (log != null && log.epoch() != number) {
            log.isInEpoch(number, hasJustBegun);
            changed();
        }
    }

    /** The log has other voters, or is gone. */
    public synchronized void forget(String building) {
        listed.remove(building);
        if (logs.remove(building) != null) {
            changed();
        }
    }

    /** What a witness has said against the disk since the building's epoch began, or empty. */
    public synchronized String accusationOf(String building) {
        LoneLives log = logs.get(building);
        return log == null ? "" : log.accusation();
    }

    /** {@code seen} is all that the witness has of this node's work. */
    synchronized void hear(String witness, List<WorkMark> seen) {
        heard.add(witness);
        if (unread.isEmpty()) {
            judge(witness, seen);
        } else {
            unjudged.put(witness, seen);
        }
    }

    private void judge(String witness, List<WorkMark> seen) {
        for (WorkMark mark : seen) {
            LoneLives log = logs.get(mark.getBuilding());
            if (log != null && log.learnsOfALoss(mark)) {
                accuseAllBut(
                        "",
                        witness + " has seen commits of " + mark.getBuilding() + " that this disk lacks",
                        mark.hasEpochDate() ? mark.getEpochDate() : UNDATED);
            }
        }
    }

    private void accuseAllBut(String spared, String accusation, int epochDate) {
        logs.forEach((building, log) -> {
            if (!building.equals(spared) && log.accusation().isEmpty() && !log.hasGivenUp(epochDate)) {
                log.accuse(accusation);
                onWord.accept(building);
            }
        });
        changed();
    }

    /** The mark as it is given to this witness, or null while it must not be. */
    synchronized @Nullable WorkMark forWitness(String witness, WorkMark reached) {
        LoneLives log = logs.get(reached.getBuilding());
        if (log == null
                || !listed.contains(reached.getBuilding())
                || !heard.contains(witness)
                || !log.accusation().isEmpty()) {
            return null;
        }
        int latestEpoch =
                logs.values().stream().mapToInt(LoneLives::epoch).max().orElseThrow();
        return log.sign(reached.toBuilder()
                .setEpochDate(Math.max(latestEpoch, EpochDates.at(loop.wallUs())))
                .build());
    }

    /** A gateway's word that the building has other members, if there is one. */
    public synchronized KeptPast.@Nullable Departure departureOf(String building) {
        return departures.get(building);
    }

    /** From a gateway with a newer directory, in which the building is not this node's alone. */
    synchronized void noteDeparture(KeptPast.Departure word) {
        KeptPast.Departure known = departures.get(word.getBuilding());
        if (known == null || (word.getComplete() && !known.getComplete())) {
            keep(word);
        }
        onWord.accept(word.getBuilding());
    }

    /** A move ends only once the member's log has its successors, so a log without them is old. */
    private void keep(KeptPast.Departure word) {
        String building = word.getBuilding();
        boolean showsAge = word.getComplete() && unread.isEmpty() && logs.containsKey(building);
        if (showsAge && !word.getCounted()) {
            accuseAllBut(
                    building,
                    word.getGateway() + " knows that " + building + " has been moved away, which this disk does not",
                    UNDATED);
        }
        departures.put(
                building,
                word.toBuilder().setCounted(showsAge || word.getCounted()).build());
        changed();
    }

    /** The gateway has given up a directory that the catalog has lost. Another that is still ahead says so again. */
    synchronized void withdrawDeparture(String gateway, String building) {
        KeptPast.Departure known = departures.get(building);
        if (known != null && known.getGateway().equals(gateway)) {
            departures.remove(building);
            changed();
        }
    }

    /** This node has a directory of this version. If that is a new one, a gateway that is still ahead says so again. */
    synchronized void follow(long directoryVersion) {
        if (departures.values().removeIf(word -> word.getOwnVersion() != directoryVersion)) {
            changed();
        }
    }

    private void changed() {
        if (unread.isEmpty()) {
            loop.execute(file::changed);
        }
    }

    private synchronized WorkFile.Copy toWrite() {
        Map<String, LoneLives> written = Map.copyOf(logs);
        KeptPast.Builder all = KeptPast.newBuilder().addAllDepartures(departures.values());
        logs.values().forEach(log -> all.addLogs(log.toKeep()));
        return new WorkFile.Copy(all.build().toByteString(), () -> areListed(written));
    }

    private synchronized void areListed(Map<String, LoneLives> written) {
        written.forEach((building, log) -> {
            if (log.equals(logs.get(building))) {
                listed.add(building);
            }
        });
    }
}
