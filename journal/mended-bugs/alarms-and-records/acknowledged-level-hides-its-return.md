# An acknowledged level hid its own return

**Found by.** An independent test of [the fix for other rooms' alarms](alarm-closes-when-its-rule-names-another-room.md), on real processes. No release has it.

**Showed.** A rule worked out "warm" or "spoiling" for its alarm. "Spoiling" was acknowledged, the fridge came back to warm, and then spoiled again. Nobody was called.

**Cause.** Only a text's plain variables were compared with the match. So "spoiling" lasted for as long as `when` was met. A variable's "high" also passed for a text's "very high".

**Fix.** The search for a cause also tests the words that the line works out. An alarm whose words no longer hold ends once the next words have been raised for the same names. Fixed words beside a variable tell its place in the text.

**Passed over.** Ending it at once. A rule that is resting or disabled would then give an all-clear as the fridge got hotter.

**Cost.** Causes are judged once a second, so a level that leaves and returns within that is one cause. Beside another variable, "high" can still pass for "very high".

**Test.** The three tests `AlarmCauseTest.aWord…`, and the case `acknowledged-level-hides-its-return`.
