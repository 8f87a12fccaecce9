package org.rouse.shard.clients;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.rules.Names;
import org.rouse.shard.inspect.HoldRows;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ActuatorPositions;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.shard.state.UnknownHealth;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Reads bags without locking. An answer waits for a barrier, so it is committed and misses no earlier commit. */
public final class Reads {
    private static final int DEFAULT_LIMIT = 1_000;
    private static final int HIGHEST_LIMIT = 10_000;
    private static final int READ_MIB = 16;
    /** A larger reply would overflow the queue to the node that asked, and never arrive. */
    private static final int DUMP_MIB = 100;
    /** How much more room to ask for when the tuples do not fit. Finding their true size would cost as much as sending them. */
    private static final int GROWTH = 16;

    private final LeaderContext context;
    private final Scans scans;

    public Reads(LeaderContext context) {
        this.context = context;
        scans = new Scans(context.agenda());
    }

    /** It gathers no more than {@code mostBytes}, if that is not zero. */
    public void read(ReadBag read, int mostBytes, Consumer<ShardReply> reply) {
        String name = read.getBag();
        IndexedBag bag = context.plan().owns(name) ? context.state().shardBags().bag(name) : null;
        if (bag == null) {
            answer(
                    ShardReply.newBuilder()
                            .setNotFound("there is no bag " + Names.quoted(name)
                                    + context.plan().suggestion(name)),
                    reply);
            return;
        }
        IndexedBag shown = UnknownHealth.leftOut(name, bag);
        int limit = read.getLimit() <= 0 ? DEFAULT_LIMIT : Math.min(read.getLimit(), HIGHEST_LIMIT);
        Parcel contents = new Parcel(READ_MIB, mostBytes);
        BagContents.Bag.Builder share = contents.begin(name, shown).addAllHolds(HoldRows.of(context, name));
        DeviceSpec device = context.plan().devices().get(name);
        if (device != null
                && (WiredSpecs.isWired(device) || context.state().serviceMarks().of(name) != null)) {
            share.setHealth(HealthFacts.word(context.state(), device))
                    .setNoVote(device.hasMqtt())
                    .addAllStanding(ActuatorPositions.of(context.state(), device));
        }
        Consumer<Iterator<Entry>> finish = found -> {
            contents.fill(share, found, limit);
            answer(contents.reply("lower the limit or narrow the pattern"), reply);
        };
        if (read.getPatternCount() == 0) {
            finish.accept(shown.entries().iterator());
            return;
        }
        Pattern pattern = Protos.pattern(read.getPatternList());
        Iterator<Entry> indexed =
                Names.isHealth(name) ? null : context.state().shardBags().look(name, pattern);
        List<Entry> oldest = new ArrayList<>();
        if (indexed != null) {
            finish.accept(indexed);
        } else if (Scans.slice(shown.entries().iterator(), pattern, limit, oldest)) {
            finish.accept(oldest.iterator());
        } else if (!scans.isScanning()) {
            scans.scan(shown, pattern, limit, found -> finish.accept(found.iterator()));
        } else if (!scans.enqueue(() -> read(read, mostBytes, reply))) {
            reply.accept(
                    Replies.unavailable(context.building() + " has too many reads of large bags waiting; ask again"));
        }
        context.indexer().poll();
    }

    public void dump(int mostBytes, Consumer<ShardReply> reply) {
        Parcel contents = new Parcel(DUMP_MIB, mostBytes);
        for (StoreBagSpec spec : context.plan().source().getBagsList()) {
            IndexedBag bag = requireNonNull(context.state().shardBags().bag(spec.getName()));
            contents.add(spec.getName(), bag);
        }
        addBuiltIn(contents);
        answer(contents.reply("read the bags one at a time"), reply);
    }

    public void actions(Recall recall, Consumer<ShardReply> reply) {
        ShardReply answer = ShardReply.newBuilder()
                .setActions(context.state().notes().actions(recall))
                .build();
        context.log().afterCommit(() -> reply.accept(answer));
    }

    /** Health if a rule depends on it, and the open alarms as (rule or key, text, count), with any kind but "raised" after that. */
    private void addBuiltIn(Parcel contents) {
        Plan plan = context.plan();
        if (plan.exported().contains(plan.health())
                || plan.rules().values().stream()
                        .flatMap(rule -> rule.lines().stream())
                        .anyMatch(line -> plan.health().equals(line.bag()))) {
            IndexedBag bag = requireNonNull(context.state().shardBags().bag(plan.health()));
            contents.add(plan.health(), UnknownHealth.leftOut(plan.health(), bag));
        }
        IndexedBag alarms = new IndexedBag();
        for (Alarm alarm : context.state().alarms().all()) {
            List<Value> fields = new ArrayList<>(
                    List.of(Value.of(alarm.getSubject()), Value.of(alarm.getText()), Value.of(alarm.getCount())));
            if (!alarm.getKind().equals(RaisedAlarms.KIND)) {
                fields.add(Value.of(alarm.getKind()));
            }
            alarms.add(new Entry(alarm.getId(), new Tuple(fields)));
        }
        if (alarms.size() > 0) {
            contents.add(Names.alarms(context.building()), alarms);
        }
    }

    private void answer(ShardReply.Builder answer, Consumer<ShardReply> reply) {
        context.log().afterBarrier(() -> reply.accept(answer.build()));
        context.log().hurry();
    }

    /** The tuples of one reply. Past its size it gathers no more, and the reply is a mistake and not a part of them. */
    private static final class Parcel {
        private final BagContents.Builder contents = BagContents.newBuilder();
        private final int mostMib;
        private final int roomBytes;
        private int bytesLeft;

        Parcel(int mostMib, int askersBytes) {
            this.mostMib = mostMib;
            roomBytes = askersBytes == 0 ? mostMib << 20 : Math.min(askersBytes, mostMib << 20);
            bytesLeft = roomBytes;
        }

        void add(String name, IndexedBag bag) {
            fill(begin(name, bag), bag.entries().iterator(), Integer.MAX_VALUE);
        }

        BagContents.Bag.Builder begin(String name, IndexedBag bag) {
            return contents.addBagsBuilder().setName(name).setSize(bag.size());
        }

        void fill(BagContents.Bag.Builder share, Iterator<Entry> found, int limit) {
            while (bytesLeft >= 0 && share.getEntriesCount() < limit && found.hasNext()) {
                EntryData entry = Protos.data(found.next());
                bytesLeft -= entry.getSerializedSize();
                share.addEntries(entry);
            }
        }

        ShardReply.Builder reply(String remedy) {
            if (bytesLeft < 0 && roomBytes < mostMib << 20) {
                return ShardReply.newBuilder()
                        .setNeedsBytes((int) Math.min((long) mostMib << 20, (long) roomBytes * GROWTH));
            }
            return bytesLeft >= 0
                    ? ShardReply.newBuilder().setContents(contents)
                    : ShardReply.newBuilder().setMistake("the tuples take more than " + mostMib + " MiB; " + remedy);
        }
    }
}
