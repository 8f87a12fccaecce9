"""The audit, against what clients were told. A *look* is one reading of it: of all of it, or of one key's records."""

import math
from collections import Counter

from .history import Unjudged, moment
from .holds import VERSION_SPREADS_S


def audit_lasts(history):
    """Each answered command with a reason is in the audit once, and so is all else that is listed for it. A restore removes none.

    An answer that says that it may lack some is excused for those, and for no double.
    """
    if not any(look["is_whole"] and not look["key"] for look in history.all("audit")):
        raise Unjudged("the run ended before the whole audit was read")
    due = _due(history)
    for look in history.all("audit"):
        counts = Counter(name for record in look["records"] if (name := _name(history, record)))
        yield from (f"at {look['t']:.3f} the audit had {name} {count} times" for name, count in counts.items() if count > 1)
        for name in ([look["key"]] if look["key"] else due) if look["is_whole"] else ():
            if due.get(name, math.inf) < look["sent"] and not counts[name]:
                yield f"at {look['t']:.3f} the audit lacked {name}, which was told at {due[name]:.3f}"


def _name(history, record):
    """A request of the load goes by its key, any other decision by its transaction, and an edit by its reason."""
    if decision := record.get("decision"):
        return decision["key"] if decision.get("key") in history.requests else decision["txn"]
    why = record.get("action", {}).get("why")
    return why if any(edit["why"] == why for edit in history.all("edit")) else None


def _due(history):
    """When each thing that the audit must have was first told, by its name."""
    began = history.guarded + VERSION_SPREADS_S if history.is_upgraded else -math.inf
    due = {edit["why"]: edit["t"] for edit in history.all("edit") if edit["why"] and edit["sent"] > began}
    for key, request in history.requests.items():
        reports = history.reports_by_key.get(key)
        if reports and request["t"] > began and _is_audited(history, request, reports[0]["body"]):
            due[key] = reports[0]["t"]
    for report in history.reports:
        body = report["body"]
        if history.priority_of(body.get("rule", "")) == "safety" and moment(body["begun"]) > began:
            due.setdefault(body["txn"], report["t"])
    return due


def _is_audited(history, request, body):
    if request.get("why") or request["priority"] in ("manual", "safety"):
        return True
    commit = history.by_name.get(body["txn"])
    return commit and (commit.later or commit.items("alarm") or any(map(history.role, commit.items("get", "put", "hold", "release"))))


def true_audit(history):
    """The audit tells each decision as it was reported, with its reason, and shows nothing else as committed."""
    by_txn = {report["body"]["txn"]: report["body"] for report in history.reports if report["body"]["txn"]}
    followed = {device.partition("/")[0] for device in history.site["devices"]}  # Nobody follows the drills' own building.
    for look in history.all("audit"):
        for shown in (record["decision"] for record in look["records"] if "decision" in record and record["building"] in followed):
            reports = history.reports_by_key.get(shown.get("key"))
            told = reports[0]["body"] if reports else by_txn.get(shown["txn"])
            if not _agree(history, shown, told) if told else shown["outcome"] == "committed":
                yield f"the audit has {shown}; it was reported as {told}"
            request = history.requests.get(shown.get("key"))
            if request and shown.get("why") != request.get("why"):
                yield f"the audit gives {request['key']} the reason {shown.get('why')!r}, and not {request.get('why')!r}"


def _agree(history, shown, told):
    return all(shown[name] == told[name] for name in ("outcome", "txn", "reason")) and history.are_same_ops(shown["ops"], told["ops"])
