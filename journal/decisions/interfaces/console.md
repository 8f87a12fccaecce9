# The console, batteries and the MQTT bridge

## Where timelines live

A timeline needs four times for each part, on the path of every firing. Logging them would survive a failover, but
would add bytes to every entry for the sake of a page that is mostly closed. They are kept in the leader instead: a ring
of 8,192 parts, found by device and number, with no timer and no fact, so a simulation takes the same course with it as
without. Its cost in processor time has not been measured.

## What the wait is

The first version ended the wait at the last acknowledgement, as the nearest thing to "acted" that a leader knows. All
its tests passed. The first screenshot showed a median of 1,583 ms for a demo whose devices act after one or two hundred,
and timelines that were nine tenths one colour: a device holds its acknowledgement for 1.1 to 1.3 s, hoping to share a
frame. The options were to subtract a constant (a guess shown as a measurement), to have devices acknowledge at once
(battery spent on a chart), to put the time of acting in the acknowledgement (a change to the radio protocol, and the
best of them if this matters), or to end the wait when the outcome leaves. It is the last, and the page says what that
leaves out. The demo then showed 89 ms.

That left out both ends, and counted a commit whose fan acted a minute later as quick. The wait now starts at the sample, by the age in
its report, and ends when the gateway reckons that the last device had the outcome, which it tells along with the acknowledgement.
It takes the first frame after the device last showed that it lacked the outcome. The last frame before the acknowledgement would count
every lost acknowledgement as a late action. On real processes, with four cells at the peak and the radio protocol of 0.1.0, the console read
55 ms at the median and 236 ms at p99, where the devices recorded 74 and 268 ms. The rest is time that no gateway sees, such as a report's
wait for the channel, or which copy of an outcome got through. For 60 commands to a device three hops out at 10% loss a hop, in
simulation, the estimated time of acting was off by 13 ms at the median and 54 ms at worst. The guess had been under 10 ms.

The second screenshot showed a fan as "let go" in a firing that had changed its speed. Its line was after `then`, which
is a transaction of its own, and those were also counted as waits. They now join their commit's timeline.

## Lists at 40,000 devices

Sending every device to the browser would be about 5 MB for each look. Each leader instead keeps the first N rows of one
pass in a heap, and the API merges them; pages go by the last name, so no node keeps a cursor. `why` waits for a
barrier, which is a write to a majority of disks. A page that asks each second must not do that, so lists wait only for
the commit of what they show, and a deposed leader may answer with old rows until it notices. With 14 buildings and no
traffic, on a busy machine, the medians were 34 ms for devices, 17 for rules, 28 for batteries and 53 for the status.

Waits travel as histograms, since the percentiles of buildings cannot be added.

## The battery estimate

Devices do not report their charge. The estimate prices a part at 450 µC, as `rouse plan` does, and a sample at 150 µC,
which was a guess. Against `energy.csv` of `campus-peak` with 21 cells for 60 s in simulation, a least-squares fit gave
347 µC a lock and 164 µC a sample, and the 969 devices that only sampled had a median of 120 µC each. For the 1,011
devices with five or more locks, the estimate was 0.45, 1.28 and 2.0 times the truth at the 5th, 50th and 95th
percentile. No constants can close that spread, which comes from hops and loss. It finds a rule that fires ten times too
often; it cannot say when to change a battery. A counter in the heartbeat could.

## Signing in

A link with the token in its fragment would have opened the demo in one click, but the demo's output is often a log, and
a link stays in the browser's history. The page takes a pasted token or the token's file instead.

## The bridge

- HiveMQ's client was chosen over Paho, whose last release is old, and Vert.x's, which would have left flow control to us.
- Its own reconnection is off. A loop of ours knows when a session is new, and so when to publish the state again.
- Sessions are clean and ask for no retained message. A persistent session would lose no order, but would run a door
  release an hour late, and a retained order would run again at each start once its key had expired.
- Readings are polled by "changed within", so they need no new stream in the shard. The price is that a value which
  lasts under a second may not be seen. The first pass over 40,000 devices took 10 s, the start of the JVM included.
- Alarms are one retained message. With a topic each, one that cleared while the bridge was down would stay for ever.
- Transactions are off unless asked for, because the token that a command finds by default is the admin's.

## At the peak

The first screenshots of 40,000 devices under load showed what no test of the demo had. Every age was a year, and the chart
was empty, since the API compared a scenario's clock with the machine's. The newest fifty transactions were all undecided
and nameless, and the health page never found a finished one to draw. Lists now carry the leaders' time, and an undecided
transaction shows only once it is a second old.

Pages were never the slow part. `history` was: it parsed every decision of each file that it opened, and asked each of 14
buildings for the whole limit. 1,000 rows took 1.5 s at the median and 3.4 s at worst. An index of names in each block would
be fastest to search, but every replica would pay for it on the path of every firing. A block now has only its numbers and
times outside the packing, and is parsed only if its bytes hold the name. With a fair share asked of each building first,
the same rows took 0.66 s, and 0.91 s on a fuller machine. A search for a rare name still unpacks the whole stretch.
