# A long hold outlasted its time after a power cut

**Found** by reading `HoldEndings`, and shown in simulation. A device that has lost power counts a long hold too slowly, so its shard releases the hold. That release was treated as ordinary work.
Behind a stage that waited for the same output, a hold of 61 s lasted 80 s. On a device that had spent its allowance, one of 700 s lasted 764 s.

**Fix.** The release passes reserved points, and may use the battery's reserve for urgent work. A device that had kept its power would have ended the hold in both cases.

**Left, by reading.** A device that has spent its reserve too may not listen, and then ends the hold by its own count.

**Test.** `HoldAfterPowerCutTest`.
