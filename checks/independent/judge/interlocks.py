"""A pump that must never run against its shut valve. An entry has all of their moves so far, in order, and some of the requests."""

SHUT_BELOW = 10


def interlocks_hold(history):
    """Only an exempt command breaks an interlock, and outputs then move only towards safe. Nothing that was refused moves one."""
    entries = history.all("interlocked")
    requests = [request for entry in entries for request in entry["requests"]]
    exempt = {value for entry in entries for value in entry["exempt"]}
    refused = {value: request for request in requests if request["end"] != "committed" for value in request["values"]}
    for plant, moves in {entry["plant"]: entry["moves"] for entry in entries}.items():
        yield from (f"{plant}/{output} moved to {value} for {refused[value]}" for output, value in moves if value in refused)
        yield from unsafe_moves(plant, moves, exempt)


def unsafe_moves(plant, moves, exempt):
    stands = {"pump": 0, "valve": 0}
    for n, (output, value) in enumerate(moves):
        before, stands = stands, {**stands, output: value}
        if _is_broken(stands) and value not in exempt and not (_is_broken(before) and _is_no_worse(stands, before)):
            yield f"{plant} went from {before} to {stands}; its last moves were {moves[max(0, n - 5) : n + 1]}"


def _is_broken(stands):
    return stands["pump"] > 0 and stands["valve"] < SHUT_BELOW


def _is_no_worse(stands, before):
    return stands["pump"] <= before["pump"] and stands["valve"] >= before["valve"]
