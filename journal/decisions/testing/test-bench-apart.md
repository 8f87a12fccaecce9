# The test bench, apart from the product

## The problem

The shells of the coordinator and the gateway lived in `launch`, beside the runner of scenarios, and one module held every command.
So a coordinator in service had the simulated hardware, the fault injectors and the checker on its class path, and nothing stopped
product code from calling them. Some already did: `disable` and `history` read a length of time with the scenario's parser, the
class that prints every result imported the checker's report, and a gateway's only radio was a class of the simulated hardware.

## Where the gateway's radio goes

| option | verdict |
|---|---|
| Leave it in `hardware`, and let the gateway find it as a plug-in | No. It is the only radio that there is, so `rouse gateway` would still load the test bench. |
| Move it into `gateway` | No. The simulated cell is the other end of the same datagrams, and `hardware` would have to import the scheduler that it measures. |
| **A small module of its own, `tether`** | Chosen. Its five classes know nothing of loss, sleep or scenarios. A real radio head could speak the same datagrams. |

## One command, two class paths

The launcher lists the commands of a site in service, and gives them `lib/` alone. Everything else gets `lib/testbench/` as well.
The list could have been that of the bench's commands instead. But then a misspelt `demo` would have reached a program that does not
know `demo`, and got no suggestion. `ArchitectureTest` keeps the list equal to the commands that `cli` has.

Jars are sorted by their group id, so a third-party library that only the test bench used would still be in `lib/`.

## Names

Sixty-four names of source files were used more than once. Each pair was settled by renaming the class whose name said less, and never
one of the Java client's. The worst was the shard's `Hold`, a transaction's claim on a bag, beside the `hold` of the rule language. It
is now `BagClaim`. `ClassNamesTest` keeps the names apart. It does not look at nested or generated classes.
