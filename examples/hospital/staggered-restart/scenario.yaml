# A peak of half a minute. The leader dies between two restarts.
duration: 140s
faults:
  - {at: 100s, do: kill, target: leader h, for: 10s}
