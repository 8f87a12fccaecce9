# Where the time goes

## The question for separate machines

One machine carries the campus, but not the health system, whose simulated devices alone need over 30 cores. With rules in safe order, how much of its wait is radio,
how much is the log and the lines between machines, and are the machines busy or waiting? The smallest layout that carries it is the one of [its last run](health-system-at-scale.md).
