"""A scenario that fills three devices' memory to its limits, cuts their power while full, and empties them."""

import json

SLOTS = [f"s{n}" for n in range(6)]
EVENTS = [f"e{n}" for n in range(4)]


def write(folder):
    requests, stimuli = [], []

    def ask(at_ms, *lines, **more):
        requests.append({"at_ms": at_ms, "key": f"k{len(requests)}", "deadline_ms": 15000, "ops": "\n".join(lines), **more})

    # Small tuples, since they make the most objects. There are more than the pool can take. Only `safety` may fill all of it.
    for n in range(64):
        ask(1000 + 400 * n, *(f'put b/slots ("{slot}", {n})' for slot in SLOTS), priority="safety")
        stimuli += [(1000 + 400 * n + 50 * index, "b/events", event, n) for index, event in enumerate(EVENTS)]
    # While they are jammed, samples fill their backlogs too.
    for n in range(200):
        stimuli += [(31000 + 100 * n, device, "level", n + 0.5) for device in ("b/slots", "b/events")]
    for n in range(48):
        ask(100000 + 400 * n, *(f'get b/slots ("{slot}", ?{slot})' for slot in SLOTS[:5]))
        ask(100200 + 400 * n, f'get b/events ("{EVENTS[0]}", ?event)')
    # Transactions that wait for a jammed device pile their locks up on another.
    for n in range(80):
        ask(31000 + 5 * n, f'put b/locks ("out{n % 4}", {n})', 'rd b/slots ("level", ?level)')

    points = [f"b/slots,{slot},slot,number,0,1000," for slot in SLOTS]
    points += [f"b/events,{event},event,number,0,1000," for event in EVENTS]
    points += [f"{device},level,sensor,number,0,1000,0" for device in ("b/slots", "b/events")]
    points += [f"b/locks,out{n},actuator,number,0,1000,0" for n in range(4)]
    devices = ["b/slots", "b/events", "b/locks"]
    files = {
        "site/gateways.csv": ["gateway", "b/gw"],
        "site/devices.csv": ["device,gateway,wake_period_s,on_demand,allowance_ua", *(f"{name},b/gw,5,yes,600" for name in devices)],
        "site/points.csv": ["device,point,role,type,min,max,initial", *points],
        "links.csv": ["device,hops,loss", *(f"{name},1,0.1" for name in devices)],
        "stimuli.csv": ["at_ms,device,point,value,expects", *(",".join(map(str, row)) + "," for row in sorted(stimuli))],
        "requests.jsonl": [json.dumps(request) for request in sorted(requests, key=lambda request: request["at_ms"])],
        "scenario.yaml": [
            "duration: 130s",
            "faults:",
            "  - {at: 30s, do: jam, target: device b/slots, for: 30s}",
            "  - {at: 30s, do: jam, target: device b/events, for: 30s}",
            "  - {at: 32s, do: kill, target: device b/locks, for: 1s}",
            *(f"  - {{at: {at}s, do: kill, target: device b/*, for: 1s}}" for at in (53, 57, 80, 105)),
        ],
    }
    (folder / "site/rules").mkdir(parents=True)
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n")
