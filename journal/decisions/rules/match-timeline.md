# One timeline decides when a rule fires

**Problem.** Release 0.3.0 had five ideas of "the lines hold": the bags in order of arrival, the readings' own times, what had been watched, what a pause had heard, and what a
restore had left unknown. The first acted and forgot, and the others undid its conclusions. Firing had had 58 bugs, and a quarter of the later ones came from fixes.
Of 1,000 random histories with jams, 11 got a wrong record. [The oracle](../testing/match-oracle.md) failed 28 of 600 rooms.

**Design.** Each line keeps its steps, dated in the room, and a watermark. The matches are a function of those (`MatchTimeline`, `WhenTruth`), and are worked out again from a late step on.
The rule remembers its last commit and which matches are settled, each by a time within the match, since either end can move (`MatchHistory`).

| question | answer |
|---|---|
| Does it fire? | The match that stands has lasted, and holds no commit with these values. Unheard lines are presumed unchanged, since the firing's votes check that. |
| Was it missed? | Only if it holds with every unheard line at its worst, and fails on both sides with each at its best. Otherwise they are asked, and then it "may have". |
| One match or two? | Where only unknown lines carried it until another came to fit, they are asked (`AmbiguousMatches`). A sensor that boots takes over from itself. |

A pause is no special case: the steps follow what was heard in it. A new leader reads the same steps.

**Result.** None of the same 1,000 histories is wrong, nor any of 5,000 new ones.

## Options

| option | result |
|---|---|
| Patch each known issue | Not tried again. The last four patches each brought a bug. |
| Act only on what is surely true | Devices speak only of changes, so every firing on two sensors would wait for a round of questions. The vote is that round already. |
| A new radio message for watermarks | Not needed. Every frame carries the device's oldest unlogged samples, so the answer to a probe is a watermark unless a backlog came in the last 1.2 s. Older firmware works. |
| Flag each commit whose break some alternative had not confirmed | 7 of 500 rooms had flags with no fault at all, since a healthy detector is quiet too. |
| Ask the other alternatives whenever a fired match ends | **Chosen.** A `safety` rule wakes them, and another asks in their windows, which costs a probe for each sensor at each end of a fired match. At first the others asked nobody, and a dead detector then hid a repeat for good (room 114). The price: a match that begins again within a wake period says `may_be_repeat` with nothing wrong. |
| A power cut in a fired match changes nothing, as in 0.3.0 | Lost a real second match in silence in 2 of 400 rooms. It now is a doubt. The price: a `safety` rule fires again whenever its only sensor reboots during a match. |
| Each rule polls for its answers four times a second | At twice its capacity a leader's worst lap fell to 242 commits, where the test demands over 330. One pass in the leader's tick, and no questions that can wait while firings queue, passes it. |
| Wake calls for every unheard line of a missed match | A `rd all` on 120 sensors then blocked its own bag for 82 s. Over eight are asked only in their windows. |

## Wrong guesses

- *A commit belongs to the match in which its firing began.* A backlog can move that beginning while the firing goes on, and one room committed twice. The time is now taken at the decision: the newest step of the lines that voted.
- *A changed value makes the match due for good.* A value in the middle of a backlog did, and the rule fired again with the value that it had fired with.
- *The step of a boot is observed.* The boot is logged before the first reading, so for a microsecond the old value looked sure, which hid a possible bridge.
- *The times of a device that joins after a pause are right.* Its firmware dropped the reading that still stood, and sensed it afresh at the join. Three rooms got false or no records. It now keeps it. Firmware of 0.3.0 still dates it late.
- *A sample's age is right.* Frames that queued in a frozen gateway were dated by when it read them, and an 18 s match passed for 15 s. A gateway that has stood still for 1.5 s now takes them for lost, and the devices repeat them.
- *Steps from before an outage of all coordinators are useless.* Later readings cannot be set beside them, but verdicts were waiting in them. Those are now given first.

## Waits

A `safety` rule gives a carrier 5 s, and none if it is already silent. If the second detector's reading was itself held up, the carrier most likely shares that outage, and was in touch for all that is known,
so it gets a heartbeat. Firing after 5 s there would repeat matches for a fault that began after they had passed on.

## What it did not do

The package did not shrink: it went from 4,792 lines to about 5,800. The evaluators that went were 1,084 lines, but asking, and saying who was unheard, are new.
A restore's unknown health still keeps a rule from its timeline (`RestoreWait`) instead of being a step. That class only reads the trigger's one search.
A line that more than 16 tuples fit keeps only whether the whole rule matched, so for it the order of arrival still counts.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Matches in doubt

Devices speak only of changes, so one that is dead looks like one that has nothing new. Sometimes nobody can tell whether there was one match
or two. A `safety` rule then fires, and its outcome has `may_be_repeat`. Any other rule does not fire, and gets a `missed` attempt with
`may_have_missed`. Both name the silent devices in `unheard`.

| what happens | result |
|---|---|
| A match has fired, a second detector comes to fit, and the first does not answer | A `safety` rule fires at once if the first is already `silent`, and otherwise after 5 s, plus two wake periods for one with no wake-up receiver. If the second one's reading was itself held up, the wait is 4 s or 55 s. Another rule fires only if the first is later heard to have cleared in between. |
| A match has fired, and its sensor loses power or readings and then fits again | As above, within 2 s. |
| A match ends without a commit, and another of its devices does not answer or was without power | Any rule gets `may_have_missed`. |
| The rule is edited or removed while its other devices are still being asked | The same, at once. `unheard` names only the devices that are known to be out of reach. |
| Every round trip to a gateway has so far taken over a second, so a reading may be that much older than its date | Timers count from the date. If only an earlier time would have made a match, or made one last long enough, the rule gets `may_have_missed`. If it would have made a break between two detectors, the first counts as not answering. |
| The shard no longer knows what a line showed | Any rule gets `may_have_missed`. It keeps the last 64 changes of each line, and forgets them if all its members were down. No clock that can be trusted counts such an outage, so a match whose timer was running, and which ends before that runs out, is in doubt too. So is whatever a rule passed over by falling behind another building. |

**One limit remains.** A detector that is cut off may keep a match up while the others clear and fit again. The shard hears the same if
that detector is dead or saw nothing, so the rule fires again. A rule asks the other detectors whenever a fired match ends, and says `may_be_repeat` if
one has not answered yet. A `safety` rule wakes them for that, and another waits for their windows. Both raise `repeat` when the late readings
come. Where each firing must count, write one rule for each device: `for device d in */*/detector`.

### Retries

After an abort a rule pauses, for a random time between half the figure below and all of it. The figure starts at 40 ms
and doubles with each failure of the same match. A new match, or the next event, starts afresh.

| the attempt | longest pause | |
|---|---|---|
| woke no device | 2 s | News of the bag to blame ends it at once. |
| was refused by a device | 60 s | News of that device cuts it to 6 s at most. |
| failed otherwise | 6 s | It is at least half as long as the attempt took, except for `safety` rules. |

So a rule is tried again within 6 s of the end of whatever stopped it. Only one that has kept waking devices in vain waits longer, to
spare their batteries.
