"""Tells a starved cluster from a starved check. It changes no verdict: a limit that was missed on a full machine was still missed."""

import math

LATE_S = 1
FULL_BELOW_IDLE = 0.05


def remarks(history):
    if seconds := history.all("processor"):
        full, stolen = sum(second["idle"] < FULL_BELOW_IDLE for second in seconds), [second["stolen"] for second in seconds]
        yield (
            f"no core was idle in {full} of {len(seconds)} s; "
            f"the machine's host took {sum(stolen) / len(stolen):.0%} of their time, and {max(stolen):.0%} at worst"
        )
    reader = {(line["since"], line["t"]) for line in history.all("device") if line["since"]}
    for who, spans in (("the simulated hardware", _hardware(history)), ("this check's reading of the devices", reader)):
        if late := [(start, end) for start, end in spans if end - start > LATE_S]:
            start, end = max(late, key=lambda span: span[1] - span[0])
            count = len({second for a, b in late for second in range(math.floor(a), math.floor(b))})
            yield f"STARVED CHECK: {who} ran over {LATE_S} s late for {count} s, and {end - start:.1f} s at {start:.3f}; that adds to the times judged"


def _hardware(history):
    """From the typing of each reading until its sample was last known not to be printed, but for stopped devices."""
    stops = [(outage["start"], outage["t"]) for outage in history.all("outage") if outage["cells"]]
    for line in history.all("device"):
        typed = line["event"] == "sample" and history.stimuli.get((line["device"], *line["tuple"]))
        if typed and not any(start <= line["t"] and typed["sent"] <= end for start, end in stops):
            yield typed["t"], line["since"]
