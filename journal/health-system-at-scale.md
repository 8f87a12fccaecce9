# A health system on separate machines

## The question

One machine of 32 cores carries 21 coordinators and 16 cells, or one campus. It cannot say whether 129 coordinators in 43 places start, take a site of 400,000 devices and
serve 20,000 firings a second, since the simulated devices alone need over 30 cores. Nor can it cut a disk's power. The catalog, the heartbeat hub and the directory have been
that large only on the virtual clock, which charges nothing for them.

The smallest layout that can answer it has about 50 machines of 8 cores: one for each of the data centres' nine coordinators, one for each eight of the hospitals' coordinators,
and one for each 130 cells. `benchmarks/separate-machines` lays it out.
