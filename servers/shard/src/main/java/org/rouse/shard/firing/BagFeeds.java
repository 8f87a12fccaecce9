package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.CopyPage;
import org.rouse.shard.proto.EventDate;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Feed;
import org.rouse.shard.proto.Follow;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.SetOff;
import org.rouse.shard.state.ClockFacts;
import org.rouse.shard.state.EventDates;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.ShardBags;
import org.rouse.tuples.DeviceTupleIds;

/**
 * Lets a {@code when} line read another shard. The rule's home logs that shard's numbered changes, one at a time and
 * in order, so it sees every brief match that the owner saw.
 */
public final class BagFeeds {
    private static final long RENEW_EVERY_US = 250_000;

    /** A building that only changes its leader answers again sooner. */
    public static final long LOST_AFTER_US = 5_000_000;

    private final LeaderContext context;
    private final ShardSender peers;
    private final Firings firings;
    private final FeedPager feedPager;
    /** How far each follower has been sent. */
    private final Map<String, Long> followers = new LinkedHashMap<>();

    private final Set<String> unanswered = new HashSet<>();
    /** The buildings whose last page this shard has yet to commit. */
    private final Set<String> storingAPage = new HashSet<>();

    /** When each building that is not halted last fed this leader. */
    private final Map<String, Long> fedUs = new HashMap<>();

    private long renewedUs = Long.MIN_VALUE / 2;

    public BagFeeds(LeaderContext context, ShardSender peers, Firings firings) {
        this.firings = firings;
        this.context = context;
        this.peers = peers;
        feedPager = new FeedPager(context, firings);
    }

    public void tick() {
        renew();
        if (!context.plan().imported().isEmpty()) {
            context.ticker().within(renewedUs + RENEW_EVERY_US - context.steadyUs());
        }
    }

    /** Whether the bag is a copy that may be of any age, since its building is halted, as by a pause, or does not answer. */
    public boolean isFrozen(String bag) {
        if (!context.plan().imports(bag)) {
            return false;
        }
        Long atUs = fedUs.get(Names.building(bag));
        return atUs == null || context.steadyUs() - atUs > LOST_AFTER_US;
    }

    private void renew() {
        if (context.steadyUs() - renewedUs < RENEW_EVERY_US) {
            return;
        }
        renewedUs = context.steadyUs();
        feedPager.evict().ifPresent(this::empty);
        context.plan().imported().keySet().forEach(this::ask);
    }

    private void ask(String building) {
        Set<String> bags = context.plan().imported().get(building);
        if (bags == null) {
            return;
        }
        Follow.Builder follow = Follow.newBuilder()
                .setCursor(context.state().followedTo(building))
                .setWhole(lacksABag(building))
                .addAllAwaited(context.state().spread().awaitedFrom(building))
                .addAllAsked(firings.watermarks.takeAsked(building))
                .addAllBags(bags);
        if (!storingAPage.contains(building)) {
            feedPager.wantedFrom(building).ifPresent(follow::setWanted);
        }
        if (unanswered.add(building)) {
            peers.send(building, PeerMessage.newBuilder().setFollow(follow));
        } else {
            peers.sendAgain(building, PeerMessage.newBuilder().setFollow(follow));
        }
    }

    public void follow(String follower, Follow follow) {
        if (!context.plan().exported().containsAll(follow.getBagsList())) {
            return;
        }
        ShardBags shardBags = context.state().shardBags();
        List<BagChange> changes = shardBags.feed().after(follow.getCursor());
        // Even a follower that lacks a bag gets the changes first, or it would miss a brief match in its other bags.
        if (changes != null) {
            PeerMessage.Builder answers = PeerMessage.newBuilder();
            follow.getAskedList().forEach(bag -> answers.addWatermarks(firings.watermarks.tell(bag)));
            send(follower, Feed.newBuilder().setAfter(follow.getCursor()).addAllChanges(changes), answers);
        }
        if (changes == null || follow.getWhole()) {
            sendWhole(follower, follow, changes == null);
        } else if (follow.hasWanted()) {
            feedPager
                    .cut(follow.getWanted())
                    .ifPresent(page -> send(follower, Feed.newBuilder().setPage(page), PeerMessage.newBuilder()));
        }
        tellShown(follower, follow.getAwaitedList());
    }

    private void sendWhole(String follower, Follow follow, boolean followsGap) {
        ShardBags shardBags = context.state().shardBags();
        Feed.Builder feed = Feed.newBuilder().setWhole(true);
        long roomBytes = ShardBags.MOST_WHOLE_BYTES;
        for (String bag : follow.getBagsList()) {
            long bytes = context.plan().stores().contains(bag) ? shardBags.heapBytes(bag) : 0;
            boolean fits = bytes <= roomBytes;
            roomBytes -= fits ? bytes : 0;
            BagChange.Builder whole = fits ? context.state().heard().whole(bag) : ShardBags.paged(bag);
            feed.addChanges(whole.setFollowsGap(followsGap)
                    .addAllEventDates(shardBags.eventDates().allIn(bag)));
        }
        List<String> withoutNews = follow.getBagsList().stream()
                .filter(bag -> !shardBags.feed().hasNewsAfter(follow.getCursor(), bag))
                .toList();
        send(follower, feed, PeerMessage.newBuilder().addAllWithoutNews(withoutNews));
    }

    /** Only a leader whose barrier commits knows that it is prepared for none of them. */
    private void tellShown(String follower, List<TxnId> awaited) {
        long cursor = context.state().shardBags().feed().cursor();
        Feed.Builder feed = Feed.newBuilder().setAfter(cursor).setCursor(cursor);
        awaited.stream().filter(txn -> context.state().prepared(txn) == null).forEach(feed::addShown);
        if (feed.getShownCount() > 0) {
            context.log()
                    .afterBarrier(
                            () -> peers.send(follower, PeerMessage.newBuilder().setFeed(feed)));
        }
    }

    public void bagChanged(String bag) {
        if (context.plan().exported().contains(bag)) {
            context.agenda().soon(this::push);
        }
    }

    public void feed(String building, PeerMessage message) {
        if (message.getIsHalted()) {
            fedUs.remove(building);
        } else {
            fedUs.put(building, context.steadyUs());
        }
        take(building, message);
        if (context.state().followedTo(building) >= message.getFeed().getCursor()) {
            firings.watermarks.fed(
                    building, sentAtUs(building, message.getFeed().getSentSteadyUs()), message.getWatermarksList());
        }
    }

    private void take(String building, PeerMessage message) {
        Feed feed = message.getFeed();
        unanswered.remove(building);
        long cursor = context.state().followedTo(building);
        if (feed.hasPage()) {
            if (feed.getCursor() == cursor && feedPager.isNext(feed.getPage())) {
                take(building, feed.getPage());
            }
        } else if (feed.getWhole()) {
            // Changes that are merely late or lost on their way will be sent again, and must not be passed over.
            boolean skips =
                    feed.getCursor() > cursor && feed.getChangesList().stream().anyMatch(BagChange::getFollowsGap);
            if (skips && cursor > 0) {
                firings.lostTrackOf(building, Set.copyOf(message.getWithoutNewsList()));
            }
            if (skips || (feed.getCursor() == cursor && lacksABag(building))) {
                // With no change passed over, a large bag that it already has need not be fetched again.
                List<BagChange> news = feed.getChangesList().stream()
                        .filter(change -> skips
                                || !change.getPaged()
                                || context.state().shardBags().bag(change.getBag()) == null)
                        .toList();
                record(
                        feed.toBuilder()
                                .setBuilding(building)
                                .clearSentSteadyUs()
                                .clearChanges()
                                .addAllChanges(news),
                        0);
            }
        } else if (feed.getAfter() <= cursor && feed.getShownCount() > 0) {
            if (!Collections.disjoint(
                    feed.getShownList(), context.state().spread().awaitedFrom(building))) {
                record(unmoved(building).addAllShown(feed.getShownList()), 0);
            }
        } else if (feed.getAfter() <= cursor) {
            Map<Long, Feed.Builder> facts = new TreeMap<>();
            for (BagChange change : feed.getChangesList()) {
                if (change.getCursor() > cursor) {
                    Feed.Builder fact = facts.computeIfAbsent(
                            change.getCursor(),
                            at -> Feed.newBuilder().setBuilding(building).setCursor(at));
                    if (change.hasLags() && !change.getWhole()) {
                        // First, so that rules take the reading for the change that they follow.
                        facts.getOrDefault(change.getLags().getWithCursor(), fact)
                                .addChanges(0, change);
                    } else if (!beginsInThePast(change)) {
                        fact.addChanges(change);
                    }
                }
            }
            for (Feed.Builder fact : facts.values()) {
                for (SetOff setOff : message.getSetOffList()) {
                    fact.getChangesList().stream()
                            .filter(change -> change.getBag().equals(setOff.getBag()))
                            .forEach(change -> firings.cascades.fed(change, setOff));
                }
                fact.getChangesList().stream()
                        .filter(change -> change.getGapPoint().equals(ClockFacts.SKIPPED_SPAN))
                        .forEach(change -> firings.skippedASpan(change.getBag()));
                record(fact, feed.getSentSteadyUs());
            }
        }
    }

    private void take(String building, CopyPage page) {
        if (feedPager.admits(page)) {
            record(unmoved(building).setPage(page), 0);
            storingAPage.add(building);
            context.log().afterCommit(() -> {
                storingAPage.remove(building);
                ask(building);
            });
        } else if (page.hasAfter()) {
            empty(page.getBag());
        }
    }

    /** Gives up a copy, to be fetched again when there is room. */
    private void empty(String bag) {
        record(unmoved(Names.building(bag)).addChanges(ShardBags.paged(bag).setWhole(true)), 0);
    }

    private Feed.Builder unmoved(String building) {
        return Feed.newBuilder().setBuilding(building).setCursor(context.state().followedTo(building));
    }

    /** A copy that began where an earlier site's followers did would show its rules matches from before their time. */
    private boolean beginsInThePast(BagChange change) {
        return change.getWhole()
                && context.state().shardBags().bag(change.getBag()) == null
                && change.getSiteVersion() < context.plan().source().getVersion();
    }

    private void push() {
        PeerMessage setOffs = firings.cascades.takeUntold();
        for (Map.Entry<String, Long> follower : List.copyOf(followers.entrySet())) {
            List<BagChange> changes = context.state().shardBags().feed().after(follower.getValue());
            if (changes != null && !changes.isEmpty()) {
                send(
                        follower.getKey(),
                        Feed.newBuilder().setAfter(follower.getValue()).addAllChanges(changes),
                        setOffs.toBuilder());
            }
        }
    }

    private void send(String follower, Feed.Builder feed, PeerMessage.Builder message) {
        feed.setCursor(context.state().shardBags().feed().cursor());
        followers.put(follower, feed.getCursor());
        message.setIsHalted(context.halted() != null);
        context.log()
                .afterCommit(() -> peers.send(follower, message.setFeed(feed.setSentSteadyUs(context.steadyUs()))));
    }

    private void record(Feed.Builder feed, long sentUs) {
        long takenUs = context.steadyUs();
        boolean isDated = sentUs != 0 && Lists.any(feed.getChangesList(), change -> change.getTakenSteadyUs() != 0);
        RecentWrites.Order order = RecentWrites.Order.LAST;
        List<BagChange> unloggedDates = new ArrayList<>(0);
        for (BagChange.Builder change : feed.getChangesBuilderList()) {
            dateWholeBag(feed.getBuilding(), change);
            EventDate date = eventDate(feed.getBuilding(), change);
            if (date != null && change.hasEventDate() && context.clusterVersion() >= EventDates.FIRST_VERSION) {
                change.setEventDate(date);
            } else if (date != null) {
                unloggedDates.add(change.setEventDate(date).build());
                change.clearEventDate();
            } else {
                change.clearEventDate();
            }
            if (change.getTakenSteadyUs() != 0 && sentUs != 0) {
                takenUs = sentAtUs(feed.getBuilding(), sentUs) - Math.max(0, sentUs - change.getTakenSteadyUs());
            }
            if (change.getCameLate()) {
                order = change.getUndated() ? RecentWrites.Order.UNKNOWN : RecentWrites.Order.BY_DATE;
            }
            change.clearTakenSteadyUs().clearSiteVersion().clearCameLate().clearUndated();
        }
        firings.watermarks.datedEarlyBy(feed.getBuilding(), peers.earlyByUs(feed.getBuilding()));
        // A change that its rules have yet to see must not share this earlier date.
        context.agenda().matchNow();
        feed.getChangesList()
                .forEach(change -> firings.watermarks.datedLateBy(change.getBag(), change.getMayBeOlderMs(), isDated));
        firings.recentWrites.nextFeedGoes(order);
        context.log().recordAsOf(takenUs, Fact.newBuilder().setFollowed(feed));
        EventDates dates = context.state().shardBags().eventDates();
        unloggedDates.forEach(
                change -> dates.noteUnlogged(change.getBag(), change.getAdded(0).getId(), change.getEventDate()));
        context.agenda().matchNow();
        context.wakeups().signal(feed.getBuilding());
    }

    /** Puts its events' dates on this shard's steady clock. They order the events, but have no bound, so each may be early. */
    private void dateWholeBag(String building, BagChange.Builder change) {
        List<EventDate> dates = List.copyOf(change.getEventDatesList());
        change.clearEventDates();
        for (EventDate its : context.clusterVersion() >= EventDates.FIRST_VERSION ? dates : List.<EventDate>of()) {
            Long ownUs = EventDates.isOfABackup(its)
                    ? Long.valueOf(its.getLikelySteadyUs())
                    : peers.toOwnUs(building, its.getLikelySteadyUs());
            if (ownUs != null) {
                change.addEventDatesBuilder().setId(its.getId()).setLikelySteadyUs(ownUs);
            }
        }
    }

    /** On this shard's steady clock. An owner before {@link EventDates#FIRST_VERSION} dates only samples, with a rounded doubt. */
    private @Nullable EventDate eventDate(String building, BagChange.Builder change) {
        boolean isOfAnOldOwner = context.clusterVersion() < EventDates.FIRST_VERSION
                && change.getTakenSteadyUs() != 0
                && change.getAddedCount() == 1
                && DeviceTupleIds.isSampled(change.getAdded(0).getId());
        if (!change.hasEventDate() && !isOfAnOldOwner) {
            return null;
        }
        EventDate its = change.getEventDate();
        Long ownUs =
                peers.toOwnUs(building, change.hasEventDate() ? its.getLikelySteadyUs() : change.getTakenSteadyUs());
        long doubtUs = change.hasEventDate() ? its.getDoubtUs() : change.getMayBeOlderMs() * 1_000L;
        // The offset between the two clocks is the middle of its bounds, so it may be as late as it may be early.
        return ownUs == null
                ? null
                : EventDate.newBuilder()
                        .setLikelySteadyUs(ownUs)
                        .setDoubtUs(doubtUs + peers.earlyByUs(building))
                        .build();
    }

    /** On this shard's steady clock. */
    private long sentAtUs(String building, long itsSentUs) {
        return requireNonNullElse(itsSentUs == 0 ? null : peers.toOwnUs(building, itsSentUs), context.steadyUs());
    }

    private boolean lacksABag(String building) {
        return context.plan().imported().getOrDefault(building, Set.of()).stream()
                .anyMatch(bag -> context.state().shardBags().bag(bag) == null);
    }
}
