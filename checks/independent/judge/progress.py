"""A cluster that does nothing breaks no other promise."""

from collections import Counter

from .latches import is_latched

# Nothing in the bags can make these fail, but for a `consult` whose sensor changes under it, and a latch.
UNCONDITIONAL = {"count", "device_count", "command", "audit", "staged", "override", "hold", "consult", "reset"}
MAY_NEVER_COMMIT = {"doomed", "hurried", "shut_out"}
OUTRUN_WITHIN_S = 1  # A read that takes longer loses its reading by its own slowness.
LONG_OUTAGE_S = 75  # Devices that are off for so long sense nothing, however large the machine.


def enough_commits(history):
    """Rules fire, each kind of request commits, and so do four in five of those that nothing stood in the way of."""
    committed = {commit.key for commit in history.commits}
    asked, served, consults = Counter(), Counter(), []
    for key, request in history.requests.items():
        if any(is_latched(report["body"]) for report in history.reports_by_key.get(key, ())):
            continue  # `latches-are-true` judges whether it had to be.
        ends = request["t"] + request["deadline_ms"] / 1000
        met_outage = any(o["start"] <= ends and request["t"] <= o["t"] for o in history.all("outage"))
        if request["shape"] == "consult" and not met_outage:
            consults.append(key in committed)
        is_hindered = request["shape"] in UNCONDITIONAL and met_outage or _lost_its_reading(history, request)
        if request["shape"] not in MAY_NEVER_COMMIT and not is_hindered:
            asked[request["shape"]] += 1
            served[request["shape"]] += key in committed
    for shape, count in asked.items():
        if served[shape] < (0.8 * count if shape in UNCONDITIONAL else 1):
            yield f"only {served[shape]} of {count} `{shape}` requests committed"
    if 3 * sum(consults) < 2 * len(consults):
        yield f"only {sum(consults)} of all {len(consults)} `consult` requests committed"
    if not asked.keys() & UNCONDITIONAL:
        yield "no request ran outside an outage"
    if not any(commit.rule for commit in history.commits):
        yield "no rule fired"
    for load in history.all("load"):
        in_rooms = ((item, entry) for item, entry in history.stimuli.items() if "/plant/" not in item[0])
        off = [(o["start"], o["t"]) for o in history.all("outage") if o["cells"] and o["t"] - o["start"] > LONG_OUTAGE_S]
        times = (entry["t"] for item, entry in in_rooms if item[2] > 0 and entry["t"] >= load["start"])
        sensed = sum(not any(a <= t <= b for a, b in off) for t in times)
        sensed /= load["t"] - load["start"] - sum(b - a for a, b in off)
        if sensed < 0.8 * load["firings_a_second"]:
            yield f"only {sensed:.0f} of {load['firings_a_second']} firings a second were set off; the machine is too small"


def _lost_its_reading(history, request):
    """Whether it was quick and yet had to abort, since its sensor's own log shows a new sample while it ran."""
    if request["shape"] != "consult" or not (reports := history.reports_by_key.get(request["key"])):
        return False
    sensor, body = request["lines"].partition("rd ")[2].split()[0], reports[0]["body"]
    is_quick = reports[0]["t"] - request["t"] <= OUTRUN_WITHIN_S
    return is_quick and (body["reason"], body["bag"]) == ("nok", sensor) and any(
        request["t"] <= line["t"] and line["since"] <= reports[0]["t"] for line, _ in history.device_items(sensor, "sample")
    )


def recovers(history):
    """No node dies by itself, the cluster comes back and settles, and the devices vouch for their final bags."""
    for trouble in history.all("trouble"):
        yield f"at {trouble['t']:.3f}: {trouble['what']}"
    if not history.all("stock taken"):
        yield "the run did not reach its end"
