# Buttons that are kept in order slow a deep overload

**Found by.** `ShardBenchTest.aLeaderWithEightTimesTheWorkThatItCanDoLevelsOff`, which 0.5.0 passes. Its bound is unchanged, and it is now the expected failure.

**Cause.** Since [overload does not reorder](../decisions/rules/dates-and-order-of-events.md#b-overload-does-not-reorder), the reports of rivals on different devices never wait.
In the bench those are four call buttons that share the desk's lamp, among 241 rules. Their firings take the time that cheaper ones had.

| At 12 ms a task, on the virtual clock | Commits in each lap of ten seconds; the test wants 83 |
|---|---|
| Before that change | 151, 163, 100, 158 |
| Now | 124, 132, 57, 103 |
| Now, but with those reports waiting as before | 151, 163, 83, 122 |

So that is most of the loss, and the rest was not traced. At twice the leader's capacity the bench keeps its bounds.

**Not tried.** Let such reports wait, but read them all as soon as one is read. That would keep their order too.
