# A webhook left its site when the line was down

**Found by.** A trial of connectors at several sites, on real processes.

**Showed.** A webhook could reach both sides of a broken line. It moved to the data centre, and never posted the site's fire alarm.

**Cause.** `Status.isWhole` counted a building that was out of a coordinator's reach as answered. The client then stayed with that coordinator. The MQTT bridge, the BACnet server and the commands share that code.

**Fix.** A status is whole only if every building has a leader. Two things follow. A coordinator that was silent is still asked but no longer waited for, or each look would be late while a site is cut off. And the six that are asked change at each look, but for those that had something to add, so that a site in a long list is found.

The first fix made the merged status look healthy, so nobody was told that the line was down. A building now keeps `outOfReach` as it is filled in from the other side, and the alarm `out-of-reach` says who cannot reach it.

**Cost.** While a site is out of reach, each look asks up to six more coordinators. A client's first look waits for them: 1 s for a connection, and 3 s for an answer.

**Not changed.** A single `rouse status` asks no more than seven coordinators. A list, such as that of holds, comes from the one that lacks the fewest buildings, and names the rest.

**Tests.** `DividedClusterTest`, and two in `ManyServersTest`.
