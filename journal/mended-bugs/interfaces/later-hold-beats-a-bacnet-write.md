# A later hold beats a BACnet write to a higher slot

**Found by.** A review of [the order of slots](bacnet-server-lowest-slot-beats-a-hold.md).

**Showed.** On real processes, a front end closed a damper at slot 3. A person's `manual` hold, which shows in slot 8, then opened it.

**Cause.** Slots 3 to 8 are all `manual` holds, and 9 to 16 `normal` ones. Within a priority the newest hold wins, in the log and in the firmware.

**Fix.** Slots 9 and 10 are `manual`, and slots 3 to 7 are closed; see [the design](../../decisions/wired-equipment/bacnet-writes-are-judged-at-their-commit.md). At first each option was passed over:

| option | why not |
|---|---|
| Refuse the later hold | A line with `under holds` must commit beneath a hold, and a device cannot keep it there. |
| Have the server renew its hold on top | The output moves for a second first. |
| Make slots 9 and 10 `manual` | It mends only those, and a write to them would be refused under an operator's slot 8. |
| Close slots 3 to 7, 9 and 10 | It breaks front ends that write there. |
| Give each slot a level | It changes the radio protocol. |

**Test.** The case of this name in `checks/bugs`, and `SiteDeviceServerTest.noWriteIsTakenThatALaterHoldInALowerSlotWouldBeat`.
