package org.rouse.coordinator;

import static java.util.function.Predicate.not;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.catalog.Places;
import org.rouse.coordinator.peers.PeerSurvey;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.KeptPast;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.coordinator.proto.Placement;
import org.rouse.replication.HostKnowledge;

/** Keeps a member with an empty or old disk from starting a second past for a group that has one elsewhere. */
record GroupOutlook(Group group, Group.Node node) implements HostKnowledge {
    private static final String LISTENING = "listening for the other coordinators";
    private static final String CATCHING_UP = "catching up, since its disk is older than another node's";
    /** How long a site's only coordinator tries its line, which knows best, before it goes by a gateway, and the other way round. */
    private static final long TRYING_THE_LINE_US = 3_000_000;

    @Override
    public String againstFounding() {
        PeerSurvey census = node.peers().census();
        Placement placement = group.placement();
        boolean catalog = group.name().equals(Directories.CATALOG);
        if (catalog && !census.hasListened()) {
            return LISTENING;
        }
        boolean founded = catalog
                ? census.own().getVersion() > 0 || census.isBehind()
                : placement.getFounded() || placement.getDepartedCount() > 0;
        if (founded || isAheadElsewhere(census)) {
            return "this node has no copy, and waits for a member that has one. If every copy is lost, "
                    + (catalog ? "empty every coordinator" : "start a member with --force-recovery")
                    + ", and restore a backup";
        }
        if (!catalog) {
            return placement.getFoundersCount() > 1 || isInTouchWithTheCatalog(census)
                    ? ""
                    : againstTrustingTheDirectory(census);
        }
        // One more than a majority, like a recovery, so that one who remembers is among them even if a disk is empty.
        String tooFew =
                againstActingUnheard(census, new Witnesses(node, census).listedFor(""), 2, "founding a cluster");
        String other = againstOtherFounders(census, placement.getFoundersList());
        return Stream.of(other, tooFew, againstOverlookingALoneNode(census), againstOverlookingTheUnlisted(census))
                .filter(doubt -> !doubt.isEmpty())
                .findFirst()
                .orElse("");
    }

    private static List<String> numbersFromOne(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> "coordinator-" + number)
                .toList();
    }

    /** Nodes whose files differ could otherwise found two clusters. Release 0.4.1 always goes by the numbers from one. */
    private static String againstOtherFounders(PeerSurvey census, List<String> founders) {
        for (String founder : founders) {
            Heartbeat beat = census.kin().get(founder);
            List<String> theirs = beat == null
                    ? founders
                    : beat.getFoundersCount() > 0 ? beat.getFoundersList() : numbersFromOne(founders.size());
            if (!theirs.equals(founders)) {
                return founder + " would found the cluster with " + String.join(", ", theirs) + ", and this node with "
                        + String.join(", ", founders)
                        + ". Give them the same cluster file and --replicas, and start them again";
            }
        }
        return "";
    }

    /** Credentials are numbered from one. A low number that the file lacks may be gone, or may hold the cluster: only an operator knows. */
    private String againstOverlookingTheUnlisted(PeerSurvey census) {
        List<String> founders = group.placement().getFoundersList();
        List<String> first = numbersFromOne(founders.size());
        List<String> all =
                Stream.concat(first.stream(), node.listed().stream()).distinct().toList();
        boolean told = node.testimony().hasAnOperatorsWord(Directories.CATALOG)
                || census.kin().values().stream()
                        .anyMatch(beat ->
                                beat.getToldToFound() && beat.getFoundersList().equals(founders));
        return told
                        || (againstActingUnheard(census, first, 2, "founding").isEmpty()
                                && againstActingUnheard(census, all, 2, "founding")
                                        .isEmpty())
                ? ""
                : "the cluster file lacks "
                        + String.join(
                                ", ",
                                first.stream()
                                        .filter(not(node.listed()::contains))
                                        .toList())
                        + ", which may belong to a cluster that still exists. If one does, give this node its whole"
                        + " cluster file. If none does, run rouse restore, or rouse member found for an empty cluster";
    }

    /** However many newcomers agree that they have no cluster, the first may have been one by itself. */
    private String againstOverlookingALoneNode(PeerSurvey census) {
        String first = node.listed().get(0);
        return !node.listsTheFirst()
                        || first.equals(node.transport().self())
                        || census.kin().containsKey(first)
                ? ""
                : "founding a cluster takes word from " + first
                        + ", which may hold one by itself, and there is no answer."
                        + " Start it. If it is one of five and gone for good, take it out of the cluster file, and start the others again with --replicas 5";
    }

    @Override
    public String againstLeadingAlone(boolean vouchedFor) {
        String doubt = againstHoldingAlone(vouchedFor);
        // Last, since a witness that has just been counted has also said what it has seen.
        String accusation = group.loneLog().accusation();
        if (!accusation.isEmpty()) {
            return accusation + ", so the disk is an old copy. Start it on its latest disk."
                    + " To give up what it lacks, run at this site: rouse vouch " + group.name()
                    + ". That starts a new epoch, and leaves the building paused";
        }
        return doubt.isEmpty()
                        && !vouchedFor
                        && (mayYetHearAGateway() || node.past().isUnsettled(group.name()))
                ? LISTENING
                : doubt;
    }

    /** The line may have been down for days, so a gateway may know more. */
    private boolean mayYetHearAGateway() {
        Directory own = node.peers().census().own();
        return !Places.of(own, node.transport().self()).site().isEmpty()
                && !node.peers().hasListenedFor(TRYING_THE_LINE_US)
                && node.testimony().awaitsAGatewayOf(group.name(), own);
    }

    private String againstHoldingAlone(boolean vouchedFor) {
        PeerSurvey census = node.peers().census();
        if (!census.hasListened()) {
            return LISTENING;
        }
        if (isAheadElsewhere(census)) {
            return CATCHING_UP;
        }
        String departed = againstIgnoringAGateway(vouchedFor);
        if (vouchedFor || !departed.isEmpty()) {
            return departed;
        }
        String doubt = againstTrustingTheDirectory(census);
        return doubt.isEmpty()
                ? againstOverlookingHolders(census, List.of(node.transport().self()))
                : doubt;
    }

    /** A move that has only begun cannot end without the member, so it stops none whose log is known to be its latest. */
    String againstIgnoringAGateway(boolean vouchedFor) {
        KeptPast.Departure word = node.past().departureOf(group.name());
        return word == null
                        || (vouchedFor && !word.getComplete())
                        || group.wasForced()
                        || isInTouchWithTheCatalog(node.peers().census())
                ? ""
                : "the gateway " + word.getGateway() + " knows that this building has been given to other coordinators,"
                        + " so this disk may be old. Bring the line back. Forcing recovery may lose commits";
    }

    @Override
    public String againstCountingEmptyLogs(List<String> otherVoters) {
        PeerSurvey census = node.peers().census();
        return census.isBehind() ? CATCHING_UP : againstOverlookingHolders(census, otherVoters);
    }

    private String againstTrustingTheDirectory(PeerSurvey census) {
        String site = group.placement().getSite();
        if (!new Witnesses(node, census).areOthersAt(site)) {
            return againstGoingUnwitnessed(census);
        }
        List<String> witnesses = new Witnesses(node, census).rememberingFor(site);
        node.peers().visit(witnesses);
        return againstActingUnheard(
                census, witnesses, 1, "going on from a disk that may be from before the cluster grew");
    }

    /** For a site's only coordinator. While the catalog has no leader, most coordinators together speak for the line. */
    private String againstGoingUnwitnessed(PeerSurvey census) {
        if (isInTouchWithTheCatalog(census) || node.testimony().hasAnOperatorsWord(group.name())) {
            return "";
        }
        if (!node.peers().hasListenedFor(TRYING_THE_LINE_US)) {
            return LISTENING;
        }
        if (node.testimony().vouchesFor(group.name())) {
            return "";
        }
        List<String> all = new Witnesses(node, census).rememberingFor("");
        node.peers().visit(all);
        return all.size() > 1
                        && againstActingUnheard(census, all, 1, "going on").isEmpty()
                ? ""
                : "waiting for its line or for one of its gateways, to vouch that this disk is not an old copy."
                        + " If you know that " + group.name()
                        + " has not been moved away, run at this site: rouse vouch " + group.name();
    }

    /** Any holder may have become a voter in a log that this disk has forgotten, so each must show that its own is no newer. */
    private String againstOverlookingHolders(PeerSurvey census, List<String> accountedFor) {
        Leaderless own = group.logEnd();
        Map<String, Leaderless> logs = census.leaderless(group.name());
        List<String> unheard = group.placement().getHoldersList().stream()
                .filter(holder -> {
                    Leaderless theirs = logs.get(holder);
                    return !accountedFor.contains(holder)
                            && (theirs == null || ForcedRecovery.BY_LOG.compare(theirs, own) > 0);
                })
                .toList();
        return unheard.isEmpty()
                ? ""
                : "waiting for " + String.join(", ", unheard) + ", which may hold newer commits than this disk."
                        + " Start or reconnect them, with an empty disk if need be. Forcing recovery may lose commits";
    }

    private boolean isInTouchWithTheCatalog(PeerSurvey census) {
        Heartbeat own = node.peers().heartbeat(node.transport().self());
        return census.isLed(Directories.CATALOG)
                || (own != null
                        && own.getLeadsList().stream()
                                .anyMatch(lead -> lead.getGroup().equals(Directories.CATALOG)));
    }

    @Override
    public String preferredLeader() {
        return group.placement().getWanted(0);
    }

    @Override
    public boolean isNeededAtOnce() {
        return group.name().equals(Directories.CATALOG)
                || preferredLeader().equals(node.transport().self());
    }

    @Override
    public boolean isFoundedForGood(List<String> founders) {
        Placement placement = group.placement();
        return placement.getFounded() && Set.copyOf(placement.getFoundersList()).equals(Set.copyOf(founders));
    }

    private boolean isAheadElsewhere(PeerSurvey census) {
        Leaderless own = group.logEnd();
        return census.isBehind()
                || census.isLed(group.name())
                || census.anyLeaderlessLog(group.name(), theirs -> ForcedRecovery.BY_LOG.compare(theirs, own) > 0);
    }

    private String againstActingUnheard(PeerSurvey census, List<String> known, int overHalf, String act) {
        List<String> silent = known.stream()
                .filter(peer ->
                        !peer.equals(node.transport().self()) && !census.kin().containsKey(peer))
                .toList();
        int needed = Math.min(known.size(), known.size() / 2 + overHalf);
        return known.size() - silent.size() >= needed
                ? ""
                : act + " takes word from " + needed + " of the " + known.size()
                        + " coordinators, and there is no answer from " + String.join(", ", silent)
                        + ". Start them, or take those that do not exist out of the cluster file and start this node again";
    }
}
