"""Commands that say `if able`, to devices that die, lose their memory, or are taken out of service."""

import itertools

from .history import CLOCK_SLACK_S, moment
from .interlocks import unsafe_moves
from .wing import PRIORITIES, place, value, wing_of

ABSENT = ("silent", "unreachable", "mismatch", "out-of-service", "fault", "override")
ABLE_RULES = ("isolate", "restore")
PUMP, VALVE = "w/skid/pump", "w/skid/valve"


def _left_out(wing):
    """(commit, op, the follow-ups that delivered or replaced it). No transaction here has two commands for one device."""
    for commit in wing.commits:
        for op in (op for op in commit.commands if op.get("left_out")):
            ends = [
                each for each in wing.follow_ups[commit.root]
                if each["was_left_out"] and (any(other["bag"] == op["bag"] for other in each.commands) or (each["reason"], each["bag"]) == ("superseded", op["bag"]))
            ]
            yield commit, op, ends


def left_out_is_told(history):
    """A command is left out only by its line's word or an operator's. Its op and its part say so, and its alarm is open until it is settled."""
    wing = wing_of(history)
    for commit, op, ends in _left_out(wing):
        root = wing.by_name[commit.root]
        begun = commit.time - (moment(commit["decided"]) - moment(commit["begun"])) % 3600
        orders = [order for order in wing.all("out of service") if order["device"] == op["bag"] and order["sent"] <= commit.time + CLOCK_SLACK_S and begun <= order["t"]]
        is_able = root["rule"] in ABLE_RULES or "if able" in wing.requests.get(root["key"], {}).get("lines", "")
        if op["left_out"] not in ABSENT or op["left_out"] == "out-of-service" and not orders:
            yield f"{commit} left {op['bag']} out as {op['left_out']}, which it was not"
        if not is_able and not any(order["leave_out"] for order in orders):
            yield f"{commit} left {op['bag']} out, and nobody had allowed that"
        if (parts := wing.last_parts(root)) and parts.get(op["bag"]) != "left-out":
            yield f"{commit} left {op['bag']} out, and its parts are {parts}"
        newer = [other for other, each in wing.commands[op["bag"]] if other.index > commit.index and place(each) == place(op)]
        settled = min((end.time for end in ends + newer), default=wing.stock["t"]) - CLOCK_SLACK_S  # The record of a replacement comes after it.
        for look in (look for look in wing.looks if commit.known < look["sent"] and look["t"] < settled):
            if not any(alarm[:2] == ["left-out", op["bag"]] for alarm in look["alarms"]):
                yield f"{commit} still owed {op['bag']} its command at {look['t']:.3f}, and the alarms were {look['alarms']}"
                break
    yield from (f"nothing is owed any more, and {alarm} is open" for alarm in wing.all("look")[-1]["alarms"] if alarm[0] == "left-out")


def left_out_is_delivered(history):
    """A left-out command is delivered once, or a newer one to the same place replaces it. So each damper ends as its newest commands left it."""
    wing = wing_of(history)
    deliveries = {each: len(each.commands) for each in wing.commits if each["was_left_out"]}
    for commit, op, ends in _left_out(wing):
        if len(ends) != 1:
            yield f"the command of {commit} to {op['bag']} was delivered or replaced {len(ends)} times: {', '.join(map(str, ends))}"
            continue
        newer = [
            other for other in wing.commits if commit.index < other.index < ends[0].index and not other["was_left_out"]
            and any(each["op"] != "rd" and place(each) == place(op) for each in other["ops"] if each["bag"] == op["bag"])
        ]
        given = [each for each in ends[0].commands if each["bag"] == op["bag"]]
        if not given:
            if not newer:
                yield f"{ends[0]} replaced the command of {commit} to {op['bag']}, and there was no newer one"
            continue
        deliveries[ends[0]] -= 1
        if [(each["op"], place(each), each["tuple"]) for each in given] != [(op["op"], place(op), op["tuple"])]:
            yield f"{ends[0]} delivered another command than {commit} left out"
        elif overtakers := [other for other in newer if any(place(each) == place(op) for each in other.commands)]:
            yield f"{ends[0]} delivered a command of {commit['txn']} after {overtakers[0]}"
    yield from (f"{each} delivered what nothing had left out" for each, count in deliveries.items() if count)
    for device in (device for device in wing.commands if "/ward/" in device):
        *_, stack = _stacks(op for commit, op in wing.commands[device] if not commit["was_left_out"])
        row = wing.stock["devices"][device]
        shown = {None: row["tuples"][0][1], **{(hold["priority"], hold["owner"]): hold["value"] for hold in row["holds"]}}
        if shown != stack or _positions(wing, device)[-1] != _output(stack):
            yield f"the newest commands left {device} with {stack}; it is listed with {shown}, and stands at {_positions(wing, device)[-1]}"


def _stacks(ops):
    """The base value and holds of an output: at first, and after each op."""
    stack = {None: 0}
    yield stack
    for op in ops:
        stack = {slot: held for slot, held in {**stack, place(op)[1]: value(op)}.items() if held is not None}
        yield stack


def _output(stack):
    """Each priority has one owner here."""
    return stack[max(stack, key=lambda slot: PRIORITIES.index(slot[0]) if slot else -1)]


def _changes(positions):
    return [position for position, _ in itertools.groupby(positions)]


def _positions(wing, device):
    return _changes([0, *(line["tuple"][1] for line in wing.printed(device, "act"))])


def outputs_follow_the_log(history):
    """An output moves just as the commands that were carried out say, in their order, and never before one. A snapshot may skip some."""
    wing = wing_of(history)
    for device in (device for device in wing.stock["devices"] if wing.commands[device] or wing.printed(device, "act")):
        kills = [kill for kill in wing.all("killed") if kill["device"] == device]
        snapshots = [line for line in wing.printed(device, "restore") if any(commit.time < line["t"] for commit, _ in wing.commands[device][:1])]
        carried = [(commit, op) for commit, op in wing.commands[device] if not op.get("left_out")]
        for position, line in wing.first_moves(device).items():
            is_given = any(value(op) == position and commit.time - CLOCK_SLACK_S <= line["t"] for commit, op in carried)
            if position and not is_given and not _was_owed_at_a_snapshot(wing, line, snapshots):
                yield f"{device} moved to {position} by {line['t']:.3f}, and nothing had given it that"
        wanted, moved = _changes(_output(stack) for stack in _stacks(op for _, op in carried)), _positions(wing, device)
        remaining = iter(wanted)
        is_in_order = all(position in remaining for position in moved)
        # A kill can fall between a move and its line, and the moves on either side may then merge.
        if moved[-1] != wanted[-1] or not snapshots and (not is_in_order or len(wanted) - len(moved) > 2 * len(kills)):
            at = next(n for n, pair in enumerate(itertools.zip_longest(wanted, moved)) if pair[0] != pair[1])
            yield f"{device} had to go through {wanted[max(0, at - 1) : at + 4]} and end at {wanted[-1]}, and went through {moved[max(0, at - 1) : at + 4]} to {moved[-1]}"


def _was_owed_at_a_snapshot(wing, move, snapshots):
    """A snapshot may carry out what is owed, ahead of its delivery. The join may have been logged at any time since the device came back."""
    device = move["device"]
    commands = [(commit, op) for commit, op in wing.commands[device] if not commit["was_left_out"]]
    for snapshot in (line for line in snapshots if line["index"] < move["index"]):
        back = max((entry["t"] for entry in wing.all("revived") if entry["device"] == device and entry["t"] < snapshot["t"]), default=0)
        for n, (commit, op) in enumerate(commands):
            if op.get("left_out") and value(op) == move["tuple"][1] and commit.time - CLOCK_SLACK_S <= snapshot["t"]:
                if not any(place(each) == place(op) and newer.known < back for newer, each in commands[n + 1 :]):
                    return True
    return False


def released_holds_stay_gone(history):
    """A device that has lost its memory never moves to a hold that was released before it came back, even if the release was still owed."""
    wing = wing_of(history)
    for device in {kill["device"] for kill in wing.all("killed") if kill["is_wiped"]}:
        commands = [(commit, op) for commit, op in wing.commands[device] if not commit["was_left_out"]]
        returns = [entry["t"] for entry in wing.all("revived") if entry["device"] == device]
        holds = {value(op): n for n, (_, op) in enumerate(commands) if op["op"] == "hold"}
        for line in (line for line in wing.printed(device, "act") if line["tuple"][1] in holds):
            n, back = holds[line["tuple"][1]], max((t for t in returns if t < line["t"]), default=0)
            later = [(commit, op) for commit, op in commands[n + 1 :] if place(op) == place(commands[n][1])]
            if releases := [commit for commit, op in later if op["op"] == "release" and commit.known < back]:
                yield f"{device} came back wiped at {back:.3f}, and by {line['t']:.3f} moved to {line['tuple'][1]}, which {releases[0]} had released"


def out_of_service_keeps_away(history):
    """While a device is out of service no command is given to it, and it stops no request that may go ahead without it."""
    wing = wing_of(history)
    for device in {order["device"] for order in wing.all("out of service")}:
        for commit, op in wing.commands[device]:
            if not op.get("left_out") and (order := wing.is_surely_out(device, commit.time, commit.time)):
                yield f"{commit} commanded {device} under {order}"
    for key, (answer, *_) in wing.answers.items():
        request, body = wing.requests[key], answer["body"]
        order = request["shape"] == "dampers" and body["reason"] in ("nok", "unreachable") and wing.is_surely_out(body["bag"], request["t"], answer["t"])
        if order and (order["leave_out"] or "if able" in request["lines"]):
            yield f"{request} ended as {body} under {order}"


def absent_at_its_worst(history):
    """The pump never runs against its shut valve, and is not started on the strength of a valve that is left out or out of service."""
    wing = wing_of(history)
    acts = (line for line in wing.all("device") if line["event"] == "act" and line["device"] in (PUMP, VALVE))
    yield from unsafe_moves("w/skid", [(line["device"].rpartition("/")[2], line["tuple"][1]) for line in acts], exempt=())
    for commit in wing.commits:
        starts = [op for op in commit["ops"] if op["bag"] == PUMP and value(op) > 0]
        if starts and any(op["bag"] == VALVE and op.get("left_out") for op in commit["ops"]):
            yield f"{commit} starts the pump, and leaves its valve out"
        elif any(not op.get("stage") for op in starts) and (order := wing.is_surely_out(VALVE, commit.time, commit.time)):
            yield f"{commit} started the pump under {order}"
