# interlock-broken-without-a-commit

**Mended.** The judge guards commits, so the search was for moves that Rouse makes without one. Three broke an interlock, each in a simulated test that failed before its mend.

| what moved the output | what happened | the mend |
|---|---|---|
| A resume on old disks | Only a restore ordered its joins. The fan went to 80, and the jammed lamp came on later. | Every new epoch orders them. |
| A restore of a backup in which the interlock was broken | No output was there to wait for, so the stopped fan started. | Its devices wait until one has a safe command. |
| `rouse hand-back` | The gateway wrote 80 against a shut damper. | It is refused, by the test that orders joins. |

To order every join would make a running pump wait for a dead valve after any pause, with its sensors and its exempt rules. To order them only after a halt would miss old disks that are paused before the gateways start.
So each comparison of an interlocked device is logged, and one that agrees with the store waits for nobody.

An exempt rule cannot give an unsafe value to a device that waits to join.
