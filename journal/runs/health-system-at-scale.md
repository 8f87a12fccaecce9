# A health system on separate machines

## The question

One machine of 32 cores carries 21 coordinators and 16 cells, or one campus. It cannot say whether 129 coordinators in 43 places start, take a site of 400,000 devices and
serve 20,000 firings a second, since the simulated devices alone need over 30 cores. Nor can it cut a disk's power. The catalog, the heartbeat hub and the directory have been
that large only on the virtual clock, which charges nothing for them.

The smallest layout that can answer it has about 50 machines of 8 cores: one for each of the data centres' nine coordinators, one for each eight of the hospitals' coordinators,
and one for each 130 cells. `benchmarks/separate-machines` lays it out.

## The whole target, on separate machines

129 coordinators in 43 places kept 1,000 buildings and 400,000 devices, at 20,000 firings a second. For 22 of the 40 measured seconds a data centre and one coordinator at each hospital
had lost their power, and two hospitals their lines. **The p99 misses its target of 250 ms,** `safety` was not measured, and an error in the check `no-silent-miss` left that promise unproved.

| | served | p50 | p99 |
|---|---|---|---|
| 39 of the 40 hospitals | 513,966 of 517,588 | 104 ms | 1,840 ms |
| The clinics | 214,502 of 214,804 | 203 ms | 821 ms |

Most of the late firings came in the ten seconds after the cut. This is one run of `benchmarks/separate-machines` with seed 84, on 68 virtual machines of 4 or 8 cores, with four hospital coordinators on each of theirs.
Their network used their own cores, their processors differed, and the simulated hardware lagged by 11 ms at p99, all of which adds to the waits.

## The runs

The first two had 53 machines of 400 cores in all, and the third 68 of 520, with four hospital coordinators on a machine. All had 12 ms between the data centres and 40 ms from them to every site and clinic. The machines' traffic passes through tunnels that use their own cores.

| # | commit | what happened |
|---|---|---|
| 1 | `e56c9e49` | Never started. `apply` had not answered after 150 s. |
| 2 | `21af7304` | The site was installed in 45 s, and 400,000 devices joined in 48 s more. With no fault, 1,121,668 of 1,205,699 firings were served. The hospitals took 45 s to carry their load, and then did. |
| 3 | `373dbf6d` | Installed in 30 s, joined in 33 s. It carried the load within 12 s of its start. With all the faults, 728,468 of 732,392 were served, with a p99 of 1,370 ms. |

**Run 1: every gateway dialled every coordinator.** Connections were made on demand, so I had believed that nothing was all-to-all. But a gateway with no directory asks the coordinators in turn, and before the
first site it never gets one. It also never closed a connection. That is 387,000 handshakes. They timed out, which made gateways ask 32 at a time. The virtual clock has no handshakes, and 21 coordinators hid it.
Now a gateway stays with the coordinator that answered, widens by doubling, has at most six handshakes under way, and closes a connection that it has not used for a minute. The four changes were not measured apart.
Founding still connects all coordinators once.

**Run 2: the hub sent 14 to 35 MB a second,** with the runner's status requests. Its profile showed leads being encoded. It repeated a node's whole heartbeat, with 89 leads, to 128 others whenever anything in it changed.
A new field, the mean wait, changed all the time. The hub now leaves that out, and tells each lead by itself. A changed directory travels as its difference too, found entry by entry in its encoding, which needs
no code for each field. Every node still gets every change, since any node routes any request.

**Run 2: cold coordinators.** Eight shared each hospital machine, and the load went from nothing to the peak at once. The compiler had 40% of the one that was profiled. Nodes declared themselves starved 247 times,
and leaders changed 1,191 times. The clinics, whose coordinators had a machine each, served all but 3 of 323,601, with a p99 of 397 ms. Three hospitals' slices failed checks: `no-match-forgotten` 22 times,
`honest-doubt` 12, `no-bag-blocked` 8 and `no-silent-miss` 2. They led to mends of late dates, of brief terms that passed for outages, and of old firings that starved. One thread plays a process's devices, and at 130 cells it was 80% busy, so the hardware's lag was 15 ms.

**Run 3: the faults.** At 64 s two hospitals lost their lines, and 43 coordinators their power: a data centre, and one at each hospital. All was back at 86 s.

- The hub's machine carried 4.6 MB a second, like the other data-centre machines. A small hospital's coordinator used 0.06 to 0.1 cores at rest. No smaller system was run on these machines, so this does not show that the cost is independent of the number of sites.
- In the hospitals, the share served within a second was 100% until the cut, 95% in its second, and 99% two seconds later. **Then it fell to 75%,** and was back at 100% ten seconds after the cut. Leaders logged 410 times around then that they were
  behind, though the median machine was 56% busy, and hardly any leader changed. It was not traced. My guesses are code that the heirs had never run, or credits that stay narrow after a brief lag.
- The clinics dipped twice before any fault, when about 89 buildings changed leader at once, which is one node's share. Not traced.
- The simulated hardware lagged by 10.6 ms at p99, and a hospital's median was 104 ms against 74 on one machine. These machines add to every wait, so they may be unable to show a p99 of 250 ms. A clinic's firing also crosses its 40 ms line twice or more.
- Nearly every slice failed `no-silent-miss`, 4,108 times in all, and no other check. In the one slice that I kept, all 17 were the check's error: it dated matches by a machine's corrected clock, and commits by the scenario's.
  That slice passes now. The other reports look alike, but their records are gone, so the run has to be repeated.
- No `smoke` alarm fell into the measured 40 s, so `safety` has no figure. The largest hospital's slice had not been verified after 170 s, and is left out.

## The questions left by run 3

One machine never showed the dip after the cut, and cannot cut a disk's power. A quarter of the system, on 27 machines, is the least that has the same shape. It should say what the dip is, by profiles and
collectors' logs, and beside the whole it shows whether a node's cost grows with the number of sites. The whole is then played once more with the release's code, for `safety` and `no-silent-miss`.

| # | commit | what happened |
|---|---|---|
| 4 | after `949ace23` | The quarter: 27 machines, 39 coordinators, 10 hospitals, 5,000 firings a second, seed 91. The faults were ordered too late, so it was calm. All 200,902 were served. The hospitals' p99 was 246 ms, the clinics' 343, and the slowest `smoke` 432. |
| 5 | the same | With all the faults for 22 s. 200,604 were served, with p99s of 616 and 384 ms, and a slowest `smoke` of 991. |

Both passed every check.

**The dip was made by asking for the status.** Both my guesses were wrong. New leaders were in place within 0.4 s. Two seconds later, the API's threads took about a core on both hospital machines whose threads I read first, and on the two that I read next, and the compiler one or two more.
The runner's client had got a status that lacked the cut-off sites, and so asked every coordinator, each of which asked every building. For most it was the first request of their lives, so they also loaded the API's classes, and on the machine whose pauses I read that set off collections of 28 to 77 ms.
Any client with the whole list of servers did the same at each poll. A client now asks at most six others.

One hospital lost 3% of its firings in those seconds. Its heir ran on a machine whose host took 15 to 40% of its time, and it and the other survivor in turn gave the lead up for being short of processor time. That is not mended.

**Run 6, the whole again** (`f2c0483b`, seed 92, 68 machines), had all the faults for 22 of its 40 measured seconds. It served 804,860 of 804,990 firings with a p99 of 419 ms, where run 3 had 1,370. The slowest `smoke` of 40 took 646 ms,
and all 49 slices passed every check. It also had 10 s more to warm up, other machines and a larger metaspace, so the client's part in that gain is not known by itself.
