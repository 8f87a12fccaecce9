# Four boxes are starved, and one of those fails.
duration: 400s
faults:
  - {at: 250s, do: fault, target: device h/vav-4/box}
