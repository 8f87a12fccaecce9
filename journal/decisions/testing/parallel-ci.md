# A CI that uses its machine

**The problem.** `.ci/run` took 32 minutes on 32 cores. Maven built one module at a time, each test class ran on one thread, the soak used two, and the lint, the model and the real clusters followed in turn.

**Options for the Java tests.** All were tried on a machine with other work on it, so the times are upper bounds.

| option | result |
|---|---|
| One JVM for each core (`forkCount`) | Each JVM compiles the same hot code again. The tests of the shard, coordinator, API and command line took 22 processor-minutes with six forks. A class also stays on one core, and some take two minutes. |
| **JUnit's threads in one JVM, and modules side by side** | All of `mvn verify` took 5 min 47 s and 56 processor-minutes. Tests on the virtual clock share no state, and none had to change. Modules with real sockets stay serial. |

**What went wrong.** With the parallel collector and no limit, each test JVM grew to 10 GB. They now have 4 GB.

**The script.** The tests, the lint and the model share half of the cores. The real clusters have the other half, since their checks judge time bounds, and run one file for every four cores.
Two builds cannot share `target` folders, so the lint and the clusters each work in a copy of the tree. Below 16 cores the four jobs run in turn. The gain of each change by itself was not measured.

**The quick profile** leaves out the classes of `.mvn/slow-tests.txt`. A list was chosen over tags, since it shows in one place what is left out.

**Seeds.** An expected failure that is pinned by a seed's number flips with any change to the generator or the protocol. Each became a scenario that is played with many streams of losses, until one fails.
Dropping a scenario's faults, requests, rules and samples one at a time, for as long as it still failed, gave two of them. For a third it gave a false one: the shrunk case failed the same check because a probe was broken.
So read what a shrunk case does before keeping it.

## On eight cores

**The problem.** CI now has 8 cores, 32 GiB and 90 minutes. The real clusters and the cases were tried there, while other work at the lowest priority used every idle moment. Three tests failed.

| test | cause | change |
|---|---|---|
| `safety-waits-behind-a-flood:lists` | The flood was answered in 12.9 s, where 12 are allowed. `safety` took 0.8 s. A case costs a core 21 s and one began every 18, so the load reached 90. | One begins every 28 s for each core, and two run at once for each instead of three. |
| `test_stolen_gateway` | A rule of the other cell waited 5.7 s and missed its deadline, beside another file's cluster. | It runs alone. Its longest waits under the first flood were then 0.79 and 0.83 s. [The wait on a busy machine](../../mended-bugs/replication-and-overload/one-cell-fills-the-window.md) is still untraced. |
| `test_modbus` | [A race in the test](../../mended-bugs/testing/gateway-killed-in-a-retry.md). | Its point has `in_doubt=write`. |

No limit or assertion changed, and nothing left CI. But the first two now run under less load than they did, so they are less likely to show a fault that needs a starved machine.

**The order.** In turn, the lint left up to 70% of the cores idle. The model and the lint keep no time, so they now run at the lowest priority beside the chip and the Java tests.
The model goes first, since each of its searches may take 3 GB. Filling the idle time of the real clusters in the same way was passed over, since the failures above came with just that.
