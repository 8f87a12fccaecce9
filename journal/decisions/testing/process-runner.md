# Running a cluster as processes

**Problem.** `rouse run` starts about twenty JVMs, kills and freezes them at exact moments, and must leave none behind,
even when it is itself killed with SIGKILL. A shutdown hook cannot do that.

**Pipes, not ports.** A worker takes its orders on standard input, and halts when that ends. The kernel closes the pipe
however the runner dies, and there is no control port to secure. A frozen worker cannot notice, so SIGSTOP is sent by a
one-line shell that holds a pipe of its own and sends SIGCONT when it ends. Another such shell deletes the work folder.
`RunnerTest` kills a runner while a coordinator is frozen. The `Layout` of jobs names hosts and ports but no files, so
that one runner on each machine can later start its own share.

**One clock.** The record's checks compare times from different processes to well under a millisecond, and the system's
wall clock may be stepped. Each process adds one shared offset to the monotonic clock instead. The offset also gives a
scenario its `start` without any clock jumping.

**Striking in time.** A `decided` fault has to land before the gateways hear the outcome, and a report to the runner
would lose that race. So a coordinator waits, for the named rules only and for at most 50 ms, until the runner has acted.

**Rollback.** Copying a live log could freeze its node for longer than an election timeout. Its files only grow or go
away, so a hard link and a length do the same in a moment.

**JVM options: a wrong guess.** ZGC looked right for a 5 ms bound on the hardware's lateness, and was the first choice.
At the campus peak on a quiet machine the wait's p50/p99 was 94/1,014 ms with it and 88/605 ms with G1, one run each,
so workers use G1. Sites under 1,000 devices use the serial collector and the quick compiler alone, to start sooner.

Three runs of the full peak on 32 cores shared with other work (load average 45 to 85) show only what starvation does:

| Options | Served | Hardware lag p99 | Promises |
|---|---|---|---|
| ZGC | 66% | 180 ms | held |
| G1 | 47% | 215 ms | time bounds broken |
| G1, quick compiler only | 23% | 245 ms | time bounds broken |

The load differed between them, so they do not rank the options. No safety check failed. Leaders lost their majorities
dozens of times. In a fourth such run, the gateways' and devices' compilers took three cores while devices joined.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Playing a scenario

```sh
./rouse generate campus-peak campus --cells 21 --load 0.1 --seconds 20
./rouse run campus --out record             # add --protocol textbook to compare
```

The runner makes credentials, starts the processes, applies the site and waits until every device has joined, which
takes about a minute for full cells. That is time 0. It then plays the scenario, lets it settle, merges
the record, checks it and prints a summary. The exit code is 1 if a promise was broken or a process died unplanned.

| In the `--out` folder | |
|---|---|
| the record and `report.json` | replace those of any earlier run |
| `logs/` | one file for each process |
| `parts/` | what each process recorded; kept only if the run fails |
| `rouse-*/` | the run's credentials, logs on disk and flash; deleted when it ends. Meanwhile `--credentials` with its `credentials/` leads any command to the run. The `--out` disk is the one measured. |

- **Processes.** Each cell's devices and each gateway get a process while there are cores for them, and beyond that
  neighbours share. From 1,000 devices on there are only a few, with a thread for every 75 cells. A gateway that
  a fault stops always has its own. `ROUSE_NODE_JAVA_OPTS` adds JVM options to all, and `ROUSE_COORDINATOR_JAVA_OPTS`
  to coordinators. `benchmarks/scenario` plays a scenario, and prints what each kind of process cost.
  With `ROUSE_GATEWAYS_A_THREAD=150`, gateways and simulated cells take about a third less processor time, and have little left for a surge.
- **Time.** All processes read the machine's monotonic clock with one offset. If anything reads the `clock` bag, time 0
  waits so that it falls on the scenario's `start`.
- **Size.** If the summary's `hardware lag` is above 5 ms, the machine was too small or too busy, and the figures mean
  little. `rouse sim` needs one core for any size.
- **Nothing is left behind,** even if the runner is killed with `kill -9`. It needs `sh` for that.

| Fault | Is |
|---|---|
| `kill` | SIGKILL, and a new process afterwards. Unsynced writes survive it; `rouse sim` loses them. |
| `pause` | SIGSTOP, then SIGCONT |
| `isolate` | The node drops every message to and from other nodes. Its HTTP API still answers. |
| `cut` | The coordinator drops every message to and from gateways. |
| `cut` of a line | Every coordinator drops the messages that would cross it. The HTTP APIs on both sides still answer. |
| `slow` | SIGSTOP and SIGCONT let the process run for 10 ms in each 100. |
| `slow-disk` | The disk's thread waits 400 ms after each sync. |
| `wipe`, `rollback` | SIGKILL, and its files deleted or put back as they were at the end of the warm-up |
| `jam`, and faults of devices | done by the simulated hardware, in the flash files where it applies |
