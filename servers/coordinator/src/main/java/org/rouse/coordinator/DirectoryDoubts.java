package org.rouse.coordinator;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.peers.PeerSurvey;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Seat;

/** Judges how far a node may trust its copy of the directory, by whom it hears. Any thread may ask. */
final class DirectoryDoubts {
    private static final long FINDING_OTHERS_US = 15_000_000;

    private final HostedGroups hostedGroups;
    private final WatchedDisk disk;
    private final long startedUs;

    DirectoryDoubts(HostedGroups hostedGroups, WatchedDisk disk) {
        this.hostedGroups = hostedGroups;
        this.disk = disk;
        startedUs = hostedGroups.loop().nowUs();
    }

    /** Whether the directory is older than another node's, or this node has not had the time to find out. */
    boolean mayBeBehind() {
        Directory own = hostedGroups.directory();
        List<Heartbeat> others = heardAmong(own.getCoordinatorsList());
        boolean unheard = others.isEmpty() && own.getCoordinatorsCount() > 1;
        return own.getVersion() == 0
                || (unheard && hostedGroups.loop().nowUs() - startedUs < FINDING_OTHERS_US)
                || others.stream().anyMatch(beat -> beat.getDirectoryVersion() > own.getVersion());
    }

    /** Whether this node hears neither a majority of the coordinators nor any shard's leader, as when it has been removed. */
    boolean isCutOff() {
        return isStuckBehind() || isOutOfTouch();
    }

    /** Whether its disk keeps it from using a newer directory, for which nobody waits any more. */
    boolean isStuckBehind() {
        return disk.hangs() && mayBeBehind();
    }

    /** Whether a newer directory could exist without this node hearing of it. */
    private boolean mayHaveMissedNews() {
        return isOutOfTouch()
                || hostedGroups.isAlone()
                || (hostedGroups.peers().isWaking() && hostedGroups.directory().getCoordinatorsCount() > 1);
    }

    boolean mayLackBuildings() {
        return mayHaveMissedNews()
                || !hearsAMajorityOr(DirectoryDoubts::isOfTheCatalog, seat -> true)
                || hostedGroups.peers().knowsOfOtherBuildings(hostedGroups.directory());
    }

    /** Whether it leads the catalog, or hears that leader and has its directory. */
    boolean hasTheLatest() {
        PeerSurvey census = hostedGroups.peers().census();
        return !census.isBehind()
                && (census.isLed(Directories.CATALOG)
                        || hostedGroups.leads().stream().anyMatch(DirectoryDoubts::isOfTheCatalog));
    }

    /** Whether it may say that a token or building does not exist. The leaders of buildings cannot vouch for that. */
    boolean mayDeny() {
        return !mayHaveMissedNews()
                && hearsAMajorityOr(
                        DirectoryDoubts::isOfTheCatalog,
                        seat -> !hostedGroups.peers().isFading(seat.getNode()));
    }

    private static boolean isOfTheCatalog(Lead lead) {
        return lead.getGroup().equals(Directories.CATALOG);
    }

    private boolean isOutOfTouch() {
        return !hearsAMajorityOr(lead -> true, seat -> true);
    }

    private boolean hearsAMajorityOr(Predicate<Lead> leader, Predicate<Seat> counts) {
        List<Seat> seats = hostedGroups.directory().getCoordinatorsList();
        List<Seat> counted = seats.stream().filter(counts).toList();
        List<Heartbeat> heard = heardAmong(counted);
        Predicate<Lead> vouches = leader.and(lead -> !isOfTheCatalog(lead) || hearsMostVoters(lead, counted));
        return 2 * (heard.size() + 1) > seats.size()
                || hostedGroups.leads().stream().anyMatch(vouches)
                || heard.stream().flatMap(beat -> beat.getLeadsList().stream()).anyMatch(vouches);
    }

    /** A leader that has lost them may take seconds to step down, and its successor does not wait for that. */
    private boolean hearsMostVoters(Lead lead, List<Seat> counted) {
        List<String> voters = lead.getVotersList();
        int others = heardAmong(counted.stream()
                        .filter(seat -> voters.contains(seat.getNode()))
                        .toList())
                .size();
        return 2 * (others + (voters.contains(hostedGroups.self()) ? 1 : 0)) > voters.size();
    }

    private List<Heartbeat> heardAmong(List<Seat> seats) {
        return seats.stream()
                .map(Seat::getNode)
                .filter(node -> !node.equals(hostedGroups.self()))
                .map(hostedGroups::heartbeat)
                .filter(Objects::nonNull)
                .toList();
    }
}
