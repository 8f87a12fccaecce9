# Measuring what a firing costs, and pooling the radio's figures

**The problem.** `benchmarks/scenario` gave cores, from the first and last progress lines after the warm-up, and dropped a process that had been killed. Nothing gave wake-ups or
allocation. The radio's figures were medians of single sites, whose p99 ranges from 198 to 307 ms. Each option below was weighed by reading; only the chosen ones were built.

| for a firing's cost | verdict |
|---|---|
| Each worker reads its own `/proc` | Its reading would count among its own system calls and allocation, and a paused worker cannot read. |
| The runner reads at the span's ends, and just before each kill | A fault that is aimed at a decision would wait for the reading. Linux also keeps context switches for each thread, and forgets those of one that ends. |
| **The runner reads once a second, and keeps the last count of each thread** | A kill loses at most a second. Only allocation needs a question to the worker. |
| `perf` or `strace` for all system calls | They need privileges, or slow each call. `/proc/PID/io` counts only the `read` and `write` families, so the report's field is named for them. |

| for pooling | verdict |
|---|---|
| The mean or median of the sites' p99 | It is not the p99 of their firings. |
| The script works out each wait from the record | That is a second copy of which commit serves which row. |
| **The report holds a histogram** | Three digits, rounded up, err by under 1% and never in Rouse's favour. 0.3.0 writes none, so this checkout's `rouse verify` scores its records. |
