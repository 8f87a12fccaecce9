# Many waiting stages stalled a leader

**Found by** a trial of 0.5.0 on real processes.

**Showed.** With 6,000 stages behind a site that was down, a new leader answered nothing for 17 to 26 s.

**Cause.** Finding one commit's parts scanned all parts on its bags, and a new leader reviewed every commit in one task. Each part also had an alarm.

**Fix.** Parts are indexed by commit, and reviewed 64 at a time. Past 20, the parts of one bag share an alarm.

On three real coordinators, on a machine that was overloaded, a `safety` request then committed 1.9 s after the leader's death with 6,000 stages waiting, and 1.0 s after it with 35,000. Each is one run.

**Cost.** None. When thousands of follow-ups start together on one bag, each still looks at the claims of the others, though in slices.

**Tests.** `ManyWaitsTest`.
