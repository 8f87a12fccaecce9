"""One run: load with brief faults, then lasting ones, nodes dead for good, a last power cut, and stock-taking."""

import itertools
import random
import threading
import time
import traceback

from drills import player
from drills.annex import Annex
from drills.desk import Desk
from wing.wing import Wing

from . import archives, processor
from .attendant import attend
from .backlog import Backlog
from .backup import saved_items, waiting_items
from .campus import Campus
from .client import Client
from .clocks import NOTICED_S, Clocks
from .cluster import ROUSE, Cluster, release_of
from .faults import Faults
from .guests import Guests
from .node import Stuck, wait_until
from .ordeals import MEMBERS, Ordeals
from .record import Record
from .stock import Stock
from .upkeep import Upkeep
from .warden import reset_latches
from .watchers import DeviceLogs, follow_outcomes
from .workload import crowd, drift, flicker, hold_long, jog, leak, stir

BETWEEN_ORDEALS_S = 3
DEAD_FOR_GOOD_S = 3
PROGRESS_S = 10
OLD_RELEASE_S = 10
SETTLE_PATIENCE_S = 100  # A rule that keeps failing may be paced to one try a minute.
GAPS_S = (1, 5, 18, 3)  # By lane. Outages must be rare enough to leave the time bounds something to judge.
UPKEEP_GAP_S = 3
UPKEEP_SILENCE_S = 20
ROOM_SENSORS = [("button", "press"), ("co2", "ppm")]
PLANT_SENSORS = [("bell", "press"), ("reader", "press"), ("damp", "ppm"), ("heat", "ppm"), ("door", "knock")]
PLANT_FIRINGS_A_SECOND = 4
FIRST_WING_STAMP = 100_000_001  # Its keys must differ from those of the main load.


class Trial:
    def __init__(self, options, folder, record, say):
        self._options, self._record, self._say = options, record, say
        annex = Annex(has_interlocks=not options.upgrade_from) if options.drills else None
        has_wing = not options.upgrade_from or release_of(options.upgrade_from) == "0.4.1"
        self._wing = Wing(Record(FIRST_WING_STAMP), has_rules=not options.upgrade_from) if has_wing else None
        self._campus = Campus(options.buildings, options.cells, options.rooms, annex, self._wing, rules_reset=not options.upgrade_from)
        self._cluster = Cluster(
            self._campus, options.coordinators, folder, record, options.upgrade_from or ROUSE, options.gateways_a_process,
            range(*options.ports), Clocks(folder, record, say) if options.clocks else None,
        )
        self._device_logs = DeviceLogs(self._cluster.racks, record)
        self._faults = Faults(self._campus, self._cluster, self._device_logs, record, say)
        self._ordeals = Ordeals(self._faults, self._cluster, record, options.lasting_seconds)
        self._backlog = Backlog(record.entries)
        self._stop_faults, self._stop_load, self._stop_resetting, self._stop_attending, self._stop_watching = (threading.Event() for _ in range(5))

    def run(self):
        self._record.note("site", **self._campus.describe())
        try:
            self._play()
        except Stuck as error:
            self._record.note("trouble", what=str(error))
        finally:
            for stop in (self._stop_faults, self._stop_load, self._stop_resetting, self._stop_attending, self._stop_watching):
                stop.set()
            if self._wing:
                self._wing.close(self._record)
            self._cluster.close()
            self._device_logs.close()
        self._record.note("end")

    def _play(self):
        self._spawn(self._device_logs.follow, self._stop_watching)
        self._cluster.found()
        self._spawn(processor.follow, self._record, self._stop_load)
        self._watch_outcomes()
        self._spawn(attend, self._cluster, self._campus.buildings, self._record, self._stop_attending)
        warden = self._spawn(reset_latches, self._cluster, self._client, self._campus.buildings, self._record, self._stop_resetting)
        self._say("every device has joined")
        clients = [self._client(f"client {n}") for n in range(self._options.clients)]
        upkeep = Upkeep(self._cluster.api(UPKEEP_SILENCE_S), self._client("upkeep"), self._campus, self._record, self._say)
        if self._wing and self._wing.has_rules:
            self._wing.begin(self._spawn, self._random)
        load = [*self._start_load(clients), self._spawn(self._tell_progress)]
        time.sleep(self._options.warm_up)
        still_old = self._upgrade(upkeep) if self._options.upgrade_from else []
        load_began = time.time()
        load.append(self._spawn(hold_long, self._campus.plants, self._client("long holds"), self._record))
        load.append(self._spawn(archives.spot_check, self._client("auditor"), self._random("audit"), self._record, self._stop_load))
        self._faults.copy_disks()
        lanes = [
            self._spawn(self._deal, deck, gap_s, self._random(f"lane {n}"), self._options.every_fault)
            for n, (deck, gap_s) in enumerate(zip(self._faults.lanes(self._options.blackouts), GAPS_S))
        ]
        lanes.append(self._spawn(self._deal, upkeep.deck(), UPKEEP_GAP_S, self._random("upkeep"), True))
        desk = Desk(self._cluster, self._faults, self._campus, self._record, self._random("drills"))
        drills = player.Player(desk, self._options.drills, self._say)
        lanes.append(self._spawn(drills.repeat, player.UNDER_FIRE, self._stop_faults))
        self._stop_faults.wait(self._options.seconds)
        self._finish(self._stop_faults, lanes)
        if still_old:
            self._survive(self._ordeals.upgrade_in_turn, still_old)
        if self._wing and not self._wing.has_rules:  # Its words need the new version, and no rollback may take them away.
            self._wing.has_rules = True
            upkeep.edit(self._random("wing"))
            self._wing.begin(self._spawn, self._random)
        for name in self._options.lasting:
            time.sleep(BETWEEN_ORDEALS_S)
            self._survive(self._ordeals.play, name, self._random(name))
        if self._cluster.clocks:  # A new epoch needs the right date and time.
            self._cluster.clocks.set(0)
            time.sleep(2 * NOTICED_S)
        drills.play(player.UNDER_LOAD)

        dead = self._faults.kill_for_good(self._random("for good"))
        time.sleep(DEAD_FOR_GOOD_S)
        self._record.note("load", start=load_began, firings_a_second=self._options.firings)
        wing = [self._spawn(self._wing.settle)] if self._wing else []
        self._finish(self._stop_load, load)
        self._say("settling")
        self._settle()
        self._finish(self._stop_resetting, [warden])
        self._settle()
        self._finish(None, wing)
        self._record.note("load ended")
        self._cluster.note_spare()
        self._cluster.start([node for node in dead if node in self._cluster.gateways])
        self._faults.cut_power(0)
        self._take_stock(clients, upkeep)
        if self._options.drills:
            self._stop_watching.set()
            drills.play(player.LAST)

    def _survive(self, job, *arguments):
        """If it gets stuck the run fails, but goes on with every node. Cut short, it would leave work in flight to be misjudged."""
        try:
            job(*arguments)
        except Stuck as error:
            self._record.note("trouble", what=str(error))
            self._say(f"{error}; the run goes on")
            self._cluster.start([node for node in self._cluster.nodes if not node.is_started()])
            if set(self._options.lasting) & set(MEMBERS):
                self._ordeals.restore_members()

    def _upgrade(self, upkeep):
        """Returns the nodes that stay on the old release until the brief faults are over."""
        time.sleep(OLD_RELEASE_S)
        if self._cluster.is_on_first_release():
            self._ordeals.upgrade_at_once(upkeep, self._random("upgrade"))
            return []
        if not self._cluster.can_upgrade_in_turn():
            raise SystemExit("this check cannot start on 0.2.0; start on 0.1.0, or on 0.3.0 or later")
        groups = self._cluster.coordinators, self._cluster.gateways
        still_old = [node for group in groups for node in group[1::2] if self._options.mixed]
        first = [node for group in groups for node in group if node not in still_old]
        self._ordeals.upgrade_in_turn(first, are_the_last=not still_old)
        return still_old

    def _client(self, name):
        return Client(self._cluster.api(), self._device_logs, self._random(name), self._record)

    def _start_load(self, clients):
        campus = self._campus
        think_s = self._options.think_ms / 1000
        load = [self._spawn(client.work, campus, self._cluster, think_s, self._stop_load) for client in clients]
        for zones, sensors, rate in (
            (campus.rooms, ROOM_SENSORS, self._options.firings),
            (campus.plants, PLANT_SENSORS, PLANT_FIRINGS_A_SECOND * len(campus.plants)),
        ):
            load.append(self._spawn(
                stir, zones, sensors, rate, self._options.ramp, self._cluster, self._random(zones[0].name),
                self._record, self._stop_load,
            ))
        for job in (crowd, flicker, leak, jog):
            load.append(self._spawn(job, campus.plants, self._cluster, self._random(job.__name__), self._record, self._stop_load))
        for plant, kind in itertools.product(campus.plants, ("sun", "sky")):
            chance = self._random(f"{plant.name}/{kind}")
            load.append(self._spawn(drift, plant, kind, self._cluster, chance, self._record, self._stop_load))
        guests = Guests(self._cluster, campus, self._record, self._stop_load)
        return load + [self._spawn(job, self._random(f"guests {job.__name__}")) for job in (guests.issue, guests.ask, guests.listen)]

    def _tell_progress(self):
        fired = 0
        while not self._stop_load.wait(PROGRESS_S):
            self._backlog.has_moved()
            before, fired = fired, self._backlog.firings
            self._say(f"{(fired - before) / PROGRESS_S:.0f} firings committed a second")

    def _deal(self, deck, gap_s, chance, must_finish):
        """Plays shuffled decks until the faults end. If it must finish its first, it then does so without gaps."""
        while must_finish or not self._stop_faults.is_set():
            for card in chance.sample(deck, len(deck)):
                if self._stop_faults.wait(chance.uniform(0.5, 1.5) * gap_s) and not must_finish:
                    return
                card(chance)
            must_finish = False

    def _watch_outcomes(self):
        begun = {building: threading.Event() for building in self._campus.buildings}
        for building, event in begun.items():
            self._spawn(follow_outcomes, self._cluster, building, self._record, self._recall, event, self._stop_watching)
        wait_until("the streams of outcomes", lambda: all(event.is_set() for event in begun.values()), 30)

    def _recall(self, building, first, last):
        self._spawn(Stock(self._record).recall, self._client("recall"), building, first, last)

    def _settle(self):
        """Waits until nothing is undecided or pending, and devices and streams have long been silent."""
        busy_at = time.monotonic()

        def is_quiet(building):
            nonlocal busy_at
            if self._backlog.has_moved() or building["undecided"] or building["pending_parts"]:
                busy_at = time.monotonic()
            return time.monotonic() - busy_at > 3 and not self._backlog.unfinished()

        try:
            self._cluster.wait_for("the cluster to settle", is_quiet, SETTLE_PATIENCE_S)
        except Stuck as error:
            self._say(f"{error}; what is read from now on may still be changing")
            self._record.note("unsettled")
            self._record.note("trouble", what=f"{error}: {self._backlog.unfinished()[:10]} {self._cluster.status()}")

    def _take_stock(self, clients, upkeep):
        self._say("taking stock")
        stock, buildings = Stock(self._record), self._campus.buildings
        wing = [self._spawn(self._wing.take_stock)] if self._wing else []
        self._finish(None, [self._spawn(client.ask_everything_again) for client in clients] + wing)
        self._finish(None, [self._spawn(stock.list_building, self._client(name), name) for name in buildings])
        if stock.listed != set(buildings):
            raise Stuck(f"only {sorted(stock.listed)} could be listed")
        self._record.note("listed")
        self._say("asking every device")
        probes = [
            self._spawn(stock.probe, self._client(f"cell {n}"), zones) for n, zones in enumerate(self._campus.zones_by_cell())
        ]
        upkeep.command_replaced(self._random("replaced"))
        self._finish(None, probes)
        self._settle()
        self._say("reading history and health")
        self._finish(None, [self._spawn(stock.read_past, self._client(name), name) for name in buildings])
        self._say("reading the audit and trends")
        self._survive(archives.read_audit, self._client("audit"), self._record)
        self._finish(None, [
            self._spawn(archives.read_trends, self._client(name), self._campus.busy_devices(name), self._record) for name in buildings
        ])
        self._record.note("versions", versions=upkeep.versions())
        self._cluster.wait_for("the alarms", self._note_alarms, 30)
        for backup in upkeep.backups:
            items, waiting = (
                [item for item in read(backup["file"]) if item[0].partition("/")[0] in buildings] for read in (saved_items, waiting_items)
            )
            self._record.note("backup", sent=backup["sent"], t=backup["t"], items=items, waiting=waiting)
        self._stop_attending.set()
        # What devices do for a restore is no transaction's. A sensor also takes brief locks at rest, so the record ends between those.
        wait_until("every lock to end", lambda: self._device_logs.close_if(self._backlog.has_no_lock), 30)
        self._say("restoring the last backup")
        self._restore(upkeep)
        self._finish(None, [self._spawn(stock.list_stores, self._client(name), name, "restored") for name in buildings])
        self._survive(archives.read_audit, self._client("audit"), self._record)
        self._record.note("stock taken")

    def _restore(self, upkeep):
        entries = self._record.entries
        first = len(entries)
        self._record.note("restore asked")
        upkeep.restore()

        def all_are_told():
            return {entry["building"] for entry in entries[first:] if entry["kind"] == "missed"} == set(self._campus.buildings)

        wait_until("each stream to tell of the new epoch", all_are_told, 30)

    def _note_alarms(self, building):
        self._record.note("alarms", building=building["name"], alarms=building["alarms"])
        return True

    def _random(self, purpose):
        return random.Random(f"{self._options.seed} {purpose}")

    def _spawn(self, job, *arguments):
        def guarded():
            try:
                job(*arguments)
            except Exception as error:  # A thread that died unseen could let a run pass.
                what = str(error) if isinstance(error, Stuck) else traceback.format_exc()
                self._record.note("trouble", what=what)
                self._stop_faults.set()

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    @staticmethod
    def _finish(stop, threads):
        if stop:
            stop.set()
        for thread in threads:
            thread.join()
