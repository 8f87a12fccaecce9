# Simulated hardware: reading the model where it is silent

## Does a relayed frame keep the channel?

The model gives airtime for each hop, a first-come queue and a 250 ms limit. It does not say whether a frame keeps the
channel for all its hops. Three readings were tried in a throwaway queue model: 300,000 Poisson arrivals of 23-byte
frames, 60/30/10% with one/two/three hops, no loss. Figures are p50 / p99 in ms, and the share dropped.

| reading | 30% busy | 67% | 90% | 110% offered |
|---|---|---|---|---|
| all hops in one turn | 5.4 / 16 | 7.7 / 36 | 20 / 118 | 236 / 256, 9.2% |
| each hop queues again, 250 ms each | 4.6 / 18 | 7.3 / 45 | 19 / 155 | 249 / 742, 9.4% |
| each hop queues again, 250 ms in all | 4.6 / 18 | 7.3 / 45 | 19 / 149 | 121 / 254, 12.4% |

The third was chosen. A relay is another radio and must win the channel for itself, and the second reading lets a frame
wait three times the stated limit. It is also unkind where it counts: a quarter more at p99 near the campus peak, and
under overload the far devices lose most. Estimates that give a frame all its hops at once will look better than ours.

## Windows are arithmetic

A day of 2,800 devices has about 27 million windows. As timers they would be nearly all of a simulation's work, so a
window is computed only when a frame arrives or awake time is charged. Firmware that wants the edges asks for them.
Bursts likewise: a path's state is drawn when a frame needs it, from the exact two-state distribution.

## An agenda for each cell

On a real loop, timers set from late timers would add each lateness to the next airtime, and a busy machine would slow
the channel unseen. A cell therefore runs its steps at their due times and reports the lateness. It costs a second heap
in `rouse sim`, which was accepted to keep one copy of the model.

## A wrong guess about torn writes

The first draft always spoilt at least one byte of a cut write, so that flash and the debug log could not disagree. That
hid the worst case: a commit record that lands whole just before the power goes, with the output not yet driven. Now a
quarter of the cuts leave the present chunk whole. Firmware gives its last record's lines again at boot, and the log
drops them if it has them.

## Rows without spending bytes

A `publish` line needs the stimulus row even if the sample sat in flash over a power cut. Storing the row would have
made flash writes longer for the simulator's sake. Instead firmware tells the debug port which tuple id a reading got,
and the port, which outlives the power cut, remembers.

## Time 0 and the scenario's `start`

Joining takes an unknown time, but the `clock` bag must show `start` at time 0. Making the wall clock jump there would
disturb running `when for` timers, and a fixed allowance would waste idle time on each of many tiny seeds. A scenario
that reads `clock` is therefore started twice: once to measure the joining, and then that much earlier.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Data channel

A cell has one IEEE 802.15.4 channel for both directions. It carries one transmission at a time, first come first served.

| | |
|---|---|
| Payload | At most 106 bytes. The 27 bytes around it hold the source, a 48-bit counter and a 4-byte tag. |
| Airtime | `1.3 ms + (27 + payload) × 32 µs` for each hop. The 1.3 ms stands for channel access and collisions. |
| Relays | Each hop joins the back of the queue, so other frames can come between a frame's hops. |
| Waiting | A frame whose waits, over all its hops, would pass 250 ms is dropped. A sender whose first hop is dropped learns of it after the full 250 ms. |
| Loss | Each hop drops the frame with the device's `loss`. Nobody is told. A lost uplink frame takes no further hops. |
| Many addressees | The frame takes every hop to the farthest, even if all have lost it. Each addressee gets it at its own last hop and loses it alone. Other devices never receive it. |
| Receiving | The device must listen for all of the last hop, by request or in a window, and not send during it. |
| Gateways | The primary and the backup hear the same uplink frames, with their hop counts. They do not hear each other. |
| `burst` | Each path alternates between 2% and 90% loss a hop. A bad spell lasts `burst` on average, and the mean stays at `loss`. All of a path's hops, both directions and its wake calls share the state. A `loss` of at most 2% or at least 90% has no bursts. |
| `duplicate` | This share of arrivals is repeated one airtime later. |
| `reorder` | This share of arrivals, copies included, comes up to 5 s late, evenly spread. The device must be listening then. Late and repeated copies take no channel time. |

### Wake channel

Only gateways send on it, one call at a time, with the same 250 ms limit. A call takes 12 ms (or `wake_call`) plus 2 ms
for each of up to 8 addresses: a device, a group or the whole cell. Every addressee hears it when the whole call ends,
and is not told which address was its own. It misses a call as often as it loses a frame over its whole path.

A device with `on_demand` set to `no` hears no calls. The receiver holds four groups and forgets them in a power cut.
Firmware may mask it, and then misses every call.

### A device

| | |
|---|---|
| Windows | It listens for 1% of its wake period, once a period. The phase counts from power-on, so a power cut moves it. |
| Clock | Uptime only, with a fixed drift of up to ±50 ppm. |
| Waking | 2 ms, for a sample, an event, a wake call, a timer, an override or power-on. None if it is awake or in a window. |
| Awake | While it wakes, listens, writes flash, or has frames that wait or are on their first hop. Only listening lets it receive. Firmware's own code takes no time. |
| Flash | 32 KiB. Writes run one at a time, at 1 ms for each 32 bytes begun. |
| Power cut | RAM, queued frames and queued writes are lost. Of the write in progress, earlier 32-byte chunks have landed and later ones have not. The present chunk is whole, cut short or garbled. |
| Without power | Outputs stay where they are. Events are lost. A sensor's change is seen at boot. |
| Energy | 6 mA for all awake time outside the windows, counted from time 0. Overlapping reasons are charged once. |

The board does not measure RAM. Firmware keeps to 8 KiB by its own limits on locks and samples.

### What it records

The hardware writes `sample`, `boot`, `off` and `wipe` lines, energy and final bags. Firmware reports the rest on a
debug port that costs no time. An `act` that drove no output stops the run, and a move that no transaction claims is
recorded as an `act` without one. The share of charge that is `unavoidable` is firmware's own claim, capped at the
measured total.

### In real time

Each cell keeps an agenda of its own. A step's time is when it was due, so a late timer does not stretch the airtime of
the next frame. How late steps ran is the report's `hardware_lag_ms`.

A cell's flash is one sparse, memory-mapped file, which survives `kill -9`. The room, output positions and energy
counters are in the process's memory. After a restart, firmware drives its outputs back to what its bag holds.

Gateways, and devices that run alone in a process, reach a cell by UDP. Those datagrams stand for the wire to a radio
chip and are not authenticated, so keep them on loopback or a test network. The frames inside are sealed as on the air.
A gateway's radio reports how long each of its frames and calls took by its own clock, so that a delay on that wire is not
taken for a busy channel.
