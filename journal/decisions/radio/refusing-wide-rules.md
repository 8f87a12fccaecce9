# `plan` refuses a rule that its cell cannot carry reliably

**Problem.** `plan` refused only what no protocol could gather, and warned of what was unlikely. Between the two, and just below, rules ran out of time again and again. Most rough seeds that failed `slow-recovery` had such a rule.

**Where the line is.** `VotingTime`'s likely time turned out to be about where one run in ten is late. All paths here are three hops at 20% loss.

| in one cell | likely to fit | measured | accepted |
|---|---|---|---|
| Sensors | 76 | 70, in each of two cells: 3 runs of 32 late. 80: 1 of 16. | 55 |
| Sensors, frames collide | 38 | 43: 1 of 12 late | 27 |
| Actuators | 257 | 200: rounds of 3.7 s at most | 203 |
| Actuators, frames collide | 128 | 90: 0 of 48 late. 105: 2 of 16. | 101 |

So a rule with 16 devices or more in a cell must fit with a quarter to spare. One margin serves all four rows, and is cautious for sensors.

**Not chosen.** The shard could turn rounds away by the same line. But a stored rule just beyond it mostly commits, and must keep running. A longer default deadline would help actuators only, and change a promise.

**Limits.** A cell's first site is judged as if all its paths were perfect, since none has been seen. `apply` does not refuse. The alarm `too-slow` still goes by the likely time.

**The sweep.** `soak` now lets a rule be late if `plan` would refuse it, judged by the scenario's true links and not by anything in the run. Every other rule must keep its limits beside it, and every promise must hold. The tests of single seeds still demand all rules.
