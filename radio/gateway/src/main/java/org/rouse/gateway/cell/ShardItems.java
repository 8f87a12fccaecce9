package org.rouse.gateway.cell;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.Welcome;
import org.rouse.wire.DeviceLife;
import org.rouse.wire.Downlink;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enters in the books what a shard asks for. */
final class ShardItems {
    private static final Logger LOG = LoggerFactory.getLogger(ShardItems.class);
    /** Far more than a device can lock. Beyond it prepares are refused; outcomes never are. */
    static final int MAX_PARTS_A_DEVICE = 1_024;

    private static final long PROBE_LASTS_US = 7_000_000;
    private static final long JUST_HEARD_US = 1_000_000;

    /** A vote at a call that is declined this late needs a call for its release, which its device may answer with the next. */
    private static final long DEAR_READY_US = 200_000;

    /** A part that is asked for this soon after its device's report was most likely set off by it. */
    private static final long OFFER_WOULD_SERVE_US = 200_000;

    private static final long MOST_BACKDATED_US = 1_000_000;

    private ShardItems() {}

    /** A new session. The shard sends again what it still wants, so until then nothing is asked. */
    static void enrol(Peer peer, Member member, long nowUs) {
        peer.respecify(member.getSpec());
        if (member.getIncarnation() != peer.incarnation) {
            reincarnate(peer, member.getIncarnation());
            // What was heard of another incarnation must not answer a probe for this one.
            peer.heardUs = Long.MIN_VALUE / 2;
            peer.listenWindows().endAttention();
            peer.joining.forgetChallenge();
        }
        peer.formerIncarnation = member.getFormerIncarnation();
        peer.formerSample = member.getFormerSample();
        peer.joining.forgetWelcome();
        peer.floor = 0;
        peer.enrolledUs = nowUs;
        peer.toldHops = 0;
        peer.toldVersion = 0;
        peer.spoken.enrolled(member.getRadioVersion());
        peer.mark.enrolled(new DeviceLife(member.getIncarnation(), member.getNonce(), member.getMarked()));
        peer.saidOver = false;
        for (Part part : peer.parts()) {
            part.orphaned |= !part.isOutcome();
            if (part.stage() == Stage.ASKING) {
                part.enter(Stage.VOTED, nowUs);
            }
        }
        raiseFloor(peer, member.getFloor(), nowUs);
        for (Part part : peer.parts()) {
            // An unacknowledged commit holds the floor down, and the device would ask only a second later.
            if (part.stage() == Stage.VOTED) {
                peer.tell(peer.item().setOrphan(part.number()));
            }
        }
        if (peer.hearsCalls() && member.getLoggedSample() > Math.max(1, peer.newestSample())) {
            // Another gateway has heard a sample, which may have been a boot. A sleeper's phase is forgotten once it is
            // silent.
            peer.listenWindows().forget();
        }
        peer.loggedNews |= peer.samples.log(member.getLoggedSample());
        peer.samples.all(nowUs).forEach(sample -> peer.tell(peer.item().setSample(sample)));
        UnaskedVotes.repeat(peer, nowUs);
    }

    /** An awaited commit counts as wide as the commits that come with it. The rest of its transaction may be in later stages or other cells. */
    static List<ShardItem> withStageWidths(List<ShardItem> batch) {
        Map<Long, Integer> widths = new HashMap<>(0);
        for (ShardItem item : batch) {
            if (item.getCommit().getEffort().getAwaited()) {
                widths.merge(item.getCommit().getEffort().getTransaction(), 1, Integer::sum);
            }
        }
        if (widths.isEmpty()) {
            return batch;
        }
        List<ShardItem> items = new ArrayList<>(batch);
        items.replaceAll(item -> {
            Effort effort = item.getCommit().getEffort();
            if (!effort.getAwaited()) {
                return item;
            }
            ShardItem.Builder narrowed = item.toBuilder();
            narrowed.getCommitBuilder().getEffortBuilder().setWidth(widths.getOrDefault(effort.getTransaction(), 1));
            return narrowed.build();
        });
        return items;
    }

    static void take(Peer peer, ShardItem item, long nowUs) {
        if (item.hasRelease() || item.hasCommit()) {
            bookOffer(peer, item, nowUs);
        }
        if (item.hasRelease()) {
            // Before its floor, which would drop a part that was never sent, and leave the release to be sent for
            // nothing.
            release(peer, item.getRelease(), nowUs);
        }
        raiseFloor(peer, item.getFloor(), nowUs);
        switch (item.getKindCase()) {
            case PREPARE -> prepare(peer, item.getPrepare(), nowUs);
            case COMMIT -> commit(peer, item.getCommit(), nowUs);
            case LOGGED -> {
                peer.samples.waitedUs(item.getLogged(), nowUs).ifPresent(peer.offerWaste::answeredIn);
                peer.timesLeft.told(item.getLongHoldsLeftMsMap(), peer.incarnation, nowUs);
                peer.loggedNews |= peer.samples.log(item.getLogged());
            }
            case WELCOME -> welcome(peer, item.getWelcome(), nowUs);
            case WELCOME_IS_STALE -> peer.joining.outdateWelcome();
            case PROBE -> probe(peer, item.getProbe(), nowUs);
            case EXPECT -> peer.listenWindows().pace.wanted(nowUs);
            case RELEASE, LEASE, HAND_BACK, KIND_NOT_SET -> {}
        }
    }

    private static void bookOffer(Peer peer, ShardItem outcome, long nowUs) {
        Part part = peer.parts.get(
                outcome.hasRelease()
                        ? outcome.getRelease()
                        : outcome.getCommit().getNumber());
        if (part == null || part.isOutcome()) {
            return;
        }
        long heldUs = nowUs - part.knownUs();
        if (!outcome.getUnused()) {
            peer.offerWaste.answeredIn(heldUs);
            boolean followsAReport = peer.samples.cameSince(part.knownUs() - OFFER_WOULD_SERVE_US);
            if (part.wasOffered() || (followsAReport && peer.offerWaste.isTooMuch(nowUs))) {
                peer.offerWaste.used();
            }
        } else if (part.wasOffered() || heldUs >= DEAR_READY_US) {
            peer.offerWaste.unused(heldUs, peer.path().hops(), nowUs);
        }
    }

    private static void raiseFloor(Peer peer, long floor, long nowUs) {
        if (floor <= peer.floor) {
            return;
        }
        peer.floor = floor;
        for (Part part : peer.parts.below(floor)) {
            if (part.stage() == Stage.COMMITTING) {
                peer.parts.remove(part);
            } else {
                release(peer, part.number(), nowUs);
            }
        }
    }

    private static void prepare(Peer peer, Prepare prepare, long nowUs) {
        long number = prepare.getNumber();
        Part known = peer.parts.get(number);
        if (number < peer.floor || (known != null && known.isOutcome())) {
            return;
        }
        if (known != null && known.followsTentative(prepare)) {
            return;
        }
        Part part = known == null ? new Part(peer.address(), number, Stage.VOTED, nowUs) : known;
        part.setEffort(prepare.getEffort());
        if (known == null) {
            part.isNew();
        }
        if (peer.parts.size() < MAX_PARTS_A_DEVICE && load(peer, part, prepare)) {
            part.enter(Stage.ASKING, nowUs);
            peer.parts.add(part);
            succeedOrphans(peer, part, nowUs);
            UnaskedVotes.countIfCovered(peer, part, nowUs);
        } else {
            Vote.Builder refusal =
                    Vote.newBuilder().setNumber(number).setAsk(prepare.getAsk()).setAnswer(Vote.Answer.REFUSED);
            peer.tell(peer.item().setVote(refusal).setPresumed(true));
        }
    }

    /**
     * After a failover rules fire again, for the same devices. If the floor that the new prepare carries ends the old lock,
     * no release need be sent and confirmed. It also takes the old part's place in the queue: its room has waited longest.
     */
    private static void succeedOrphans(Peer peer, Part part, long nowUs) {
        if (!peer.hearsCalls()) {
            return;
        }
        for (Part old : peer.parts.below(part.number())) {
            if (old.orphaned && old.stage() == Stage.RELEASING) {
                part.backdate(Math.max(old.knownUs(), nowUs - MOST_BACKDATED_US));
                if (old.number() < peer.floor) {
                    peer.parts.remove(old);
                }
            }
        }
    }

    private static boolean load(Peer peer, Part part, Prepare prepare) {
        try {
            return part.prepare(prepare, MessageTranslator.ops(prepare.getOpsList()), peer.floor);
        } catch (IllegalArgumentException e) {
            LOG.warn("Refused part {} of {}: {}", part.number(), peer.spec().getName(), e.getMessage());
            return false;
        }
    }

    private static void commit(Peer peer, Commit commit, long nowUs) {
        if (commit.getNumber() <= peer.overThrough && !commit.hasStart() && peer.part(commit.getNumber()) == null) {
            // A former leader had the acknowledgement and never logged it. The device will not say it again by itself.
            peer.tell(peer.item().setApplied(commit.getNumber()).setPresumed(true));
            return;
        }
        Part part = peer.parts.get(commit.getNumber());
        if (part == null) {
            part = new Part(peer.address(), commit.getNumber(), Stage.VOTED, nowUs);
            peer.parts.add(part);
        }
        part.setEffort(commit.getEffort());
        if (commit.hasValue()) {
            part.setValue(Protos.value(commit.getValue()));
        }
        part.start = commit.hasStart() ? commit.getStart() : null;
        if (part.stage() != Stage.COMMITTING) {
            part.enter(Stage.COMMITTING, nowUs);
        }
    }

    static void release(Peer peer, long number, long nowUs) {
        Part part = peer.parts.get(number);
        if (part == null) {
            if (peer.parts.size() < MAX_PARTS_A_DEVICE) {
                peer.parts.add(new Part(peer.address(), number, Stage.RELEASING, nowUs));
            }
        } else if (!part.isOutcome()) {
            part.enter(Stage.RELEASING, nowUs);
        }
        if (part != null && !part.mayBeLocked()) {
            peer.released(part);
        }
    }

    private static void welcome(Peer peer, Welcome welcome, long nowUs) {
        if (welcome.getIncarnation() != peer.incarnation) {
            reincarnate(peer, welcome.getIncarnation());
            peer.knowsGroups = true;
            peer.stamps.welcomed();
        }
        peer.mark.welcomed(new DeviceLife(welcome.getIncarnation(), welcome.getNonce(), welcome.getMarked()));
        try {
            peer.joining.welcome(peer, MessageTranslator.welcome(peer, welcome, peer.floor), nowUs);
        } catch (IllegalArgumentException e) {
            LOG.warn("Dropped the welcome of {}: {}", peer.spec().getName(), e.getMessage());
        }
    }

    private static void reincarnate(Peer peer, int incarnation) {
        peer.incarnation = incarnation;
        peer.parts.clear();
        peer.samples.reset();
        peer.stamps.forget();
        peer.loggedNews = false;
        peer.highestHeard = 0;
        peer.overThrough = 0;
        peer.newestCount = Downlink.StageAge.NONE_HEARD;
        peer.owesGroups = false;
    }

    private static void probe(Peer peer, Effort effort, long nowUs) {
        if (nowUs < peer.tellsMeetingUs) {
            return;
        }
        long attentiveUs = peer.listenWindows().promisedUs(nowUs);
        if (peer.hearsCalls() && nowUs - peer.heardUs < JUST_HEARD_US && !effort.getWantsAFrame()) {
            peer.tell(peer.item().setReachableMs(0));
            return;
        }
        if (!peer.hearsCalls()
                && attentiveUs > JUST_HEARD_US
                && !peer.retryBackoff().isSilent()) {
            peer.tell(peer.item().setReachableMs((int) (attentiveUs / 1_000)).setPresumed(true));
            if (attentiveUs >= Peer.ATTENTIVE_ENOUGH_US && !effort.getRoutine()) {
                return;
            }
        }
        if (!peer.isProbed(nowUs)) {
            peer.probedSinceUs = nowUs;
        }
        peer.probedUntilUs = nowUs + PROBE_LASTS_US;
        if (!effort.getRoutine()) {
            peer.soughtUntilUs = peer.probedUntilUs;
        } else if (peer.hearsCalls() && !peer.listenWindows().isPhaseKnown()) {
            peer.phaseWantedUntilUs = peer.probedUntilUs;
        }
        if (effort.getUrgency() == Effort.Lane.SAFETY) {
            peer.urgentUntilUs = peer.probedUntilUs;
            if (peer.urgentSinceUs <= peer.heardUs) {
                peer.urgentSinceUs = nowUs;
            }
            if (peer.hearsCalls()) {
                peer.retryBackoff().hurry();
            }
        }
    }
}
