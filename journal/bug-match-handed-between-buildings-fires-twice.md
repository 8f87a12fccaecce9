# A match that passes between two buildings' bags fires twice (open in part)

**Found by.** A tester of the rules, on real processes, with no fault.

**Showed.** A client put a flag in building b, was told `committed`, and then took the flag in a. A rule of a that reads either fired again. With the steps the other way round, it missed a new match (P25, P27).

**Cause.** The first commit was decided in a, which told the client at once. Its write in b came back by b's feed, after the second commit.

**Fix.** A commit that writes a far bag of one of its home's rules with alternatives counts for those rules from its decision, as the far share of a commit over two buildings does (`SpreadCommits`).

**Cost.** Such a commit logs its watched writes again. It needs cluster version 3.

**What is left.** The rule's home knows nothing of a commit that another building decided until the feed brings it. If that is slower than the client's next commit, the order is still wrong.
For a rule without alternatives that only affects the record of a brief match. Two random loads of 40 s on real processes left 3 matches without any record, beside 2,941 commits. They were not traced.

| way | why not |
|---|---|
| Dating the changes, as samples are | The error is a message's delay, which is as large as the time between the commits. |
| Asking the other building before a match may end | Its answer cannot tell what it committed just before from what it committed just after. |
| Giving each write to such a bag a share in every building that watches it | It would be exact, but a building that is down would then stop the others' own commits. Not built. |

**Tests.** `HalfShownTest.alternativesSeeTheCommitsOfTheirOwnBuildingInOrder`. `andThoseOfAnotherWhoseFeedIsLate` is the expected failure.
