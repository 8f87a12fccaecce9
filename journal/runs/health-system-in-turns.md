# The health system, two builds in turns

## The questions

1. [The last calm run](health-system-with-held-stages.md) lost 2.6% of its firings, and the one before 0.04%. Was it the machines or the code?
2. Why does the system lose firings when a data centre and one machine at each site fail?

Neither showed on one machine, where coordinators have cores to spare and no host takes their time. Nor can it cut a disk's power.
A quarter of the system is the least with the same shape: 26 machines, of which six hold four hospitals' coordinators each on four cores.

That layout is full even when calm. So the second question also needs the same system with eight cores on the hospitals' machines, to tell what the faults cost from what the shortage does.
