# Four of five waited for the fifth, whose log had once been empty

**Found by.** `rouse soak --from 96002820`, with the checks `lock-bound` and `action-bound`. The checks are right.

**Showed.** One coordinator of five was frozen for 43 s, and two others restarted. Four members may recover a group, but one building had no leader until the fifth came back.
Its old leader said that it waited for that one, "which may hold newer commits than this disk". Nothing was lost.

**Cause.** A recovery that counts an empty log [first hears the other holders](old-disk-at-a-site-undoes-commits.md). `Election` noted each voter whose last answer showed an empty log, and kept that note until the voter answered again.
At a founding all logs are empty, so the first leader kept such a note of each follower for as long as it led. It then waited for a silent one, whose vote it did not count. If its own log was the newest, no other member could win.

**Fix.** The notes are dropped whenever there is a leader. That also ends the open ask, and each vote of a later ask comes with its own log's position, so no empty log is counted unnoticed.
A member that answers with an empty log and falls silent before there is a leader is still waited for.

**Test.** `FourOfFiveTest`. Before the fix, its client had no answer in 70 s.
