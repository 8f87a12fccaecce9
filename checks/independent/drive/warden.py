"""Stands in for the operator who resets latches. Clients reset their own way; this one frees the outputs that rules command."""

import time
from concurrent.futures import ThreadPoolExecutor

LOOK_EVERY_S = 0.2
SILENCE_S = 1
STANDS_FOR_S = {"damper": 0.4, "fan": 0.4, "vent": 0.4, "gas": 2}  # Time for lesser work to meet the latch.
HANDS = 8


def reset_latches(cluster, make_client, buildings, record, stop):
    first_seen, under_way, node = {}, {}, 0
    idle = [make_client(f"warden {n}") for n in range(HANDS)]

    def reset(row):
        client, stamp = idle.pop(), record.stamp()
        try:
            lines = [f"resets {row['txn']}", f'put {row["device"]} ("{row["point"]}", {stamp})']
            client.transact(stamp, "reset", lines, 5000, "manual")
        finally:
            idle.append(client)

    with cluster.api(SILENCE_S) as api, ThreadPoolExecutor(HANDS) as pool:
        while not stop.wait(LOOK_EVERY_S):
            code, page = api.call(node, "GET", "/v1/latches?limit=1000")
            node = (node + (code != 200 or bool(page["missing"]))) % api.size
            for row in page["rows"] if code == 200 and cluster.latches else ():
                latch, now = (row["device"], row["txn"]), time.monotonic()
                stands_s = STANDS_FOR_S.get(row["device"].rpartition("/")[2]) if row["device"].partition("/")[0] in buildings else None
                if stands_s and now - first_seen.setdefault(latch, now) >= stands_s and latch not in under_way:
                    under_way[latch] = pool.submit(reset, row)
            for latch in [latch for latch, job in under_way.items() if job.done()]:
                under_way.pop(latch).result()
