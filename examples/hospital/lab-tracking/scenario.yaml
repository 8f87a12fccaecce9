# Two hoods open, and one of them loses power.
duration: 110s
faults:
  - {at: 20s, do: kill, target: device h/lab-1/hood-b}
