# A busy channel shut a healthy device out

**Found by.** The review of 0.2.0. The author of the fix for stolen-sensor-moves-its-cell found the fifth way.

**How it showed.** At 16 times the peak's load, a lamp's applied parts showed `pending` for 50 s.

**Cause.** There were four ways to starve. Polls waited for an empty channel, and so did any device that had left 32 tries unanswered. A poll or a probe always counted as young, and so yielded its call to
late firings for ever. And a device that needed a frame was called again and again, for 4.5 s in one trace, while the answers to other calls left no room for that frame.

**Tried.** Acknowledging after 3 s in place of 3.6 hid some of it, and cost a crowd more listening than its test allows. Pressing devices on every channel collapsed a cell six hops deep whose frames collide:
seven seeds of eight served 110 to 134 firings of 151, against 150 or more before.

**Fix.** Each of those waits has a bound, [in the manual](../../decisions/radio/radio-scheduler.md#getting-a-vote), unless collisions are already losing frames. On eight seeds of the bug's scenario, with all but the
last two refinements, a part showed `pending` for 3.9 to 4.0 s at most.

A fifth way showed when frames grew longer. Each of a silent device's three tries waited its second, and its frame often came after the device had gone back to sleep. In 24 variants of the third test
the device took over 8 s to vote in 5, and once 28 s. On a busy channel the tries now go together. A first version brought the longest of the 24 to 7.7 s, but its overlapping tries
passed over their pauses, and a dead device drew 264,000 frames in 90 minutes. A run now ends after three tries. The 24 were not played again.

**Still open.** On poor or colliding paths the 5 s are still missed: see [applied-shown-late](../../open-bugs/applied-shown-late.md).

**Cost.** Those runs committed 14,839 to 15,555 firings, and four runs before the change 15,075 to 15,582.

**Test.** `BusyChannelTest`.

The second of its tests failed before the change, but passes with only the bound for doubtful devices taken out. The third needs a vote, and fails without that bound.
