# The nine scripts of bad days

The review of 0.4.1 left a script for each bad day that it found, and each failed on that release. They ran once against `c96841010`, two at a time on seven cores of a machine with a load of 50 to 80.
They ask for four quiet cores each. **All nine passed**, and none was run again.

| script | what it got |
|---|---|
| `busy-door-stays-shut` | From a minute after the crowd, 14 of 14 badges opened the door within 10 s. |
| `safety-call-waits-in-a-swamped-cell` | 14 of 14 calls were served, the slowest in 377 ms. |
| `slow-gateway-keeps-its-cell` | The backup served 349 of 349 firings within 1 s, with a p99 of 284 ms. |
| `lossy-radio-link-keeps-its-cell` | The same. |
| `slow-log-locks-rules-out` | From 30 s after the disks were well, 3,617 of 3,617 were served, with a p99 of 242 ms. |
| `p99-stays-high-after-a-restart` | 264 ms from a minute after the restart, against 303 ms before it. |
| `stalls-slow-the-next-failover` | `applied` showed after 0.5 to 0.6 s. |
| `slow-disk-counts-as-a-spare` | The status did not call a restart safe, and raised `disk-slow`. |
| `deep-sleepers-are-never-served` | Commits came after 279 and 293 s, in two seeds. |

Their controls were not run.
