# Judging matches by the room

## The problem

Firing had 58 bugs by 0.3.0, and the seeded simulation had found few of them. The reason was in the checks:

| check | what it let pass |
|---|---|
| `once-a-match` | Any handover between alternatives, as soon as the run had one fault. |
| `no-silent-miss` | Rules on several bags once a coordinator had failed, rules across buildings under any fault, and every late order of alternatives. |
| none | A `missed` record for a match that never was. |

Late readings come only with faults, so the judge was off in the runs that matter. A probe of 1,000 histories with jams found 11 wrong records, and
`rouse verify` had passed most of such records. The new checks were written before the new matching, and apart from it. They share the parsed rule with it and nothing else:
`When` is a second interpreter of the lines.

## The design

A rule's `when` is worked out over the run in three values, twice.

| timeline | made of | is used for |
|---|---|---|
| real | Every sample, the rows that a sensor without power missed, and the commits on store bags | What a shard may claim: no false `missed`, no silent repeat, no early timer |
| witnessed | The samples that were logged in the end. The rest is unknown | What it must have noticed |

One timeline is not enough. By the real one alone, a fire that came and went round a dead sensor is owed a record. By the witnessed one alone, a shard may
call two fires one, because a dead detector hid the break between them.

Two devices' clocks cannot order changes that are close together. So each change is judged with every bag unknown that another clock changed nearby. Every state of every
possible order is entered by some change, so "true throughout" needs no search over orders.

| other way | why not |
|---|---|
| A judge inside the generator, which knows its own history | It is shorter, but `rouse verify`, the ordinary soak and every case would keep the blind checks. Two of the bugs below came from ordinary seeds. |
| Changes only on a grid of 6 s, with faults 2 s off it | No order is ever in doubt, so the judge needs no blur. Seven seeds in ten are like that, as their stories are easy to read. The others found the faults of backlogs and flicker. |
| Trying every order of nearby changes | It grows with the product of their counts, and a rule may have 200 sensors. |
| Hundreds of rooms in one simulated cluster | It is faster, but an outage of the coordinators then hits them all, and a failing seed is not one story. |

## What it found

| code | seeds | failed |
|---|---|---|
| The matching of 0.3.0, rooms | 600 | 28: 16 lost in silence, 11 false `missed`, 1 repeat |
| The first timeline, rooms | 1,500 | 8, of which two were the judge's |
| The timeline as it stands, rooms | 5,000 | 11, since [mended](../../mended-bugs/matches-and-time/rare-histories-get-a-wrong-record.md) |
| The matching of 0.3.0, ordinary seeds | 1,000 | 2: `when for` on an event recorded one match too many |

On a record of 4,000 devices and 14,000 commits, `rouse verify` took 5.8 s with the new checks and 7.2 s with the old, each once on a busy machine. So their cost did not show.

## Wrong guesses

- **A commit belongs to the match in which it was decided, give or take the blur.** With matches a few milliseconds long, one then claimed the next one's commit, and over 20 of 1,500 ordinary seeds
  failed falsely. A commit is now placed by the time at which all that it read was in place, which needs no tolerance.
- **Every repeat can be flagged.** Below `safety` a shard asks nobody when a match of alternatives ends, since that would wake each of them on the calm path. It then cannot know that a jammed one fills the
  break. The check demands the `repeat` alarm for that case, once the reading is logged, and the flag for all others.
- **A doubt needs a fault.** A `safety` rule that matches again within 2 s of a break does not wait for its other alternatives to answer. They are unheard at that moment, and it says so.
- **A match without a commit always has a `missed` alarm.** If its end fell in a sensor's blind time, the shard goes on trying it. `blocked` has called a person by then.
- **Every lock has a transaction.** A pause's comparison locks each device under a number of its own. No generator had drawn a pause before.

## What is still believed

A doubt about a device on a lossy path is never challenged, since such a path can be silent for any time. Most rooms therefore have clean paths. Rules on `clock`, `health`, slots or actuators
have no timeline.
