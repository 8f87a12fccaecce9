# Tests stepped round a bug

Two checks had been narrowed after they failed. Each is strict again, and has a file of its own:

- [`WaitingTest`](tests-step-round-a-bug-waiting.md) sampled at the one moment at which a rule kept its turn.
- [The independent check](tests-step-round-a-bug-independent-check.md) had milder faults at the peak, left `then` on far links out, and gave a rejoin 60 s.

CI still leaves out `--long`, the drills and the upgrades from released builds. They are run by hand, and [independent-check.md](../../decisions/testing/independent-check.md) lists those runs.
