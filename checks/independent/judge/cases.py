"""The drills' cases. Each names its promise, and has what the cluster said beside all that the documentation allows."""

import json


def verdicts(history):
    """The violations of each promise that some case tried."""
    found = {}
    for case in history.all("case"):
        violations = found.setdefault(case["promise"], [])
        if json.dumps(case["got"]) not in map(json.dumps, case["allowed"]):  # In Python, 1 == True.
            violations.append(f"at {case['t']:.3f}, {case['what']}: got {case['got']!r}, and not {' or '.join(map(repr, case['allowed']))}")
    return found
