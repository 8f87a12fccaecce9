# One room holds a majority

**Seen:** six coordinators stood in three machine rooms, with three replicas of each of 14 buildings. Whichever way the rooms were filled, the loss of one of them stopped some buildings.

**Cause:** the balancer evened out counts, and nothing told it of rooms. The catalog was always on the lowest numbers.

**Mended:** the cluster file has a column `room`, and no room gets a majority of any group where another choice exists. [Sites and machine rooms](../../decisions/several-sites/places.md) has the design.
`PlacesTest.everyBuildingAndTheCatalogOutlastTheLossOfARoom` loses each room in turn, and the planted bug `sites/room-holds-a-majority` takes the rule out.
