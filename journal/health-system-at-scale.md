# A health system on separate machines

## The question

One machine of 32 cores carries 21 coordinators and 16 cells, or one campus. It cannot say whether 129 coordinators in 43 places start, take a site of 400,000 devices and
serve 20,000 firings a second, since the simulated devices alone need over 30 cores. Nor can it cut a disk's power. The catalog, the heartbeat hub and the directory have been
that large only on the virtual clock, which charges nothing for them.

The smallest layout that can answer it has about 50 machines of 8 cores: one for each of the data centres' nine coordinators, one for each eight of the hospitals' coordinators,
and one for each 130 cells. `benchmarks/separate-machines` lays it out.

## The runs

All had 53 machines of 402 cores, 12 ms between the data centres and 40 ms from them to every site and clinic. The machines' traffic passes through tunnels that use their own cores.

| # | commit | what happened |
|---|---|---|
| 1 | `e56c9e49` | Never started. `apply` had not answered after 150 s. |
| 2 | `21af7304` | The site was installed in 45 s, and 400,000 devices joined in 48 s more. With no fault, 1,121,668 of 1,205,699 firings were served. The hospitals took 45 s to carry their load, and then did. |

**Run 1: every gateway dialled every coordinator.** Connections were made on demand, so I had believed that nothing was all-to-all. But a gateway with no directory asks the coordinators in turn, and before the
first site it never gets one. It also never closed a connection. That is 387,000 handshakes. They timed out, which made gateways ask 32 at a time. The virtual clock has no handshakes, and 21 coordinators hid it.
Now a gateway stays with the coordinator that answered, widens by doubling, has at most six handshakes under way, and closes a connection that it has not used for a minute. The four changes were not measured apart.
Founding still connects all coordinators once.

**Run 2: the hub sent 14 to 35 MB a second,** with the runner's status requests. Its profile showed leads being encoded. It repeated a node's whole heartbeat, with 89 leads, to 128 others whenever anything in it changed.
A new field, the mean wait, changed all the time. The hub now leaves that out, and tells each lead by itself. A changed directory travels as its difference too, found entry by entry in its encoding, which needs
no code for each field. Every node still gets every change, since any node routes any request.

**Run 2: cold coordinators.** Eight shared each hospital machine, and the load went from nothing to the peak at once. The compiler had 40% of the one that was profiled. Nodes declared themselves starved 247 times,
and leaders changed 1,191 times. The clinics, whose coordinators had a machine each, served all but 3 of 323,601, with a p99 of 397 ms. Three hospitals' slices failed checks: `no-match-forgotten` 22 times,
`honest-doubt` 12, `no-bag-blocked` 8 and `no-silent-miss` 2. One thread plays a process's devices, and at 130 cells it was 80% busy, so the hardware's lag was 15 ms.
