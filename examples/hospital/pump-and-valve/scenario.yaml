# The pump goes deaf just as a leak stops it, and the leader dies meanwhile.
duration: 50s
faults:
  - {when: decided leak-stop:h/plant-1, after: 10s, do: jam, target: device h/plant-1/pump, for: 10s}
  - {at: 23s, do: kill, target: leader h, for: 5s}
