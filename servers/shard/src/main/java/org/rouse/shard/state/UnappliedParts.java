package org.rouse.shard.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.KeyAnswer;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Dropped;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.StateImage;

/** The parts of the latest commits that ended without being applied, or were applied late: here, or wherever else a commit of this shard's went. */
public final class UnappliedParts {
    /** The kind of the alarm that a dropped part raises. */
    public static final String ALARM = "dropped";

    /** The older ones go only when the answers for their keys have gone, or those would say "applied". */
    private static final int KEPT_COMMITS = 20_000;

    private final Map<TxnId, Settled> byTxn = new LinkedHashMap<>();
    /** This many of the oldest were here at {@link #surplusSinceUs}. */
    private int surplus;

    private long surplusSinceUs;

    /** It names each device as the commit did. */
    public Settled of(TxnId txn) {
        return byTxn.getOrDefault(txn, Settled.getDefaultInstance());
    }

    /** The stages after the part wait until somebody has acknowledged its alarm. */
    static void drop(ShardState state, Dropped dropped) {
        String name = dropped.getDevice();
        PendingPart part = state.device(name).pending.get(dropped.getNumber());
        if (part != null) {
            state.device(name).changeOutputs(output -> output.unshared(part.getNumber()));
            state.unapplied.dropped(part.getTxn(), part.getCommittedAs().isEmpty() ? name : part.getCommittedAs());
            String text = "its part of " + Protos.text(part.getTxn())
                    + (dropped.getCertain() ? " was not carried out in full: " : " may never have been carried out: ")
                    + dropped.getWhy();
            state.staged.dropped(name, dropped.getNumber(), stopWhatFollows(state, name, text, dropped.getWallUs()));
            DeviceFacts.settle(state, name, dropped.getNumber());
        }
    }

    /** Raises the alarm that later stages wait for, and returns its id. */
    static long stopWhatFollows(ShardState state, String bag, String text, long wallUs) {
        return state.alarms.raise(
                Alarm.newBuilder()
                        .setKind(ALARM)
                        .setSubject(bag)
                        .setText(text + ". Whatever stands after it goes on when this is acknowledged")
                        .setSinceUs(wallUs)
                        .build(),
                state.factVersion);
    }

    void dropped(TxnId txn, String device) {
        note(Settled.newBuilder().setTxn(txn).addDropped(device).build());
    }

    void superseded(TxnId txn, String bag) {
        note(Settled.newBuilder().setTxn(txn).addSuperseded(bag).build());
    }

    void leftOut(TxnId txn, String device) {
        note(Settled.newBuilder().setTxn(txn).addLeftOut(device).build());
    }

    /** Zero is for a proof that came. After a restore a commit may take the other course. */
    void noteProof(TxnId txn, int failedStage) {
        if (failedStage != of(txn).getUnproven()) {
            byTxn.put(
                    txn,
                    of(txn).toBuilder().setTxn(txn).setUnproven(failedStage).build());
        }
    }

    void restore(KeyAnswer saved) {
        noteProof(saved.getDecision().getTxn(), saved.getUnproven());
        note(Settled.newBuilder()
                .setTxn(saved.getDecision().getTxn())
                .addAllDropped(saved.getDroppedList())
                .addAllSuperseded(saved.getSupersededList())
                .addAllLeftOut(saved.getLeftOutList())
                .addAllApart(saved.getApartList())
                .build());
    }

    void note(Settled news) {
        if (news.getDroppedCount()
                        + news.getSupersededCount()
                        + news.getLateCount()
                        + news.getApartCount()
                        + news.getLeftOutCount()
                == 0) {
            return;
        }
        Settled known = of(news.getTxn());
        byTxn.put(
                news.getTxn(),
                Settled.newBuilder()
                        .setTxn(news.getTxn())
                        .addAllDropped(union(known.getDroppedList(), news.getDroppedList()))
                        .addAllSuperseded(union(known.getSupersededList(), news.getSupersededList()))
                        .addAllLeftOut(union(known.getLeftOutList(), news.getLeftOutList()))
                        .addAllLate(union(known.getLateList(), news.getLateList()))
                        .setUnproven(known.getUnproven())
                        .addAllApart(union(known.getApartList(), news.getApartList()))
                        .build());
    }

    void forgetOld(long steadyUs) {
        if (surplus > 0 && steadyUs - surplusSinceUs > KeyBook.KEPT_US) {
            byTxn.keySet().stream().limit(surplus).toList().forEach(byTxn::remove);
            surplus = 0;
            surplusSinceUs = 0;
        }
        if (surplus == 0 && byTxn.size() > KEPT_COMMITS) {
            surplus = byTxn.size() - KEPT_COMMITS;
            surplusSinceUs = steadyUs;
        }
    }

    void writeTo(StateImage.Builder image) {
        image.addAllUnapplied(byTxn.values()).setUnappliedSurplus(surplus).setUnappliedSurplusSinceUs(surplusSinceUs);
    }

    void readFrom(StateImage image) {
        image.getUnappliedList().forEach(parts -> byTxn.put(parts.getTxn(), parts));
        surplus = image.getUnappliedSurplus();
        surplusSinceUs = image.getUnappliedSurplusSinceUs();
    }

    private static <T> List<T> union(List<T> some, List<T> more) {
        return Stream.concat(some.stream(), more.stream()).distinct().toList();
    }
}
