"""Stages with a timed hold and another output. A move's `on` and `off` are each the span in which it was seen, or None."""

ENDS_WITHIN_S = 1


def held_together(history):
    """The timed holds of a stage end together. One that moved nothing, or a command that came after them, is reported."""
    for stage in history.all("stage"):
        yield from (f"{stage['txn']}: {fault}; {stage}" for fault in _faults(stage))


def _faults(stage):
    moves, parts = stage["moves"], {part["device"]: part for part in stage["parts"]}
    ends = [move["off"] for move in moves.values() if move["timed"] and move["off"]]
    for device, move in moves.items():
        state, apart = parts[device]["state"], parts[device].get("apart")
        if state != ("applied" if move["on"] else "dropped") or not move["on"] and not move["timed"]:
            yield f"{device} {'moved' if move['on'] else 'never moved'}, and is {state}"
        if state == "dropped" and "dropped" not in stage["alarms"] or apart and "apart" not in stage["alarms"]:
            yield f"no alarm tells of {device}"
        if move["on"] and move["timed"]:
            if not move["off"] or move["off"][0] - move["on"][1] > stage["lasts_s"] + ENDS_WITHIN_S:
                yield f"{device} held for too long"
            elif not apart and any(move["off"][0] - other[1] > ENDS_WITHIN_S for other in ends):
                yield f"{device} held on for over a second after another, and nobody was told"
        elif move["on"]:
            if move["off"]:
                yield f"{device} left a command that has no time"
            if not apart and any(move["on"][0] > end[1] for end in ends):
                yield f"{device} took its command after the hold had ended, and nobody was told"
