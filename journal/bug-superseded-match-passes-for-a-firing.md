# A rule's first firing is marked as a possible repeat

**Open.**

**Found by.** `honest-doubt`, in `rouse soak --plant --from 995`. The check was first changed to accept it, and a second reader had that undone.

**Shows.** A rule that has never committed fires with `may_be_repeat`, after an earlier match of it was superseded.

**Cause.** Not traced. By reading, a superseded match is marked like one that has fired.

**Test.** None shows it. The seed has stopped failing with no known fix, and is kept as `OpenSeedsTest.aRulesFirstFiringIsNoRepeat`. A directed test is still needed.
