# Wired outputs are reconciled, and not queued

## The problem

Modbus had had 43 bugs, and seven were named for a hold that did not end. The gateway kept a queue of owed writes, each with twelve mutable fields, and inferred from them
what had happened to the drive. A hold's end was one more write in that queue, which had to be taught to pass the others. Four known issues had no fix in that design, and
register words ran through all of it, so no other protocol could use it.

## The design

For each actuator, `Actuator` is an immutable record of what is wanted, what last stood, which later values may have reached the register, and one of four states.
`Reconciler.next` is a static function from those, the order of the open part and the age of the readings to one step: read, write, confirm or wait.
`Port` speaks of points and values.

| choice | taken | left, and why |
|---|---|---|
| What is wanted | The top of the priority array, with parts given to the voter one at a time. | Applying each commit as it comes, and following the top: a stop and a start in quick succession would be acknowledged with the stop never written. A queue of commands beside the array: that is the old design. |
| The end of a hold | Only a change of what is wanted, which needs no record on disk. | Storing the value under each hold beforehand. It is not needed, since a register that shows what is wanted is never an override. |
| What is read round a write | The point, the lines before it, the signals, and all the actuators if they take four requests or fewer. | Only the point: a speed would be written to a fan that a person has stopped. Everything: 17.6 s for eight lines on a serial line. |
| How fresh that reading must be | Taken after the write came to be owed, with no more than 100 ms since in which no request was out. | A limit on plain time, which a slow line could never meet. |
| A restart or a person | The site's `signal` points, and without them an override. | The old guess, that any gap under an open part is a restart. It is kept in one narrow form: the part's own points, after a silence that the gateway saw, on equipment with no such point. 0.3.0 promised that, and there the rest of the transaction has already acted. A restart of the gateway no longer counts, since it may have been down for hours. |
| Subscriptions in the port | None. | Nothing would use one yet. An adapter that is told of changes can answer `read` from what it was told. |

Only the chosen side was built, so the others have no figures but the old design's.

## What it gains

| | 0.3.0 | now |
|---|---|---|
| The last of eight writes, among 30 scattered registers at 60 ms a request | 17.6 s after the commit, on real processes | 2.0 s, on the virtual clock |
| Writes of a value that is answered with exception 05 | 46 | 1 |
| A timed hold while the disk hangs | lasts | ends on time |

The old tests were the first check. Of 173 cases, moved to a port with no protocol, 171 passed at the first run. The other two are under "Changed tests".

**A wrong guess: the size.** The 966 lines that were replaced were expected to become about 550. They became 2,140 in ten classes, which also hold the signals, feedback and write-only points,
reading by batch, shared starts and the migration. The part that decides, `Actuator` and `Reconciler`, is 440.

## What the fault generator found

The generator and its judge were written apart from this logic. Its first 700 seeds had 19 failures, and later batches of 2,000 had 24 and 14, partly for want of the shard's side of `dropped`.

| finding | mend |
|---|---|
| A hold ran out unwritten, the gateway restarted, and the part was shown applied. | The lapse is journalled together with the fact that the hold was never seen. |
| A gateway without its files acknowledged a snapshot's part whose value the drive had not kept. | A commit that this process has not acknowledged is read back first. |
| The disk hung under a commit that replaced a timed hold, so the hold stood for 16 s. | Such a part is written after 1 s without the disk. A crash then shows a false override until the commit is repeated. Doing so for every part was left out: a crash could repeat a pulse, and nothing is gained for a hold. |
| A drive that answers in 1.2 s never had a vote young enough. | The vote says how long it waited for the request before it, as radio votes do. |
| A person changed a feedback point again while a hand-back waited for the disk, and was written over. | The first reading after any taking back is what may be written over. |
| A release came 4 ms after its hold had run out, and was shown applied before that end was written: one seed in the first 10,000 after the mends above. | A part waits for every point that it names, even one whose wanted value it leaves as it is. |
| Units timed out behind dead ones. | See [the bridge's queue](modbus-bridge-queue.md). |

With 1,000 actuators, each line of a join rebuilt every record and told the shard of them all. Keeping the records, telling twice a second and looking back at 16 lines took
`WiredPlantTest`'s large case, with 1,000 actuators and 200 sensors, from 14.6 s to 6.7 s. That is one run each on a busy machine, and the three were not timed apart.

## Changed tests

| test | change |
|---|---|
| `CommittedWritesTest.aWriteThatNeverShowsIsGivenUpAsAnOverride` | One write, where it demanded three. A value that no write explains is an override at once. |
| `ReleasedFilesTest.aRegisterThatSomebodyHasChangedMeanwhileIsNotWrittenOver` | The owed write to the other point now waits too, as at any override. |
| `WiredFanTest.aHungDiskRaisesAnAlarmUntilItReturns` | It no longer demands that the hold stays. The test beside it demands that it ends. |
| `WriteLeaseTest.aShardThatGrantsNoLeasesIsObeyedWithout` | Gone with the code for shards of 0.2.0. |
| The generator's drives begin at 25, and not 20 | A write of 20.3 that is ignored at 20.0 cannot be told from one that is rounded. |
| The judge lets a hold on the radio end 400 ms early | A radio device knows its stage's start no better. Wired holds keep 100 ms. |
| The judge ignores a person's change before a point's first write | A first join writes `initial` whatever it finds. |
| The judge excuses "has not voted" if something moved or committed within a vote's time of the deadline | A transaction that has waited for a hold blames the device that it has only just asked. "Does not answer" is judged as before. |

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### What the gateway does

For each actuator the gateway knows what is wanted, which is the highest hold or else the tuple, and which values it may have put in the
register. A reading that is none of those is somebody else's doing: an **override**.

| step | the gateway |
|---|---|
| Idle | Reads all the points once a second, with one request for each run of neighbouring registers, and reports sensors that have changed. |
| Asked to vote | Reads afresh the part's points, the `signal` points, and all the actuators if they take no more than four requests. It checks the part, syncs the lock to its disk, and only then says `ok`. |
| Locked | Reads the same points every 250 ms. A reading that breaks an `rd`, or any failed request, withdraws the vote. |
| Committed | Takes one part at a time. It syncs the outcome and what it is about to write, and looks for an override once more. Under its lease it then writes the lines in their order, each once the one before reads back. The part is `pending` until readings after its last write show all of it. |
| A timed hold | Counts from when the equipment takes it, or from its stage's start if the stage has several. If it runs out before it is taken, it is never written, and the part is `dropped`. Its end waits for no disk, and for no other line unless it uncovers one that waits. Holds that end together end newest first. |

These habits need no setting.

| the equipment | the gateway |
|---|---|
| Takes only function 16, or only 6. The same for coils. | Tries the other function, and keeps to the one that works. |
| Closes its connection after each answer, or when idle | Sends the request again on a new one. |
| Answers a write with exception 05, "accepted" | Reads back for up to 10 s, and does not write again. |
| Answers with exception 06, "busy" | Asks ten times more, 50 ms apart. After that it is an exception like any other. |
| Rounds a value, so that 21.3 becomes 21.5 | Counts it as taken if it is off by less than ten in the last place, and by no more than 2%. A plain integer must also have moved. Any later change is an override. A `tolerance` replaces all this. |
| Answers for another unit or request | Ignores that answer. |

| what happens | health | result |
|---|---|---|
| Two requests in a row get no answer, or a bridge's exception 0A or 0B | `silent` | Transactions end `unreachable`. A time-out resets the connection, so no abandoned write is sent later. A committed write is made when the equipment returns, and `when for` timers begin again. |
| A write gets no answer | | It counts as made once a reading shows it. Until then it is tried again, from the fourth try on after a pause of 2 s. Later lines wait. |
| A write is answered with an exception | `fault` | Transactions end `nok`. The write is tried twice a second, and later lines wait. |
| A sensor's register is refused, and the actuators' are not | `fault` | Transactions end `nok`. Commits and the ends of holds are written. No write is made whose readings are refused. |
| Some point goes unread for 3 s, apart from the time that other readings take | | `when for` timers begin again. |
| A register shows a value that Rouse cannot have put there | `override` | Transactions end `nok`, there is an alarm, and **nothing is written**: the end of a hold and a late commit wait. |
| The equipment takes a write and still shows something else after 2 s, or 10 s at a `feedback` register | `override` | The part stays pending, and becomes `overdue`. It is not written again, and nor is any other point until the override ends. A timed hold still ends. |
| The gateway's disk hangs for 5 s under a write | `silent` | Timed holds end on time, and a part that takes the place of one is written after 1 s. Nothing else is until the disk returns. |
| The equipment's files cannot be opened | `silent` or `mismatch` | The gateway's log says why, and it tries again every 5 s. |
| The gateway restarts | | It finishes the writes that it owes, and no others. Of a part's several lines for one point, it makes the last. Timed holds go on, brief ones too, for the time that the shard says is left. |
| The gateway loses its `--data` folder, gets an old copy of it, or a point's mapping or range is edited | | As for a wiped device: it joins again, and takes the values and holds that the shard has. The shard also logs what each register was last written, so one that shows something else is an `override`, and is left alone. A point with a new mapping is written, unless it is known to be overridden. |

An override ends when the register shows Rouse's value again, or the one that it is owed, or when it is handed back.
If the equipment cannot hold the value, narrow the point's `min` or `max`: a value
outside them is written as the nearest within them, and no `rd` is told that the old one stands. The gateway's log names the point, both values, and any exception.
