"""Drills on the cluster as a whole."""

import json
import shutil
import signal
import socket
import ssl
import threading
import time

from drive.node import wait_until

from .desk import PATIENCE_S
from .plant import BOUND_S, STILL_S

FORCED_WITHIN_S = 60


def new_building(desk):
    """A reader of all buildings follows one coordinator from before the building exists."""
    seen, has_begun = [], threading.Event()

    def follow():
        with desk.cluster.api(BOUND_S) as api:
            for event in filter(None, api.events(0, "/v1/outcomes", None)):
                has_begun.set()
                if event.get("event") == "outcome" and (body := json.loads(event["data"]))["building"] == "z":
                    seen.append(body["txn"])

    threading.Thread(target=follow, daemon=True).start()
    wait_until("a stream of outcomes", has_begun.is_set, BOUND_S)
    desk.annex.more_rules += "bag z/desk\n"
    desk.apply()
    desk.annex.buildings.append("z")
    txns = [desk.commit(f"put z/desk ({n})")["txn"] for n in range(20)]
    desk.expect_within(BOUND_S, "new-building-is-streamed", "its commits", lambda: [txn for txn in seen if txn in txns], txns)


def damaged_disk(desk):
    node = desk.random.choice(desk.cluster.coordinators)
    disk = desk.cluster.disk_of(node)
    wait_until(f"{node.name} to be safe to restart", lambda: desk.cluster.is_safe_to_restart(node), 60)
    desk.faults.stop("corrupt a record", [node])
    log = max(disk.rglob("log-*"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    data = bytearray(log.read_bytes())
    data[len(data.rstrip(b"\0")) // 2] ^= 255
    log.write_bytes(data)
    errors = node.output.with_suffix(".err")
    known = errors.stat().st_size
    node.start()
    code = node.exit_code(BOUND_S)
    got = [code, log.name.encode() in errors.read_bytes()[known:]]
    desk.expect("damage-stops-the-node", "its exit code, and whether it names the file", got, [70, True])
    if code is None:
        node.send(signal.SIGKILL)
    node.reap()
    shutil.rmtree(disk)
    desk.cluster.start([node])
    desk.cluster.wait_until_rejoined([node])


def silent_coordinator(desk):
    """The first coordinator takes the connection and never answers."""
    first, mark = desk.cluster.coordinators[0], desk.record.stamp()
    desk.cluster.wait_until_rejoined(desk.cluster.coordinators)
    first.freeze()
    try:
        answer = desk.cluster.submit(f'put x/desk ("next", {mark})')
    finally:
        first.resume()
    time.sleep(STILL_S)  # It now reads the request that it was sent.
    got = [answer["outcome"], desk.tuples("x/desk", '("next", _)')]
    desk.expect("client-asks-the-next", "the outcome, and what it put", got, ["committed", [["next", mark]]])


def secrets(desk):
    folder = desk.cluster.credentials
    private = [path for path in folder.rglob("*") if path.is_file() and (path.name == "token" or b"PRIVATE KEY" in path.read_bytes())]
    desk.expect("secrets-stay-secret", "whether there are keys and tokens", len(private) > 2, True)
    desk.expect("secrets-stay-secret", "those that others can read", [str(path) for path in private if path.stat().st_mode & 0o77], [])
    words = {desk.cluster.token, *(max(path.read_text().split(), key=len) for path in private)}
    logs = (node.output.with_suffix(suffix) for node in desk.cluster.nodes for suffix in (".out", ".err"))
    told = [log.name for log in logs if any(word in text for text in [log.read_text(errors="replace")] for word in words)]
    desk.expect("secrets-stay-secret", "the logs that have one", told, [])


def no_certificate(desk):
    """A caller that has no certificate gets an alert or the end of the connection, and nothing else."""
    context = ssl.create_default_context(cafile=desk.cluster.credentials / "client" / "ca.pem")
    context.check_hostname = False
    for node in desk.cluster.coordinators:
        with socket.create_connection(("127.0.0.1", desk.cluster.network.port(node.name, node.name)), 3) as plain:
            try:
                with context.wrap_socket(plain) as connection:
                    got = "bytes" if connection.recv(1) else "ended"
            except TimeoutError:
                got = "kept"
            except (ssl.SSLError, ConnectionError):
                got = "ended"
        desk.expect("nodes-need-certificates", f"a connection to {node.name}", got, "ended")


def after_the_restore(desk):
    for building in desk.cluster.buildings():
        desk.resume(building)
    answer = desk.commit('put x/ward/damper-1 ("position", 61)', 'put y/desk ("restored")')
    desk.expect_within(BOUND_S, "resume-goes-on", "a part after a restore", lambda: desk.parts(answer), ["applied"])


def lost_log(desk):
    """All coordinators come back on disks from before some commits, which the devices remember."""
    cluster, lamps = desk.cluster, [f'put x/hall/lamp-{n} ("level", {{}})' for n in range(6)]
    desk.faults.copy_disks()
    for level in range(70, 75):
        answer = desk.commit(*(lamp.format(level) for lamp in lamps))
    wait_until("the lamps to act", lambda: set(desk.parts(answer)) == {"applied"}, BOUND_S)
    desk.faults.roll_back_all()
    ends = [desk.send(desk.request(*(lamp.format(level) for lamp in lamps)))["end"] for level in range(80, 83)]
    desk.expect("lost-log-halts", "whether a command to those devices commits", "committed" in ends, False)
    desk.expect_within(BOUND_S, "lost-log-halts", "whether there is an alarm", lambda: bool(desk.alarms("halted")), True)
    desk.must("POST", "/v1/pause", {"building": "x", "why": "old disks"})
    desk.resume("x")
    cluster.wait_until_rejoined(cluster.coordinators)


def _force(desk, survivor):
    survivor.arguments.append("--force-recovery")
    desk.cluster.start([survivor])
    survivor.arguments.pop()
    wait_until("the forced building to be paused", lambda: desk.alarms("paused"), FORCED_WITHIN_S)
    wait_until("the forced catalog", lambda: (desk.cluster.status() or {}).get("catalog_leader"), FORCED_WITHIN_S)


def forced_recovery(desk):
    """The survivor restarts twice: while it is alone, when it must be forced again, and once the others have been replaced."""
    cluster, mark = desk.cluster, desk.record.stamp()
    desk.commit(f'put x/desk ("forced", {mark})')
    survivor = desk.leader()
    lost = [node for node in cluster.coordinators if node is not survivor]
    desk.faults.stop("kill for good", cluster.coordinators)
    _force(desk, survivor)
    desk.faults.stop("kill", [survivor])
    cluster.start([survivor])
    time.sleep(BOUND_S / 3)
    with cluster.api(BOUND_S) as api:
        code, answer = api.call(cluster.coordinators.index(survivor), "GET", "/v1/bags/x/desk")
    got = [code, all(node.name in str(answer) for node in lost)]
    desk.expect("forcing-loses-no-more", f"a read after a restart alone, and whether `{answer}` says for whom it waits", got, [503, True])
    desk.faults.stop("kill", [survivor])
    _force(desk, survivor)
    for node in lost:
        shutil.rmtree(cluster.disk_of(node))
    cluster.start(lost)
    wait_until("a coordinator to spare", lambda: (cluster.status() or {}).get("failures_to_spare") == len(cluster.coordinators) // 2, PATIENCE_S)
    desk.faults.kill_and_rejoin(survivor)
    desk.expect("forcing-loses-no-more", "the pause, after a restart", desk.alarms("paused"), ["x"])
    desk.expect("forcing-loses-no-more", "what the survivor had", desk.tuples("x/desk", '("forced", _)'), [["forced", mark]])
    desk.resume("x")
    answer = desk.commit('put x/ward/damper-1 ("position", 91)')
    desk.expect_within(BOUND_S, "forcing-loses-no-more", "a part afterwards", lambda: desk.parts(answer), ["applied"])


DRILLS = (new_building, damaged_disk, silent_coordinator, secrets, no_certificate)
LAST_DRILLS = (lost_log, forced_recovery)
