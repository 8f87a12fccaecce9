"""What an administrator was told had been done."""

import math

from .history import CLOCK_SLACK_S


def edits_take_effect(history):
    """A firing runs the text that is in force, and each version that `apply` or a rollback reported is kept."""
    asked, edits = [{"edition": 0, "t": -math.inf}, *history.all("edit asked")], history.all("edit")
    ends = [edit["t"] for edit in edits] + [math.inf] * 2  # Edits are made one at a time, and the last may be unanswered.
    for commit in history.commits:
        for _, name, edition in commit.items("rd"):
            spans = ((edit["t"], end) for edit, end in zip(asked, ends) if edit["edition"] == edition)
            if name == "edition" and not any(sent <= commit.known and commit.start <= end for sent, end in spans):
                yield f"{commit} ran edition {edition}; the edits were {asked[1:]}, done at {ends}"
    for entry in history.all("versions"):
        kept = {version["version"]: version["why"] for version in entry["versions"]}
        for edit in edits:
            is_lost = edit["version"] not in kept or edit["why"] not in (None, kept[edit["version"]])
            if is_lost and edit["version"] >= min(kept):
                yield f"{edit} is not among the versions {kept}"


def disabled_rules_rest(history):
    """A disabled rule does not fire for a new match until its time is up, whatever fails meanwhile."""
    for disable in history.all("disable"):
        ends, rules = disable["sent"] + disable["for_s"] - CLOCK_SLACK_S, set(disable["rules"])
        for commit in history.commits:
            if commit.rule in rules and commit.start > disable["t"] and commit.decided < ends:
                yield f"{commit} was decided {ends - commit.decided:.3f} s before its rule's time was up"


def old_unit_shut_out(history):
    """A replaced unit votes and locks no more. No next unit joins here, so nothing that names the device commits."""
    replaced = {entry["device"]: entry["t"] for entry in history.all("replace")}
    for commit in history.commits:
        for _, item in commit.ops:
            if commit.start > replaced.get(item[0], math.inf):
                yield f"{item[0]} was replaced at {replaced[item[0]]:.3f}, and took part in {commit}"
    for device, t in replaced.items():
        for line in history.device_lines.get(device, ()):
            if line["event"] == "lock" and line["since"] > t:
                yield f"{device} was replaced at {t:.3f}, and its old unit locked at {line['t']:.3f}"
