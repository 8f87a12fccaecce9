# One zone is warm and one is cold. The leader dies, and then the cold zone's thermostat fails.
duration: 240s
faults:
  - {at: 70s, do: kill, target: leader h, for: 10s}
  - {at: 130s, do: fault, target: device h/vav-2/stat}
