# Sites and machine rooms

## The problem

Placement knew only counts. Six coordinators in three rooms kept 14 buildings on three replicas each, and none of the 15 ways to fill the rooms
outlasted the loss of each room. Nor could a building be kept near its gateways, so one behind a dead line did nothing.

## Who says where a coordinator stands

Each node has its own copy of the cluster file, and copies differ while they are being edited.

| option | result |
|---|---|
| The file of the catalog's leader | Not built. Two leaders with different files would move replicas to and fro at each election. |
| Each node's heartbeat | Not built. A node that is down at the founding would count as part of the data centres, and get their buildings. It also adds to a message that has to shrink. |
| The leader's file when a node is seated, and afterwards only the node's own | Built. The node asks the catalog once a second until the directory agrees with its row, so it costs nothing at rest. |

The catalog is still founded by the lowest numbers, since every node must agree on those whatever its file says. If they stand at a site or in one room,
the same check that mends any misplaced group moves it a second later.

## Placement

The balancer runs once for each site, and once for the data centres. A room's cap is a minority, or else the least that the rooms allow. The evenest spread over rooms
was considered and left: with five rooms and five replicas, a room of one machine would hold every building. `BalancerTest` compares 500 drawn clusters with
every other choice of members.

A building's replicas are all at one site. The alternative, one replica at a clinic and two in the data centres, keeps the leader near but puts the line into every commit,
and still stops without it.

A site with fewer than three coordinators is refused unless its row says `replicas` 1. Choosing 1 silently would lose confirmed data with one disk.

## Wrong guesses

- The code that keeps a former building at its cell's site was taken out, on the belief that a cell's keeper always has devices there. It need not: a renamed building leaves its old
  shard as the keeper. In the data centres, that shard would have kept a gateway from starting behind a dead line. `PlacesTest` has the case now.
- The rule that a shrinking group keeps its living holders took a move between sites for a shrinking, and would have undone it. It now looks only within the group's own site.
