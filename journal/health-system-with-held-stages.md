# The health system with held stages

**The question.** Later stages now keep their votes, and the leader's intake and the node's threads have changed. At full size, with clinics 40 ms from their leaders, where does the wait go now, and is every firing served?
One machine cannot say, since the simulated devices and gateways alone take 67 cores. The layout is [the smallest that carries it](health-system-at-scale.md).
