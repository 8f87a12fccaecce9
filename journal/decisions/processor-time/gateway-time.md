# The gateways' processor time

**The problem.** At the campus's peak all gateways used 4.6 cores in 0.3.0, and 4.0 with the [reactor](run-to-completion.md). The goal was 2.0, and sockets alone need about 0.6.
A firing cost 33 plans, which walked 906 contacts, and 37 CCM operations with new key schedules. Plans were 45% of the profile. **The default misses the goal, at 2.5 cores.** A setting with less slack takes 1.8.

## The oracle

A change for speed alone must leave the radio's behaviour as it is. So `rouse sim` played six generated scenarios before and after the changes to the scheduler, the cipher, the books, the schedule and the firmware, and their records were equal byte for byte:
`campus-peak`, the same with collisions on the worst links, `failover-peak` with bursts, `storm`, `deep` and `crowded-alarm`.

## What each change gains

The machine was shared, and one build's cost moved by a quarter between runs. So each comparison is of the two gateway processes of one run, `campus-peak --cells 50 --seed 7`, each given its own build.
That run had four cores and was often short of them. The figures are cores of the gateways' thread, one run each, so a few percent prove nothing.

| change | without | with | |
|---|---|---|---|
| Plans read only what changed | 0.382 | 0.331 | -13% |
| Key schedules are kept, a mask makes no tag, and the packer makes no lists of addresses | 0.384 | 0.374 | -3% |
| Large pages, with the two processes both ways round | 0.339, 0.346 | 0.306, 0.324 | -8% |
| All changes to the code, and no search for leaked buffers | 0.398 | 0.320 | -20% |
| Those and large pages | 0.433 | 0.332 | -23% |
| Naps of 1 ms in place of 0.5: **lost** | 0.312 | 0.306 | none, since waiting for a core gathered as much |
| Naps of 5 ms, as a probe only | 0.286 | 0.194 | -32% |
| Java's usual inlining: **lost** | 0.262 | 0.251 | and the compiler took 0.24 in place of 0.03 |
| A young generation of 3 MB, which the cache would hold: **lost** | 0.264 | 0.250 | and the collector took 0.06 |

"Without" in the first row already let idle contacts rest in a tree, with which plans were 36% of the profile. They are now 25%, of which 11 points are packing and sealing frames.

- `Worklist` holds the contacts that have work. A plan now finds three that are asked and three or four that are told.
- A device's parts are an array (`PartBook`), and what is known of an outcome's copies hangs on its part. A plan reads parts only after `Contact.changed`, or while the device is asked something.
- Calls and frames mark their contacts with a number, in place of building sets. Groups keep what follows from them until a spec changes.
- By the profile alone, the high-water marks' look-up was 1%, and so was Netty's search for leaked buffers.

## Threads

The probe with long naps showed that a third of the cost is code that runs cold. More gateways on a thread gather work without a longer nap. The simulated cells follow, since each of their threads talks to one of the gateways'.
These are `campus-peak --seconds 12 --seed 7391`, alternately, on an idle 32-core virtual machine. All served every firing, with no violation. The new rows are `bf7b9f9f`, with one run each.

| build | gateways, cores | busiest thread | devices, cores | p50 / p99 / longest, ms | µC a firing |
|---|---|---|---|---|---|
| 0.3.0 | 4.44, 4.65, 4.69 | 0.60 to 0.64 | 2.92, 3.06, 3.07 | 70 / 248 / 699, 70 / 245 / 731, 71 / 246 / 820 | 1,048, 1,044, 1,061 |
| 50 a thread | 2.84 | 0.48 | 2.83 | 72 / 240 / 741 | 1,040 |
| **75, and large pages** | 2.52 | 0.62 | 2.48 | 74 / 240 / 4,105 | 1,063 |
| 150, and large pages | 1.81 | 0.87 | 1.61 | 76 / 238 / 1,277 | 1,105 |

75 was chosen: a thread is as busy as in 0.3.0. With 150 nothing is left for a surge or for cold code, the median is over 5 ms above 0.3.0's, and devices spend 5% more.
`ROUSE_GATEWAYS_A_THREAD=150` gives it. In each of the last two runs one firing took over a second, and neither was traced.

## Wrong guesses, and what is left

- **That the scheduler was most of it.** Rebuilding its bookkeeping gave 13%. The profile is now flat: a sixth in reading sockets and sleeping, a tenth in TLS writes, and no Java method over 3% by itself.
- **That most plans are needless.** Of 30,241 plans for 816 firings and a cold start, a third sent something, and only 8% found both channels busy. Skipping those would gain about 1% and change the radio's timing, so it was not built.
- A standby's overhearing is about 2%, and stays, because a backup starts from those frames.
- CCM written over the library's AES would save about 2% more. The library's own mode was kept.
- **At rest** the profile is as flat. The radios' greetings now fall on round times, so they share a datagram. With all changes, 25 gateways took 0.054 against 0.044, and 0.025 against 0.044 the other way round. That is about a sixth less, and far from certain. The whole campus at rest was not measured again.
- **Simulated devices** spend a quarter of their time in the kernel. Keeping a schedule's times in an array was not timed. Loops in place of three streams in each turn gave 4% in one run, and 12% in another whose gateways also differed.
- **A simulated day of two devices** is still slow. Its profile is the three idle coordinators' heartbeats and ticks, with next to nothing in gateways or devices. Skipping those would take elections and liveness out of what is simulated.
  [`rouse test`](../rules/rule-tests.md) skips idle time, and plays a week in about 2 s.
