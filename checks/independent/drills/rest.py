"""A drill on a leader that is deposed while its building rests, and so has no timer running to tell it."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from drive.node import wait_until

from .desk import PATIENCE_S
from .plant import BOUND_S

REST_S = 12  # By then the leader's duties come only every 10 s.
QUEUED_S = 0.5


@contextlib.contextmanager
def _frozen(_, leader):
    leader.freeze()
    try:
        yield
    finally:
        leader.resume()


def _cut_off(desk, leader):
    others = [node.name for node in (*desk.cluster.coordinators, *desk.cluster.gateways, desk.annex.gateway) if node is not leader]
    return desk.cluster.network.cut([link for other in others for link in ((leader.name, other), (other, leader.name))])


def resting_leader(desk):
    for fault in (_frozen, _cut_off):
        _depose_and_ask(desk, fault)


def _settled_leader(desk):
    """Leaders are spread anew after a fault. One that moved during the rest would leave only a follower to be deposed."""
    seen = []

    def has_stayed():
        seen.append(desk.leader("y"))
        time.sleep(REST_S)
        return desk.leader("y") is seen[-1]

    wait_until("one leader to keep y", has_stayed, PATIENCE_S)
    return seen[-1]


def _depose_and_ask(desk, fault):
    """The others replace a tuple. The old leader is then sent questions, which are waiting for it when the fault ends."""
    old, new = desk.record.stamp(), desk.record.stamp()
    desk.commit(f'put y/desk ("rest", {old})')
    desk.cluster.wait_until_rejoined(desk.cluster.coordinators)
    leader = _settled_leader(desk)
    index = desk.cluster.coordinators.index(leader)
    time.sleep(REST_S)

    def post(node, request):
        with desk.cluster.api(BOUND_S) as api:
            return api.call(node, "POST", "/v1/transactions", request)[1]

    swap, swapped = {}, {}

    def has_swapped():
        if not swap or swapped.get("outcome") in ("aborted", "refused"):
            swap.update(desk.request(f'get y/desk ("rest", {old})', f'put y/desk ("rest", {new})'))
        swapped.clear()
        swapped.update(post(index - 1, swap))
        return swapped.get("outcome") == "committed"

    stale = (f'rd y/desk ("rest", {old})', f'get y/desk ("rest", {old})', f'none y/desk ("rest", {new})')
    with ThreadPoolExecutor(len(stale) + 1) as pool:
        with fault(desk, leader):
            began = time.monotonic()
            wait_until("a commit without the resting leader", has_swapped, PATIENCE_S)
            took_s = time.monotonic() - began
            *answers, again = (pool.submit(post, index, request) for request in (*map(desk.request, stale), swap))
            time.sleep(QUEUED_S)
    how = fault.__name__.replace("_", " ").strip()
    desk.expect("resting-leader-is-replaced", f"{how}: whether {took_s:.1f} s is in time", took_s <= BOUND_S, True)
    for line, answer in zip(stale, answers):
        desk.expect("no-stale-answer", f"{how}: whether `{line}` commits: {answer.result()}", answer.result().get("outcome") == "committed", False)
    got = [again.result().get(name) for name in ("outcome", "txn")]
    desk.expect("no-stale-answer", f"{how}: the key that the others committed", got, ["committed", swapped["txn"]], [None, None])
    desk.commit(f'get y/desk ("rest", {new})', 'none y/desk ("rest", _)')


DRILLS = (resting_leader,)
