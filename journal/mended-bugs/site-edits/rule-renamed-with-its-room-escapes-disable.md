# A disabled rule fired when it was renamed with its devices

**Found by.** An independent test of edits to a running site.

**Showed.** After a search and replace of a room's number, the rule started its fan.

**Cause.** The rules' texts were compared without the devices' renames.

**Fix.** Orders follow [one map of what rules become](../../decisions/site-edits/succession-of-rules.md), which compares rules by their hardware.

**Cost.** None.

**Tests.** `SuccessionTest#aRuleThatIsRenamedWithItsRoomStaysDisabled`, and `RenamedTwinTest`.
