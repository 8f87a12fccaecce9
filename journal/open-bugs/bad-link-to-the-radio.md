# A slow or lossy link to the radio breaks the time limits

**Open.** Found by four seeds of `soak --plant`, at 8821893f. Later changes of timing have hidden it from all four.

| seed | the link between the cell's gateway and its radio | its backup | what was late |
|---|---|---|---|
| 311011538 | 60 ms slower | lost a tenth | a lock, 35 s |
| 311011788 | sound, but the gateway lagged 1 s behind the coordinators | a radio link 300 ms slower | a command, 14 s |
| 311011456, 311011684 | lost 60% each way | frozen for 1.5 s in each 2 | commands, up to 20 s |

In each the backup was ill too, so a change of gateway could not help. In 311011788 it was not traced which of the two served the cell.

**Wrong guess:** a gateway that is short of processor time, since the record calls every such ailment `slow`. It is not [gateway-overload](gateway-overload.md).

**How it shows.** `BadRadioLinkTest` sends ten commands to two actuators of a cell with no backup, one of them before the link turns bad. Each row has four runs.

| link | with wake-up receivers | without |
|---|---|---|
| 60 ms slower | all commit, in time | only the first commits; three locks of 31 to 35 s |
| 300 ms slower | all commit, in time | only the first commits |
| 60% lost | 8 to 10 commit; two locks of 35 s, and commands up to 35 s late | only the first commits |

No other check failed.

**Cause, by reading.** A device without a receiver listens for a hundredth of its period, and briefly after it asks. `ListenWindows` allows for the mesh and the channel's queue, but not for this link, so frames come after the window.
The cause under loss was not traced. A fix would date frames by the radio's own clock, and have the radio send them at a stated time. It was not built.
