# Trying to break proofs, `if able`, out of service, early events and labels

Somebody who had written none of them tried them from the manual, on real processes, and judged by what devices and mock equipment did.
Each case ran once, on a small site with no other load.

## What broke

| what | outcome |
|---|---|
| A wiped or replaced device, and BACnet or Modbus equipment that had restarted, got back a hold that had been released. | [Mended](../mended-bugs/holds-and-stages/wiped-device-gets-a-released-hold.md). |
| A proof could not name its sensor by a label, so one rule for imported boxes could have no proof. | Mended. |
| After an upgrade, `rouse devices` refused the site in force, since a `safety` rule did not say which events it keeps. | Mended, and later `rouse keys` too. |

## What held

| tried | seen |
|---|---|
| A Modbus fan, proved by a BACnet sensor, before a BACnet damper. An MQTT sensor as a proof. | Each stage waited for its reading. |
| The same with a fitting reading from a sensor that is in fault, or out of service. | The way out ran, and the damper stayed. |
| An `if able` in the way out, whose fan died during the wait. | The rest of the way out ran, and the fan got its command on its return. |
| `if able` on dead Modbus, BACnet and MQTT equipment, and on an overridden BACnet output. | Each had its alarm, and was written once it returned. |
| A proof that waits through a failover, a pause, a rename of its sensor, and a restore. | The damper moved only after the reading. |
| The way back, or a `safety` put to the fan, during the wait. | The stage was given up. After the way back, a later reading moved nothing. |
| Three coordinators upgraded from 0.4.1 one by one, with a `safety` reset that has an event beside a reading. | It worked with two upgraded and with all three. It then discarded an early press, with `missed`. |
| Each form with two of three upgraded. | Each was refused with "finish the upgrade first". |
| An early press, and then a failover. | It reset nothing, and the next press did. |
| About 35 mistakes in the forms and their commands. | Each that was refused named its cause, but as below. |

## Rough edges that remain

- A cluster that is all 0.4.1 refuses in its own words, which do not speak of an upgrade: a syntax error, or "there is no such path" for
  `rouse slow` and `rouse out-of-service`. The command line has since come to add a note on the coordinator's release.
- `if able` after a `where` gets only "expected a line that starts with a word such as rule". It now says that `where` comes last.
- When a cell's whole radio has just died, `if able` went ahead after 16 s of attempts of 5 s each. A single attempt of 20 s aborted instead.
- `rouse slow` counted 1 of a rule's 3 firings since a restore, after two failovers. The manual allows that a minute is lost.
