package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.plans.Strandings;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.ShardRequest;

/**
 * Asks the shards, one after another, whether a change of the site would strand a hold. A rule may still make one between
 * their answers and the change, and its shard then raises the alarm {@code orphan}.
 */
final class HoldSurvey {
    private static final int DEVICES_A_PAGE = 1_000;
    private static final int MOST_TOLD = 100;

    private final CatalogHost host;
    private final Strandings strandings;
    private final Runnable clear;
    private final Consumer<Result> refusal;
    private final Iterator<String> buildings;
    private final List<String> stranded = new ArrayList<>();

    HoldSurvey(CatalogHost host, Strandings strandings, Runnable clear, Consumer<Result> refusal) {
        this.host = host;
        this.strandings = strandings;
        this.clear = clear;
        this.refusal = refusal;
        this.buildings = strandings.buildings().iterator();
    }

    void askNext() {
        if (buildings.hasNext() && stranded.size() < MOST_TOLD) {
            ask(buildings.next(), "");
        } else if (stranded.isEmpty()) {
            clear.run();
        } else {
            List<String> told = new ArrayList<>(stranded.subList(0, Math.min(stranded.size(), MOST_TOLD)));
            told.set(
                    told.size() - 1,
                    told.get(told.size() - 1)
                            + ". 'rouse holds --release OWNER' ends all the holds of one owner; if a device cannot be reached any more, --abandon-holds applies the site regardless");
            refusal.accept(CatalogLeader.mistakes(told));
        }
    }

    private void ask(String building, String after) {
        Inspect.Builder page =
                Inspect.newBuilder().setView(Inspect.View.HOLDS).setAfter(after).setLimit(DEVICES_A_PAGE);
        Question question = Question.newBuilder()
                .setShard(ShardRequest.newBuilder().setInspect(page))
                .build();
        host.call(building, question, result -> answered(building, result));
    }

    private void answered(String building, Result result) {
        if (!result.getShard().hasInspection()) {
            refusal.accept(
                    LeaderCaller.unavailable(building + " has no leader to tell which holds this change would strand"));
            return;
        }
        List<HoldRow> holds = result.getShard().getInspection().getHoldsList();
        stranded.addAll(strandings.among(holds));
        if (holds.size() < DEVICES_A_PAGE) {
            askNext();
        } else {
            ask(building, holds.get(holds.size() - 1).getDevice());
        }
    }
}
