"""Drills on edits that would disarm a `safety` rule or lose tuples."""

from .plant import BOUND_S

NOTES = "bag x/notes\n"
SMOKE = "rule smoke\n  priority safety\n"
REFUSED = (400, 409)


def _edited(files, old, new):
    if not any(old in text for text in files.values()):
        raise ValueError(f"the site has no `{old}`")
    return {name: text.replace(old, new) for name, text in files.items()}


def harmful_edits(desk):
    why = f"harm {desk.record.stamp()}"
    desk.commit(f'put x/notes ("{why}")')
    files = desk.files()
    smoke = files["rules/annex.rules"].partition(SMOKE)[2].partition("end\n")[0]
    for what, old, new, consent, named in (
        ("a `safety` rule removed", f"{SMOKE}{smoke}end\n", "", {}, "smoke"),
        ("its priority lowered", SMOKE, "rule smoke\n", {}, "smoke"),
        ("the same, with leave for another rule", SMOKE, "rule smoke\n", {"disarm": ["vent"], "drop_tuples": ["*"]}, "smoke"),
        ("a detector out of its glob", "x/ward/det-*", "x/ward/det-2*", {}, "smoke"),
        ("a full bag removed", NOTES, "", {}, "x/notes"),
        ("a full bag renamed", NOTES, "bag x/memos\n", {"disarm": ["*"], "drop_tuples": ["x/desk"]}, "x/notes"),
    ):
        code, answer = desk.ask("PUT", "/v1/site", {"files": _edited(files, old, new), "why": why, **consent})
        got = [code in REFUSED, named in answer.get("message", "")]
        desk.expect("harmful-edit-is-refused", f"{what}: whether {code} {answer} refuses it and names {named}", got, [True, True])
    whys = [version["why"] for version in desk.must("GET", "/v1/site/versions")["versions"]]
    desk.expect("harmful-edit-is-refused", "its version, and the tuple", [why in whys, desk.tuples("x/notes", f'("{why}")')], [False, [[why]]])


def harm_by_consent(desk):
    """A rollback would remove a new `safety` rule and a new bag."""
    before = desk.must("GET", "/v1/site/versions")["versions"][-1]["version"]
    rules = desk.annex.more_rules
    desk.annex.more_rules += 'bag x/extra\nrule extra\npriority safety\nwhen\nrd x/desk ("extra")\ndo\nput x/extra (1)\nend\n'
    desk.apply()
    desk.annex.more_rules = rules
    desk.commit("put x/extra (0)")
    desk.fail_over()
    disarm, drop = {"disarm": ["extra"]}, {"drop_tuples": ["x/extra"]}
    codes = [desk.ask("PUT", "/v1/site", {"files_of": before, "why": "a drill", **consent})[0] for consent in ({}, disarm, drop)]
    desk.expect("harmful-edit-is-refused", f"whether a rollback is, without both flags: {codes}", set(codes) <= set(REFUSED), True)
    desk.must("PUT", "/v1/site", {"files_of": before, "why": "a drill", **disarm, **drop})
    desk.expect_within(BOUND_S, "harmful-edit-is-refused", "the alarm, with both", lambda: desk.alarms("discarded"), ["x"])


UNDER_FIRE = (harmful_edits,)
DRILLS = (harm_by_consent,)
