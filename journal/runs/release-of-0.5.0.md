# The release of 0.5.0

## Still open

**Wrong or missing records.**

- A commit can be marked `may_be_repeat` needlessly, and name a healthy sensor as unheard. The alarm `left-out` was once late, which is not traced. `comfort` work can still take a tuple that a far `safety` transaction waits for.
- **More are likely.** Each of the first three sweeps of 12,300 new seeds found wrong answers that the one before had not. The fourth found none.

**Bad days.**

- After long outages the breaker held rules on a busy counter back for [11 minutes](../mended-bugs/batteries/breaker-waits-for-a-busy-counter.md), and their buttons lost 265 presses, with an alarm. `--long` failed `keeps-serving` in all three runs.
- [The quarter of the health system](health-system-in-turns.md) lost 43 firings under faults, at 1.43 times its calm p99, and only with twice the cores. With the usual cores it lost 10,671. So the whole was not run.
  The earlier build lost as many on the same machines.
- `LongShortageTest` at an eighth and `then-falls-behind` are still expected failures.
- Not measured: a restart of everything, a rejoin, overload, a slow gateway, swamped cells, `--peak --blackouts`, and 900 cells with every check.

**Speed and size.** Every target of the main job and of capacity is missed. Many buildings take a quarter more cores than in 0.4.1, and gateways 2 to 8% more at the plain peak. Removing the socket lanes may win back half of the first, and was not timed.
The shard has 62,000 lines, against 53,220. The manual has 56,200 words, against 50,000.

**Tests.** Most of the newest known issues have no test that is expected to fail. Three changed checks are [weaker than before](changed-tests-before-0.5.0.md#a-second-reading), and two other such changes were taken back.
[A last reading](last-reading-before-0.5.0.md) found two more that are weaker. On two cores only `mvn -B verify -Pquick` ran, at `aa89a4b94`. It passed in 34 minutes.
`test_stolen_gateway` failed once more on crowded cores. `smoke-control` leaves its relief open when its extract fan fails, on purpose, and does not close its supply dampers for a failed fan outside smoke mode.

Tuning waited for the known wrong answers. It was under way when later sweeps found new ones.

## Figures

[Three alternated runs](figures-of-0.5.0.md) of the full campus at `d586d5124`, on real processes. All served every firing, and passed every check.

| | 0.4.1 | 0.5.0 | target |
|---|---|---|---|
| In safe order: p99, ms | 514 to 519 | 314 to 321 | 280 |
| p99 of `purge`, ms | 593 to 608 | 364 to 373 | 340 |
| p50, ms | 105 to 113 | 89 to 92 | 80 |
| µC a firing | 1,387 to 1,457 | 1,283 to 1,306 | 1,100 |
| Plain: p99, ms | 243 to 245 | 241 to 245 | no slower |
| Coordinators' cores | 3.62 to 3.76 | 3.53 to 3.75 | half |

[An hour](an-hour-at-the-peak.md) of an eighth of the campus served all 867,963 firings, with a p99 of 329 ms at first and 333 at last.
A killed leader leaves a gap of 231 to 277 ms (150). After a restart of all coordinators the first action takes 5.3 to 5.9 s (3), and usual waits 16 to 18 s (6).

Of 1,138 planted bugs, 36 needed mending or a better test. All are now caught but one that was deleted, and four only since they were widened. The whole set did not run again on the final code.

## The last sweep

At `0edb35923`, after the last change to the product. [The earlier ones](sweep-before-the-release.md) led to the mends that they list.

| seeds | failed | |
|---|---|---|
| 5,000 from 131900000 | 6 | In 131904964 rules that an edit had added were about to take the early events, so they need no record. `no-early-events` knows only the first rules, and is unchanged. 131900468 and 131903445 (`battery-bound`), 131903601 (`slow-recovery`), 131904339 (`shown-in-time`) and 131904790 (`no-rule-starved`) are not traced. |
| 2,500 `--plant` from each of 413900000 and 113900000 | 2 | 413900925 showed `applied` 0.3 s late. In 113901048 `true-absence` counts a timed hold that had been superseded, so by the record the check is wrong. It is unchanged. |
| 2,000 `--rooms` from 313900000 | 0 | |
| 300 `--rough` from 312200000 | 3 | 312200038 and 312200050 (`slow-recovery`), and 312200145 (`no-rule-starved`), are not traced. |

The scripts that reproduced 0.4.1's wrong answers pass there, 16 of 17. The other [stops in its set-up](../mended-bugs/radio/wipe-drops-logged-events.md), as it should. The nine of bad days passed earlier that day.

## The promise check

[Every run](promise-check-of-0.5.0.md) is listed there. These came after the last fix:

| run | result |
|---|---|
| `--long` | **64 of 65**: `keeps-serving` |
| `--drills`, in two halves | 92 of 92; **98 of 101** on full cores: `rejoins-in-time`, `left-out-is-told`, `doubt-is-told` |
| `--upgrade-from` 0.4.1 `--mixed` | **64 of 65**: `rejoins-in-time`, on shared cores |
| `--coordinators 5 --every-fault` | **64 of 65**: `rejoins-in-time`, on shared cores; 65 of 65 on its own |
