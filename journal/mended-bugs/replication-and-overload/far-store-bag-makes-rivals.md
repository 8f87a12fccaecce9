# Rules that share only a store bag in another building superseded each other's events

**Found by** seed 573 of `rouse soak` at `24db88305` with held stages (`one-result`). The seed passed again once timing had moved. It was never released.

**Showed.** Two rules took one device's events, and both put into a store bag of another building. When one served a newer event, the other's older one
was discarded as `superseded`, although they command no output in common. With the bag in their own building it waited and was served.

**Cause.** A shard asked the directory whether a far bag is a store bag. The directory lists those only in a cluster with sites, so elsewhere each far bag passed
for a device. The same answer made a rule that takes a far store bag's tuples count as one on events, which is not rationed.

**Mended.** A plan lists the far store bags that its rules with a `get` name (`far_store_bags`, cluster version 6). A stored site gets them at its next
`apply`, which is a step of the upgrade. Listing every store bag in every cluster's directory was the other way. It was not tried, since each node holds the whole directory.

**Test.** `EventOrderTest#rulesThatShareOnlyAStoreBagSupersedeNothing`. The rationing has no test of its own.
