"""What all coordinators showed of one alarm, while it was acknowledged and its cause ended. Each step is (asked, answered)."""


def alarms_have_one_truth(history):
    """Once shown, an alarm keeps its id and stays until it is acknowledged and its cause has ended.

    It is marked from its acknowledgement on, and does not return after it has closed.
    """
    for life in history.all("alarm life"):
        looks = life["looks"]
        shown = [look for look in looks if look["shown"]]
        if len(ids := {id for look in shown for id, _ in look["shown"]}) != 1:
            yield f"`{life['alarm']}` was shown with the ids {ids}"
            continue
        opened = min(look["t"] for look in shown)
        may_close = max(life["acknowledge"][0], life["end"][0])
        gone = [look for look in looks if not look["shown"] and look["sent"] > opened]
        closed = min((look["t"] for look in gone if look["t"] >= may_close), default=history.end)
        faults = {
            "was gone while it had to stay": [look for look in gone if look["t"] < may_close],
            "came back after it had closed": [look for look in shown if look["sent"] > closed],
            "was marked before anybody had asked": [look for look in shown if look["shown"][0][1] and look["t"] < life["acknowledge"][0]],
            "had lost its mark": [look for look in shown if not look["shown"][0][1] and look["sent"] > life["acknowledge"][1]],
        }
        for fault, evidence in faults.items():
            if evidence:
                yield f"`{life['alarm']}`, acknowledged at {life['acknowledge']} and ended at {life['end']}, {fault}: {evidence[:3]}"
