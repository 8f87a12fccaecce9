# A far sensor's report took 13.7 s with no fault

**Showed.** Soak seed 246: on three hops with 20% loss and hidden nodes, 21 frames of one report were lost in a row.

**Cause.** The five reports after the twelfth go in as many copies as the brief gives the first. This brief gave one, so they insisted no more than any other.

**Fix.** They go in at least two. A run of losses can still be longer than any number of copies. In a jammed cell six hops out, where a device
sends no copies, one report was seen to take 23 s; this does not mend that.

**Cost.** Up to five more frames for a report that goes unanswered twelve times.

**Tests.** `SoakTest`.
