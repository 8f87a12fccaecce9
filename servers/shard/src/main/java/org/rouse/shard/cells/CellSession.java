package org.rouse.shard.cells;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.RadioPath;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardBatch;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.Transport;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.SuspendDetector;

/**
 * The session with whichever gateway serves one cell. It opens with a roster, and opens again after a lost batch or a
 * change of gateway, so neither side has to remember what the other has had.
 *
 * <p>Only the cell's own gateway can run its wired equipment. While the backup has the radio, it does so in a second session.
 */
final class CellSession {
    /** After this a roster counts as lost, even if its gateway has not said so. */
    private static final long LONGEST_ROSTER_TRIP_US = 3_000_000;

    /** A closed connection hands a cell to its backup at once, and nothing tells of one. */
    private static final long CLOSING_SEEN_WITHIN_US = 100_000;

    private static final long UNSERVED_AFTER_US = 1_500_000;

    /** A gateway's copy of this leader's clock lags by less than the quickest round trip, and so does a stage's start there. */
    private static final long CLOSE_ROUND_TRIP_US = 400_000;

    /** A network that is slower for so many batches will not become quicker. */
    private static final int MOST_SLOW_BATCHES = 10;

    private final LeaderContext context;
    private final Transport transport;
    private final RandomGenerator random;
    final GatewayChooser serving;
    final CellRest rest;
    private final Map<String, GatewayQuota> quotaByGateway = new HashMap<>();
    final CellMonitor monitor;
    final CellVersions versions = new CellVersions();
    private final Map<Integer, DeviceSpec> devices = new LinkedHashMap<>();
    private final Map<Integer, RadioPath> paths = new HashMap<>();
    private final Link main;
    private final Link wire;
    private Cells.@Nullable Listener reader;
    private CellSpec spec;
    private Roster lanes = Roster.getDefaultInstance();
    private Set<Integer> urgent = Set.of();
    private @Nullable ReportLanes allLanes;
    private List<DeviceSpec> wired = List.of();
    long sentByUs;
    private long heardUs;
    private boolean radioLost;
    private boolean standbyRests;
    private long ownerHeardUs;
    private boolean ownerLostRadio;
    /** Whether the wired equipment is left to the cell's own gateway, so that the backup's word of it does not count. */
    private boolean wireIsApart;

    private final class Link {
        final List<ShardItem> outbox = new ArrayList<>();

        @Nullable
        Session session;

        /** The session whose roster has been sent. It lags {@link #session} by a commit. */
        @Nullable
        Session sending;

        final ReportGate gate = new ReportGate(context, () -> requireNonNull(allLanes), CellSession.this::read);

        boolean hasNews;

        void close() {
            gate.close();
            session = null;
        }
    }

    private static final class Session {
        final long id;
        final String gateway;
        final long boot;
        final int epoch;
        long rosterSentUs = Long.MAX_VALUE;

        long received;
        long sent;
        long sentUs;
        int toldGatheringMs;
        final RoundTrips roundTrips = new RoundTrips();
        final SuspendDetector.Witness witness = new SuspendDetector.Witness();

        /** The commits with a start that wait for the gateway to have this leader's clock. */
        final List<ShardItem> awaitingClock = new ArrayList<>(0);

        boolean hasClock() {
            return roundTrips.quickestUs() <= CLOSE_ROUND_TRIP_US || received >= MOST_SLOW_BATCHES;
        }

        Session(long id, String gateway, long boot, int epoch) {
            this.id = id;
            this.gateway = gateway;
            this.boot = boot;
            this.epoch = epoch;
        }
    }

    CellSession(LeaderContext context, Transport transport, RandomGenerator random, CellSpec spec) {
        this.random = random;
        this.context = context;
        this.transport = transport;
        this.spec = spec;
        main = new Link();
        wire = new Link();
        rest = new CellRest(context);
        this.serving = new GatewayChooser(context, transport, rest);
        monitor = new CellMonitor(context, spec.getGateway(), UNSERVED_AFTER_US);
    }

    void install(CellSpec newSpec, List<DeviceSpec> members, ReportLanes allLanes) {
        serving.follow(newSpec);
        this.allLanes = allLanes;
        Roster newLanes = allLanes.of(members);
        if (!newSpec.equals(spec) || !members.equals(devices()) || !newLanes.equals(lanes)) {
            lanes = newLanes;
            urgent = Set.copyOf(lanes.getUrgentList());
            spec = newSpec;
            devices.clear();
            members.forEach(device -> devices.put(device.getAddress(), device));
            paths.keySet().retainAll(devices.keySet());
            versions.keepOnly(spec, devices.keySet());
            wired = members.stream().filter(WiredSpecs::isWired).toList();
            reopen();
        }
    }

    /** Whether the batch tells of a device of a {@code safety} rule. */
    boolean isUrgent(FromGateway message) {
        for (GatewayItem item : message.getItemsList()) {
            if (urgent.contains(item.getDevice())) {
                return true;
            }
        }
        return false;
    }

    /** Null between sessions. */
    DevicesAhead.@Nullable Server server() {
        Session session = main.session;
        return session == null ? null : new DevicesAhead.Server(session.gateway, session.boot);
    }

    /** Those that hold the cell's secret. */
    Set<String> gateways() {
        return spec.getBackup().isEmpty()
                ? Set.of(spec.getGateway())
                : Set.copyOf(List.of(spec.getGateway(), spec.getBackup()));
    }

    boolean hasGateway(String name) {
        return name.equals(spec.getGateway()) || (!name.isEmpty() && name.equals(spec.getBackup()));
    }

    void reopen() {
        main.close();
        wire.close();
    }

    List<DeviceSpec> devices() {
        return List.copyOf(devices.values());
    }

    void describeVersions(ShardStatus.Builder status) {
        versions.describe(status, devices);
    }

    RadioPath path(DeviceSpec device) {
        return paths.getOrDefault(device.getAddress(), RadioPath.getDefaultInstance());
    }

    boolean isServed() {
        return main.session != null && rest.silentUs(heardUs) < UNSERVED_AFTER_US;
    }

    boolean ownGatewayHasItsRoster() {
        Session session = (wireIsApart ? wire : main).session;
        return session != null && session.gateway.equals(spec.getGateway()) && session.received > 0;
    }

    boolean hasLostRadio() {
        return radioLost;
    }

    /** Whether the cell's own gateway runs only the wired equipment, for want of a radio. */
    boolean hasOnlyItsWire() {
        return wireIsApart && ownerLostRadio;
    }

    void tick() {
        Session holder = main.session;
        if (holder == null
                || rest.silentUs(heardUs) >= GatewayChooser.MISSED_AFTER_US
                || transport.isGone(holder.gateway)) {
            rest.end();
        }
        monitor.tick(rest);
        watchClosely();
        timeOlder(spec.getGateway());
        timeOlder(spec.getBackup());
        if (wireIsApart && !canKeepWireApart()) {
            joinWire();
        }
        if (serving.missesHolder()) {
            announce();
        }
    }

    /** How long a resting cell needs no look, or zero if it needs a tick now. */
    long calmForUs() {
        Session holder = main.session;
        if (!rest.isResting() || holder == null) {
            return Long.MAX_VALUE;
        }
        long leftUs = Math.max(0, GatewayChooser.MISSED_AFTER_US - rest.silentUs(heardUs, context.steadyUs()));
        if (spec.getBackup().isEmpty()) {
            return leftUs;
        }
        return transport.isGone(holder.gateway) ? 0 : Math.min(leftUs, CLOSING_SEEN_WITHIN_US);
    }

    private void watchClosely() {
        if (!rest.isResting() && isServed()) {
            context.ticker().within(0);
        }
    }

    /** Both gateways answer this at once, which also saves them the search for a new leader. */
    void announce() {
        for (String gateway : List.of(spec.getGateway(), spec.getBackup())) {
            if (!gateway.isEmpty()) {
                tell(gateway, ToGateway.newBuilder().setRedirect(transport.self()));
            }
        }
    }

    void receive(String gateway, FromGateway message, long cameUs, Cells.Listener listener) {
        if (!gateway.equals(spec.getGateway()) && !gateway.equals(spec.getBackup())) {
            return;
        }
        GatewayQuota ration = quotaByGateway.computeIfAbsent(gateway, any -> new GatewayQuota(context.steadyUs()));
        if (!ration.allowsBatch(message.getItemsCount(), context.steadyUs())
                || !versions.admits(gateway, message, context.loop().wallUs())) {
            return;
        }
        boolean isOwner = gateway.equals(spec.getGateway());
        if (isOwner) {
            ownerHeardUs = context.steadyUs();
            ownerLostRadio = message.getRadioLost();
        }
        boolean serves = serving.hear(
                spec, gateway, message, cameUs, CellVersions.isTooOld(message, devices.values(), context.state()));
        timeOlder(isOwner ? spec.getBackup() : spec.getGateway());
        if (serves) {
            if (isOwner && wireIsApart) {
                joinWire();
            }
            wireIsApart |= !isOwner && ownerLostRadio && canKeepWireApart();
            standbyRests &= isOwner;
            monitor.heard(gateway, message, rest);
            heardUs = context.steadyUs();
            radioLost = message.getRadioLost();
            receive(main, gateway, message, cameUs, ration, listener);
            watchClosely();
            if (standbyRests && serving.isUneasy()) {
                tell(spec.getBackup(), ToGateway.newBuilder().setRedirect(transport.self()));
            }
            return;
        }
        Session holder = main.session;
        wireIsApart |= isOwner && holder != null && !holder.gateway.equals(gateway) && canKeepWireApart();
        boolean runsWire = isOwner && wireIsApart;
        if (!runsWire || wire.session == null) {
            standbyRests = !isOwner && isServed() && !serving.isUneasy();
            tell(gateway, ToGateway.newBuilder().setStandby(true).setRestMs(standbyRests ? CellRest.STANDBY_MS : 0));
        }
        if (runsWire) {
            receive(wire, gateway, message, cameUs, ration, listener);
        }
    }

    /** Calls a gateway that can be timed in no other way, unless the cell is calm and at rest. */
    private void timeOlder(String gateway) {
        boolean rests = isHolder(gateway) ? rest.isResting() : standbyRests && gateway.equals(spec.getBackup());
        long session =
                rests || !serving.isHeard(gateway) ? 0 : serving.gauge(gateway).callingSession();
        if (session != 0) {
            tell(
                    gateway,
                    ToGateway.newBuilder().setBatch(ShardBatch.newBuilder().setSession(session)));
            tell(gateway, ToGateway.newBuilder().setRedirect(transport.self()));
        }
    }

    private boolean isHolder(String gateway) {
        return main.session != null && main.session.gateway.equals(gateway);
    }

    private boolean canKeepWireApart() {
        return !wired.isEmpty() && rest.silentUs(ownerHeardUs) < UNSERVED_AFTER_US;
    }

    /** Whoever serves the cell is given the whole of it again. */
    private void joinWire() {
        wireIsApart = false;
        reopen();
        wire.sending = null;
        wire.outbox.clear();
    }

    private Link linkOf(DeviceSpec device) {
        return wireIsApart && WiredSpecs.isWired(device) ? wire : main;
    }

    private void receive(
            Link link, String gateway, FromGateway message, long cameUs, GatewayQuota ration, Cells.Listener listener) {
        long nowUs = context.steadyUs();
        TransitTime transitTime = transitTime(link.sending, message, cameUs).longerBy(nowUs - cameUs);
        int unsureMs = unsureMs(link.sending, message, cameUs, transitTime);
        sentByUs = nowUs - (transitTime.atLeastMs() + TransitTime.doubtMs(unsureMs)) * 1_000;
        int epoch = link == main ? serving.issuedEpoch(spec) : 0;
        Session current = link.session;
        if (current == null || current.epoch != epoch || !continues(current, gateway, message)) {
            List<DeviceSpec> members = versions.readableBy(
                    gateway,
                    message.getNewestVersion(),
                    link == main ? devices() : wired,
                    context.loop().wallUs());
            ration.chargeRoster(members.size(), nowUs);
            current = new Session(random.nextLong() | 1, gateway, message.getBoot(), epoch);

            rest.end();
            open(link, current, members, listener);
        }
        for (GatewayItem item : message.getItemsList()) {
            rest.note(item);
            DeviceSpec device = devices.get(item.getDevice());
            if (device != null && linkOf(device) != link) {
                continue;
            }
            if (device != null && item.hasPath()) {
                paths.put(device.getAddress(), item.getPath());
            } else if (device != null && item.hasRadioVersion()) {
                versions.deviceSpeaks(
                        device.getAddress(),
                        item.getRadioVersion(),
                        context.loop().wallUs());
            } else if (device != null && (!item.hasSample() || ration.allowsSample(nowUs))) {
                GatewayItem meant = isForThisLeader(link.sending, message) ? item : withoutVerdict(item);
                if (meant != null) {
                    link.gate.take(
                            device, TransitTime.withDoubt(transitTime.aged(meant), unsureMs, context.clusterVersion()));
                }
            }
        }
        link.gate.look();
        if (current == link.sending && !current.awaitingClock.isEmpty() && current.hasClock()) {
            current.awaitingClock.forEach(item -> send(link, item));
            current.awaitingClock.clear();
        }
        int gatheringMs = context.intake().gatheringMs();
        boolean isOutdated = gatheringMs > 2 * current.toldGatheringMs || 2 * gatheringMs < current.toldGatheringMs;
        if (current == link.sending
                && link.outbox.isEmpty()
                && (isOutdated || rest.isResting() || nowUs - current.sentUs > rest.answerAfterUs())) {
            flush(link, current);
        }
    }

    /** The leader has begun or ceased to be short of processor time. */
    void tellOfIntake() {
        sendNews(main);
        sendNews(wire);
    }

    void hurryReport(DeviceSpec device) {
        linkOf(device).gate.hurry(device);
    }

    private void read(DeviceSpec device, GatewayItem item) {
        requireNonNull(reader).heard(device, item);
    }

    private void sendNews(Link link) {
        Session to = link.sending;
        if (to != null) {
            link.hasNews = true;
            context.agenda().atEnd(() -> flushIfFor(link, to));
        }
    }

    void send(DeviceSpec device, ShardItem item) {
        send(linkOf(device), item);
    }

    private void send(Link link, ShardItem item) {
        Session to = link.sending;
        if (to != null && item.getCommit().hasStart() && !to.hasClock()) {
            to.awaitingClock.add(item);
        } else if (to != null) {
            if (link.outbox.isEmpty()) {
                context.agenda().atEnd(() -> flushIfFor(link, to));
            }
            link.outbox.add(item);
            rest.note(item);
        }
    }

    private static boolean isForThisLeader(@Nullable Session sending, FromGateway message) {
        return sending != null && message.getSession() == sending.id;
    }

    /**
     * A gateway judges a prepare even before the log has its number, and the next leader may give that number to another part.
     * So of another session's batch only what devices said themselves counts. This session asks again for the rest.
     */
    private static @Nullable GatewayItem withoutVerdict(GatewayItem item) {
        if (item.getOffer().getKind() == Offer.Kind.COVERS) {
            return item.toBuilder()
                    .setOffer(item.getOffer().toBuilder().setKind(Offer.Kind.READY))
                    .build();
        }
        return item.getVote().getAnswer() == Vote.Answer.REFUSED ? null : item;
    }

    /** A batch of another session may echo another leader's clock. */
    private TransitTime transitTime(@Nullable Session of, FromGateway message, long cameUs) {
        if (of == null || message.getSession() != of.id || !message.hasLeaderUs()) {
            return TransitTime.UNKNOWN;
        }
        if (context.suspendDetector().hear(of.witness, message.getLeaderUs() - cameUs)) {
            context.recentVotes().stoodStill();
        }
        long roundTripUs = Math.max(0, cameUs - Math.max(message.getLeaderUs(), of.rosterSentUs));
        return of.roundTrips.add(roundTripUs, context.steadyUs());
    }

    /** By how much the batch's samples may be dated too late. One of an earlier session was sent to this node too, and echoes its clock. */
    private int unsureMs(@Nullable Session of, FromGateway message, long cameUs, TransitTime transitTime) {
        if (!message.hasLeaderUs()) {
            return 0;
        }
        return TransitTime.bounded(
                isForThisLeader(of, message)
                        ? transitTime.atMostMs() - transitTime.atLeastMs()
                        : (cameUs - message.getLeaderUs()) / 1_000);
    }

    private boolean continues(Session current, String gateway, FromGateway message) {
        if (!current.gateway.equals(gateway) || current.boot != message.getBoot()) {
            return false;
        }
        if (message.getSession() == current.id) {
            return message.getBatch() == ++current.received;
        }
        // Another roster would void the answer to this one, so ends that are slower than any time-out would never meet.
        return current.received == 0
                && message.getUnknownSession() != current.id
                && context.leaderLag().readUpToUs() - LONGEST_ROSTER_TRIP_US < current.rosterSentUs;
    }

    private void open(Link link, Session opened, List<DeviceSpec> members, Cells.Listener listener) {
        link.close();
        link.session = opened;
        reader = listener;
        Roster.Builder roster =
                lanes.toBuilder().setSession(opened.id).setBoot(opened.boot).setEpoch(opened.epoch);
        members.forEach(device -> roster.addMembers(listener.member(device)));
        context.log().afterBarrier(() -> {
            if (link.sending != null) {
                flushIfFor(link, link.sending);
            }
            link.sending = opened;
            opened.rosterSentUs = context.steadyUs();
            tell(opened.gateway, ToGateway.newBuilder().setRoster(roster.setStampUs(opened.rosterSentUs)));
        });
        members.stream().filter(device -> linkOf(device) == link).forEach(listener::sessionOpened);
    }

    private void flushIfFor(Link link, Session to) {
        if (to == link.sending && (link.hasNews || !link.outbox.isEmpty())) {
            flush(link, to);
        }
    }

    private void flush(Link link, Session to) {
        to.sentUs = context.steadyUs();
        to.toldGatheringMs = context.intake().gatheringMs();
        boolean isCalm = to == main.session
                && to.received > 0
                && !context.intake().isLimited()
                && !wireIsApart
                && !serving.isUneasy()
                && monitor.strain() == 0
                && rest.silentUs(heardUs, to.sentUs) < GatewayChooser.MISSED_AFTER_US;
        ShardBatch.Builder batch = ShardBatch.newBuilder()
                .setSession(to.id)
                .setBatch(++to.sent)
                .setStampUs(to.sentUs)
                .addAllItems(link.outbox);
        if (context.intake().isLimited() || monitor.strain() > 0) {
            batch.setBeatMs(rest.slowBeatMs()).setGatheringMs(to.toldGatheringMs);
        } else {
            rest.usualBeat();
        }
        tell(
                to.gateway,
                ToGateway.newBuilder()
                        .setRestMs(rest.allowMs(isCalm, !spec.getBackup().isEmpty()))
                        .setBatch(batch));
        link.hasNews = false;
        link.outbox.clear();
    }

    private void tell(String gateway, ToGateway.Builder message) {
        message.setCell(spec.getGateway()).setBuilding(context.building()).setTerm(context.term());
        message.setSentUs(serving.gauge(gateway).stampUs());
        transport.send(gateway, Cells.GATEWAY_MAILBOX, message.build().toByteArray());
    }
}
