# The first hunt and fixes after 0.4.0

[The second hunt](second-hunt-after-0.4.0.md) has what became of these.

## Still open

[Known issues](../../docs/reference/known-issues.md) lists every open bug. These come first.

| bug | state |
|---|---|
| gateway-restart-restarts-a-stopped-fan, numbered-room-hides-under-another | Grave, found late, also in 0.4.0. No fix was tried. |
| nonces-repeat-after-a-new-founding | Grave, mended in part. New credentials are not enforced (uplink-nonces-can-repeat). |
| dead-detector-hides-the-next-fire, many-tuples-go-by-arrival, timed-match-around-a-pause-has-no-record | A `safety` match can go without its record. |
| new-request-is-superseded, lent-token-restarts-a-timer, shelved-alarm-calls-with-a-new-reading, old-backup-with-bars-is-refused | **Caused by these fixes.** Those were kept, since the old bugs were worse. Only the third has a test. |

The issues without a test come from the authors of the fixes, who found most by reading, and from the tests below.

**Untraced.** `soak` 5065 (`no-silent-miss`), `--plant` 2633 (`shown-in-time`). On 0.4.0 too: `soak` 70100306, `--rooms` 70200362, `--wired` 7202081, `--bacnet` 2907 and seed 218 of `SeededInterlocksTest`.
A 10 s alarm went unserved at a wake period of 3 s, where an earlier entry has five of five served; it was not compared with 0.4.0.

**Not begun:** the audit of the checks' old excuses (checks-misjudge-a-starved-log, enough-committed, expected-and-skipped, independent-blind-spots, match-timing, seeds-left-out, time-bounds,
known-issues-made-limits, review-finds-made-limits), and planted-bugs-survive. Three more planted bugs survive, on 0.4.0 too: `bacnet/first-join-clears-the-slots`, `progress/giving-way-is-a-failure` and `shard/haste-is-always-afforded`.
The model of rejoining has no group that grows. The promises page does not yet state [the limits](../decisions/background/limits.md).

**Weak spots.** Most cases of `checks/bugs` ran five or six times, not ten, and some wait longer than their bug's time limit. Several expected failures are pinned only by seeds.
Some new Java tests were not seen to fail first. The loop's promise now lets it wake an unchanged output that a waiting stage owes another value.

## Independent tests of 0.4.0

| part | covered | found | not reached |
|---|---|---|---|
| The core | 11 records under kills, pauses, cuts, moves and bad disks, with three to six coordinators | 6, of which 4 grave | Wrong clocks, rooms, wiped devices, the peak, time limits under load, batteries, PI loops, schedules |
| Clients and connectors | The API's limits, sign-in with a real provider, certificates, webhooks, the MQTT bridge, the BACnet server | 20, of which 6 grave | The API over TLS, the console, slow readers, BACnet segments and confirmed COV |
| The operator's tools | Restores, forced recovery, members, upgrades from 0.3.0, damaged files, full and hung disks | 11, of which 8 grave | P95 to P97, P99, P100, P103 to P105, P110, P111, P114, P116, P117, P128; kills during a restore, large backups |

Leads that were seen once: a COV subscriber to a removed device keeps its last value; after `logout`, commands use the folder's admin token; a key sent again at `safety` answers with its first try's hold;
a rule that takes a token shows its alarm as `returned` while the sensor is hot; after a resume a loop ran twice in a period, and a trend showed a reading twice.
By reading: a sign-out at a cut-off site reports success; a confirmed COV notice that fails four times is not sent again; `rouse set` prints no key without an answer; `watch --count` exits with 0 after a gap.

## Independent tests of the fixes

| part | found | not reached |
|---|---|---|
| The plant | One grave bug of a fix, mended (shared-counter-starves-a-when-for), and two open ones | Interlocks beneath holds, forced recoveries, loops on wired outputs, wipes, wrong dates |
| Alarms and edits | Three grave bugs of fixes and one lesser, mended; two open | `locked-reading`, limits and schedules through outages, edits of routes, moves between buildings, `--building` |
| Equipment | Two grave bugs of fixes and one older, mended; one open | The MQTT adapter and bridge, and rounding in interlocks, were only read |
| New checks in the simulation | Five bugs, mended | Wired equipment, sites, edits, restores |

No independent test has tried the fixes of old disks, moves, repeated orders, slots, wired trends or access, nor reviewed the replaced cases of `FirstStartTest`, `DailyWorkTest` and `AlarmCauseTest`,
nor tried to break [the argument about a site's only coordinator](../mended-bugs/replication-and-overload/old-disk-at-a-site-undoes-commits.md). None has tried the fixes of the records, of rooms-silent-miss and false-miss-after-failover, or those that these tests made themselves.

## Runs of the promise checks

| code | run | result |
|---|---|---|
| 0.4.0 | The test of the core, seeds 1 to 10 | No commit lost or doubled. Seeds 5 and 6 lost events, readings or a limit alarm, put down to known bugs. Seeds 1 to 3 passed only after its own checker was loosened. It caught 11 of 11 spoiled records. |
| 0.4.0 | `checks/independent`, five coordinators | 51 of 51 |
| about `6614b546` | The same test's checker, seed 7141, 34 faults | Passed |
| `6614b546` | `checks/independent` as in CI | **46 of 51.** It demanded that a superseded press fire, and that stages follow a superseded one. |
| `652d3f81`, with [the mended check](../decisions/testing/independent-check.md) | As in CI, four at once on 8 cores | 51 each |
| `00fce17e` | Six at once on 8 cores, one with `--every-fault --seed 90417` | **All failed `rejoins-in-time`,** and one `keeps-serving`; probably too few cores. Two showed queued-event-is-superseded, and one trend-lacks-far-commands. |
| `0ace55f0` | Three at once. The check now allows queued-event-is-superseded and outage-supersedes-a-newer-match, which stay open. | 51, 51, **50** (cut-off-node-denies-a-new-token, since mended) |
| `3cecd642` | Three at once, one with `--every-fault --seed 90418` | 51 each |
| `ed837c64` | In CI | 51 |

## Cost

`benchmarks/scenario campus-peak --seconds 20 --seed 8417`, in turns on an idle machine with 32 cores. Every run served all 40,209 firings and passed every check.

| | 0.4.0 | `6614b546` |
|---|---|---|
| wait p99, ms | 240, 242, 242 | 241, 243, 243 |
| wait p50, ms | 75, 73, 73 | 73, 75, 74 |
| charge a firing, µC | 1,067, 1,036, 1,031 | 1,042, 1,050, 1,054 |
| cores of three coordinators | 3.48, 3.44, 3.27 | 3.45, 3.60, 3.63 |
| cores of all gateways | 2.53, 2.45, 2.33 | 2.41, 2.48, 2.51 |
