# The peak under faults, on 0.5.0

**The question.** Does 0.5.0 keep its promises at the campus's full size while nodes fail, on 32 cores and on 16? And what do a blackout, a rejoin, a sick gateway and overload cost it?
None of this had run on the release. The peak needs 32 idle cores and over 32 GiB, so it takes one larger machine, and no more than one.

**No run of the peak passed. None lost a commit, half applied one, or missed the time limit of a command or a lock.** [The other load tests](blackout-and-overload.md) have their own page.

The machine was virtual, with 32 AMD EPYC cores and 64 GiB. Its host took a changing share of their time.

## `checks/independent/run --peak --blackouts`

All at `a6a2618af`. No seed was run twice.

| seed | cores | the host took: mean; worst second | firings a second | passed, of 65 | failed |
|---|---|---|---|---|---|
| 81001 | 32 | 3%; 18% | 1,974 | **64** | `rejoins-in-time` |
| 81002 | 32 | 6%; 48% | 1,913 | **64** | `rejoins-in-time` |
| 81003 | 32 | 15%; 47% | 1,858 | **62** | `rejoins-in-time`, `keeps-serving`, `recovers` |
| 81004 | 16, beside two small clusters on the other 16 | 2%; 13% | 1,562 | **58** | The same three, `enough-commits`, `no-silent-miss`, `left-out-is-told`, `left-out-is-delivered` |

On 32 cores some core was idle in every second. On 16, none was in 226 of 368 s, and the check itself read the devices up to 3.8 s late.

| p99 from a press to its commit, s | 81001 | 81002 | 81003 | 81004 |
|---|---|---|---|---|
| A leader is cut from the gateways | 0.9 | 4.3 | 0.7 | 36 |
| Two coordinators are slow | 0.1 | 0.3 | 17 | 54 |
| Each node is restarted in turn | 8.3 | 8.7 | 18 | 97 |

### `rejoins-in-time`

These are the seconds from serving until the check last saw "not rejoined". The promise is 5. The check asks nodes one after another, so it sees only some of those that start together.

| after | 81001 | 81002 | 81003 | 81004 |
|---|---|---|---|---|
| SIGTERM | 6.9 | 7.8 | 8.2 | 18.3 |
| Two are killed | 7.2 | 9.5 | 11.3 | 25.2 |
| An old disk | 10.5 | 3.1 | 9.5 | 18.3 |
| An empty disk | 5.6 | 8.6 | 9.4 | 14.1 |
| A power cut of all | 9.5 | not seen | 10.7, 13.5 | 21.5 |

A plain restart is as slow as an empty disk, so snapshots are not the cause. A restarted coordinator's threads were read from `/proc` during 81002 and 81003. In its first 9 s it used 21 to 42 processor-seconds, and about
a third went to the compilers. Its four loops used 1.3 to 2.2 cores between them, and none was full. So it is cold code that replays 15 logs, but the loops also leave about half of their time unused, which was not traced.
The order of the replay, with the buildings that it should lead first, is one suspect. Nothing was changed.

### `keeps-serving` and `enough-commits`

In 81003, 7,520 of 11,679 presses were in time while two coordinators were slow. The host took up to 28% of each of those seconds, and 29 to 59% of the time was idle. It was not traced further.
On 16 cores 39 to 63% were in time in the three stretches. That is [gateway-overload](../open-bugs/gateway-overload.md).

### `recovers`, in 81003

Three idle valves did not answer three requests of 10 s each. See [a-window-is-missed-again-and-again](../open-bugs/a-window-is-missed-again-and-again.md).

### `recovers` and the two of `left-out`, in 81004

One valve of the wing heard nothing for 160 s. That was [the test bench](../mended-bugs/testing/lone-device-cannot-read-bundles.md). Rouse showed `silent` and `left-out` for it, and went on trying.

### `no-silent-miss`, in 81004

Two rules on one cell each lost three matches within 26 s, while coordinators and gateways were restarted in turn. Each rule has the one `may_have_missed` that the manual promises for skipped readings.
It came 37 s after the first match began, and the judge lets such a record stand for a match only for about 23 s. So the record is there, and late. What held the readings for so long was not traced. The judge was left as it is.

### The check ran out of memory

The record of 81004 has 7.5 million lines of devices. Its eight judges each came to copy most of it, the kernel killed some, and the check then waited for them for good. The saved record was judged again
in one process, with `LARGE` in `judge/promises.py` raised, in under nine minutes. The other three took two to three minutes each.
