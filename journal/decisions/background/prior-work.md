# Prior work

The question was whether anyone has committed transactions on sleeping devices, and what their protocols assume.

## What was opened
| source | how much |
|---|---|
| JavaSpaces Service Specification, in the JGDMS repository | JS.3.1, and most of JS.3.2 |
| Jini Transaction Specification, same place | TX.2.8 (recovery), the starts of TX.1, TX.2.9 and TX.3.5; the Javadoc of `crashCount` |
| A2/Synchrotron, `iot-chalmers/a2-synchrotron` | the two-phase commit, `lib/2pc/2pc.c` |
| Al Nahas, Duquennoy, Landsiedel, SenSys 2017 (the A2 paper) | abstract |
| Poirot, Al Nahas, Landsiedel, "Paxos Made Wireless", EWSN 2019 | abstract |
| Louvel, Pacull, "LINC: A Compact Yet Powerful Coordination Environment", 2014 | abstract |
| Louvel, Pacull, Vergara-Gallego, "Reliable Control through Wireless Networks", hal-01311272 | most of the abstract |
| Demirbas, "A Transactional Framework for Programming Wireless Sensor/Actor Networks" | abstract |

Only the openings of the papers could be had. Nothing here says how LINC's protocol works in detail.

## What they say, and what follows
**LINC** is a rule language and run time descended from Linda's tuple spaces. The 2016 preprint puts its transactions
inside microcontrollers, against lost messages, faulty devices and concurrent access. So devices as participants are not
our idea, and we should not claim it. Its case study is one ball-and-plate rig; the abstract says nothing of batteries
or scale.

**JavaSpaces** lets transactions share a read tuple, hides a taken one, and shows a written one only at commit. A tuple
written and taken in one transaction notifies nobody else. We keep all four. Its timeouts openly trade isolation for
progress: a reader that gives up cannot tell a locked tuple from an absent one. So `none` must be checked at the decision
and never inferred from a wait, and `retry` must differ from `nok`.

**Jini** has two durable points: the participant's, before it votes, and the manager's, at commit. The manager keeps its
record until every participant has rolled forward, which is what makes "unknown means aborted" safe. Our shard must
likewise keep a committed part for as long as its device is silent, with no expiry. Crash counts are our incarnations.
The specification gives up on a prepared participant that vanishes, calling the state untenable. A wiped device is just
that, so for us the decision holds every part in full, and a device that rejoins is sent the result.

**A2** commits across 180 nodes in 475 ms. The source shows how, and at what price:
- Votes are two bitmaps, "heard" and "yes", that every node ORs into the packet it floods. Our relays only forward, so
  votes cannot merge on the way up. The saving is open to us only downwards: one frame and one call for many devices.
- Every node takes part in every round, on a shared schedule. The paper's 0.5% duty is for one round a minute. A cell
  of ours has about seven firings a second, each on a handful of its 133 devices, so we wake participants only.
- State is in static variables that each round clears. A node that misses the outcome ends the round still in the
  proposing phase, and that file has nothing to resolve it. Locks in flash and outcomes delivered until acknowledged are
  what we add.
- The finished result is sent nine times without waiting for a loss. Blind repeats of outcomes are worth trying.

The paper also reports that three-phase commit stayed live but became inconsistent under injected failures. That rules
it out for dampers and fans.

**Wireless Paxos** agrees among 188 nodes in 289 ms, but consensus needs a majority and a rule needs *every* actuator.
Consensus stays on the wired side. **Demirbas** uses optimistic control over broadcast; with fifty rules on one tuple,
each optimistic abort would cost battery, so conflicts are ordered before the radio is used.

## What it changes
Nothing in the shape of Rouse. It fixes three requirements (no expiry of undelivered parts, absence checked at the
decision, recovery of a vanished participant), and says where not to look for speed: votes merged in the network.
The figures above are their authors' own, on real testbeds, and cannot be compared with our simulated radio.
