# A match that passes between two buildings' bags fires twice

**Found by.** A tester of the rules, on real processes, with no fault.

**Showed.** A client put a flag in building b, was told `committed`, and then took the flag in a. A rule of a that reads either fired again. With the steps the other way round, it missed a new match (P25, P27).

**Cause.** The first commit was decided in a, which told the client at once. Its write in b came back by b's feed, after the second commit.

**Fix.** A commit that writes a far bag of one of its home's rules with alternatives counts for those rules from its decision, as the far share of a commit over two buildings does (`SpreadCommits`).

**Cost.** Such a commit logs its watched writes again. It needs cluster version 3.

**What that left.** The rule's home knew nothing of a commit that another building had decided until the feed brought it. If that was slower than the client's next commit, the order was still wrong.

**The second fix.** A commit's changes are dated by its decision, and the rule's timeline puts them where they belong. The date crosses from one leader's steady clock to the other's by `PeerClock`.
Each batch between shards has its time of sending, and the least lag that its sender has seen the other way. The two least lags bound the offset from both sides. Any offset between
them keeps cause before effect: the client's answer and its next request cannot be quicker than the quickest way between the shards.

| step | cases of `HalfShownTest` that it mends by itself |
|---|---|
| Dating a change by its age when the feed is sent | A feed that is lost and sent again. It fails five cases of a feed that is held up on its way, for 50 ms to 3 s, since the age leaves that time out. |
| Dating it by the clocks' offset | Those five. |
| Dating a far share by its home's decision, and not by when the word of that came | A commit that one building decides and writes in another, 20 ms away. |

| other way | why not |
|---|---|
| Asking the other building before a match may end | Its answer cannot tell what it committed just before from what it committed just after. |
| Giving each write to such a bag a share in every building that watches it | It would be exact, but a building that is down would then stop the others' own commits. |
| Holding the client's answer until the followers have the feed, or for 450 ms | It was designed and not built. It costs a round trip on each such commit, and 450 ms while a follower is down. It still fails for a longer stall, and for a client that learns of the commit by reading. |

An earlier version of this entry ruled dating out, because "the error is a message's delay". That is true of one message, and not of the least of many.

**Cost.** Three numbers on each batch between shards, and one in the log for a share of another building's commit. No commit waits.

**The third fix.** A share whose first word was lost asked its home, and that answer alone left out the other shares' writes. A token that had moved then seemed to have been nowhere for a while. The fault search found it.

**The fourth fix.** The date of a decision travelled only with its first word. If that was lost, the share counted from when its building heard, and one match committed twice.
The home now logs the date with what it owes that building, so every repeat and every answer has it, under any leader. A word also dates the last four commits that it may be the first to imply.

**Cost.** A `CommitOrigin` in the log for each far share that writes a bag which is watched across buildings, at cluster version 5. At first every far share had one, which ordinary commits do not need.

If the share's building has been down since, the date comes out too early, as do those of its feeds. It still orders a rule's steps, but does not date a `safety` command.

**Tests.** `HalfShownTest`, `PeerClockTest`.
