# A loop committed the first of two puts to a fan

An independent test on real processes found it. The loop put 0 and then 80. With the fan held at 80 and then released, it committed the 0 alone.

One test in `ControlLoop` meant both "a later line replaces this" and "the output has this". The loop's guard for holds then brought back the replaced line, and not the final one.

Replaced lines are now removed first, and for good. Whether a command stands [is the participant's business](loop-opens-damper-with-fan-off.md). That costs nothing more.

`UnchangedOutputTest#aLineThatALaterOneReplacesIsNeitherCommittedNorStoppedByAHold` shows it.
