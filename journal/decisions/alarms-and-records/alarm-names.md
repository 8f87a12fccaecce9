# Names and measurements in a rule's alarms

**The problem.** Two bugs had one root. A match bound only its oldest tuple, so [a second bed raised nothing](../../mended-bugs/alarms-and-records/second-call-raises-no-alarm.md). And Rouse
guessed from a comparison that a number was a reading, so [a second zone joined the first one's alarm](../../mended-bugs/matches-and-time/compared-number-hides-under-another.md).

## Several names in one match

| Option | Verdict |
|---|---|
| The leader raises the other alarms with no firing. | No. An `alarm` line raises its alarm exactly when it commits, and the rule's other lines would be left out. |
| The open alarms are the record of what has fired. | No. A name that `do` looks up is not known before the firing, and a full list would make the rule fire for ever. |
| A match of its own for each name, with a timeline. | No. It would multiply the most intricate state of the shard. |
| **The match's mark lists the signatures that it has fired with.** | Chosen. Marks already pass through failovers, snapshots, renames and backups. A rule with one name logs nothing more. |

`MatchNames` lists the solutions of `when` at each review. A name is due unless a signature with that name still stands. The mark stays `fired` while any does,
so the timeline and the record of misses are as they were. A commit logs the other signatures, which is quadratic. So a match has 1,000 names at most, and raises `unworkable` beyond that.

- A rule that also copies the value, to a sign for example, fires once more when the last value goes. Otherwise the sign would show a call that has ended.
- A name whose firing fails goes last, so it keeps no other waiting.
- Each further name waits its own `when for`. A new leader starts that wait again, which can only lengthen it. When no name is served, the match's own timer counts, as before.
- A name that goes and returns between two looks at the causes would have stayed acknowledged. The commit now says that its name is new.

## Which numbers measure

| Option | Verdict |
|---|---|
| `check` refuses an undeclared compared number. | No. It would refuse most rules that show a reading, and a stored site needs some behaviour anyway. |
| Every undeclared number is a name. | Floods: one alarm for each reading. |
| It joins an alarm only while that is unacknowledged. | Zone 2 calls nobody while the nurse walks to zone 1 without acknowledging. |
| **It is a name, until three of its alarms are unanswered.** | Chosen. |

A number measures only if it is declared: by `measured`, by its point's `unit` or `deadband`, or as an aggregate, setting or the clock. The old inference survives only to pick
out the *unclear* numbers, which get a warning from `check` and the bound, and to replay old logs. Values that stand at once never join. The words are kept beside
the rule's text, as `let`'s inputs are, so adding one does not fire the rule again.

**What is left.** With an undeclared number, a fourth zone that replaces the third while three alarms are unanswered shows as `latest_text`, and calls nobody again. The same
run with a thermometer must call nobody, and Rouse cannot tell them apart. `named` ends the doubt. A shelving covers only its own value. A plan that was compiled before
cluster version 6 has no units, so its numbers are unclear until the site is applied again.

**Wrong guess.** At first an alarm ended as soon as no tuple showed its unclear number. An edit that added a reading to the words then ended every room's alarm, since their texts had no such number.
Now the text must fit the words of a solution that stands.

**Soak seed 86019486** failed `alarms-kept` on 0.4.1 with a counter from a store bag. Rouse was right: the manual made that a name. The check took every number for a measurement unless
its pattern asked for a name. It now goes by the declarations, and demands an alarm for each of an undeclared number's first three values.
`HealthTest.anUndeclaredNumberThatJoinsAnothersAlarmFailsTheCheck` has the counter, and shows that the check can fail.
