# Another writer's value is erased with a hold

**Found by.** `rouse soak --bacnet`, at the seed 84002115.

**Showed.** Somebody wrote 30 to the slot of a hold 2 ms after the gateway had written 80.3. The fan showed `override`, and the end of the hold emptied the slot.

**Cause.** A slot that has another value at its read-back counts as the controller's version of the command.

**A limit.** A controller that limits a value reads back the same way, and its hold must still end. BACnet does not say who filled a slot.

**Test.** `FailedRequestsTest.aValueThatSomebodyWritesToAHoldsSlotBeforeItsReadBackIsAnOverrideAndEndsWithTheHold`.
