# The day's hours end after a minute. The leader dies during the half hour's wait, and a sensor fails after it.
start: 2027-01-15T18:29:00Z
duration: 33m
faults:
  - {at: 10m, do: kill, target: leader h, for: 10s}
  - {at: 32m, do: fault, target: device h/theatre-2/pir}
