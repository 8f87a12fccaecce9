# The last hunt before 0.4.1

## Still open

0.4.1 has grave open bugs, and the hunt has not run dry: each of three tests found a new one. [Known issues](../../docs/reference/known-issues.md) lists them all. Over twenty have no expected failure.

| bugs | state |
|---|---|
| stored-request-undoes-a-safety-put | Needs no fault. [A fix was undone](../mended-bugs/holds-and-stages/stored-request-undoes-a-safety-put.md), because it caused other bugs. |
| resent-mqtt-reports-stop-a-rule | Grave, and [caused by a fix](../mended-bugs/interfaces/mqtt-leak-after-a-rejoin-is-dropped.md). |
| late-dates-undo-a-safety-put, frozen-node-renews-a-request, restarted-connector-renews-a-request | Something older undoes a `safety` put. The second is narrowed, and was seen once with no fault. |
| restore-fires-a-far-aggregates-rule-again, crossed-interlocks-refuse-safety, long-cut-repeats-a-moved-rule | Worse than in 0.4.0. |
| old-backup-runs-stages-at-once, timed-holds-never-stand-together, paused-replica-loses-time, panel-change-after-a-restart-is-overwritten | Move plant wrongly. No fix was tried. |
| unsaved-write-restarts-a-stopped-fan, unread-wrap-restarts-a-stopped-fan, compared-number-hides-under-another, fresh-backup-acknowledges-an-equal-reading | Narrowed. |
| slow-fight-is-never-throttled, failover-joins-two-cascades | Drafts were not tested enough to keep: throttle after 64 unpaced firings, and let a repeated feed say that no firing made its changes. |
| The bugs of time and load, and [the failing seeds](sweeps-after-0.4.0.md) | None was mended. `soak --mqtt` 97100193 fails too, untraced. |

[The eight excuses](audit-of-excuses.md) and [the surviving planted bugs](third-hunt-after-0.4.0.md) remain. Not run: `--peak` on 16 cores, `benchmarks/overload` at full size, and new large sweeps of `soak`.
The manual was not reread as a whole, and only the peak's figures were measured again. Most new cases ran fewer than ten times.

`LongShortageTest`'s case of coordinators began to fail `no-match-forgotten` just before the release. It fails without the later fixes too, so the shorter name of the version probably moved its timing. It is untraced, and is now an expected failure of gateway-overload. It still demands the limits on locks and commands.

By reading only: a commit that is proposed just before a stall may take an event past its expiry; a new leader counts two periods for an idle loop; the console's age of a request can stop while a phone sleeps.

## Independent tests of `9da551ff`

| part | covered | found | not reached |
|---|---|---|---|
| The core | Five checked records, with 73 faults and 13,300 requests | waiting-loop-follows-a-replaced-command, grave and mended | Far tuples and schedules were only read. |
| Clients and connectors | The API's limits one at a time, sign-in, revocation and renewal over TLS, COV | mqtt-request-undoes-a-safety-put, grave, and new-console-cannot-act-at-0-4-0, both mended. connections-shut-out-safety and lost-cov-notice-raises-a-false-alarm are open. | Limits together, faults of webhooks, Modbus |
| [The operator's tools](upgrade-test-before-0.4.1.md) | A loaded upgrade, going back, backups of 0.4.0, a site cut off, P116 | A rule of 0.4.0 that stops committing, grave, which `check` now refuses. Three open bugs. | P104, P105, P111 |

## Independent tests of the fixes

| part | result |
|---|---|
| Ages of requests | It found three regressions and a looser check in the fix that was undone, and a new case that failed now and then. |
| Equipment | It found three regressions. Two changes were undone, and resent-mqtt-reports-stop-a-rule is open. It accepted the change to `Calm`. |
| The loop's step | Only read. Two leads: an input that keeps changing may starve a loop, and a saturated step may commit an old integral. |
| Alarms, records, `replay` and the refused read of a setting | Not tried. A review accepted the change to `AuditStoreTest`. That to `LongShortageTest` has had none. |

## Runs of the promise checks

| code | run | result |
|---|---|---|
| `9da551ff` | `--peak --blackouts`, seed 75301, on a shared machine | **50 of 51.** Five rejoins took over 5 s. |
| `9da551ff` | The test of the core, seeds 2 to 6 | **Seeds 2 and 5** showed frozen-node-renews-a-request. Seed 4 passed only after its checker gained 0.3 s of slack. It caught 27 of 27 spoiled records. |
| `65a8f8a6` | The test of the core, seed 41, 17 faults | Passed, and caught 27 of 27 spoiled records |
| `65a8f8a6` | `checks/independent`, in CI | 51 of 51 |

The Java tests of `4676c88f` passed on two cores, in 46 minutes.
