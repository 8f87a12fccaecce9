# A client's put left a pump running against a closed valve

An independent test on real processes found it. An exempt rule held the pump at 100 for 6 s. A client's put of 80 committed, and the pump stayed at 80 where it would have stopped.

In a breach, `InterlockJudge` let a value pass that was nearer to safe than the top of the array. The put replaced the bottom.

A command is now compared with each value that the output could otherwise have at the times when the command drives it. It must be worse than none and better than one.
That also goes for a command beneath an untimed hold, whose release would otherwise pass as a step toward safety. Refusing every unsafe value in a breach was passed over, since it forbids slowing the pump.

Reading the judge showed one more case. The early release of a timed hold that kept the pump stopped was never judged. It is now refused, and the hold still ends on time.

The cost is more refusals in a breach. In `BeneathHoldsTest`, the 9 cases of `nothingMakesABreachOutlastTheExemptHold` and the early release failed before.
