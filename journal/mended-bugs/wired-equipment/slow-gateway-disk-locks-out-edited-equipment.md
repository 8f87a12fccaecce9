# On a slow disk, edited equipment never came back

**Found by.** The tester of the fix for [gateway-hung-disk-keeps-a-timed-hold](gateway-hung-disk-keeps-a-timed-hold.md), on real processes.

**Showed.** With 60 busy meters and syncs of 60 ms, an edited fan took no command, and the radio stood still for 3 s of every 8.

**Cause.** That fix gave up on files after 3 s, threw them away when they opened just afterwards, and waited again at each try.

**Fix.** Files that open late are kept for the next roster, and a later try does not wait.

**Cost.** Such equipment is out for some seconds after its edit. On that disk some meters were still called `silent` around the edit, since their writes waited over 5 s.

**Test.** `RealWiringTest.aSlowDiskIsWaitedForOnceAndWhatItOpensLateIsUsed`.
