# The gateway dies for good while the devices are locked, and its backup takes over.
duration: 50s
faults:
  - {when: locked stop-supply:h/floor-3, do: kill, target: gateway h/gw}
