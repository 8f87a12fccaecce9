package org.rouse.shard.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.ActionLog;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Names;
import org.rouse.shard.proto.CellOutage;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LastChange;
import org.rouse.shard.proto.StateImage;

/** What a shard keeps for its operators: what they did, the disabled rules, the cells without a gateway or a radio, and what last changed each bag. */
public final class OperatorNotes {
    private final Map<OrderKey, Disabled> disabled = new LinkedHashMap<>();
    private final Map<Long, RenameNotice> renameNotices = new LinkedHashMap<>();
    final BagMap<Change> changes = new BagMap<>();
    private final Map<String, CellOutage> outages = new LinkedHashMap<>();
    private final Map<String, Alarm> radioAlarms = new LinkedHashMap<>();
    private final ActionLog actions = new ActionLog();

    /** {@code txn} is null for a device's own sample. {@code cause} is empty if the transaction's home is elsewhere. */
    public record Change(@Nullable TxnId txn, String cause, long steadyUs) {
        LastChange image(String bag) {
            LastChange.Builder last =
                    LastChange.newBuilder().setBag(bag).setCause(cause).setSteadyUs(steadyUs);
            return (txn == null ? last : last.setTxn(txn)).build();
        }
    }

    private record OrderKey(String rule, long edit) {
        static OrderKey of(Disabled order) {
            return new OrderKey(order.getRule(), order.getEdit());
        }
    }

    /** The order that keeps the rule from firing longest, or null if it may fire. */
    public @Nullable Disabled disabled(String rule, long steadyUs) {
        Disabled longest = null;
        for (Disabled order : disabled.values()) {
            if (Names.standsFor(order.getRule(), rule)
                    && order.getUntilSteadyUs() > (longest == null ? steadyUs : longest.getUntilSteadyUs())) {
                longest = order;
            }
        }
        return longest;
    }

    public List<Disabled> disabled(long steadyUs) {
        return disabled.values().stream()
                .filter(order -> order.getUntilSteadyUs() > steadyUs)
                .toList();
    }

    public List<RenameNotice> renameNotices() {
        return List.copyOf(renameNotices.values());
    }

    public @Nullable Change lastChange(String bag) {
        return changes.get(bag);
    }

    public Actions actions(Recall recall) {
        return actions.select(recall);
    }

    public List<String> verbsOf(long orderId) {
        return actions.verbsOf(orderId);
    }

    public List<Action> undoings() {
        return actions.undoings();
    }

    /** Null unless the log says that no gateway serves the cell. */
    public @Nullable CellOutage outage(String cell) {
        return outages.get(cell);
    }

    public List<Alarm> radioAlarms() {
        return List.copyOf(radioAlarms.values());
    }

    /** The conditions hold them from cluster version 4 on. */
    void forgetRadioAlarms() {
        radioAlarms.clear();
    }

    void noteRadio(Alarm alarm) {
        if (alarm.getText().isEmpty()) {
            radioAlarms.remove(alarm.getSubject());
        } else {
            radioAlarms.put(alarm.getSubject(), alarm);
        }
    }

    void acted(Action action) {
        actions.add(action);
    }

    void note(CellOutage outage) {
        if (outage.getSinceWallUs() == 0) {
            outages.remove(outage.getCell());
        } else {
            outages.put(outage.getCell(), outage);
        }
    }

    /** An edit that is installed ends the orders under the names that it took away. One that is refused ends those that it carried. */
    void note(RenameNotice notice) {
        long edit = notice.getEdit();
        if (notice.getLeavingCount() > 0) {
            renameNotices.values().removeIf(old -> old.getRulesCount() == 0 && old.getVersion() < notice.getVersion());
            renameNotices.merge(edit, notice, (given, more) -> more.toBuilder()
                    .addAllRules(given.getRulesList())
                    .build());
            return;
        }
        if (notice.getRulesCount() > 0) {
            renameNotices
                    .values()
                    .removeIf(old -> old.getUntilSteadyUs() < notice.getSinceSteadyUs()
                            && old.getVersion() >= notice.getVersion());
            renameNotices.put(edit, notice);
            return;
        }
        RenameNotice given = renameNotices.remove(edit);
        if (!notice.getInstalled()) {
            disabled.values().removeIf(order -> order.getEdit() == edit);
        } else if (given != null) {
            disabled.values()
                    .removeIf(order -> order.getEdit() != edit
                            && order.getSinceSteadyUs() <= given.getSinceSteadyUs()
                            && given.getRulesList().contains(order.getRule()));
        }
    }

    void disable(Disabled order) {
        disabled.put(OrderKey.of(order), order);
        disabled.values()
                .removeIf(other -> other.getUntilSteadyUs() <= order.getSinceSteadyUs() || replaces(order, other));
    }

    private static boolean replaces(Disabled order, Disabled other) {
        boolean spared = order.getSparesLonger()
                && !order.getRule().equals(other.getRule())
                && other.getUntilSteadyUs() > order.getUntilSteadyUs();
        return order.getEdit() == 0
                && !other.equals(order)
                && Names.standsFor(order.getRule(), other.getRule())
                && !spared;
    }

    /** Of two orders for one name, the longer stands. */
    void restore(BuildingImage.Disabled saved, long steadyUs) {
        Disabled order = Disabled.newBuilder()
                .setRule(saved.getRule())
                .setSinceSteadyUs(steadyUs)
                .setUntilSteadyUs(steadyUs + saved.getLeftUs())
                .setBy(saved.getBy())
                .build();
        disabled.merge(
                OrderKey.of(order),
                order,
                (present, old) -> present.getUntilSteadyUs() >= old.getUntilSteadyUs() ? present : old);
    }

    void changed(String bag, Fact fact) {
        if (fact.hasDecided()) {
            Decision decision = fact.getDecided().getDecision();
            changes.put(
                    bag,
                    new Change(
                            decision.getTxn(),
                            decision.hasFollows()
                                    ? (AbleLines.isOwed(decision.getFollows().getNumber())
                                                    ? "what was left out of "
                                                    : "the then of ")
                                            + Protos.text(decision.getFollows().getTxn())
                                    : decision.hasRule() ? decision.getRule() : decision.getKey(),
                            fact.getDecided().getSteadyUs()));
        } else if (fact.hasResolved()) {
            changes.put(
                    bag,
                    new Change(
                            fact.getResolved().getTxn(), "", fact.getResolved().getSteadyUs()));
        } else if (fact.hasSampled()) {
            changes.put(bag, new Change(null, "", fact.getSampled().getTakenSteadyUs()));
        } else if (fact.hasInstalled() || fact.hasFollowed()) {
            changes.remove(bag);
        }
    }

    void writeTo(StateImage.Builder image) {
        image.addAllDisabled(disabled.values())
                .addAllRenameNotices(renameNotices.values())
                .addAllCellOutages(outages.values())
                .addAllRadioAlarms(radioAlarms.values())
                .setActions(actions.image());
    }

    void readFrom(StateImage image) {
        actions.restore(image.getActions());
        image.getCellOutagesList().forEach(this::note);
        image.getRadioAlarmsList().forEach(this::noteRadio);
        image.getRenameNoticesList().forEach(this::note);
        image.getDisabledList().forEach(order -> disabled.put(OrderKey.of(order), order));
        for (LastChange last : image.getLastChangesList()) {
            changes.put(
                    last.getBag(),
                    new Change(last.hasTxn() ? last.getTxn() : null, last.getCause(), last.getSteadyUs()));
        }
    }
}
