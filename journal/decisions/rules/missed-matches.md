# Matches that end unfired, and moments of the day

**The problem.** A gateway was dead for 75 s, during a staff call and 45 s of smoke. Both samples then arrived, and neither
`safety` rule left a trace: the smoke's match began and ended in one turn of the leader, and the call had expired before it was
matched. Every check passed. Looking for the same kind found more: a search that hit its limit counted as no match, a `when for`
lost up to a minute at each failover, and a daily rule was skipped in an outage or when summer time began, and fired twice when
it ended.

## Choices

| question | chosen | the other way, and why not |
|---|---|---|
| Where a match's "has been tried" lives | In the leader (`OwedFiring`). The `missed` record shares a log entry with the fact that ended the match, so the next leader finds the record or the match. | In the log: one more fact for every firing, to spare an extra `missed` after a failover. |
| What ends a queue rule's match | Its head event going, even if another fits. | Any taken tuple going. Fifty rules on one token that is taken and put back would log 49 misses for each commit. |
| When a `when for` on late samples counts | It is `missed` if the samples' own times show that it lasted. The timer for firing still starts when the shard hears. | Starting the timer at the sample's time. An age can be overstated, and a timer must never be early. |
| When a safety rule is `blocked` | Due for a second, and it has failed once or waits while holding nothing. | At the first abort: a withdrawn vote would call a person for a rule that commits 50 ms later. At the deadline: up to 25 s. |
| Time lost by a member that restarts | An empty entry each second. | Trusting its wall clock, which may jump. |
| The hour that summer time leaves out | The clock shows each minute that a rule would notice, and waits there for the firing. | Showing hours 2 and 3 together, so that 02:30 fires at 03:30. "Off at 02:30, on at 03:00" would then run backwards. |
| The hour that comes twice | A rule that names an hour remembers the minute of its last commit. | Holding the clock at 02:59 for an hour, which would also stop every quarter-hourly rule. |
| A moment that passed in an outage | `missed`. | Firing late. The commit would read a clock that is wrong, and so would every other rule meanwhile. |

None of the other ways was built; each fails on the example beside it.

## Wrong guesses

- The first `no-silent-miss` failed about one seed in twenty-five. A sample that a lock holds back reaches the shard before its
  device publishes it, so the record of a match can be older than the line that begins it.
- Events were taken to expire in order. Their ages are rounded and their frames delayed, so a younger one can be due first, and it
  then went without ever being its rule's match. The seeded simulation found that on the contended radio.

## Retries, and the starving seed

Each expired event used to double its rule's pause, up to a minute, by which time the next had expired too. A pause now belongs
to one match, and is long only where a device has refused and will report the end of the cause.

Seed 10043824 of 0.1.0 (textbook protocol, 70 rules on a sensor three hops out) looked like the same thing, since its retries came
at once. Each fix was compiled onto that release alone:

| | last attempt that ran out of time | rules starved |
|---|---|---|
| 0.1.0 | after 100 s | 7 |
| a jittered pause | after 130 s | 20 |
| chains halved at each break, down to 6 | after 70 s | 0 |
| down to 2 | after 50 s | 0 |

The cause was the chain. A deadline passed somewhere in its 56 parts several times a second, and all behind it were released and
prepared again, so the channel never had room for the vote at its head.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Missed matches

A match can be over before its rule gets to act. Smoke comes and goes while the gateway is down, a badge is older than its
`expires_s` when it arrives, another rule takes the token first, or the rule is disabled, resting, or edited so that it no longer matches. Such a match
is recorded as an attempt that aborted with `missed`, and shows wherever other outcomes do. Each event that expires at the
head of a rule's queue is a match of its own. A `when for` match counts if all its lines held for its time, by the sensors' own clocks.

After an outage each device's samples come in a bunch, so a rule on several bags is judged by when its readings and events were taken. If smoke
and a running hood overlapped for a second or more, that is a missed match even if the shard never held both readings at once.
If they were apart it is none, even if the shard did. A record is never taken back, so the shard first asks the rule's other devices what they showed.
That takes a wake period and 10 s at most.

A sensor has room for 64 to about 150 readings that are not logged yet. If it passes over later ones, their matches cannot be recorded: it raises
the alarm `overflow`, and `when for` timers on it start again.

Four kinds of alarm wait for a person:

| kind | raised when |
|---|---|
| `blocked` | A `safety` rule has been due for a second and cannot commit: an attempt has failed, or it waits for a device, a tuple, an `if` or a hold, it is disabled, or its building is paused. The text names the cause. Devices that are merely slow to vote raise none. A rule of any priority with an `alarm` line raises it while it waits for a hold. |
| `missed` | A match ends without a commit, or may have, and its rule is `safety` or has an `alarm` line. Or a `safety` match is on an event that a pause is going to drop. |
| `repeat` | Late readings show that one match has committed twice. |
| `unworkable` | A rule's `when` divides by zero or passes the limit of one search. The rule also aborts with `nok`, at most once a second. Or there is no room for the copy of a bag that it reads in another building. |
