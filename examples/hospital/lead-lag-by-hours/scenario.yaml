# The lead pump fails, and the leader dies as the other waits to take over.
duration: 120s
faults:
  - {at: 30s, do: fault, target: device h/chw/pump-1}
  - {at: 45s, do: kill, target: leader h, for: 10s}
