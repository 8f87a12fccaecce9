# Rough cells miss other time limits

**Open, and untraced.** `OpenSeedsTest` plays these seeds of `soak --rough`. All have far links.

| Seeds | Workload | Check |
|---|---|---|
| 10500015 | `read-all` | `no-bag-blocked`: a rule on 92 rooms ran out of time thrice in 74 s, naming a bag that nobody held. |
| 10500111, 61500019 | `power-back` | `shown-in-time` |
| 61500054 | `daylight` | `starved` |

The rough seeds that fail only `slow-recovery` have [their own entry](bug-slow-recovery.md).
