# A lasting match in a rough cell is not served within 30 s

**Open, and untraced.** `OpenSeedsTest` plays these seeds of `soak --rough`, which fail `slow-recovery`.

| Workload | Seeds | Conditions |
|---|---|---|
| `read-all` | 10500061, 10500089, 10500169, 61400001 | Far links. All but the first have collisions. |
| `crowded-alarm` | 10500065, 61401190 | Far links and collisions. |
| `all-at-once`; `outage` | 10500190; 61500014 | The same. |
| `deep` | 10500193 | Collisions. |

By their conditions, the first row looks like [a wide read](bug-wide-read-never-commits.md) and the others like
[a collapse under collisions](bug-collisions-collapse-a-cell.md). No trace confirms that.
