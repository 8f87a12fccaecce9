# One intake for a leader's time
