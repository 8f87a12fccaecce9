# A borrowed unit ran at its old room's speed

**Showed.** A unit was moved to the place of a fan that was locked out, and the hold was lost.

**Cause.** It was taken for a rename, which brought its own bag along.

**Fix.** A unit that takes the name of a device which is not renamed itself is that device's new unit, and is given its state. A swap or a shift of names can mean either thing, so it is refused while such a name has a hold.

**Cost.** A swap under a hold takes two edits.

**Tests.** `UnitsTest`.
