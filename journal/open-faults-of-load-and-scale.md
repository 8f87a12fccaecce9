# Five faults of load and scale (open)

Trials of 0.3.0 found these. Wrong answers were mended first, so none of the five has a test, and none has been tried again since.

| name | what goes wrong |
|---|---|
| `readers-of-a-fan-block-a-safety-rule` | 5,000 clients that read one fan hold a `safety` rule up for 5 to 10 s. It showed on four cores, and not on six. |
| `one-room-holds-a-majority` | Placement knows no machine rooms. With six coordinators, no way to fill three rooms outlasts the loss of any one. |
