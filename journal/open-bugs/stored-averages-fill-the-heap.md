# Stored averages fill the heap

**Found** in a trial of 0.5.0 on real processes.

**Shows.** A coordinator with 2 GiB ran out of memory after 257,500 tuples of 25 numbers, before it refused any. A histogram showed 270 MB of tuples for 63 MiB counted.

**Cause,** by reading. `Tuple.heapBytes` counts 64 bytes a field, but a quotient with 18 decimals takes 128. A leader also parses its own copy of each commit, and `HeapQuota` allows nearly twice the limit. The test shows only the first of these.

**Test.** `HeapLimitsTest#anAverageWithEighteenDecimalsWeighsMoreThanAShortNumber`, expected to fail.
