package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Setting;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.CommitOrigin;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.SetOff;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;

/** Carries the length of each firing's cascade to the {@link LoopThrottle}s of the rules that watch what it has changed. */
public final class Cascades {
    private final LeaderContext context;
    private final Function<String, List<Trigger>> watchers;

    /** For each commit whose later stages are still owed. */
    private final Map<TxnId, Integer> ofStages = new HashMap<>();

    /** For the firings that have just changed a setting's orders, by its bag. */
    private final Map<String, Integer> ofSettings = new HashMap<>();

    private final Set<SetOff> untold = new LinkedHashSet<>();

    Cascades(LeaderContext context, Function<String, List<Trigger>> watchers) {
        this.context = context;
        this.watchers = watchers;
    }

    /** For a firing, and for what carries one on: its parcel from another site, or the value of a setting that it has changed. */
    public void committed(Decision decision, int cascade) {
        if (context.state().staged().transactions().contains(decision.getTxn())) {
            if (ofStages.size() >= 2 * context.state().staged().transactions().size()) {
                ofStages.keySet().retainAll(context.state().staged().transactions());
            }
            ofStages.put(decision.getTxn(), cascade);
        }
        setOff(decision.getOpsList(), cascade);
    }

    /** A match may end between two stages, so a follow-up carries its firing's cascade on. */
    public void followedUp(Decision followUp) {
        Integer cascade = ofStages.get(followUp.getFollows().getTxn());
        if (cascade != null) {
            committed(followUp, cascade);
        }
    }

    /** The cascade of a firing that has changed the setting's orders since the last call, or null. */
    public @Nullable Integer takeOf(String setting) {
        return ofSettings.remove(setting);
    }

    /** Another shard's firing carries its cascade on to the rules that watch what it changes here. */
    public void concluding(Conclusion conclusion) {
        if (!conclusion.getCommit()) {
            return;
        }
        conclusion.getOriginsList().stream()
                .filter(CommitOrigin::hasCascade)
                .forEach(origin -> concluding(origin.getTxn(), origin.getCascade()));
        if (conclusion.hasCascade()) {
            concluding(conclusion.getTxn(), conclusion.getCascade());
        }
    }

    /** A firing in another building has made this change to a bag, whose copy has yet to show it. */
    void fed(BagChange change, SetOff by) {
        IndexedBag copy = context.state().shardBags().bag(change.getBag());
        List<Tuple> put = change.getAddedList().stream()
                .map(entry -> Protos.tuple(entry.getTuple()))
                .toList();
        List<Tuple> taken = change.getRemovedList().stream()
                .map(id -> copy == null ? null : copy.get(id))
                .filter(Objects::nonNull)
                .map(Entry::tuple)
                .toList();
        setOff(new LoopSense.Change(change.getBag(), by.getPut() ? put : List.of(), taken), by.getCascade());
    }

    /** What firings have done to followed bags since the last call. */
    PeerMessage takeUntold() {
        PeerMessage taken = PeerMessage.newBuilder().addAllSetOff(untold).build();
        untold.clear();
        return taken;
    }

    private void concluding(TxnId txn, int cascade) {
        Prepared branch = context.state().prepared(txn);
        if (branch != null) {
            setOff(branch.getOpsList(), cascade);
        }
    }

    private void setOff(List<Op> ops, int cascade) {
        Map<String, LoopSense.Change> changes = new LinkedHashMap<>(0);
        for (Op op : ops) {
            if (op.getVerb() == Verb.PUT || op.getVerb() == Verb.GET) {
                boolean put = op.getVerb() == Verb.PUT;
                if (!watchers.apply(op.getBag()).isEmpty()) {
                    LoopSense.Change change = changes.computeIfAbsent(
                            op.getBag(), bag -> new LoopSense.Change(bag, new ArrayList<>(), new ArrayList<>()));
                    (put ? change.put() : change.taken())
                            .add(Protos.tuple(op.getEntry().getTuple()));
                }
                if (op.getEntry().getTuple().getFieldsCount() > 1
                        && context.plan().derivations().get(op.getBag()) instanceof Setting) {
                    ofSettings.merge(op.getBag(), cascade, Math::max);
                }
                if (context.plan().exported().contains(op.getBag())) {
                    untold.add(SetOff.newBuilder()
                            .setBag(op.getBag())
                            .setPut(put)
                            .setCascade(cascade)
                            .build());
                }
            }
        }
        changes.values().forEach(change -> setOff(change, cascade));
    }

    private void setOff(LoopSense.Change change, int cascade) {
        watchers.apply(change.bag()).forEach(trigger -> trigger.throttle.setOff(change, cascade));
    }
}
