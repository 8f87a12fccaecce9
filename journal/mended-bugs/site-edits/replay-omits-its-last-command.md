# A replay left out a command that came just before its end

**Found by.** The case `replay-is-refused-after-a-restore`, which failed once in CI.

**Showed.** `rouse replay` found no difference, though the edit changed what a rule did with the only command. The command and the replay fell in the same second.

**Cause.** The bench takes a second to start. An input from that second is played after it, which was past the replay's end, so no rule saw it.

**Fix.** A replay runs on for a moment after its last input.

**Test.** `ReplayTest#aCommandIsPlayedHoweverSoonAfterItTheReplayEnds`.
