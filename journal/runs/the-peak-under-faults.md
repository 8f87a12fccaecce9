# The peak under faults, on 0.5.0

**The question.** Does 0.5.0 keep its promises at the campus's full size while nodes fail, on 32 cores and on 16? And what do a blackout, a rejoin, a sick gateway and overload cost it?
None of this had run on the release. The peak needs 32 idle cores and over 32 GiB, so it takes one larger machine, and no more than one.
