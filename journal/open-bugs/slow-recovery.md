# A lasting match in a rough cell is not served within 30 s

**Found by.** `soak --rough`, whose check `slow-recovery` these seeds failed. `OpenSeedsTest` plays them.

| Workload | Seeds | Cause | |
|---|---|---|---|
| `all-at-once`, `deep`, `read-all`, `crowded-alarm` | 10500190, 10500193, 10500089, 61401190 | [Collisions](collisions-collapse-a-cell.md#traced-frame-by-frame) | Mended |
| `read-all` | 10500061, 10500169, 61400001 | [A read](wide-read-never-commits.md#refusals) of 54 to 92 far sensors in a cell, with slow calls or collisions | Open |
| `crowded-alarm` | 10500065 | 190 far dampers whose frames collide need a longer deadline, as their alarm says. | Open |
| `outage` | 61500014 | [A colliding cell near its limit works off its backlog slowly.](collisions-collapse-a-cell.md#still-open) | Open |
| `outage` | 131001150, and once 311030089 | The first has far links, collisions and bursts. For 20 s after the coordinators returned, most rounds ran to their deadlines, as in the row above. The second no longer fails, and was not traced. | Open |
