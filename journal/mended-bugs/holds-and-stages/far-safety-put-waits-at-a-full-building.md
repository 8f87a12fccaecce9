# A `safety` put from another site waited at a full building

**Found by** an independent test on real processes.

**Showed.** A building's bags were full for ordinary work. A local `safety` put committed, but one from another site had not
arrived after 25 s, with the line up.

**Cause.** `ParcelReceiver` checked the ordinary quota, whatever the parcel's urgency. Parcels also keep their order, so an
ordinary one that waited held up a `safety` one.

**Fix.** A `safety` parcel has a quarter more room. A shipment names the newest `safety` parcel in its queue, and those ahead of that
may use half of the quarter. A receipt says when the bags are full. The sender then aborts lesser puts once a shipment of them waits,
so that no long queue forms.

| passed over | why |
|---|---|
| Letting `safety` overtake | Tuples are promised in commit order. A rule that keeps the latest signal would end on the older one. |
| All of the quarter for those ahead | A flood from another site would stop the building's own `safety` rules. |

**Cost.** Lesser puts to a full building abort after 500 commits or 64 KiB, where about 80,000 for each GiB could wait. Two fields
are added to messages, and none to the log.

**What is left.** After a long cut, more may be ahead than fits in the building and its extra eighth. The `safety` tuple then waits,
with the alarm `waiting`, until tuples are taken out. Order and a finite heap allow nothing else.

**Tests.** `FullSiteTest`, and `checks/bugs/run far-safety-put-waits-at-a-full-building`.
