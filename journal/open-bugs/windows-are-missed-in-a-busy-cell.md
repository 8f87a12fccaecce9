# With no wake-up receivers, a match that lasted two wake periods went unserved

**How it showed.** In `campus-peak` with no receivers, from a cold start, 13% of the firings and most smoke alarms went unserved.

**What was no bug.** That site's wake periods reach 20 s, and its rooms' matches last a second or two. Its alarm is shorter than a period too. No protocol reaches a device between its windows, so about 11% stay unserved.

**What was.** An alarm that was made to last 35 s was served on only two sites of five. One desk lamp was not met in 41 s.

| cause | fix |
|---|---|
| A frame for a window waited for a clear channel, and then for room behind outcomes. A window got one or two tries, or none, and each carried a brief. | Such a frame goes at once, with that device first and no brief. |
| Four tries were planned for a window, whatever the path. Over three poor hops one window in 17 then fails, and an alarm needs 60 to 200. | A window gets as many tries as all fail once in 10,000 times, or as fit. |
| The answer to "attend" went in one copy. When it was lost, the device listened for 12 s while the gateway waited for its next window. | It goes in a copy for each hop. |
| Each copy of a pong had the times of the first, so the third put the window 35 ms late. That is longer than a slot. | Each copy is made as it leaves. Any pong of current firmware therefore narrows the gateway's aim. |

| an alarm of 40 s, 60 dampers, the worst links, a tenth of the load | sites | unserved | met only after 25 s |
|---|---|---|---|
| The first two fixes | 20 | 2 | 8 |
| and the third | 20 | 1 | 1 |
| all four | 20 | 0 | 0 |

On twenty other sites the alarm was always served: within 22 s at the peak, and within 26 s on the worst links.

**Tried and dropped.**

- A frame for the window alone, to keep it short. It served as many alarms, but held outcomes up: 6,083 µC a firing against 5,770.
- Leaving heartbeat probes to wait for a clear channel. They then miss and sweep whole periods, and three far sites of ten went unserved against none.
- Allowing for a longer queue at the join, by the hop: two of ten against none.
- Pressing every window. With a period of 0.5 s that filled the channel, and broke `action-bound`. Windows are pressed only from a period of 2 s, and where their tries take under a tenth of it.

**Cost.** Dampers that are met in vain now do listen, which adds to the charge of that benchmark.

**A limit.** A window of 30 ms or less holds only a few tries over three hops, and a round takes a second. With periods of 1 to 3 s, an alarm of 45 dampers that lasted just two periods was served on 3 sites of 15.
With 5 s it was served on all five. An alarm of 10 s was served on all five with periods of 2 and 3 s, on three with 1 s, and on none with 0.5 s.

**Test.** `RadioFiguresTest.withNoWakeUpReceiversAnAlarmThatLastsTwoWakePeriodsIsServedFromCold`.

## Still open

At the peak, an alarm of 10 s on 45 dampers goes unserved with a wake period of 0.5 s. On that site it also did with 3 s, unlike the figures above. `RadioFiguresTest` has the expected failure.

**Traced.** A period of 0.5 s has a window of 5 ms. The search rode in frames of about 100 bytes, whose last hop takes 5.4 ms, so it could never be heard.

**Mended in part.** `ShortWindows`. While a `safety` rule seeks a device with a period under 2 s, three frames in four only seek, and other votes stand back. They did so for up to 8 s, and [now do for a second](../mended-bugs/matches-and-time/dead-damper-stalls-its-cell.md). A device that is not found holds nobody up again until it has been heard.

| alarm of 10 s, period of 1 s, 8 sites | served |
|---|---|
| Before | 1 |
| Short frames | 4 |
| And other votes stand back | 6 |

**Cost.** Those runs of 40 s commit 5 to 10% fewer of the rooms' firings.

**What stays.** At 0.5 s none of five sites is served. The devices' own reports and acknowledgements leave room for a search only every 13 ms, and a frame of 2.6 ms then fits about one window in five. The attempt ends as `unreachable`.

**A search left out every nearer device.** One "attend" serves all that a frame seeks, and a device joined it only if it wanted the very same one. How long to listen goes by the hops, so the first device's depth shut out all others, who were then met only by full frames. The farthest now goes first, and serves the nearer.

| alarm of 10 s, at the peak | served before | after |
|---|---|---|
| Period of 1 s | 26 of 48 | 15 of 16 |
| Period of 0.5 s | 0 of 5 | 2 of 8 |
