# Four of five could not found a cluster without coordinator-1

**Found by.** The tester of the fix for [newcomers-found-over-a-lone-node](newcomers-found-over-a-lone-node.md), which brought it.

**Showed.** The others said to take it out of the cluster file. They then waited for it with three replicas, or refused five for lack of rows.

**Cause.** That fix was tested below the code that reads the file.

**Fix.** With five replicas, a coordinator-1 that is not listed counts as a row. The message says to give `--replicas 5`.

**Cost.** None.

**Test.** `FoundersTest`, with `FirstStartTest.fourFoundAClusterWithoutTheFirstOnceItIsOutOfTheClusterFile`.
