# A coordinator that had been away answered from its old directory

**Found by.** A tester of the clients and connectors, on real processes.

**Showed.** A building and a token were added while one coordinator was cut off or stopped. That one answered 401 to the token and 404 for the building. A request that spanned its return
got a list or a status without the building, and nothing said so. `rouse disable` of a template exited with 0, and the rule fired in the new building.

**Cause.** A node doubted its copy only when it heard of a newer one. A request fixed its buildings as it arrived, and then waited for their leaders.

**Fix.** A node is in doubt while it hears neither a majority nor a leader, for 0.4 s after it has stood still for 1.5 s, and while a peer has a newer directory with other buildings. Heartbeats carry a hash of the buildings,
so that the directory's many other changes refuse nobody. In doubt it denies no token or building, and a request for all buildings that began then gets 503, unless its answer names some as missing.
A status begins again if the buildings have changed under it. A backup also needs the node's directory to be of the catalog's site.

A minority that is cut off together with the leaders of all the buildings that it knows was at first left out, since it cannot tell that from a catalog that is down. But only a majority or the catalog's leader can vouch
for the list, as for [a token](../security/minority-with-one-leader-denies-a-token-and-a-key.md), so it is in doubt too. Requests that name a building go on.

**Cost.** A wrong token or building gets 503 from a node that is cut off. So does a request for all buildings, at a node that hears neither a majority nor the catalog's leader. Beside a node of 0.2.0, any change of the directory is a moment of doubt.

**Tests.** `ReturningNodeTest`, `ReadersTest.aNodeThatMayLackABuildingDisablesNoTemplateAndReadsNoHealth`.
