# What `rd` sees of a held actuator

**Problem.** With `put` alone the last commit wins, so a comfort loop could undo a smoke rule a second after it fired. A
priority array cures that, and a timed hold has to end on the device with no message. But the shard binds every line
against its mirror of the device's bag, and that only works while the mirror is exact.

| option | why not |
|---|---|
| `rd` sees the output, and the device reports each lapse as a sample | An actuator becomes half a sensor. A lapse would withdraw votes, a vote on it would grow stale, and chained parts are checked against "the bag as lower parts will leave it", which a timer cannot promise. Every lapse would also cost a report. |
| `rd` sees the highest hold that has no time | Exact, but neither the command nor the output: a third thing to explain. |
| The shard times holds and sends the release | A dead gateway leaves the door open, which is the case that the feature is for. |
| **`rd` sees the base value** | Chosen. A hold changes no tuple, so matching, the mirror and every older check are untouched. The price is that a rule cannot read a hold. People are shown the output in force. |

None of the other three was built; they were ruled out on paper.

**Power cuts.** A board has no clock without power, and resuming a door's release would reopen it hours later. So at first a boot ended every
timed hold. That also ended an override of eight hours at a cut of one second, and nothing said so. Now only a hold of a minute or less ends at a
boot. Of a longer one flash keeps what is left, which errs only on the long side, and the shard releases it when its time is up. The shard does so
even if the device has not booted, unless the device has said that the hold is over: a part may have been applied late.

**Owners.** With one place for each priority, clearing a frost alarm released the hold that smoke had made on the same fan. Owners could live in
the shard alone, which would send the next value at each release. But a timed hold ends on the device, which must then know what lies below it.
So the device keeps a hold for each owner, known by four bytes of digest. A hold and its release are mostly in different rules, so the site's check
works out each release's owner, and refuses to guess between two. It writes the owner into the rule's text. That restarts such rules once after the
upgrade, and lets a plan from before owners keep its meaning until then.

**Which clock.** The shard used to add to a long hold's age the time for which all its members had been down, judged by the date and time. In 10 of
23,000 simulated seeds a clock had jumped before such a restart, and the hold ended at once. In two more it ended 0.4 s early, because its time ran from
the proposal and the commit was slow. A safety hold that ends early can start a fan in smoke, and one that ends late only keeps it off.

| option | why not |
|---|---|
| Believe the date and time if a majority of members agree | One wrong time server moves them all. |
| Believe it for holds below `safety` | A manual override that ends unannounced is wrong too. |
| Ask a gateway how long ago it last heard the leader | Its clock only counts up, so this is sound. But a blackout takes gateways too, and the credit must be shared out among holds across several elections. |
| Only drop the wall clock | A device that kept its power ends the hold on time, but the shard would list it for as long again as its outage, and give it back after a wipe. The planted bug `holds/end-is-not-reported` shows that: 81 s more of a hold that had ended. |
| **Drop it, and let the device report the end** | Chosen. Each end counts only time that it saw pass, so neither can be early, and the first to finish wins. |

Only the last was built. The price is that a hold lasts longer if its device and its whole shard both lose power during it, by the shard's outage at most.
`priority-array` allows that much. The report is a reading of the actuator, since all eight codes for a sample's kind were taken. A hold's time
starts at a fact of its own, which the leader logs once it knows of the commit, as it does for `at most every`.

**Cost.** The two verbs took the last two free codes of an op's three verb bits, and a snapshot's level rides above the bits of
its point. The radio's test vectors did not change.

**What failed.** A wiped device with a hold never joined again: it turned down any snapshot with two tuples for one actuator.
The first test through the whole cluster showed it. The seeded simulation then found, in 2 of 400 seeds, that the shard
ignored a `release`, whose tuple has one field, so a wipe brought a released hold back.

**A wrong guess.** The first plan was a separate kind of record line for a held output's moves. The simulated hardware already
records every move that firmware does not claim as an `act`, but after the whole turn, so two moves in one flash record would
have been recorded out of order. Firmware now claims each of them, and the verifier replays the array against those lines.
