# Six small false answers

| showed | cause | fix | test |
|---|---|---|---|
| `status --devices` exited with 2 when a building had no leader. | It threw what a bad file throws. | It exits with 1. | `AnswersOnABadDayTest` |
| `--json` printed U+009B raw. | Only text was made plain. | JSON is escaped too. | `AnswersOnABadDayTest` |
| `init --renew 2` renewed coordinator-2, where a gateway was named `2`. | Any number meant a coordinator. | A gateway of that name comes first. | `CommandLineTest` |
| `why DEVICE` left out parts owed after `then`. | It listed only pending parts. | It lists both, for store bags too. | `DeviceViewsTest` |
| `compare` named a momentary point's last command. | Resuming gives it its value at rest. | A point that lacks the command is asked for that value, and a finding names it. | `BackupContentsTest` |
| Two `waiting` alarms on one bag showed as one. | Alarms were told apart by kind and subject. | These are also told apart by their text. | `AnswersOnABadDayTest` |

The only cost is one more question to a momentary point that differs.
