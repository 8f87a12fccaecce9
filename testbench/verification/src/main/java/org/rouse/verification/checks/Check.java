package org.rouse.verification.checks;

import java.util.Locale;
import java.util.function.BiConsumer;
import org.rouse.verification.history.History;

/** The promises, each with the code that judges it. {@code toString} gives the name that reports use. */
@SuppressWarnings("ImmutableEnumChecker")
public enum Check {
    ALL_OR_NOTHING(Changes::allOrNothing),
    WHOLE_TRANSACTION(WholeTransaction::check),
    EXACTLY_ONCE(Changes::exactlyOnce),
    COMMIT_ORDER(Changes::commitOrder),
    NOTHING_BEFORE_COMMIT(Changes::nothingBeforeCommit),
    NOTHING_AFTER_ABORT(Changes::nothingAfterAbort),
    NO_TUPLE_TAKEN_TWICE(TakenTwice::check),
    LOCKED_AT_DECISION(Votes::lockedAtDecision),
    VALID_AT_DECISION(ValidAtDecision::check),
    FRESH_VOTES(Votes::fresh),
    SERIAL_ORDER(SerialOrder::check),
    FINAL_BAGS(FinalBags::check),
    ONCE_A_MATCH(OnceAMatch::check),
    MATCH_TIMING(MatchTiming::check),
    NO_MATCH_FORGOTTEN(NoMatchForgotten::check),
    NO_EARLY_EVENTS(NoEarlyEvents::check),
    NO_SILENT_MISS(NoSilentMiss::check),
    NO_FALSE_MISS(NoFalseMiss::check),
    HONEST_DOUBT(HonestDoubt::check),
    TRUE_SUMMARIES(TrueSummaries::check),
    ONE_RESULT(OneResult::check),
    REPLICAS_AGREE(OneResult::replicasAgree),
    LOCK_BOUND(TimeBounds::locks),
    ACTION_BOUND(TimeBounds::actions),
    PENDING_UNTIL_APPLIED(TimeBounds::pendingUntilApplied),
    SHOWN_IN_TIME(ShownInTime::check),
    ENOUGH_COMMITTED(EnoughCommitted::check),
    NO_RULE_STARVED(StarvedRules::check),
    WAITS_RETURN(WaitsReturn::check),
    NO_BAG_BLOCKED(BlockedBags::check),
    BATTERY_BOUND(BatteryBound::check),
    THEN_ORDER(ThenOrder::check),
    WHOLE_STAGES(WholeStages::check),
    PROOFS(ProofsKept::check),
    LEFT_OUT(LeftOutKept::check),
    TRUE_ABSENCE(TrueAbsence::check),
    OUT_OF_SERVICE(OutOfService::check),
    PRIORITY_ARRAY(PriorityArray::check),
    WHOLE_IN_THE_PLANT(WholeInThePlant::check),
    HELD_READS(ReadsOfHeldOutputs::check),
    SAFETY_STANDS(SafetyStands::check),
    INTERLOCKS(InterlocksKept::check),
    HELD_TOGETHER(HeldTogether::check),
    DEADBAND(Deadbands::check),
    TRUE_HEALTH(TrueHealth::check),
    TRUE_AGGREGATES(TrueAggregates::check),
    TRUE_SETTINGS(TrueSettings::check),
    LOOP_STEPS(LoopSteps::check),
    ALARMS_KEPT(AlarmsKept::check);

    private final BiConsumer<History, Findings> judge;

    Check(BiConsumer<History, Findings> judge) {
        this.judge = judge;
    }

    public Findings run(History history) {
        Findings findings = new Findings(this);
        judge.accept(history, findings);
        return findings;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
