# A `safety` put from another site waits at a full building

**Found by** an independent test on real processes. The bug is open.

**Showed.** A building's bags were full for ordinary work. A local `safety` put committed, but one from another site had not
arrived after 25 s, with the line up.

**Suspected cause,** by reading. `ParcelReceiver.mayTake` checks the ordinary quota, whatever the parcel's urgency. Parcels also
keep their order, so an ordinary one that waits would hold up a `safety` one.

**Test.** `checks/bugs/run far-safety-put-waits-at-a-full-building` is expected to show it.
