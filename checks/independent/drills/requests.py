"""Drills that need no device and no time bound. They run again and again while the brief faults strike."""

import time
from urllib.parse import urlencode

from .desk import NO_ANSWER_YET

TURNED_AWAY = ("400", "413", "refused:invalid")
ODD_KEYS = ("é", "e\u0301", "鍵", "a b", "a+b", "a%20b", "a&b=c", "\U0001f511", "A", "a", 'q"\\', "\ufffd", "?", "x" * 180)


def limits(desk):
    mark = desk.record.stamp()
    put = f'put x/desk ("limit", {mark})'
    for what, request in {
        "a key of 201 characters": desk.request(put, key=str(mark).ljust(201, "k")),
        "a deadline of 26 s": desk.request(put, deadline_ms=26_000),
        "a body of over 1 MiB": desk.request(put, "#" * 2**20),
        "262,145 characters of lines": desk.request(put, "#" * 262_145),
        "2,001 lines": desk.request(*[put] * 2001),
        "2,001 lines, in another building": desk.request(put, *["put y/desk (1)"] * 2000),
        "17 lines on one device": desk.request(put, *['rd x/ward/damper-1 ("position", _)'] * 17),
        "33 fields": desk.request(put, f"put x/desk ({', '.join('1' * 33)})"),
        "a string of 4,097 bytes": desk.request(put, f'put x/desk ("{"s" * 4097}")'),
        "21 whole digits": desk.request(put, f"put x/desk ({'9' * 21})"),
        "an expression 33 deep": desk.request(put, f"put x/desk ({'abs(' * 33}1{')' * 33})"),
        "a name of 2,000 marks": desk.request(put, f"put x/a{chr(0x301) * 2000} (1)"),
    }.items():
        desk.expect("limits-hold", what, desk.send(request)["end"], *TURNED_AWAY)
    desk.expect("limits-hold", "what they put", desk.tuples("x/desk", f'("limit", {mark})'), [])


def arithmetic(desk):
    mark = desk.record.stamp()
    for test in ("0.1 + 0.2 = 0.3", "round(-2.5) = -3", "2 / 3 = 0.666666666666666667", f"{'9' * 20} - 1 < {'9' * 20}"):
        desk.expect("exact-arithmetic", test, desk.run(f'put y/desk ("sum", {mark})', f"if {test}")["end"], "committed")
    for value, expression in (("0", "1 / ?v"), ("9" * 20, "?v + 1"), ('"one"', "?v + 1")):
        lines = f'put x/desk ("sum", {mark}, {value})', f'rd x/desk ("sum", {mark}, ?v)', f"put y/desk ({expression})"
        desk.expect("exact-arithmetic", f"{expression} of {value}", desk.run(*lines)["end"], "aborted:nok")
    desk.expect("exact-arithmetic", "what the aborts put", desk.tuples("x/desk", f'("sum", {mark}, _)'), [])


def order_of_lines(desk):
    mark, (home, far) = desk.record.stamp(), desk.random.sample(["x/desk", "y/desk"], 2)
    desk.commit(*(f"put {home} ({mark}, {n})" for n in (1, 2, 3)), *(f"put {far} ({mark}, {n})" for n in (3, 2)))
    for what, lines, left in (
        ("the oldest with which all can match", [f"get {home} ({mark}, ?n)", f"rd {far} ({mark}, ?n)"], [1, 3]),
        ("a line sees those above it", [f"put {home} ({mark}, 4)", f"get {home} ({mark}, > 3)"], [1, 3]),
        ("`set` replaces the oldest", [f"set {home} ({mark}, 5)"], [3, 5]),
        ("`drop` takes the oldest, or nothing", [f"drop {home} ({mark}, _)", f"drop {home} ({mark}, 9)"], [5]),
        ("a variable twice in `none`", [f"none {home} (?a, ?a)", f"put {home} ({mark}, 6)"], [5, 6]),
        ("a variable twice in `drop`", [f"drop {home} (?a, ?a)", f"put {home} ({mark}, 7)"], [5, 6, 7]),
        ("a variable ends with its `none`", [f"none {far} ({-mark}, ?n)", f"get {home} ({mark}, ?n)"], [6, 7]),
        ("`none` after the last is taken", [f"get {home} ({mark}, 6)", f"none {home} ({mark}, 6)"], [7]),
    ):
        end = desk.run(*lines)["end"]
        # A plain read may come before another building's commit arrives. A transaction may not.
        gone = desk.run(*(f"none {home} ({mark}, {n})" for n in range(1, 8) if n not in left))["end"]
        listed = [n for _, n in desk.tuples(home, f"({mark}, _)")]
        desk.expect("lines-in-order", what, [end, gone, listed], ["committed", "committed", left])


def odd_keys(desk):
    """Each is sent in the body, and then in the query. No two are one key, and none is two."""
    mark, committed = desk.record.stamp(), []
    for n, odd in enumerate(ODD_KEYS):
        request = desk.request(f'put x/desk ("key", {mark}, {n})', key=f"{mark}{odd}")
        first = desk.send(request)
        code, again = desk.ask("POST", f"/v1/transactions?{urlencode({'key': request['key']})}", request["lines"].encode())
        got = [first.get("key"), code, again.get("key"), again.get("txn")]
        desk.expect("odd-keys", f"the key {odd!r}", got, [request["key"], 200, request["key"], first.get("txn")])
        committed += [n] * (first["end"] == "committed")
    for bad in ("%ff", "%fe"):
        code, _ = desk.ask("POST", f"/v1/transactions?key={mark}{bad}", f'put x/desk ("key", {mark}, -1)'.encode())
        desk.expect("odd-keys", f"a key with {bad}, which is no UTF-8", code, 400)
    desk.expect("odd-keys", "what they put", [n for *_, n in desk.tuples("x/desk", f'("key", {mark}, _)')], committed)


def lists(desk):
    for _ in range(10):
        rules = desk.must("GET", "/v1/rules?limit=1000&search=loop")
        told = {row["building"] for row in rules["rows"]} | set(rules["missing"])
        desk.expect("lists-own-up", "the buildings of the rules that loop", sorted(told & {"x", "y"}), ["x", "y"])
        desk.tuples("x/ward/probe")
        time.sleep(0.1)
    desk.expect("lists-own-up", "the locks of a device that was only listed and read", desk.annex.lines("lock", "x/ward/probe"), [])


def bad_sites(desk):
    why = f"bad {desk.record.stamp()}"
    files = desk.must("GET", "/v1/site/versions/1")["files"]
    code, _ = desk.ask("PUT", "/v1/site", {"files": {**files, "rules/bad.rules": "bag x/new\nrule r\nwhen\n"}, "why": why})
    desk.expect("bad-site-changes-nothing", "a site with a mistake", code, 400)
    code, _ = desk.ask("PUT", "/v1/site", {"files": {**files, "rules/new.rules": "bag x/new\n"}, "why": why, "base": 9999})
    desk.expect("bad-site-changes-nothing", "a base that is not in force", code, 400, 409)
    whys = [version["why"] for version in desk.must("GET", "/v1/site/versions")["versions"]]
    desk.expect("bad-site-changes-nothing", "its version and its bag", [why in whys, desk.ask("GET", "/v1/bags/x/new")[0]], [False, 404])


def tokens(desk):
    (viewer, _), (operator, name) = _token(desk, "viewer"), _token(desk, "operator")
    put = f'put x/desk ("token", {desk.record.stamp()})'
    with viewer, operator, desk.cluster.api(token="0" * 43) as stranger:
        for what, got, allowed in (
            ("a viewer reads", desk.ask("GET", "/v1/bags/x/tally", api=viewer)[0], 200),
            ("a viewer puts", desk.run(put, api=viewer)["end"], "403"),
            ("an unknown token puts", desk.run(put, api=stranger)["end"], "401"),
            ("an operator asks for `safety`", desk.run(put, api=operator, priority="safety")["end"], "403"),
            ("an operator makes a token", desk.ask("POST", "/v1/tokens", {"name": "own", "role": "admin"}, operator)[0], 403),
            ("an operator puts", desk.run(put, api=operator)["end"], "committed"),
        ):
            desk.expect("roles-hold", what, got, allowed)
        code, _ = desk.ask("DELETE", f"/v1/tokens/{name}")
        if code == 200:  # With 404 an earlier try has done it, and nobody was told that it holds.
            for node in range(operator.size):
                code, answer = operator.call(node, "POST", "/v1/transactions", desk.request(put))
                got = answer["outcome"] if code == 200 else code
                desk.expect("revoked-token-is-out", f"a put at coordinator-{node + 1}", got, 401, "refused", "aborted", *NO_ANSWER_YET)


def _token(desk, role):
    """A secret is shown once, so a try whose answer was lost is given up."""
    while True:
        name = f"{role}-{desk.record.stamp()}"
        code, answer = desk.ask("POST", "/v1/tokens", {"name": name, "role": role})
        if code != 409:
            return desk.cluster.api(token=answer["secret"]), name


DRILLS = (limits, arithmetic, order_of_lines, odd_keys, lists, bad_sites, tokens)
