package org.rouse.coordinator;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Certificates;
import org.rouse.coordinator.catalog.Places;
import org.rouse.coordinator.proto.CertificateStanding;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;

/** The conditions that a coordinator notices of the cluster's machines. Those of the coordinators are the first building's. */
final class NodeAlarms {
    private static final String CLUSTER = "cluster";
    private static final long LOOK_EVERY_US = 5_000_000;

    /** An upgrade of five coordinators, one at a time, takes less. */
    private static final long MIXED_PATIENCE_US = 600_000_000;

    private final HostedGroups hostedGroups;
    private final Supplier<Map<String, Instant>> expiries;
    private @Nullable Long mixedSinceUs;
    private volatile @Nullable Alarm mixed;

    NodeAlarms(HostedGroups hostedGroups, Supplier<Map<String, Instant>> expiries) {
        this.hostedGroups = hostedGroups;
        this.expiries = expiries;
    }

    /** Runs on the node's first loop, for good. The cluster version also stays low for an old coordinator that is down. */
    void watchReleases() {
        Set<String> releases = new TreeSet<>();
        coordinators()
                .map(hostedGroups::heartbeat)
                .filter(Objects::nonNull)
                .map(Heartbeat::getRelease)
                .forEach(releases::add);
        boolean isHeldBack = hostedGroups.directory().getVersion() > 0
                && hostedGroups.clusterVersion() < hostedGroups.release().newestVersion();
        long nowUs = hostedGroups.loop().nowUs();
        mixedSinceUs = releases.size() > 1 || isHeldBack ? Objects.requireNonNullElse(mixedSinceUs, nowUs) : null;
        mixed = mixedSinceUs == null || nowUs - mixedSinceUs < MIXED_PATIENCE_US
                ? null
                : alarm(
                        "mixed-releases",
                        CLUSTER,
                        (releases.size() > 1
                                        ? "the coordinators run " + String.join(" and ", releases)
                                        : "a coordinator has yet to be heard running the newer release")
                                + ", so the older release's bugs last; finish the upgrade, or remove a coordinator that is gone for good",
                        hostedGroups.loop().wallUs() - (nowUs - mixedSinceUs));
        hostedGroups.loop().after(LOOK_EVERY_US, this::watchReleases);
    }

    /** Any thread may ask. */
    List<Alarm> of(BuildingPlan plan) {
        List<Alarm> alarms = new ArrayList<>(ofTheCluster(plan.getBuilding()));
        alarms.addAll(hostedGroups.disks().of(plan.getBuilding()));
        Stream.ofNullable(hostedGroups.group(plan.getBuilding())).forEach(group -> alarms.addAll(group.conditions()));
        alarms.addAll(ofCertificates(
                plan.getBuilding(),
                Stream.concat(
                        plan.getCellsList().stream().flatMap(cell -> Stream.of(cell.getGateway(), cell.getBackup())),
                        membersAtASite(plan.getBuilding()))));
        return alarms;
    }

    /** The first building's leader may never connect to these. */
    private Stream<String> membersAtASite(String building) {
        return hostedGroups.members(building).stream()
                .filter(node ->
                        !Places.of(hostedGroups.directory(), node).site().isEmpty());
    }

    /** Empty but for the first building. */
    private List<Alarm> ofTheCluster(String building) {
        Directory directory = hostedGroups.directory();
        return directory.getBuildingsCount() == 0 || !directory.getBuildings(0).equals(building)
                ? List.of()
                : Stream.concat(Stream.ofNullable(mixed), ofCertificates(CLUSTER, coordinators()).stream())
                        .toList();
    }

    /** Open connections outlast a certificate. A restart needs new ones, for which both ends must have a good one. */
    boolean hasAnExpiredCoordinator() {
        return coordinators().anyMatch(node -> certificate(node).state() == SeenCertificate.State.EXPIRED);
    }

    SeenCertificate certificate(String node) {
        CertificateStanding standing = Certificates.standing(hostedGroups.directory(), node);
        Instant expires = expiries.get().get(node);
        SeenCertificate.State state = standing.getRevoked()
                ? SeenCertificate.State.REVOKED
                : SeenCertificate.State.of(expires, hostedGroups.loop().wallUs());
        return new SeenCertificate(node, standing.getGeneration(), state, expires);
    }

    private Stream<String> coordinators() {
        return hostedGroups.directory().getCoordinatorsList().stream().map(Seat::getNode);
    }

    /** An expiry is a kind of its own, so that it calls a person although the warning was acknowledged. */
    private List<Alarm> ofCertificates(String subject, Stream<String> nodes) {
        List<SeenCertificate> all = nodes.distinct()
                .map(this::certificate)
                .filter(one -> one.expires() != null)
                .sorted(Comparator.comparing(SeenCertificate::expires))
                .toList();
        return Stream.of(SeenCertificate.State.EXPIRED, SeenCertificate.State.EXPIRING)
                .flatMap(state -> ofCertificatesIn(state, subject, all).stream())
                .toList();
    }

    private Optional<Alarm> ofCertificatesIn(SeenCertificate.State state, String subject, List<SeenCertificate> all) {
        List<SeenCertificate> such =
                all.stream().filter(one -> one.state() == state).toList();
        return such.stream()
                .findFirst()
                .map(first -> alarm(
                        state.name().toLowerCase(Locale.ROOT),
                        subject,
                        "the certificate of " + first.node()
                                + (such.size() > 1 ? " (and " + (such.size() - 1) + " more)" : "")
                                + (state == SeenCertificate.State.EXPIRED ? " expired at " : " expires at ")
                                + first.expires()
                                + ", after which a node can neither start nor connect; renew each with 'rouse init --renew NODE'",
                        hostedGroups.loop().wallUs()));
    }

    static Alarm alarm(String kind, String subject, String text, long sinceUs) {
        return Alarm.newBuilder()
                .setKind(kind)
                .setSubject(subject)
                .setText(text)
                .setSinceUs(sinceUs)
                .build();
    }
}
