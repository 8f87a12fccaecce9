# Readers of one fan held up a `safety` rule (open)

**Showed.** In a trial of 0.3.0, 5,000 clients that read one fan held a `safety` rule up for 5 to 10 s. It showed on four cores, and not on six.

**Since.** The trial passed once after [credits](credits.md) came in, and once more on three cores after [congestion](congestion.md) was mended. It can pass by luck, and nothing was changed for it, so it counts as open. It has no test.
