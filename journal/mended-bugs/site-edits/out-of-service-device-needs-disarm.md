# Replacing a device that is out of service needs `--disarm`

**Found** in a trial of 0.5.0 on real processes.

**Showed.** A dead detector can be replaced with no flag while it shows `silent`, but not once an operator has taken it out of service.

**Cause.** `DisarmedRules.isLostAlready` does not accept the health `out-of-service`, which hides `silent`.

**Fix.** That health counts as `silent` does. The order itself has needed the right to disarm the rule.

**Cost.** None.

**Test.** `HarmfulEditTest#aDeadUnitThatIsOutOfServiceIsReplacedWithoutConsent`.
