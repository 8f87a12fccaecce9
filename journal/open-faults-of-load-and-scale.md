# Five faults of load and scale (open)

Trials of 0.3.0 found these. Wrong answers were mended first, so none of the five has a test, and none has been tried again since.

| name | what goes wrong |
|---|---|
| `readers-of-a-fan-block-a-safety-rule` | 5,000 clients that read one fan hold a `safety` rule up for 5 to 10 s. It showed on four cores, and not on six. |
| `reading-a-large-bag-unseats-leaders` | No limit counts a bag's indexes, so a viewer's reads fill one leader's heap after another. |
| `listing-devices-unseats-leaders` | Each page of devices asks every building for a page. At 400,000 devices on four cores, all 140 buildings changed leader. `plan` and `keys` [now list a building at a time](bug-plan-fails-on-a-large-site.md), but a page of all buildings is as it was. |
| `one-room-holds-a-majority` | Placement knows no machine rooms. With six coordinators, no way to fill three rooms outlasts the loss of any one. |
