# The second hunt and fixes after 0.4.0

## Still open

[Known issues](../../docs/reference/known-issues.md) lists every open bug. The hunt has not run dry: each of its nine tests found new bugs. These come first.

| bugs | state |
|---|---|
| hold-end-starts-a-pump-against-its-valve, unsaved-write-restarts-a-stopped-fan, unread-wrap-restarts-a-stopped-fan, rename-with-a-new-address-writes-initial, timed-holds-never-stand-together, resume-ends-a-brief-hold | They move plant wrongly. |
| compared-number-hides-under-another, fresh-backup-acknowledges-an-equal-reading | They hide an alarm. |
| uplink-nonces-can-repeat | Narrowed. New credentials are still not enforced, which needs a new radio protocol. |
| full-disk-stops-for-history, crossed-interlocks-refuse-safety, late-first-join-is-an-override, long-cut-repeats-a-moved-rule | **Caused by these fixes.** The first three can refuse `safety` work, and have no test. They were kept because the old bugs lost records or moved plant. The first may be the wrong choice for history, which is promised only within free disk. |

Many fixes leave a narrower case, which their own entries describe. Not every one of those has a row or a test.

**Changed promises.** One match was one alarm "whatever numbers its text shows". That now says "measurements", since a bed's number hid another bed's call. The promises page has a table of limits.

**Untraced.** One bare `IllegalStateException` in a coordinator's log. `soak` 83002882 and 84000173 (`no-progress`), one more of the 300 from 84000001, 70100306 and 83001866 (`held-back`), 83001999, 83002327, 83002860 and 83005361 (`slow-recovery`), 83001630 (`battery-bound`).
`--wired` 7202081 is the limit holds-end-early, which its judge does not model. A `safety` request on two buildings did not commit in 5 s at a round trip of 600 ms. 300 long transactions held up a `safety` one for 6.5 to 10.8 s.
`test_mqtt` failed once under load. Seed 9105300 of `FailingSeedsTest` and `ShortOfTimeTest` turn on small changes of timing, and the case lone-site-trusts-an-old-disk needs its gateway to connect within 4.5 s.

**Not done.** The audit of the checks' old excuses, and undoing the steering of the wired generator and judge. `checks/independent` still allows outage-supersedes-a-newer-match, and excuses texts under a scope.
No check of the simulation asks whether a rule's alarm lasts. Six planted bugs survive: `shard/takes-a-later-equal-event`, `shard/queue-passes-dead-firings`, `commits/else-lets-go-of-its-choice`, `firing/long-pause`,
`rounds/crossed-counters-wait-for-the-log` and `bacnet/first-join-clears-the-slots`. Five entries for drives look stale, and several new ones have not been run. The tests have not been run on two cores.

**Sweeps,** on builds from the middle of the work: 6,300 `soak`, about 7,700 `--rooms`, 400 `--plant`, and 5,000 each of `--wired`, `--bacnet` and `--mqtt`.

## Independent tests of the code before these fixes

| part | covered | found | not reached |
|---|---|---|---|
| The core, for only 15 minutes | Four checked records; alarms, routes and loops through outages and edits | 2, of which 1 grave | Expiring events in a record, wrong clocks, interlocks with rounding, moves of rules, P36, P84, `locked-reading`, `--building` |
| Clients and connectors | Input limits and slow readers over TLS, forms, scopes, exit codes, wired trends, both bridges, BACnet segments and COV | 6, of which 4 grave | Webhooks, MQTT transactions, Zigbee, loops on wired outputs, the limits on connections and site size |
| The operator's tools | Loaded upgrades from 0.4.0, about 100 rounds of damaged records, 28 restores, 150 random edits, tables as people save them | 9, of which 4 grave | P104, P105, P110, P111, P116, P117, P128, `discover`, the cluster file's variants |

## Independent tests of the fixes

| part | found | not reached |
|---|---|---|
| Alarms and edits | 9, of which 5 or more grave. Fixes had caused 2 of the 7 that are mended. Two of three claimed limits were rejected. | `replace`, the Brick import, most fixes of `plan`, mixed coordinators |
| Access | 3. Fixes had caused the 2 that are mended. | A lone site's console and webhook, repeated `token create`, a minority's answers, sign-in over TLS, mixed coordinators |
| Records and restores | 2 of fixes, 1 grave, both mended; 7 open | A slow disk, kills between loads, large backups, former buildings, events after a forced recovery |
| Firing | 3. A fix had caused the grave one, which is mended. | Pauses, loops through `then` and a stepped gateway clock on real processes; mixed coordinators |
| Equipment | 8, of which 5 grave. Fixes had caused the 6 that are mended, 2 of them only in part. | BACnet restarts under an interlock, 0.4.0's gateways, COV, Zigbee groups, the console's marks |
| The plant | 1 grave, and a hole in the fix for stages; both mended | Lent tokens, `holds --release`, far settings, the ends of holds and leaders from snapshots were only read |

No independent test has tried the fixes that these tests made themselves, nor the longer wait of a site's only coordinator.

An independent review of the changed checks found new excuses in `then-order`, `deadband`, `match-timing` and the case edit-hides-a-late-timed-match. All four were tightened, though with no spoiled records of their own and no second review.

## Runs of the promise checks

| code | run | result |
|---|---|---|
| `6af6c184` | The test of the core, seeds 7101 and 7103 | Passed. It caught 11 of 11 spoiled records. |
| `6af6c184` | Seed 7102, with sites | **Failed** "no errors logged", on the exception above |
| `233151ba` | Seed 7102 again, to get its stack | Passed. Nothing was done to mend it. |
| Three builds in between | `checks/independent`: seed 74105 with `--every-fault --clocks --lasting`, seed 61003 with the drill `dead-detector` restored, and one more | 51, 55 and 51 passed; none failed |
| `caa394e2` | In CI, on an overloaded machine | 51 of 51. The case lone-site-trusts-an-old-disk **took a token twice.** |
| `8a822cf7` | The test of the core, seed 7104, 28 faults | Passed, and caught 11 of 11 spoiled records |

## Cost

`benchmarks/scenario campus-peak --seconds 20 --seed 8417`, in turns on an idle machine with 32 cores. Every run served all 40,209 firings and passed every check. The fixes after `bd177c57` were not timed.

| | 0.4.0 | `bd177c57` |
|---|---|---|
| wait p99, ms | 248, 241, 243 | 245, 244, 244 |
| wait p99 of the smoke rule, ms | 423, 423, 311 | 565, 452, 449 |
| charge a firing, µC | 1,086, 1,057, 1,031 | 1,044, 1,048, 1,048 |
| cores of three coordinators | 3.64, 3.56, 3.34 | 3.56, 3.56, 3.61 |
| their allocation a firing, kB | 216, 216, 217 | 228, 228, 228 |

In single runs on a loaded machine, a rule that joins a sensor with a queue drained 480 tuples in 6.0 s, against 1.4 s before the fix of many-tuples-go-by-arrival.
