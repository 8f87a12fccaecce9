# A match that a silence hid was missed with no record or alarm

**Found by** `soak --rooms`, whose seeds 10200690, 10202552 and 10202614 fail `no-silent-miss` in 0.4.0. The first two are
`safety` rules. Each had its own cause.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 10200690 | A jammed sensor's match was due and could not commit. It ended unheard, an alternative began another, and the rule was edited. One commit passed for both. | An edit or an outage drops the rule's steps. `MissRecorder` judged an open takeover then only if the match before it was settled. | An unserved match with such a takeover is recorded as "may have missed" when its steps go. That covers a sensor's power cut too. |
| 10202552 | Two sensors were compared by a variable. One changed over 64 times while the other's new value went unheard. The matches before the last 64 steps had no record. | A late step into forgotten time counted only if its line began to fit. A line with a bare variable always fits. | A change of a value that another line shares counts as a beginning. |
| 10202614 | A sensor came back from 43 s without power with a fitting reading, which ended 13 ms later. | Anything within 100 ms of a boot was taken for the old reading, even if a new one had come. | The first reading after a blind time is a step of its own, and what follows it counts. |

Keeping 512 steps instead of 64 was passed over. It only moves the bound, and costs every rule that has
one quiet sensor and one busy one. So matches that were crowded out still share one record and one alarm.

**Cost.** One more logged step for a fitting line after a boot. An edit or outage that finds an unserved match resting on an
unheard sensor gives a "may have missed", and an alarm for a `safety` rule, even if later readings would have shown one match.
No format changes.

**Tests.** `HiddenMatchesTest` has the three cases, the first crossed with edits, outages, jams and power cuts. Each failed
in 0.4.0.
