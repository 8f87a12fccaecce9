# A radio on which frames collide

**The problem.** The simulated data channel was a perfect queue, and the protocol had been tuned on it. It has a whole room answer a wake call at the same
instant, which costs nothing in a queue. On a real 802.15.4 radio two such answers draw the same backoff one time in eight.

## Choices
| choice | why |
|---|---|
| Our own CSMA-CA, checked against ns-3 | It must run on the virtual clock and in real time, and give one record for one seed. |
| A collision loses every frame, everywhere in the cell | Capture needs positions and powers, which a scenario does not have. This is the harsher side. |
| Hidden pairs are a hash of the seed and the two radios | No table to build, and a process that restarts gets the same pairs. |
| Fragments are cut for the smaller payload on both radios | Few items need fragments, and the gateway's books then need not know the radio. |

## Version 1 of the protocol on it
Commit `f950e13`, whose protocol is that of 0.1.0, not retuned. `campus-peak --cells 21` under `rouse sim`, about 17,000 firings a run. Charge counts commits from time 0.

| radio | seed | served | within 1 s | p50, ms | p99, ms | µC a firing | longest lock, s | violations |
|---|---|---|---|---|---|---|---|---|
| queue | 101 | all | all | 65 | 274 | 1,307 | 1.7 | |
| | 102 | all | all | 66 | 276 | 1,292 | 1.0 | |
| | 103 | all | 99.99% | 72 | 272 | 1,373 | 1.7 | |
| csma | 101 | 97.9% | 96.7% | 109 | endless | 3,268 | 5.9 | |
| | 102 | 98.9% | 97.9% | 116 | endless | 3,277 | 8.2 | |
| | 103 | 99.0% | 97.6% | 131 | endless | 3,558 | 6.3 | |
| csma, `hidden: 0.3` | 101 | 91.5% | 84.4% | 191 | endless | 6,729 | 38.1 | `lock-bound` 1, `action-bound` 4 |
| | 102 | 89.1% | 81.0% | 218 | endless | 7,351 | 17.7 | |
| | 103 | 87.7% | 78.0% | 267 | endless | 8,154 | 36.5 | `lock-bound` 3, `no-match-forgotten` 1 |

No safety promise broke. With hidden pairs the time bounds did.

**What I got wrong.** An earlier sketch of such a channel had given a p99 of 668 ms and 2,200 µC, so I first took these figures for a bug in the channel.
The [comparison with ns-3](#against-ns-3) says otherwise: on plain traffic the delays agree, and at light loads ours loses up to twice as many frames,
as a channel without capture should. Four devices three hops out that answer together lose 60% of their frames here, and 45% in ns-3. Why the sketch was milder is not known.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### The contended data channel

`radio: csma` in `scenario.yaml` replaces the one queue with what a real radio does: it waits a random time, checks that
the channel is clear, and sends. This is called CSMA-CA. The queue stays the default, so that releases can be compared.
Firmware and gateways are told only the payload limit.

| | |
|---|---|
| Payload | At most 97 bytes. A hop takes `(36 + payload) × 32 µs`. |
| Getting a turn | For each hop the sender waits 0 to 7 periods of 320 µs, checks the channel for 128 µs, and takes 192 µs to turn round. After a busy check it waits up to 15 periods, and after later ones up to 31. These are the defaults of IEEE 802.15.4. |
| Giving up | After the fifth busy check the frame is dropped, and only that hop's sender knows. The 250 ms limit stays. |
| A radio | Sends one frame at a time, in order. It can hear while it waits, and not while it sends. There are no acknowledgements. |
| Relays | Each device's path has its own. A frame to many devices goes once over each hop of its farthest addressee's path. |
| Collisions | Frames that overlap in time are all lost, and go no further. Nobody is told. `loss` and `burst` apply on top. |
| `hidden` | This share of the pairs of devices and relays cannot sense each other, so their checks do not keep them apart. The seed fixes the pairs. Radios on one path always sense each other, and all sense the gateway. |

### Against ns-3

`checks/ns-3/run` plays the same frames on this channel and on the 802.15.4 model of [ns-3](https://www.nsnam.org) 3.37, and fails if at any delay ours has
delivered more, beyond two points for chance. It is optional, takes half a minute, and needs Debian's `libns3-dev`. Twenty devices in earshot send 12,000
frames to the gateway, with no other loss. **Offered** is the share of the time that they would fill if none were lost.

| hops | payload | sent at once | offered | delivered | by ns-3 | delay p50 / p99, ms | in ns-3 |
|---|---|---|---|---|---|---|---|
| 1 | 10 | 1 | 5% | 98.9% | 99.2% | 3.1 / 8.3 | 3.1 / 8.0 |
| 1 | 10 | 1 | 20% | 93.7% | 96.5% | 3.1 / 16.3 | 3.1 / 15.2 |
| 1 | 10 | 1 | 40% | 83.3% | 91.2% | 3.7 / 22.7 | 3.7 / 23.1 |
| 1 | 10 | 1 | 80% | 56.3% | 71.9% | 6.1 / 36.9 | 6.1 / 37.3 |
| 1 | 97 | 1 | 40% | 91.4% | 94.2% | 6.5 / 26.9 | 6.5 / 26.1 |
| 3 | 10 | 1 | 20% | 83.7% | 90.2% | 9.2 / 28.9 | 9.2 / 29.6 |
| 3 | 10 | 1 | 60% | 50.9% | 64.6% | 12.2 / 42.3 | 12.5 / 42.5 |
| 1 | 10 | 4 | 10% | 73.5% | 83.9% | 6.4 / 23.1 | 5.8 / 22.7 |
| 3 | 10 | 4 | 20% | 39.8% | 54.7% | 19.1 / 41.5 | 18.2 / 40.1 |
| 1 | 10 | 20 | 10% | 29.2% | 41.3% | 15.5 / 33.9 | 13.9 / 32.7 |

The delays agree, and ours loses more at every load. A receiver in ns-3 can keep one of two overlapping frames, and here both are lost.
Hidden pairs are not compared.
