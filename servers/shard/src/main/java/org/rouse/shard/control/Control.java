package org.rouse.shard.control;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.rules.Expression;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.shard.home.Home;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.home.Program;
import org.rouse.shard.home.TransactionSpec;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.state.HealthFacts;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Something that follows bags, and now and then acts by a transaction whose lines it has worked out already. It has one under way at most. */
abstract sealed class Control implements TransactionSpec.Owner permits DerivedBag, LoggedRule {
    final LeaderContext context;

    private final Home home;
    private @Nullable HomeTransaction underWay;
    private boolean isToBeReviewed;
    private boolean retired;

    Control(LeaderContext context, Home home) {
        this.context = context;
        this.home = home;
    }

    static Line seek(Line.Verb verb, String bag, Tuple tuple) {
        return seek(verb, bag, tuple.fields().stream().map(Condition::equalTo).toList());
    }

    static Line seek(Line.Verb verb, String bag, List<Condition> conditions) {
        return new Line.Seek(
                verb,
                bag,
                conditions.stream()
                        .map(condition -> new Line.Field(null, condition))
                        .toList());
    }

    static Line.Put put(String bag, Tuple tuple) {
        return new Line.Put(
                bag,
                tuple.fields().stream().<Expression>map(Expression.Literal::new).toList());
    }

    abstract Collection<String> followed();

    /** Brings it up to date with its bags. */
    abstract void review();

    /** Called while a fact is being applied. */
    void changed(String bag) {
        reviewSoon();
    }

    /** When a review takes place. By default that is after all that came with the change, such as a boot's readings. */
    void schedule(Runnable review) {
        context.agenda().soon(review);
    }

    final void reviewSoon() {
        if (!isToBeReviewed) {
            isToBeReviewed = true;
            schedule(() -> {
                isToBeReviewed = false;
                if (!retired) {
                    context.agenda().actFor(this::culprit, this::review);
                }
            });
        }
    }

    void retire() {
        retired = true;
        cancel("the site changed");
    }

    final List<Tuple> tuples(String bag) {
        return context.state().shardBags().entries(bag).stream()
                .map(Entry::tuple)
                .toList();
    }

    final boolean isTrusted(String device) {
        Fitness fitness = HealthFacts.shown(context.state(), device);
        return fitness != null && fitness.isTrusted();
    }

    final boolean isRetired() {
        return retired;
    }

    final boolean isBusy() {
        return underWay != null;
    }

    final void begin(String author, List<Line> lines, Priority priority, Duration deadline) {
        Decided cause = Decided.newBuilder()
                .setDecision(Decision.newBuilder().setRule(author))
                .build();
        underWay = home.begin(
                new TransactionSpec(
                        new Program(List.of(), lines),
                        Map.of(),
                        Protos.urgency(priority),
                        deadline,
                        context.loop().wallUs(),
                        cause,
                        this),
                null);
    }

    final void cancel(String why) {
        if (underWay != null) {
            underWay.cancel(why);
        }
    }

    @Override
    public final WorkKind kind() {
        return WorkKind.LOOP_STEP;
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        underWay = null;
    }
}
