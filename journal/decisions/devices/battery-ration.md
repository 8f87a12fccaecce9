# Rationing waste, not work

## The problem
The first release gave each device a bucket of one day's allowance, and the device answered `budget` when it was empty. A door at the
peak stopped opening after three minutes, having used 0.006% of its battery. A valve that follows a thermometer every 30 s was served
half the time. Each boot cost 0.4 s of the bucket, so 270 boots locked a device out, and two rules that fought locked out a `manual` hold.

## Who decides
| option | why not, or why |
|---|---|
| The device, by a class in each prepare | Most votes are offers and readies, which have no prepare. A refusal costs a wake-up, and shows as an abort where the rule should only be slower. |
| The shard, by counting parts | A part costs several times as much on a far path as on a near one, so a count cannot keep a bound. |
| **The device measures, the shard decides** | The bound rests on a real meter, and a slowed rule wakes nobody. |

Only the last was built; the others were ruled out by reasoning. The level rides unacknowledged on frames that go anyway. As a
numbered sample it would have survived elections, but cost a flash write, a log entry and an acknowledgement each time.

## One level for the whole table
A level that is capped at C and falls by r in an hour bounds any hour by C + r, and any day by C + 24 r. With r = 0.17 days, caps of
1.8 and 2.8 give 1.97 and 2.97 for an hour, and 6.9 for a day. Sliding windows would allow the full two days at once, but then
stall a rule for the rest of the hour. The price of the level is that slowing begins at 1.62 days.

## Wrong guesses
- The first pause was kept for each rule, and multiplied by the number of rules. With 500 rules sharing one sensor's vote, that would have
  meant hours, for readers that cost it nothing. Now the device has one clock, each paid firing moves it on, and a waiting rule keeps its turn.
- The first estimate of waste charged every failed part for its whole wait. A door's queued firings wait together, so it came to
  twice what the device had spent, and a seeded run paced a healthy rule for 90 s. Waits that overlap now count once.
- At 300 µC a failed part and 0.12 days of waste, a device three hops out spent 0.267 days in an hour of hopeless attempts. It is now 450 µC and 0.1.

**A dead radio.** The independent check found a rule paced for minutes after a 75 s outage of devices that it commanded. We blamed the boundary between
buildings, and planned to have the home ask the other shard first. It does that already. The record showed every attempt ending with "the device has not
voted" and none with "does not answer": the outage had taken the gateway's radio too, so no try went on the air, and none counted towards silence. Each
retry locked the rule's live devices for 5 s. Now the shard itself doubts a device that has left two rounds unanswered, and seeks it alone.
`checks/independent/run --seed 2 --seconds 5 --cells 4 --lasting no-devices` passed 35 of 41 checks before, and 41 after.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### How it works

This is the design of 0.4.0. [What counts towards the level](../overload/penalties.md#the-ration) has changed since.

Each device keeps a **level**, counted in days of its allowance. The level rises by what the device spends on transactions, and falls
by 0.17 in each hour. It is kept in flash. A device that is ahead of its allowance tells its shard the level, on frames that go anyway.

Rules on readings are not slowed for what events and commands have spent. For those rules the shard takes a low estimate of that off the level, up to 0.7.

| level | what happens |
|---|---|
| below 1.62 | Nothing is held back. |
| 1.62 to 1.8 | After each firing of a rule on readings, the next waits. At the default allowance the wait grows from half a second to 5 minutes, and so settles at what the device can keep up. |
| from 2.6 | Events and commands end with `budget`, unless they are `manual` or `safety`. They get through as fast as the level falls. |
| from 2.7 | So do those, unless they came after a quiet minute and have yet to commit. |
| from 2.75 | The device stops listening for calls. This guards against a gateway gone wrong. Only with a tiny allowance can the last parts that a shard lets through take it this far. It then repeats its last acknowledgements by itself, ever more rarely. |
