# An audit trail that outlives disks

## The problem

Each member wrote the decisions that it applied to its own files, and the leader answered from its own. A member with a new
disk starts from a snapshot, so when it led again `rouse history --csv` printed no rows and exited with 0, while two
other members had everything. Nothing said who had sent a transaction, acknowledged an alarm or made a token.

## Decisions

A decision has the same number on every member, which makes any member's page as good as another's.

| option | why not, or why |
|---|---|
| Put the history in the snapshot | Up to 256 MiB a building in every transfer, before a member may vote again. |
| Ask the others only when a reader meets a gap | Whole at once. But disks are replaced one after another over the years, and after the last nobody has it. |
| Copy in the background only | Durable, but a reader in the first minute is told of a gap that is not real. |
| Both | Built. They share one question, "how far back do you get from this number without a gap?". Neither of the first three was built alone, except as planted bugs that take one half away. |

A search used to walk across a gap and count it. It now stops there, since the next page may be another member's. A file never
has a gap inside it any more, so a copied file sorts between two others by its name. Files of 0.1.0 may have one; the
copy then also fetches again what lies above it in that file.

## Acknowledgements and edits

The first plan was to number them among the decisions. That would have broken the numbering at an upgrade: a member that replays
an old acknowledgement would count it, and one that starts from a later snapshot would not. It would also have let eight hours
of peak push out last week's acknowledgement. They are instead a bounded list in each group's replicated state, written in the same
log entry as the change itself. The cost is a limit of 10,000 a group, which the command owns up to.

## Backups leave the history out

| option | why or why not |
|---|---|
| Put it in the backup | A campus's history reaches 3.5 GiB, and its backup takes a second. Each night's file would repeat the last one's gigabytes, and a restore into a running cluster would have two histories with the same numbers. Not built. |
| **Leave it out, and say so** | Chosen. The history is on three or five disks and can be exported. `rouse backup` says that it is not in the file. |

Trying a restore showed what was really wrong: the new cluster answered for the time before it with no rows and exit 0. It now says that its record is not whole.
