"""Every promise, as a function that yields the evidence of each violation. Its docstring states the promise."""

import multiprocessing
import os
import traceback
from concurrent.futures import ProcessPoolExecutor

from . import (
    absence, alarms, audit, backups, batteries, bounds, cases, devices, early, holds, interlocks, keys, latches, missed, order, progress,
    proofs, reports, rules, scopes, sent, service, stages, stale, together, trends, tuples, upkeep, wing,
)
from .history import Unjudged

PROMISES = (
    keys.explicit_result, keys.same_answer, keys.key_reuse, keys.stream_complete,
    tuples.whole_transaction, tuples.committed_survives, tuples.nothing_from_aborts, tuples.no_tuple_taken_twice,
    tuples.conservation, order.serial_order,
    devices.valid_at_decision, devices.fresh_votes,
    devices.act_only_after_commit, devices.exactly_its_part, devices.pending_until_applied, sent.sent_values_arrive,
    bounds.action_bound, bounds.parts_told_in_time, bounds.locks_end,
    rules.once_a_match, rules.events_in_order, rules.match_timing, rules.events_expire, rules.no_match_forgotten,
    missed.no_silent_miss, missed.missed_is_true, stages.then_order, holds.highest_hold_wins, holds.long_hold_lasts,
    holds.ended_holds_are_told, batteries.budget_is_earned, service.true_spare, reports.alarms_kept, reports.true_history,
    reports.true_health, upkeep.edits_take_effect, upkeep.disabled_rules_rest, upkeep.old_unit_shut_out,
    backups.whole_backup, backups.exact_restore, service.version_waits_for_all, service.rejoins_in_time,
    service.keeps_serving, service.rules_resume, progress.enough_commits, progress.recovers,
    audit.audit_lasts, audit.true_audit, trends.true_trends, trends.trends_are_whole,
)
# Work that was in flight when a run was cut short would break these, so such a run does not judge them.
NEED_AN_END = {
    keys.explicit_result, keys.stream_complete, tuples.nothing_from_aborts, devices.act_only_after_commit, devices.exactly_its_part,
    sent.sent_values_arrive, bounds.locks_end, rules.no_match_forgotten, missed.no_silent_miss, stages.then_order,
    holds.highest_hold_wins, holds.long_hold_lasts, latches.latches_are_true,
}
OF_THE_WING = (
    proofs.one_course_runs, proofs.proof_was_true, absence.left_out_is_told, absence.left_out_is_delivered, absence.outputs_follow_the_log,
    absence.released_holds_stay_gone, absence.out_of_service_keeps_away, absence.absent_at_its_worst, early.no_early_events,
    wing.wing_answers_agree, wing.wing_is_exercised,
)
# Only drills, guests or a new enough cluster give the evidence for these, so a run without that kind of entry has no verdict on them.
NEED_AN_ENTRY = {
    together.held_together: "stage", alarms.alarms_have_one_truth: "alarm life", stale.stale_votes_are_told: "stall",
    interlocks.interlocks_hold: "interlocked", scopes.scopes_hold: "guest token", scopes.tokens_expire: "guest token",
    latches.safety_stands: "latch-guard", latches.latches_are_true: "latch-guard", **dict.fromkeys(OF_THE_WING, "wing"),
}
LARGE = 20_000  # A record of more reports is judged on several cores.
_history = None  # Forked workers inherit it; sending it to them would take longer than judging it.


def judge(history):
    """The violations of each promise, by its name; or an `Unjudged`."""
    global _history
    _history = history
    promises = (*PROMISES, *(promise for promise, kind in NEED_AN_ENTRY.items() if history.all(kind)))
    if len(history.reports) < LARGE:
        verdicts = map(_violations, promises)
    else:
        # This pool raises an error if a worker is killed, as for want of memory. That of `multiprocessing` would wait for ever.
        with ProcessPoolExecutor(min(8, os.cpu_count()), multiprocessing.get_context("fork")) as pool:
            verdicts = list(pool.map(_violations, promises))
    found = {promise.__name__.replace("_", "-"): verdict for promise, verdict in zip(promises, verdicts)}
    for name, violations in cases.verdicts(history).items():  # A drill may try a promise that the load tries too.
        if violations or name not in found:
            found[name] = violations + (found[name] if isinstance(found.get(name), list) else [])
    return found


def _violations(promise):
    try:
        if promise in NEED_AN_END:
            _history.need_end_of_load()
        return list(promise(_history))
    except Unjudged as why:
        return why
    except Exception:  # The other promises are still judged.
        return [f"the judge failed: {traceback.format_exc()}"]
