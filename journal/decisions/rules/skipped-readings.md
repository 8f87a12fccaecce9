# What a summary of skipped readings means

**Problem.** A reading that is logged late still costs a fact, a step in each rule and a `missed` record. A leader at four times its capacity spent 27% of its time on those.
But a reading that is dropped can hide the end of a match, so that a timer fires early or a new match never fires.

**Design.** A gateway sends the newest of a run of readings, with the count, the first one's time and the extremes of the rest. The extremes are real readings. For a line whose values form one range, that gives three cases.

| the skipped readings | the line's step |
|---|---|
| all meet it, or none can | An ordinary one at the first reading's time, or none if nothing changed |
| some may meet it, and an extreme fails it | `SKIPPED`: it shows the line failing, and counts as unknown for one `may_have_missed` |

So a break is never in doubt, and the newest reading fires without a flag.

| option | result |
|---|---|
| Treat the time as a power cut (`BLIND`) | Not built. Below `safety` a match that may have gone on does not fire again, so the newest reading would not fire. It would also restart the timers of lines that nothing flipped. |
| Log the two extremes as samples | Not built. Three facts and their records for a run that is usually four long. |
| Merge for every line | Not built. With `!= 0`, a join or alternatives, the extremes cannot show whether the match ended, which leaves a choice between a repeat and a loss. Such sensors wait, and are logged whole. |
| Work out what feeds `safety` in the plan compiler, over the whole site | Not built. A new field in plans would keep `apply` from a cluster that is being upgraded. Each shard works it out from its own rules, and merges nothing that leaves the building. Such a report can still wait for a credit. |
| Accept a summary of which the log has some readings already | Not built. Its extremes may be theirs, and would show a break twice. It is dropped, and the device repeats. |

**Checks.** `true-summaries` is new. `no-silent-miss` lets the matches that reach into a summary share a record that names its sensor, and `honest-doubt` counts a skipped sensor as unheard. `SummaryChecksTest` has legal and illegal records, and
`SkippedReadingsTest` plays random rooms with no credits.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Skipped readings

A leader that is short of processor time leaves reports at their gateways. While a reading waits there, the same sensor's next one replaces it. The log then has the newest reading and a
**summary** of the others: how many they were, when the first was taken, and their least and greatest values. The building gets the alarm `skipped`.

| by the summary, a line | result |
|---|---|
| held, or failed, for all the skipped readings | The rule goes on as if it had seen them. Its timer runs on. |
| failed for one, and may have held for another | Its match has ended, and a newest reading that fits fires it again. If the other lines and its `when for` leave room for a match in that time, the rule gets one `missed` attempt with `may_have_missed`, which stands for all such matches. |

Every reading is logged of a device that:

- has a limit alarm, an event, an actuator or a slot, or whose readings are strings;
- feeds a `safety` rule or a rule with an `alarm` line, directly or through other rules;
- feeds a rule that changes a bag of another building, or a bag that another building's `when` reads;
- is read in a `when` for which two values cannot tell enough: with `or` or `rd any`, with a variable that another `when` line uses, with `!=` on a number or a range that wraps, or with a `none` of a number or a range.

Only readings that follow each other are merged, so a device that reports two points in turn has none skipped. A sensor that has voted on a skipped reading is asked afresh, and the other devices' votes stand.
