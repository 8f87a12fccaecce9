# A replay left out commands from before a rename

**Found by.** An independent test of [the same fix for readings](replay-omits-in-silence.md), on real processes. Release 0.4.0 has it too.

**Showed.** A client's put to a room's device or store bag set a rule off. After the room was renamed, a replay said that another fan speed "would have done the same".

**Cause.** The audit and the history keep a commit under the names of its time, and the replay took only those with today's.

**Fix.** `FormerNames` also follows store bags. The history is searched under each name, and commands are played under today's.

**Tests.** The case `replay-omits-commands-under-former-names`, and `FormerNamesTest`.
