# A restore fired a rule on another building's aggregate again

**Found by** an independent test of the operator's tools, on real processes.

**Showed.** A rule had fired for an aggregate of another building's sensors, and a person had since stopped its fan. After `restore` and `resume`, it fired again for the same value and started the fan.

**Cause.** An aggregate has no value until its sensors have joined. `RestoreWait` kept a fired match through that time, but knew only its own building's aggregates.

**Fix.** [The aggregate says in its bag that its value is unknown](../../decisions/rules/only-a-seen-reading-ends-a-match.md), and near and far rules go by that alone.

**Tests.** The case restore-fires-a-far-aggregates-rule-again, and `ConstantMatchTest`.
