"""Rules that do nothing but send a reading to actuators. Their commit may carry a newer value than was voted on."""

from collections import defaultdict

from .devices import fell_in_a_kill
from .history import moment
from .lines import LINE


def sent_values_arrive(history):
    """Each actuator of such a rule acts on just the readings that its commits record, in the order they were sensed."""
    unprinted = {}
    for rule, (actuators, commits) in _senders(history).items():
        by_value = {commit.ops[0][1][2]: commit for commit in commits}
        for actuator in actuators:
            acted = [item[2] for _, item in history.acts(actuator)]
            if strays := [value for value in acted if value not in by_value]:
                yield f"{actuator} acted on {strays}, which no commit of {rule} had read"
            if acted != sorted(set(acted)):  # Each reading is above the one before.
                yield f"{actuator} went back to an older reading, or repeated one: {acted}"
            for value in by_value.keys() - set(acted):
                if not fell_in_a_kill(history, by_value[value], actuator, unprinted):
                    yield f"{actuator} never acted on the {value} of {by_value[value]}"


def overtaken_firings(history):
    """How many such firings committed, and how many of them with a reading that was sensed after they had begun."""
    commits = [commit for _, own in _senders(history).values() for commit in own]
    names = {commit.name for commit in commits}
    begun = {body["txn"]: moment(body["begun"]) for report in history.reports if (body := report["body"])["txn"] in names}
    return len(commits), sum(commit.start > begun[commit.name] for commit in commits)


def _senders(history):
    """By rule, its actuators and its commits. No other rule and no client commands those actuators."""
    commits = defaultdict(list)
    for commit in history.commits:
        commits[commit.rule].append(commit)
    return {
        rule: ([LINE.fullmatch(line)[2] for line in lines[1:]], commits[rule])
        for rule, lines in history.site["rules"].items()
        if rule.partition(":")[0] in history.site["senders"]
    }
