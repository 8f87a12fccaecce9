package org.rouse.shard.state;

import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.HeldUp;
import org.rouse.rules.Resets;
import org.rouse.rules.Rule;
import org.rouse.shard.proto.Admitted;
import org.rouse.shard.proto.Cascade;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.Moment;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.proto.StateImage;

/**
 * All that the log knows of one rule, and what each event in a shard's life does to that. Only {@link RuleStates} changes it.
 *
 * <pre>
 * no mark --its lines are met--> mark --a firing commits--> fired mark --its lines are no longer met--> no mark
 * </pre>
 */
public final class RuleState {
    /** A rest whose start the log has yet to be told: a decision may commit long after it was proposed. */
    public static final long UNDATED = Long.MAX_VALUE;

    final long id;

    @Nullable
    Mark mark;

    @Nullable
    LoggedPast past;

    @Nullable
    Long restingSinceUs;

    @Nullable
    Moment moment;

    @Nullable
    Cascade cascade;

    @Nullable
    HeldUp heldUp;

    @Nullable
    Admitted admitted;

    boolean hasJustArrived;

    RuleState(long id) {
        this.id = id;
    }

    /** The match that stands, if it has fired or its timer runs. */
    public @Nullable Mark mark() {
        return mark;
    }

    public boolean hasFired() {
        return mark != null && mark.getFired();
    }

    public boolean hasAPast() {
        return past != null;
    }

    /** It has no lines if nothing is known. */
    public RulePast past() {
        return past == null ? RulePast.getDefaultInstance() : past.whole();
    }

    /** When a rule with {@code at most every} last committed, on the steady clock. */
    public @Nullable Long restingSinceUs() {
        return restingSinceUs;
    }

    /** What is left of its {@code at most every}. All of it is, until the rest is dated. */
    public long restLeftUs(Rule rule, long steadyUs) {
        return restingSinceUs == null
                ? 0
                : Math.max(0, Math.min(restingSinceUs, steadyUs) + rule.rest().toNanos() / 1000 - steadyUs);
    }

    public boolean isRestUndated() {
        return restingSinceUs != null && restingSinceUs == UNDATED;
    }

    /** The last moment of the day that has had its firing. */
    public @Nullable Moment moment() {
        return moment;
    }

    public @Nullable Cascade cascade() {
        return cascade;
    }

    /** The tuples that it passes over. */
    public @Nullable HeldUp heldUp() {
        return heldUp;
    }

    /** The events that counted for it when the last of them came. Some may have gone, or been discarded, since. */
    public Admitted admitted() {
        return admitted == null ? Admitted.getDefaultInstance() : admitted;
    }

    /** Whether it is a {@code safety} rule that has not fired since it came from another home, which may have gone on running it. */
    public boolean hasJustArrived() {
        return hasJustArrived;
    }

    boolean isEmpty() {
        return mark == null
                && past == null
                && restingSinceUs == null
                && moment == null
                && cascade == null
                && heldUp == null
                && admitted == null
                && !hasJustArrived;
    }

    void writeTo(StateImage.Builder image) {
        Optional.ofNullable(mark).ifPresent(image::addMarks);
        Optional.ofNullable(past).map(LoggedPast::whole).ifPresent(image::addPasts);
        Optional.ofNullable(moment).ifPresent(image::addMoments);
        Optional.ofNullable(cascade).ifPresent(image::addCascades);
        Optional.ofNullable(heldUp).ifPresent(image::addHeldUp);
        Optional.ofNullable(admitted).ifPresent(image::addAdmitted);
        if (restingSinceUs != null) {
            image.addRestsBuilder().setRule(id).setSinceSteadyUs(restingSinceUs);
        }
        if (hasJustArrived) {
            image.addArrivedRules(id);
        }
    }

    /** A backup has the match that has fired. */
    void saveMatch(BuildingImage.Builder backup) {
        if (mark != null && mark.getFired()) {
            backup.addFiredBuilder()
                    .setRule(id)
                    .setSignature(mark.getSignature())
                    .addAllOthers(mark.getOthersList())
                    .setHandedOver(mark.getHandedOver());
        }
    }

    /** It has these with their ages, since another cluster has another steady clock. */
    void saveWaits(BuildingImage.Oversight.Builder backup, long steadyUs) {
        if (heldUp != null) {
            backup.addHeldUp(shifted(heldUp, -steadyUs));
        }
        if (restingSinceUs != null) {
            backup.addRestingBuilder().setRule(id).setForUs(steadyUs - Math.min(restingSinceUs, steadyUs));
        }
    }

    /** A restore replaces the bags, so later readings cannot be set beside anything that was known of them. */
    void forgetBags() {
        mark = null;
        past = null;
        heldUp = null;
        admitted = null;
    }

    void restore(BuildingImage.Fired fired, long steadyUs) {
        mark = Mark.newBuilder()
                .setRule(id)
                .setMatching(true)
                .setSinceSteadyUs(steadyUs)
                .setFired(true)
                .setSignature(fired.getSignature())
                .addAllOthers(fired.getOthersList())
                .setHandedOver(fired.getHandedOver())
                .build();
    }

    void restore(HeldUp saved, long steadyUs) {
        heldUp = shifted(saved, steadyUs);
    }

    /** A rest that the shard has of its own follows a firing that the plant has seen, so it stays. */
    void restoreRest(long sinceUs) {
        restingSinceUs = restingSinceUs != null ? restingSinceUs : Long.valueOf(sinceUs);
    }

    /**
     * What the rule has under another id. Its past stays behind, since that goes by the order of its lines.
     *
     * @param newBag gives the new name of a bag that it takes from
     */
    RuleState renamed(long newId, UnaryOperator<String> newBag) {
        RuleState heir = new RuleState(newId);
        heir.takeFiringsOf(this);
        heir.cascade =
                cascade == null ? null : cascade.toBuilder().setRule(newId).build();
        heir.hasJustArrived = hasJustArrived;
        if (heldUp != null) {
            HeldUp.Builder moved = heldUp.toBuilder().setRule(newId);
            Stream.concat(moved.getWaitingBuilderList().stream(), moved.getSupersededBuilderList().stream())
                    .forEach(queue -> queue.setBag(newBag.apply(queue.getBag())));
            moved.getEventDatesBuilderList().forEach(event -> event.setBag(newBag.apply(event.getBag())));
            heir.heldUp = moved.build();
        }
        if (admitted != null) {
            Admitted.Builder moved = admitted.toBuilder().setRule(newId);
            moved.getEventsBuilderList().forEach(event -> event.setBag(newBag.apply(event.getBag())));
            heir.admitted = moved.build();
        }
        return heir;
    }

    /** Takes over what keeps the other from firing again. */
    void takeFiringsOf(RuleState other) {
        mark = other.mark == null ? mark : other.mark.toBuilder().setRule(id).build();
        moment = other.moment == null
                ? moment
                : other.moment.toBuilder().setRule(id).build();
        restingSinceUs = other.restingSinceUs == null ? restingSinceUs : other.restingSinceUs;
    }

    /** The rule has left the plan. Only the events that it has superseded outlast it, since they are still in their bags. */
    RuleState remains(int factVersion) {
        RuleState left = new RuleState(id);
        if (heldUp != null
                && factVersion >= Resets.CLUSTER_VERSION
                && Lists.any(heldUp.getSupersededList(), SupersededTuples::isOfEvents)) {
            left.heldUp = heldUp;
        }
        return left;
    }

    /** The steady clock has missed at least so long. The next leader still owes the verdicts that were waiting in the past. */
    void noteOutage(long missedUs, int factVersion) {
        heldUp = heldUp == null ? null : shifted(heldUp, -missedUs);
        admitted = admitted == null
                ? null
                : admitted.toBuilder().setCrossedOutage(true).build();
        past = past == null || factVersion < 4
                ? null
                : new LoggedPast(past.whole().toBuilder().setBeforeOutage(true).build(), null);
        if (mark != null) {
            mark = mark.toBuilder()
                    .clearFiredSteadyUs()
                    .setCrossedOutage(mark.getCrossedOutage() || mark.getBeganWallUs() != 0)
                    .build();
        }
    }

    /** A pause has ended. The rule has not followed its bags, so its match may have ended and begun again unseen. */
    void resume(long steadyUs, int factVersion) {
        admitted = null;
        if (mark == null) {
            return;
        }
        Mark.Builder next = mark.getFired()
                ? mark.toBuilder().clearFiredSteadyUs()
                : mark.toBuilder().setSinceSteadyUs(steadyUs);
        if (!mark.getFired() && factVersion < 4) {
            next.setBeganSteadyUs(steadyUs).clearBeganWallUs().clearCrossedOutage();
        }
        mark = next.build();
    }

    /** The clock shows this minute, and a match that has fired has lasted through all up to {@code passed}. */
    void followClock(long passed, long now) {
        if (moment != null) {
            long minute = hasFired() ? Math.max(passed, moment.getMinute()) : moment.getMinute();
            moment = moment.toBuilder()
                    .setMinute(minute)
                    .setHeldBack(moment.getHeldBack() && now <= minute)
                    .build();
        }
    }

    private static HeldUp shifted(HeldUp held, long byUs) {
        if (!held.hasSinceSteadyUs()) {
            return held;
        }
        HeldUp.Builder moved = held.toBuilder();
        moved.getEventDatesBuilderList()
                .forEach(event -> event.setSteadyUs(event.getSteadyUs() + byUs).setCrossedOutage(true));
        moved.getFarCommandsBuilderList().forEach(command -> command.setSteadyUs(command.getSteadyUs() + byUs));
        return moved.setSinceSteadyUs(held.getSinceSteadyUs() + byUs)
                .setCrossedOutage(true)
                .build();
    }
}
