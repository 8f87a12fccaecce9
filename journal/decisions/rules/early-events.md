# A reset that was pressed too soon

**Problem.** An event waits in its device's bag for 60 s. A controls engineer's rule tests showed that a reset pressed during smoke, or before it, ended smoke mode as soon as the detector cleared.
The only cure was two more rules that did nothing but take such presses. Those lose the race when the press is heard late.

**Chosen.** The options `discard early events` and `keep early events`. With the first, an event counts only while the rule's other lines are known to have been met ever since it occurred.

## What counts

| Option | Why not, or why |
|---|---|
| The lines are met when the event is heard. | A press from during the smoke, held up by the radio for 14 s, reset the floor. |
| They were met at the event's time. | A press that waits for a dead fan outlasts a second fire. The second of two presses ends the next one. |
| Ask the match timeline, and wait for every line's watermark. | It is exact, but holds each press back for a word from every sensor, and needs the timeline's doubts and logged steps. |
| **They have been met ever since, by when each change was heard.** | Chosen. A change is never heard before it happens, so "met since" errs only late. A change that is still on its way is heard before its sensor's vote counts. So nothing waits, and no reading's date is trusted. |

The cost is that a press is discarded if it falls between the smoke's clearing and the leader's hearing of that. That is some tens of milliseconds, or the length of an outage. Someone presses again.

Lines can share a variable with the event, as `rd staff (?id)` does with a badge, so one "met since" for the rule would not do. The first draft discarded an event if such a bag had changed since.
A rule that changes that bag itself would then have lost badges in a crowd. `OtherLines` keeps the last 64 sights of the lines instead, and solves them with the event.

Only discards are logged. A new leader judges the waiting events again, by the time of each bag's last change, which the log already had. A renamed rule has no such time, and discards a press that was being served.

## Whose event it is

Taking an early event off its device would rob a rule that wants it, such as one that tells the person why nothing happened. So it is hidden from its own rule alone, and removed only if no other could take it.
If another rule is about to, there is no record, since the press has been served. Nobody here knows another building's rules, so an event of a bag that buildings share is left to expire.

## Stored sites

A `safety` or `resets` rule that an earlier release stored says neither. To keep early events, it would go on resetting floors in silence. To discard them, it might lose a nurse's call that waited for a token.
Nothing in a rule tells the two apart. It discards, and raises `missed` each time, so that in either case a person comes.

## Tests

`EarlyEventsTest`, `StoredResetTest`, `EarlyEventOptionsTest`, the scenario `early-events`, and `test_early_events` on real processes. `soak`, with `--rooms` and `--plant` too, draws both options.
The check `no-early-events` compares each served event with the room itself, and demands a cause for each discard and a record for each early event.
In 114 new seeds of `--rooms` and `--plant` that had such a rule, 223 events were discarded and 111 served, and every check held. It catches three of the four planted bugs by itself.
