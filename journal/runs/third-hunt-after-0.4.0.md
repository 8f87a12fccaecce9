# The third hunt after 0.4.0, and the work on time limits

## Still open

[Known issues](../../docs/reference/known-issues.md) lists the open bugs. The hunt has not run dry, and the time limits do not yet hold on every bad day. These come first.

| bugs | state |
|---|---|
| stored-request-undoes-a-safety-put, late-dates-undo-a-safety-put, frozen-node-renews-a-request | Something older undoes a `safety` put. The first needs no fault. The others have no test. |
| unsaved-write-restarts-a-stopped-fan, unread-wrap-restarts-a-stopped-fan | Narrowed. Always taking the safe side in the first failed tests that demand a start after a plain crash, so it applies only after 20 s. |
| timed-holds-never-stand-together, panel-change-after-a-restart-is-overwritten, fresh-backup-acknowledges-an-equal-reading | No fix was tried. |
| mqtt-leak-after-a-rejoin-is-dropped, compared-number-hides-under-another | Narrowed. Each can still hide an alarm. |
| crossed-interlocks-refuse-safety, long-cut-repeats-a-moved-rule | Caused by earlier fixes. Each needs a new design. |
| gateway-overload, overloaded-leader-does-less, and the bugs of crowded cells | Mended in part. At half the peak on 5 cores, 10 checks failed after the mends and 7 before, in one run each. A regression is not ruled out. |

**Caused by these fixes, with no test.** `apply --why "back to version 7"` passes for a rollback. `apply` refuses to exchange unrelated Modbus devices that share a register's number.
With a full alarm list, each further alarm calls every rule's route. After a failover and an edit, a newer event that never expires can be superseded. `--rough` 72500022 now fails.
By reading, a coordinator of 0.4.0 would refuse the console's new header from another origin, and slow equipment can leave a `safety` start in doubt after a prompt restart.

**Seen once or twice, and untraced.** Just after a failover, an event was taken 0.12 s after its expiry, and excursions of 1.5 s raised a limit with a delay of 2 s. With frozen nodes, a trend of 100 ms holds had three false values and lacked one.
A stepped clock made its node answer 503 for 2 s. A `comfort` rule resumed 27 s after a shortage. A record of a miss came after 43 s. A cluster that was half on 0.4.0 showed what seem to be that release's bugs.

**Sweeps,** on builds from the middle of the work. [24 of 20,000 `soak` seeds](sweeps-after-0.4.0.md) failed, 8 of them on progress. Of 500 `--rough` ones 14 failed, against 23 before.

**The checks.** [Their audit](audit-of-excuses.md) found eight excuses that the promises do not allow, which are still there, and did not reach many others.
The case safety-waits-behind-a-flood failed once in CI on an overloaded machine. Its verdict now goes by order, which a reviewer found less strict, so a Java test bounds the time within the shard. `AlarmsKept` borrows a function of the product.
The upgrade test from 0.1.0 failed in two of five runs: its rule committed beneath a hold, apparently before the cluster version had risen. It now waits for the rise.
`DailyWorkTest` once read a hold before it had arrived, and now waits for it. Those waits, added waits in three cases of alarms, and a change to `AlarmCauseTest`, have had no review. Nothing has been run on two cores, nor `--peak` on 16, nor `benchmarks/overload` at full size.

A full run caught 883 of 939 planted bugs. These still survive: `commits/else-lets-go-of-its-choice`, `commits/alternatives-see-commits-out-of-order`, `commits/lost-count-passes-as-whole`, `shard/takes-a-later-equal-event`,
`shard/one-cause-for-all-other-buildings`, `starts/any-shard-starts-a-stage`, `sites/put-outruns-its-bag`, `recovery/first-epoch-is-one`, `recovery/hung-founder-is-waited-for`, `connectors/overdue-hides-health`, `firing/long-pause`,
`device/smoke-queues-behind-a-restless-point`, `gateway/last-voter-is-forgotten` and `radio/window-waits-for-the-channel`. `lifecycle/delay-runs-from-before-the-pause` no longer compiles.

## Independent tests of the code before these fixes

| part | covered | found | not reached |
|---|---|---|---|
| The core | 12 checked records, with time limits, bad disks, stepped clocks, sites and mixed releases | 3, of which 2 grave. One was a wider form of a known bug. | |
| Clients and connectors | Webhooks, routes, MQTT, Zigbee, BACnet, limits of size, sign-in, the console | 11, of which 6 grave | 20,000 waiting requests, a controller's COV, `login`, the Java client over TLS |
| The operator's tools | Random edits, restores and upgrades, forced recovery, `replace`, `discover`, backups under kills | 6, of which 3 grave | P104 and P105 under load, P111, P116 for rules, 0.1.0, most of `replay` |

## Independent tests of the fixes

| part | found | not reached |
|---|---|---|
| Priorities and searches | 3 mended: 1 grave, and 2 that fixes had caused. 1 open. | `else`, far tuples, long queues |
| Equipment | 3 mended: 2 grave, and 1 that a fix had caused. A second test mended 1 more grave one. | Mixed releases, BACnet and MQTT on real processes |
| Alarms and connectors | 3 mended, 1 of them grave. 1 open. | The console's fixes |
| The core and the operator's tools | 2 mended: 1 grave, and 1 that a fix had mostly caused. 1 grave one is open. One claimed limit was rejected. | A real full disk, the console's new header, a restore with a site cut off |
| Radio and progress | 2 mended, of which a fix had caused 1 | Mixed releases, slow loops, a stage after a countering commit |
| Overload | Nothing, mostly in simulation | The ends of holds, a starved gateway's quota |

No independent test has tried most of the fixes that these tests made themselves, nor the audit's two.

## Runs of the promise checks

| code | run | result |
|---|---|---|
| `85925010` | The test of the core, 12 records | The finds and untraced cases above. It caught 22 of 22 spoiled records. |
| Before and after the mends for overload | `--peak --blackouts` at half size, 8 cores, different seeds | **48 and 47** of 51. Safety and the limits on locks, commands and holds held. |
| The same | The same on 5 cores, seed 48211 | **44 and 41** of 51, with late commands, a late lock and a late hold in the second |
| `4a3d9194` | In CI | 51 of 51 |
| `411eefab` | The test of the core, seed 7201, 19 faults | Passed, and caught 22 of 22 spoiled records |
| `e72bf56b` | `--peak --blackouts`, seed 75301, 32 idle cores | **29 passed, 3 failed, 19 not judged.** [A coordinator crashed as it started](../mended-bugs/matches-and-time/early-gateway-stops-a-starting-node.md), which is mended. `missed-is-true` failed three times, untraced: the record that was read tells of readings skipped for lack of processor time. |

## Cost

`benchmarks/scenario campus-peak --seconds 20 --seed 8417`, in turns on an idle machine with 32 cores. Every run served all 40,209 firings and passed every check.

| | 0.4.0 | `dc1d5553` |
|---|---|---|
| wait p99, ms | 245, 246, 243 | 245, 243, 241 |
| longest wait, ms | 765, 808, 1,192 | 971, 1,071, 3,694 |
| wait p99 of the smoke rule, ms | 412, 434, 304 | 415, 301, 398 |
| charge a firing, µC | 1,077, 1,050, 1,039 | 1,085, 1,055, 1,035 |
| cores of three coordinators | 3.45, 3.50, 3.38 | 3.96, 3.76, 3.51 |
| their allocation a firing, kB | 216, 217, 218 | 230, 231, 232 |
