# Commands within a second

**Problem.** At the campus's peak, `benchmarks/interactive` showed `check` at 1.4 to 2.0 s, `backup` at 1.2 to 1.5 s, `rollback`,
`replace` and `pause` at 1.9 s, and `restore` at 4.1 s.

**Most of that was the machine.** The same code, run twice more, gave `check` 1.30 and 0.88 s, `backup` 0.73 and 0.79 s, `rollback`
0.92 and 0.82 s, `replace` 1.12 and 0.80 s, and `restore` 3.3 and 3.2 s. Runs at the peak differ by more than the changes below
gain, so the fall from the old table to the new one is not their doing.

**Where the time goes.** About 0.3 s of every command is the JVM, picocli and Jackson starting; picocli's classes are too old a
format for the class archive. In one thread, loading the campus's site takes 0.62 s cold and 0.2 s warm, and compiling it 0.44 and
0.2 s. The profile of loading is flat: parsing CSV is a fifth of it, and the rules under a third. A comparison by itself is 1.95 s, which is
all of `pause` and over half of `restore`.

**Changes** (2fbc124). Each figure is of five runs in turn with the code before, on the campus's site and coordinators with no load.

| command | change |
|---|---|
| `check` | Its classes are in the launcher's archive, and the rules are parsed beside the tables. 0.77 to 0.90 s before, 0.68 to 0.71 s after. |
| `replace`, `restore` | New units under the files in force are fitted into the stored plans, with no loading or compiling. A test holds the result equal to a full compile's. A plain `apply` of the same files still compiles, since it reports warnings. `replace`: 0.56 to 0.77 s before, 0.33 to 0.45 s after. |
| `rollback` | It names the version, so 4 MB of JSON no longer go to the client and back. The median went from 0.83 to 0.72 s, but one run after took 1.26 s. |

| option | why not |
|---|---|
| For `check`, a larger or smaller young heap, large pages, or the optimising compiler | Each was timed, and none was faster. Large pages gave 1.04 to 1.15 s against 0.79 to 0.88 s, and the compiler doubled it. |
| Check a backup while it is packed (453c8a9, since reverted) | The median was 0.53 s with it and 0.52 s without. |
| Keep the loaded site on each coordinator | Not built. It is one more copy of the site in every heap, and helps no first command. |
| Load a backup's site while the images are taken | Not built. It would compete for a small node's core just while transactions across buildings wait. |
| Compile only the buildings that an edit touches | Not built. Globs, wake groups and rule homes cross buildings, and `rollback` is within its second. |
| Ask more than six devices of a cell at once | Not tried. It is what is left for `pause` and `restore`. A paused building can share its cells with one that runs. |

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Speed

```sh
benchmarks/interactive                                  # the demo
./rouse generate campus-peak campus --seconds 150
benchmarks/interactive campus                           # 40,000 devices, while 2,000 rules fire a second
benchmarks/interactive campus --watch                   # the wait while a browser leafs through the console
```

The target is one second for everything but `plan` and `apply`. A command is timed from start to exit, about 0.3 s of which
is starting Java, and a console page from the click until it is laid out. The cluster, Chromium and the commands
shared 16 cores of a virtual machine whose other 16 were fully busy. The demo ran once and the campus three times (seeds 622 to
624, `--seconds 90`), with `--repeats 3`. The commands from `apply` down run once a run, and `compare` was in one run only.

| seconds | demo: medians | worst | peak: medians | worst |
|---|---|---|---|---|
| each console page, and a search | 0.01 to 0.13 | 0.13 | 0.01 to 0.16 | 0.32 |
| `status`, `alarms`, `why`, `rd`, `outcome`, `batteries`, `rollback --list`, `help` | 0.25 to 0.29 | 0.30 | 0.29 to 0.50 | 0.54 |
| `put`, `txn`, `disable`, `token` | 0.26 to 0.34 | 0.35 | 0.32 to 0.46 | 0.58 |
| `history`, of all, a rule or a device, up to 1,000 rows | 0.30 to 0.31 | 0.33 | 0.37 to 0.56 | 0.61 |
| `check` | 0.24 | 0.27 | 0.85 to **1.03** | **1.34** |
| `backup` | 0.26 | 0.29 | 0.77 to 0.94 | **1.21** |
| `plan` | 0.34 | 0.35 | 1.9 to 2.5 | 3.1 |
| `apply` | | 0.31 | 1.03 | 1.06 |
| `rollback` | | 0.31 | 0.91 | 0.92 |
| `replace` | | 0.28 | 0.80 | 0.82 |
| `compare`, of the whole site | | 0.47 | | **1.95** |
| `pause` of one building, with its comparison | | 0.48 | **1.85** | **2.07** |
| `restore`, with its comparison | | 0.56 | **3.3** | **3.3** |
| `resume` | | 0.29 | 0.43 | 0.47 |

The misses are in bold. `check`, `backup`, `rollback` and `restore` each read and check the whole site. A comparison asks every
actuator over the radio, six at a time in a cell; `pause` and `restore` say that their own work is done before it starts.
The histories held at most two minutes of the peak, and a search for a rare name takes longer as its stretch grows.

An open console does not show in the wait. Over 40 s of the peak, p50 / p99 were 81 / 322 ms with it and 80 / 324 ms without
(seed 612). On seed 614 they were 90 / 364 and 101 / 395 ms, with the machine too busy to keep the hardware on time.
