# The worst links, and the way to the radio's limit

## The problem

With every path three hops at 20% loss, 0.3.0 served half of the peak within a second and never served an eighth, where its manual said 96%. No check guarded the figure.
A trace of every frame showed 137 ms of airtime a firing, on a channel that has 150.

The trials here are of `campus-peak` on seeds 1 to 8, with 7 cells and one coordinator. Two runs of the peak differ by about 4 ms of p99 by chance, and far links' unserved by about a third.
[Benchmarks](../../../docs/reference/benchmarks.md#other-radios-and-loads) has the figures on other sites. `RadioFiguresTest` now guards each row.

## Tags that cost less

Since 0.3.0 each device of a frame has its own tag, so that a stolen one forges nothing. That made an outcome 7 or 8 bytes.

| option | why not |
|---|---|
| One key for a room | A stolen sensor could move its room's dampers. |
| Tags of two or three bytes, and a lock-out | One guess a firing would succeed within days or months. |
| A hash chain for each room | A thief who hears a link can pass it on with another value. |
| A second tag in the header's address | The hardware model counts every tag as payload. |
| **The tag is the address** | Chosen. A device tries the tags on its own lowest lock, so address, number and head go. A thief gets 26 guesses in a frame where it had one, each still one in 2^32. |

## Far links, each change by itself

| on four sites | within 1 s | unserved of 7,358 |
|---|---|---|
| before | 47.8% | 1,064 |
| bare outcomes alone | 54.9% | 909 |
| late acknowledgements alone | 70.4% | 514 |
| both | 74.2% | 456 |
| both, and spare copies 60 ms apart | 79.4% | 372 |
| both, and single copies of reports and votes | 82.6% | 296 |
| both, and four rounds under way | 86.1% | 302 |
| all five | 94.5% | 87 |

- 0.3.0 acknowledged after 0.7 s on a poor path, to leave room for polls 200 ms apart. Polls really come every 35 to 50 ms, so most of that haste was needless.
- The shard let two far rounds be under way in a cell. Each takes 300 ms, mostly waiting, so that capped the cell at about the peak's rate. A firing that waited then lost its offer, which cost more airtime.
- What is still unserved is mostly matches of a second or two that meet the smoke alarm, which takes about a second of a channel that is 80% full. Others lost nine reports in a row.

| on eight sites, from about 120 unserved of 14,852 | unserved | |
|---|---|---|
| More copies of a report that keeps being lost | 121 | Kept, for the losses in quiet cells. |
| The same, sooner | 159 | Lost. |
| Firings of events, which can wait, yield to those of readings | 119 | No gain, so not kept. |
| A wide rule's devices vote again at calls, and its polls clear no channel | 79 | Kept. |
| That, single votes, frames 35 ms apart, and no right of way at all | 36 | `safety` keeps its right of way, but for a wide rule's last devices (43). |
| As built | 50 | Measured before two last constants moved. |

The constants that suit far links cost the peak 5 ms, so they became a column for a full channel, which a cell of long paths reaches sooner. Moving them there first lost most of the gain (110 to 216 unserved):
briefs that were told as the load began stayed generous. A search of 274 trials over that column wandered as much as it learnt.

## The peak, each change by itself

| | p50 / p99, ms | µC |
|---|---|---|
| before | 65.4 / 250 | 1,031 |
| bare outcomes | 64.2 / 245 | 1,011 |
| and late acknowledgements | 63.3 / 238 | 949 |
| those two, and lone acknowledgements twice from two hops | 63.2 / 238 | 946 |
| those two, and spare copies by their worth | 62.4 / 232 | 949 |
| those two, and answers awaited for the queue of each hop | 63.5 / 236 | 946 |
| those two, and fewer rides for releases and "logged" | 63.0 / 234 | 954 |
| all, and half a step along the slopes of 131 trials (16 sites) | 63.0 / 230 | 936 |

No constant was worth more than 0.5% for a change of two thirds. A decision that skips the log's beat gave 61.0 / 228 and 925 µC. It was not taken, since the beat is what lets shards share syncs and wake-ups; that cost was not measured.

## Other radios

| case | change | before | after |
|---|---|---|---|
| Bursts: p99; half applied; µC | Commits are repeated until acknowledged | 872; 530; 1,852 | 755; 267; 1,992 |
| | Quicker reports and more calls as well | 755 | 753, not kept |
| Collisions: p99 | Spare copies by their worth | 533 | 530, not used there |
| | Reports sooner, or in more copies | 536 | 537 to 540 |
| | Turns half as long, with four lesser slopes of 107 trials | 542 (12 sites) | 514 (16) |

## Two hundred far dampers

Their votes took 4.1 to 5 s of a deadline of 5, a third of it for prepares that repaired lost votes. Voting again at calls had [failed before](lean-radio.md), since the commit's calls drew 200 votes.
A device now does so only while it still listens after its vote, and the votes take 3.2 to 4.1 s. Bare outcomes took the commit from 1.8 s to about 1.1.

The last voters then missed their commit by seconds: the gateway took them to be listening, and so did not count on its calls. Polling them at once cost 3 s, and telling them first starved the rest. They now count as asleep, like the others.
The gap between frames of a full channel, which a crowd must not have, hid that fix for one trial.

## No wake-up receiver

| 4 sites of 4 cells, from cold | µC at the peak | unserved of 4,273 | µC at a tenth |
|---|---|---|---|
| A slot every 250 ms | 10,465 | 393 | 37,282 |
| every 500 ms | 8,933 | 591 | 21,185 |
| every second | 9,421 | 892 | |
| Every 250 ms, half as long | 9,053 | 582 | |
| that, and naps | 6,796 | 580 | |
| Naps, 500 ms, and a second if seldom used | 5,591 | 538 | |
| and frames that go early by the queue | 5,260 | 429 | 15,458 |

The wrong guess was that the slots were the cost. Half of it was devices that had voted, listening while the gateway waited for another's slot.

## A second pass, which is not in the product

Its code is in the history, as "Send a near report twice, and tell a wide commit blindly". `PacingLimitsTest` fails on it: a sensor whose readings set nothing off spends 0.122 of a day where 0.1 is allowed. That is mended if such a sensor reports in one copy,
as on the branch `radio-second-pass`. Two other tests of the simulation's 1,791 fail there: a part shows pending for 5,027 ms in `AcknowledgementTest`, and a device spends 1.71 days in `PacingLimitsTest`, which expects its clients to use up 1.75. "Kept" below means kept in that commit.

| twelve sites from seed 73001, three coordinators | without it | with it |
|---|---|---|
| peak, 21 cells: p50 / p99, ms; µC | 64.1 / 242; 960 | 62.1 / 236; 955 |
| load 1.6, 7 cells: p99, ms | 332 | 323 |
| far, 7 cells: within 1 s; served | 96.9%; 99.51% | 98.1%; 99.85% |
| `csma`, 7 cells: p99, ms | 564 | 534 |

These sites are 4 to 15% slower than the ones that were tuned on.

These trials have 7 cells and one coordinator. Far links' unserved swing by half between equal runs, since they come in pairs and from one or two cells.

**The peak's median.** A near reporter sent one copy, and repeated it after 15 ms if no call had come. The channel is idle while its room is called, so a second copy at once is nearly free, if the repeat then waits longer.
A search by small steps could not find that: the chance that decides the copies had to fall to an eighth.

| peak, 12 sites, each by itself | p50 / p99, ms | µC |
|---|---|---|
| before | 63.0 / 233 | 980 |
| two copies of a near report | 60.8 / 231 | 997 |
| that, and a later repeat | 60.5 / 235 | 980 |
| a shorter margin for near votes | 62.4 / 233 | 972 |
| fewer spare copies to near rooms, not kept | 62.6 / 235 | 996 |
| near rooms yield less to late ones, not kept | 62.6 / 234 | 987 |

On `csma` the report's copies took 92 / 512 to 89 / 486. Holding prepares back there while an answer is awaited gave 503 against 494, and was dropped.
A beat of 0.5 ms for decisions gave 0.8 ms of the median. A busy node could not afford it, so it would have flattered the simulation, and was dropped too.

**A wide `safety` commit.** It went in full, and each copy that a damper heard drew an acknowledgement. Lost ones drew polls, whose calls drew votes that had to be released.

| far, 8 sites, 14,852 firings | unserved | the alarm takes, mean (worst), s |
|---|---|---|
| before | 65 | 1.46 (1.9) |
| more copies of a vote that is repeated, which the rows below have too | 70 | 1.57 (2.1) |
| bare commits that are acknowledged soon, once; in the history as "Try bare commits that are acknowledged soon" | 35 to 60 | 1.39 to 1.64 |
| lazy acknowledgements and the usual copies | 22 | 2.08 (5.0) |
| lazy ones, copies down to a miss of one in 100,000, and a poll if the device stops listening | 12 to 24 | 1.20 (1.3) |

The last was kept. At the peak it took the alarm from 383 to 297 ms. Its price is that a damper which does miss every copy is found only by the lazy poll. That was seen once in about 150 far alarms, at 4.2 s.
Two ways in which the gateway could then stop too early were closed by reading, and that run was not traced.

**A busy cell counted as swamped.** A dozen heartbeat probes that were waiting for their windows counted towards its 24 devices, and the swamped values have no gap between frames. They no longer count.
Two more changes came of that cell's trace. Briefs were retimed only in frames of five devices, which a busy cell never sends; twelve took the peak's p99 from 236 to 226. A voter waited ten times its own queue before it answered another call; six times gave 226 against 232, and four was as good there and better on far links.

**What is left on far links** is mostly cells with 12 or more firings a second, nearly twice the mean. Their votes and reports alone take half of the channel, outcomes a third, and needless repeats the rest.
Holding back firings of events there made it worse (88 unserved against 50), and so did frames further apart.

## Twelve more sites

These are simulated from seed 84001, without the second pass, and after [windows were pressed](../../open-bugs/windows-are-missed-in-a-busy-cell.md). Waits are pooled. Charge and half applied are means of the sites.
Nothing was made faster for devices with a receiver, so the difference from seed 73001 is one of sites: twelve do not settle a p99 to better than a tenth.

| case | cells | figure | measured | target |
|---|---|---|---|---|
| the peak | 21 | p99; p50, ms | 222; **62.8** | 230; 62 |
| | | charge, µC | 935 | 950 |
| `--load 1.6` | 7 | p99, ms | 304 | 315 |
| `--far` | 7 | within 1 s; served | 95.2%; **99.2%** | 90%; 99.9% |
| `--radio csma` | 7 | p99, ms | 507 | 520 |
| `--burst 150ms` | 7 | p99; half applied, ms | 739; 303 | 780; 350 |
| `crowded-alarm --far` | | the slowest alarm, s | 6.4 | 7 |
| no wake-up receivers | 4 | charge, times that with them | **6.1** | 5.5 |
| the same at `--load 0.1` | 4 | | 9.9 | 13.5 |
