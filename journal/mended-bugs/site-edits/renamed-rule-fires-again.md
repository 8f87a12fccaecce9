# A rule that was renamed with its room's bags fired again

**Found by.** Reading [the map of what rules become](../../decisions/site-edits/succession-of-rules.md), and then a directed test.

**Showed.** A room was renamed whose rule had a token, a setting, or the room's name in an alarm. The rule fired again, and started a fan that a person had stopped.

**Cause.** A renamed store bag counted as one removed and one added, so its rule counted as changed.

**Fix.** `RenamedRooms` finds the zones whose devices all go to one other zone. Their bags and settings pass their tuples to heirs that are new and declared alike, and an alarm's text is compared without such names.
Pairing any removed bag with an added one was passed over as a guess: it would move tuples between unrelated bags.

**Left.** A rule still counts as changed, and `plan` lists its firing, if rooms that have bags swap names, or if the room's name is in one of its tuples.

**Cost.** `--drop-tuples` no longer empties a bag that is renamed with its room.

**Test.** `SuccessionTest#aRoomIsRenamedWithItsBagsSettingsAndWordsAndNoRuleFiresAgain`.
