# Is the check of latches as strict as the old one?

A reviewer who wrote none of the latch compared `safety-stands`, the deleted tests and the soak's operator with the old promise: nothing lesser that began before a `safety` put undoes it.

**Verdict.** It is stricter for every `safety` put, after the two changes below. It is weaker in two places, and both follow from the design.

## `safety-stands` in `rouse verify`

The old check failed lesser work that it could prove to be older than the put. The new one fails all lesser work that does not name the put, so it needs no proof of age, and no dates.
A client learns an id only from the commit, so a request that names it is newer. The order is each device's order of parts.

| Found in the first version | Now |
|---|---|
| A stage that was already waiting could pass a newer put, if its rule said `resets`. The old check failed that. | A stage names only puts from before its commit. |
| The old check failed a firing that was `superseded` with no cause. The new one accepted any. | `one-result` fails every firing that a `safety` put supersedes. |
| No spoiled record had a second source, a stale id, a rule's name or a hold that names the put. | `SafetyChecksTest` has each. |

| Weaker | Why |
|---|---|
| A rule with `resets` may act on a match from before the put. | The site has said so, and `rouse check` warns if no line guards it. |
| Work that an earlier hold had kept waiting may go ahead when a `safety` *hold* ends. | Only a put latches. |

It does not see a refusal that had no cause, since the record has no `latched_by`. The independent check does.

## The deleted tests

They are `OlderThanSafetyTest`, `NewerThanSafetyTest`, `OldWorkTest`, most of `SafetyStandsTest`, five tests of other classes, and five cases on real processes.
Each asserts that old work is superseded, or that newer work is served without a name. The second is no longer true.
The first is covered: every way of making old work look new ends in a lesser command with no name. `SafetyLatchTest` tries six kinds of work, with a failover, an outage and two buildings, and `LatchTest` a request that waited.
Four tests that sent a lesser command after a `safety` put now name it, and assert what they did before.

`rule-starves-beside-a-waiting-stage` lost its mark because its seed passes. The generator changed with the latch, and nothing shows that its cause is gone.

## The soak's operator

It hides no wrong answer, since its resets are ordinary requests in the judged scenario. It sometimes names too few latches, comes late or gives up.
It insists only on the last probes, so a latch that could not be reset would fail `no-progress`.

## The independent check

It was rewritten from the latch's contract. Its judge replays each device's `act` lines, and reads no times.

| Who | Does |
|---|---|
| Clients | Latch outputs. When refused they give up, send an older id, or send the right ones. |
| An operator | Resets the outputs that rules command, 0.4 to 2 s after seeing their latches. |
| Rules | One is `safety`, one resets it by its full name or its template, and one names another plant's. |
| `latches-are-true` | Each refusal names only latches that stood, and the list after the last power cut is exact. |
| The drill `two-sources` | A rule and a person latch one value. The load cannot, as it writes no value twice. |

A run in which no client was refused, or no client or rule reset a latch, has no verdict, and so fails.
The judge of superseded firings is gone. In an upgrade, `safety` puts keep off the rules' outputs until cluster version 6, so no firing may be superseded there either.

### Runs

Each had 4 cells, on 8 cores that other work kept busy.

| Build | Options | Result |
|---|---|---|
| `61ec338c` | CI's, 18 faults | 53 passed |
| `63529f4c` | Seed 2, with the drills of holds, latches and interlocks, 21 faults | 63 passed. `rejoins-in-time` failed four times, the three shown by 5.5 to 7.4 s, with no core idle in 181 of 258 s. It was not run again. |
| `0c94d509` | Seed 3, with the drills of alarms, `blocked`, a restored alarm and stalled logs, 9 faults | 61 passed |
| `0c94d509` | Seed 4, `--upgrade-from` 0.4.1 `--mixed`, 15 faults | 53 passed |
| `0c94d509` | Seed 5, with a switch whose start and stop have a rule each | `events-in-order` and `once-a-match` failed, as they should before [that fix](../mended-bugs/matches-and-time/stop-is-overtaken-by-an-older-start.md). 52 passed. |
| `baf6a3de` and that fix | CI's, 20 faults | 54 passed |
| `88aceb17` and that fix | Seed 7, with the drill of paired holds and no lasting faults, 13 faults | 58 passed |

The first run had 299 latches: 110 were reset by clients, 71 by the operator and 61 by rules. There were 236 refusals, of which 29 came after a stale or partial reset.
With the rules' names taken out of its record the judge found 61 violations, and with the clients' 202.
