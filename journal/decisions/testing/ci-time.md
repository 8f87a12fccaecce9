# Where CI's time went

**The problem.** `.ci/run` took 59 minutes on eight cores, and must run twice before a release. The aim was 35, with no change to a limit,
assertion, seed or workload, and no more load beside the tests that judge time. No job printed its processor time, so that came first.

All figures are processor time, user and system, on eight cores that other work kept at a load of 30 to 60. That inflates them, and each is from one run.

## Builds

Ten trees were built, five of them old releases, one after another and before any job.

| | default options | Maven without the optimising compiler |
|---|---|---|
| The launcher's build | 163 s (0.5.0) | 85 s (0.4.1), 76 s (0.4.0) |

The chip, the clusters and the cases now share one build. The old releases are kept by commit outside the tree. On a new machine they are built at the
lowest priority beside the Java tests. They are built in place, under a lock, and marked when done: the JVM's archive of classes holds the jars' paths,
so a folder that is renamed or copied loses it without a word.

## The Java tests

The JVM's compilers took over two fifths of the first 2,540 s of `mvn verify`, and 191 of the 265 s of `testbench/sequences`. The simulation's own profile is flat: no method has over 1.4%.
Two of its classes, with 103 tests:

| options | time |
|---|---|
| The defaults | 200 s |
| Large pages, and no guessing that a branch is never taken | 168 s |
| **And less inlining: a coordinator's options** | 119 s |
| Large pages, and no optimising compiler | 105 s |

The last was passed over: the whole module runs many times as long, and some tests have a time limit. The gain on a whole module will be smaller than here, since compiling is paid for once.

## Real processes

Most of a test cluster's time went to getting ready for a load that never came.

| | as shipped | no optimising compiler | and no warm-up |
|---|---|---|---|
| `test_holds` | 75 s | 52 s | 33 s |
| `test_upgrade`, every node restarted in turn | 258 s | 163 s | 104 s |
| 16 cases, every fourteenth | | 367 s | 289 s |

The first column lacked its archive of classes, which overstates it by about a tenth. The cases, the independent check and `rouse demo` already ran without the optimising compiler.

The warm-up plays two made-up shards on a virtual clock, and touches nothing of the node's own. Leaving it out (`-Drouse.skip-warm-up=true`) only makes a new leader colder.
The seven cases that load a coordinator keep it, and so do the independent check and the tests of the manual, the archive and the stolen gateway.
A wrong guess: its thread was a third of a case's time, but a lone coordinator saves next to nothing, since its real work then loads the same classes.

Options that were tried on one case of 19 s, and left alone:

| option | time |
|---|---|
| The coordinator's archive of classes for gateways and devices too | 18.4 s |
| No large pages | 18.6 s |
| Later compiling | 18.8 s |
| The serial collector, which would change the cases about heaps | 18.1 s |
| Less inlining, smaller stacks | 17.0 s, for slower code |

**The order.** `test_upgrade` alone ran for longer than all the files should. So each test is now a process of its own, unless its class shares a cluster.
A fixed number at once was passed over, since the tests' needs differ tenfold. Two run at once, as before, and another starts only while 45% of the cores
have been idle for two seconds. A busy or slow machine therefore gets no more load than it did. The cases start closer together by less than they became cheaper.

The Java tests end with modules that wait on real processes: over six minutes on about one core. They waited for the simulation's tests only because Maven builds in order, so those
are now a job of their own at the lowest priority. They use no real time. Short cases are mixed in among the longest, which would otherwise take all 16 places and leave the cores idle.

**What failed.** The chip's live test was first put among the clusters. At a load of 60 to 75 it failed three times of three: the restless sensor's chip did not vote in time, and the leader said that
it lacked processor time. So it judges time, and runs as it did, with the shipped options and only jobs of the lowest priority beside it.

**Not done.** Sharing a cluster among tests that inject no fault would save about 15 s for each of a dozen tests, and make them depend on each other.
No case was moved to the virtual clock.

## Large records

`NoEarlyEvents` rebuilt `Troubles`, which goes through the record's extra lines, for each rule. It now builds one, and skips a rule that discarded nothing. The gain was not measured,
and the other checks have not been timed at two sizes.

## A whole run

One run on eight cores missed the aim of 35 minutes. The jobs that share the cores ended after 15 minutes, and the independent check after 18.
The clusters then took 24 more, partly beside other work, and left half of the cores idle when they ran alone. The cases come after those.
The clusters' pacing is the next thing to shorten.
