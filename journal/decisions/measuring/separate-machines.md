# Separate machines

## The bench

`rouse run` drives its workers through pipes, which does not reach other machines, and Rouse must run no commands there.

| Choice | Options | Why |
|---|---|---|
| Time 0 | a wall-clock instant on the command line; asking a runner | Joining takes an unknown time and clocks are to be skewed. Each machine polls the runner over UDP, and the one exchange gives the stage, time 0 and the clock offset. A restart needs nothing else. |
| Clock | the system's; the monotonic one | With the monotonic clock alone, `date -s` would test nothing. A coordinator follows the system's steps, and records by the monotonic clock. |
| Flash | left to the page cache; synced | Real flash loses no finished write. Syncing raised the hardware's lag p99 from 0.8 to 1.9 ms. |
| A restarted device host | a file of its own for the rooms; its earlier record | The record already says where outputs stand and which lines of the last flash batch were written. |

## Every run

All are `campus-peak`. Runs 2 to 5 had 100 machines, MTU 1,500, three sites 4 ms apart, and five coordinators with five
replicas. Runs 6 to 9 shared a cluster of 1,000, with three replicas.

| # | Run | p50 / p99 | Served | Checks |
|---|---|---|---|---|
| 1 | 6 cells on 6 machines; three power cuts, a clock step | 92 / endless | 1,386 of 1,610 | pass; hardware lag p99 175 ms, not traced |
| 2 | 300 cells | 95 ms / **36 s** | 79,999 of 80,371 | pass |
| 3 | The same code, with every kind of fault | 113 / endless | 177,620 of 181,041 | pass |
| 4 | As 2, with rules run where their counter is | 92 / 339 ms | all | pass |
| 5 | As 2, with branches prepared ahead instead | 97 ms / **22 s** | 80,191 | pass |
| 6 | 3,000 cells, 15 coordinators, one killed | 103 / 433 ms | 602,607 of 602,639 | pass |
| 7 | A coordinator removed, wiped and added | 84 / 316 ms | all | pass; replicas went from 8 or 9 each to 7 each |
| 8 | A rolling restart | 86 / 353 ms | all | pass; 262 attempts aborted as `failover` and fired again |
| 9 | 900 cells in one building | endless | **0** | **six checks fail** |
| 10 | As 3, on the code that was kept, with two sites | 137 / endless | 172,450 of 181,041 | four fail, for want of one machine's part |

In run 10 a power cut killed the command that was to compress one cell host's part, the part was too large to fetch, and I
gave the machines back without noticing. All 80 violations that the report lists name that host's three cells. Three of the
four counts equal exactly what those cells contribute (4,276 parts, 1,541 reads, 3,089 shown as applied). The fourth is 2,170
of their 2,735 actuator parts. So I believe that no promise broke, but only run 3 shows it. Run 10 was also slower than run
3: from 22 s, when the second of five coordinators lost its power, until 45 s, about 17,000 commits took over a second and
6,000 attempts aborted. Running rules at their counter, other changes in between and slower machines are all possible
causes. It needs to be run again.

## The census

One machine hid this, since a log write and a hop cost almost nothing there. In run 2 every rule had a p99 under 400 ms but
`admit`, whose entrances count in one tuple in another building. Its users go one after another, and each needs `Prepared`
committed, a hop, `Decided` committed and a hop back: 19 ms, or 53 a second, against about 75 asked for.

- **Preparing ahead** logged a chained branch's `Prepared` while its predecessor was undecided, and kept the chain's order
  across a failover. I expected 87 a second and a pass. It still fell behind (run 5), so it was thrown away.
- **Handing the decision to the counter's shard** has no such ceiling, but is a new commit protocol. Not built.
- **Running the rule at the counter's shard** has the same effect with no new protocol, because a rule can already follow
  another shard's events and prepare its devices. I feared that losing the chaining of a door's badges would cost too
  much. `admit` came out at p99 329 ms (run 4), and this was kept. Its price: such a rule takes one event at a time,
  and its own building's counter is held while the other shard decides. In run 6 `admit` had the worst p99, 564 ms.

Runs 4 and 5 also had a fix that stops older arrivals from breaking up a draining chain, so run 5 is the control for it.

## One huge building, at first

In run 9 the trouble began while the devices joined, and the shard reached term 189. Leaders kept stepping down because no
majority answered. The shard's thread was only 30 to 48% busy over a 5 s sample, and no collector pause passed 90 ms, while
the tunnel's busiest process was near 80% on all three coordinators. My guess is that each new leader must send 900 rosters
and take every unlogged sample again, which delays Raft's heartbeats and causes the next election. I did not trace it, nor
try it on a real network. The `fresh-votes` and `one-result` findings may only show commits that were slow and attempts
that ended after the record did, but that is unchecked too.

## The fault run whose record lacked a host

Counted afterwards: its commits have 4,276 parts on the 400 devices that have no lines at all, and 3,089 of those write. These
are exactly the counts of `locked-at-decision` and `pending-until-applied`. So the missing part explains those two, and
very likely the other two. It does not show that those cells behaved, and the run should be repeated.

## The second series

Records too large for one check were cut by `benchmarks/slice-record`. Runs 12 to 14 had the 100 machines of run 2.

| # | Commit | Run | p50 / p99 | Served | Checks |
|---|---|---|---|---|---|
| 11 | `7586db9` | 30 minutes | 73 / 334 ms | all but 11 of 3,619,925 | pass |
| 12 | `fdaada8` | Rolling restart with clients, slow disk, slow link | 93 / 393 ms | all but 51 of 301,110 | pass |
| 13 | `fdaada8` | Every kind of fault, with all 100 parts | 97 / 688 ms | all but 747 of 180,693 | pass |
| 14 | `7586db9` | Two of five coordinators lose their power | no backlog in its first 60 s | | ended early, not checked |
| 15 | `a08af88` | 300 cells; 450 and 900 in one building | 83 / 328; 81 / 316; 105 / 357 ms | all | pass |
| 16 | `a08af88` | 3,000 cells, 15 coordinators, a surge, 60 cell hosts | 96 / 671 ms | all but 3,109 of 1,235,964 | pass; **hardware lag 20 ms** |
| 17 | `63f4072` | The same on 100 cell hosts | 83 / 341 ms | all | pass |
| 18 | `63f4072` | 10 coordinators | 90 / 381 ms | all | pass |
| 19 | `63f4072` | 5 coordinators | 206 ms / endless | all but 155,414 | `enough-committed` fails in 28 buildings |
| 20 | `63f4072` | 5 coordinators, 1,500 cells | 93 / 1,273 ms | all but 789 of 618,413 | pass |
| 21 | `63f4072` | 300 cells; 900 in one building | 72 / 273; 93 / 308 ms | all | pass |
| 22 | `63f4072` | 3,000 cells, one of 15 killed | 79 / 300 ms | all | pass |

In run 11 my restart script failed, so a coordinator was away for three minutes where seconds were meant. In run 16 nearly
all the unserved firings were on five slow cell hosts, which later runs left out. In run 22 the backlog of eight of the nine
buildings had acted within 0.92 s of the kill; the ninth had one late act at 3.8 s, which was not traced.

**Run 10's slow 20 s did not come back**, on the new code (run 13) or the old (run 14), so its cause is not proved. In run
14 the three survivors used 85% of their cores. On slower machines they would have been full, and a full node then fell
into elections, each new leader starting its whole backlog at once. That was seen elsewhere and has been mended: run 19 was
overloaded for a minute without one election.

## The third series

These runs traced [failures at the peak](../replication/bad-days.md), with 300 cells on ten machines and five coordinators with five replicas. Each had several failures in turn.

| # | Commit | Failures | Served | Checks |
|---|---|---|---|---|
| 23 | `e6c8f5bd` | a kill, a pause, a power cut of all | 160,346 of 180,703 | pass |
| 24 | just before `61855db8` | two starved, all starved | 182,444 of 221,177 | **28 violations**, with locks of up to 39 s |
| 25 | `61855db8` | round trips of 100 and 700 ms | 195,390 of 221,177 | **one match without a record**, since mended |
| 26 | about `a07abd4e` | a kill, a pause, 100 ms, disks at 20 operations a second | 226,825 of 245,433 | pass |
| 27 | `fe8e0e5b` | two starved, all starved, a power cut | 159,683 of 211,338 | **4 late actions** while all were starved |
| 28 | `0aac8aa0` | two starved, slow disks, all starved, a power cut | 214,881 of 281,905 | **36 violations** |
| 29 | `0aac8aa0` | a kill, a pause, an isolation, a cut, two halves | 245,295 of 251,360 | pass |
| 30 | `0aac8aa0` | 100 ms, 20% loss, slow disks, 700 ms | 243,190 of 261,687 | pass |

A starved process was pinned to one core and stopped for 65 ms in each 100. Run 28 was the first in which a leader that is behind slows the reports. It committed
a little more than run 27 (112 a second against 70), but a sensor's offer waited with its report, and so locks passed 30 s. Offers now go on alone (`01c3864d`).
The isolation in run 29 was noted about 0.35 s after it began. The report's 807 ms is therefore given as about 1.2 s.

No machines could be had after run 30. So the final code has no run here, and the tenfold campus was not played in this series.

Run 27 was also checked in slices, which found the same firings and the same four violations as the whole.

## A run by hand, in 0.5.0

Write a hosts file that says what each machine runs. One machine is the `runner`, which keeps time and sends the
requests. The test bench's UDP ports have no authentication, so use a private network.

```
machine,address,runs
desk,desk.example:7600,runner
one,one.example:7500,coordinator-1
two,two.example:7500,coordinator-2
three,three.example:7500,coordinator-3
east,east.example:7700,b01/*/gw
west,west.example:7700,b02/c01/gw b02/c02/gw
```

```sh
./rouse generate campus-peak campus --cells 4 --buildings 2 --load 0.1
./rouse init credentials --site campus/site --coordinators 3 --host one.example,two.example,three.example
# Give each machine the scenario, the hosts file, and its own folders of credentials/ (the runner's is client/).
./rouse host campus --hosts hosts.csv --machine east --data data --out record     # on each, in any order
# When they have ended, gather every record/parts/ into the runner's record/parts/.
./rouse faults faults.csv --hosts hosts.csv --out record                          # if you caused any
./rouse verify record
```

The scenario cannot list faults or use `clock`. Cause faults yourself, and list them in a table like the one below, so
that the checks allow for them. After a power cut, run the same `host` command again. Its `--out` folder must not lose
any writes.

```
machine,do,from,to
one,kill,2026-01-05T09:00:30.2Z,2026-01-05T09:00:36Z
```

`rouse verify` needs about 13 GiB for 300,000 firings, and `benchmarks/slice-record` splits a larger record.
`benchmarks/separate-machines` automates these steps for a health system.
