"""A night shift and an inspection from the console alone, on a busy campus that loses the coordinator which served the page.

With SCREENSHOTS=DIR it saves a picture of each step."""

import csv
import itertools
import os
import re
import signal
import threading
from datetime import date, datetime, timedelta
from pathlib import Path
from zoneinfo import ZoneInfo

from browser import ENTER, TAB, Browser
from by_hand import ClusterCase, kill, type_in
from campus import until

ZONE = "Asia/Kathmandu"
LABS = [f"{building}/floor-{floor}/lab-{room}" for building in ("east", "west") for floor in (1, 2) for room in range(1, 7)]
ROOM = "east/floor-3/isolation"
FRIDGE = "east/floor-1/pharmacy/fridge"
PHONE, DESK = 390, 1320
FIRINGS_A_SECOND = 10
AWKWARD = '=1+1;@x "filter" <b>now</b>'
RULES = f"""
rule ventilate for lab in */*/lab-*
when; rd {{lab}}/co2 ("ppm", ?ppm); do; put {{lab}}/damper ("position", ?ppm / 20); end

never fan-against-damper
  {ROOM}/exhaust ("speed", > 80)
  {ROOM}/damper ("position", < 50)
end

setpoint {ROOM}/cooling holds 22 in 18..26 "°C"
schedule {ROOM}/visiting holds "mon-fri 14:00-16:00" except "12-25"
"""


def site():
    points = [(f"{lab}/co2", "ppm,sensor,number,0,5000,600,ppm") for lab in LABS]
    points += [(f"{zone}/damper", "position,actuator,number,0,100,30,%") for zone in [*LABS, ROOM]]
    points += [(f"{ROOM}/exhaust", "speed,actuator,number,0,100,40,%"), (f"{ROOM}/pressure", "pa,sensor,number,-50,50,-8,Pa"),
               (f"{ROOM}/sign", "text,actuator,string,,,vacant,"), (f"{ROOM}/door", "opened,event,boolean,,,,"),
               (FRIDGE, "temp,sensor,number,-30,60,4,°C")]
    nearly_spent = {FRIDGE: date.today() - timedelta(days=1350)}
    cells = {device: "/".join(device.split("/")[:2]) + "/gw" for device, _ in points}
    return {
        "site.yaml": f"time_zone: {ZONE}\n",
        "gateways.csv": "gateway\n" + "".join(f"{cell}\n" for cell in sorted(set(cells.values()))),
        "devices.csv": "device,gateway,wake_period_s,on_demand,allowance_ua,battery_fitted\n" + "".join(
            f"{device},{cell},5,yes,{6 if device == FRIDGE else 600},{nearly_spent.get(device, '')}\n" for device, cell in cells.items()),
        "points.csv": "device,point,role,type,min,max,initial,unit\n" + "".join(f"{device},{rest}\n" for device, rest in points),
        "alarms.csv": "alarm,for,point,above,text,severity\n"
                      f"warm,{FRIDGE},temp,8,vaccines are at risk,critical\nleaking,{ROOM}/pressure,pa,-2.5,air may leave the room,high\n",
        "rules/campus.rules": RULES,
    }


class BatteryDateTest(ClusterCase):
    def test_a_date_that_a_spreadsheet_has_rewritten_gets_a_warning(self):
        files = site()
        self.write_site(files | {"devices.csv": re.sub(r"\d{4}-\d\d-\d\d", "1/5/2024", files["devices.csv"])})
        checked = self.run_rouse("check", "site")

        self.assertEqual(checked.returncode, 0)
        self.assertRegex(checked.stdout + checked.stderr, r"devices.csv.*battery_fitted '1/5/2024' is not a date")


class ShiftTest(ClusterCase):
    def setUp(self):
        super().setUp()
        self.write_site(files := site())
        self.issue(3)
        self.coordinators = {number: self.start_coordinator(number) for number in self.apis}
        self.browser = Browser(self.folder)
        self.addCleanup(self.browser.close)
        self.rouse("apply", "site")
        self.gateways = self.start_gateways()
        self.devices = self.start_devices()
        self.token = self.rouse("token", "create", "ann", "--role", "operator")["secret"]
        self.await_joined(files["devices.csv"].count("\n") - 1)
        self.began = datetime.now(ZoneInfo(ZONE)).date()
        self.keep_busy()

    def keep_busy(self):
        over = threading.Event()

        def play():
            for turn, lab in enumerate(itertools.cycle(LABS)):
                if over.wait(1 / FIRINGS_A_SECOND):
                    return
                type_in(self.devices, f"{lab}/co2 ppm {500 + turn * 140 % 1100}")
        player = threading.Thread(target=play)
        player.start()
        self.addCleanup(player.join)
        self.addCleanup(over.set)

    def test_a_night_shift_on_a_phone_and_an_inspection_at_a_desk_outlast_the_pages_coordinator(self):
        self.resize(PHONE)
        self.browser.open(f"http://{self.apis[1]}/console/")
        self.browser.type("#token", self.token + "\n")
        self.browser.await_text("#who", r"ann \(operator\)")
        self.handle_alarms()
        self.override_the_exhaust()
        self.lose_sight_of_the_pressure()
        self.change_the_settings()
        self.resize(DESK)
        self.inspect_the_pressure()
        self.export_the_lists()
        self.export_the_audit()
        self.assertEqual([error for error in self.browser.errors() if not re.search(r"/v1/\S+ - Failed to load.*(net::|503)", error)], [])

    def handle_alarms(self):
        self.visit("alarms")
        type_in(self.devices, f"{FRIDGE} temp 11.5")
        self.browser.await_text(".alarms", "vaccines")
        type_in(self.devices, f"{ROOM}/pressure pa -1.5")
        self.browser.await_text(".alarms", r"(?s)critical.*vaccines are at risk.*high.*air may leave")
        self.look("alarms")
        self.press(f"Acknowledge leaking:{ROOM}")
        self.browser.await_text(".alarms", "Acknowledged by ann")
        self.press(f"Shelve warm:{FRIDGE}")
        self.browser.keys("4", TAB, "defrosting", ENTER)
        self.await_outcome(r"Shelve warm.* for 4 h\s+done")
        self.browser.await_text(".shelf", r"(?s)vaccines are at risk.*ann.*defrosting")
        self.look("shelved")

    def override_the_exhaust(self):
        self.visit("points")
        for zone in "east", "east/floor-3", ROOM:
            self.browser.enter(f".tree a[href='#points/{zone.replace('/', '%2F')}']")
            self.browser.await_text("#title", f"^{zone}$")
            self.browser.await_text(".points", r"\d")
            self.look("zone-" + zone.rpartition("/")[2])
        self.browser.await_text(".points tr", r"pressure.pa\s+-1.5 Pa\s+(now|\d+ s)\s+ok")

        self.press(f"Override {ROOM}/exhaust.speed")
        self.browser.keys("95", TAB, "2", TAB, AWKWARD)
        self.look("override")
        self.browser.keys(ENTER)
        self.await_outcome(r"aborted.*nok.*the interlock fan-against-damper.*Nothing was changed")
        self.look("interlock")

        self.browser.enter("[data-offer]")
        self.browser.keys("75.5")
        kill(self.coordinators[1])
        self.browser.keys(ENTER)
        self.await_commit(r"75.5 % for 2h\s+committed\s+applied")
        self.browser.await_text("#node", "coordinator-[23]")
        self.browser.await_text(".points tr", r"(?s)exhaust.speed\s+75.5 %.*client:ann\s+manual, (2 h|1\d\d min) left")
        self.look("held")

        self.press(f"Override {ROOM}/sign.text")
        self.browser.keys(AWKWARD, TAB, TAB, "patient admitted", ENTER)
        self.await_commit(r"sign.text.*\s+committed\s+applied")
        self.browser.await_text(".points", re.escape(AWKWARD))

        self.visit("holds")
        self.press(f"Release {ROOM}/exhaust.speed")
        self.browser.keys("door seal mended", ENTER)
        self.await_commit(r"Release.*\s+committed\s+applied")
        self.devices.printed(r'(?s)exhaust act \("speed", 75.5\).*exhaust act \("speed", 40\)')
        self.assertNotIn('exhaust act ("speed", 95)', self.devices.text())
        self.look("holds")

    def change_the_settings(self):
        self.visit("settings")
        self.press(f"Change {ROOM}/cooling")
        self.browser.keys("20.5", TAB, "fever", ENTER)
        self.await_commit(r"to 20.5 °C\s+committed")
        self.press(f"Change {ROOM}/visiting")
        self.browser.keys("mon-sun 15:00-16:00", TAB, "ward rules", ENTER)
        self.await_commit(r"15:00-16:00\s+committed")
        self.press(f"Add exception {ROOM}/visiting")
        self.browser.keys("2099-03-01..2099-03-05", TAB, TAB, "deep clean", ENTER)
        self.await_commit(r"2099-03-05\s+committed")
        self.browser.await_text("tbody", r"(?s)20.5 °C.*mon-sun 15:00-16:00.*12-25: off \(in the site's files\).*2099-03-05: off")
        self.look("settings")
        self.press(f"Remove {ROOM}/visiting 2099")
        self.browser.keys("put off", ENTER)
        self.await_commit(r"Remove.*\s+committed")
        cooling, visiting = self.rouse("settings")["settings"]
        self.assertEqual((cooling["value"], visiting["hours"], len(visiting["exceptions"])), (20.5, "mon-sun 15:00-16:00", 1))

    def find_the_pressure(self):
        self.visit("points")
        self.browser.keys("/", "isolation pressure")
        self.browser.await_text("#total", "^1 of 1$")
        self.browser.enter(".points a")
        self.browser.enter(".choices a[href$='last=5m']")
        self.browser.await_text("trend-chart", r"Least -8 Pa, greatest -1.5 Pa.* each 1 s")

    def lose_sight_of_the_pressure(self):
        self.find_the_pressure()
        type_in(self.devices, f"{ROOM}/pressure pa -2")
        self.await_line(r"-2,$")
        self.gateways.process.send_signal(signal.SIGSTOP)

    def inspect_the_pressure(self):
        self.find_the_pressure()
        self.browser.await_text(".tiles", r"(?s)-2 Pa\s+last known.*unreachable")
        self.await_line(r"-1.5,.*null,$")
        self.gateways.process.send_signal(signal.SIGCONT)
        type_in(self.devices, f"{ROOM}/pressure pa -9")
        self.await_line(r"-1.5,.*null,.*-9,$")
        self.look("trend")

        self.choose_dates()
        rows = self.export("trend", f"{ROOM}/pressure.pa", "--since", str(self.began))
        self.assertRegex(" ".join(row["value"] or row["note"] for row in rows), r"^gap -8 .*-1.5 -2 gap .*-9$")

    def export_the_lists(self):
        self.visit("batteries")
        self.browser.enter("a[href$='due=90']")
        self.browser.await_text("#total", "^1 of 1$")
        self.look("batteries")
        (battery,) = self.export("batteries", "--due", "90d")
        self.assertEqual((battery["device"], date.fromisoformat(battery["due"]) - date.fromisoformat(battery["fitted"])),
                         (FRIDGE, timedelta(days=1399)))

        self.visit("links")
        self.browser.await_text("tbody", r"\d+%")
        self.look("links")
        links = self.export()
        losses = [int(link["path_loss_percent"]) for link in links]
        self.assertEqual(losses, sorted(losses, reverse=True))
        self.assertGreater(losses[0], 0)
        self.assertEqual("\ufeff" + ",".join(links[0]), self.run_rouse("links", "--csv").stdout.splitlines()[0])

        slowest = self.rouse("slow")["rows"]
        self.assertEqual([row["mean_ms"] for row in slowest], sorted((row["mean_ms"] for row in slowest), reverse=True))
        blamed = next(row["device"] for row in slowest if row.get("device"))
        self.assertRegex(self.run_rouse("slow", "--by", "room").stdout, r"\d+ ms +\d+ ms +\S+ +\d+%")
        self.visit("slow")
        self.browser.await_text("tbody", blamed)
        self.look("slow")

        self.assertEqual([(zone["name"], zone["held"]) for zone in self.rouse("zones")["rows"]], [("east", 1), ("west", 0)])
        self.assertRegex(self.run_rouse("points", ROOM).stdout, r"(?s)pressure.pa +sensor +-9 Pa .*sign.text .*client:ann \(manual\)")

    def export_the_audit(self):
        self.visit("audit")
        self.choose_dates()
        self.browser.await_text("tbody", re.escape(AWKWARD))
        self.look("audit")
        rows = self.export("audit", "--since", str(self.began))
        self.assertEqual([(row["what"], row["why"]) for row in rows if row["by"] == "ann" and row["what"] not in ("aborted", "refused")], [
            ("acknowledge", ""), ("shelve", "defrosting"), ("committed", "'=1+1;'@x \"filter\" <b>now</b>"),
            *(("committed", why) for why in ("patient admitted", "door seal mended", "fever", "ward rules", "deep clean", "put off"))])

    def visit(self, page):
        if not self.browser.texts(f"#pages a[href='#{page}']"):
            self.browser.enter("#more")
        self.browser.enter(f"#pages a[href='#{page}']")
        self.browser.await_text(f"body:has(#pages [href='#{page}'][aria-current]) #title", r"\w")

    def press(self, label):
        """A button that has just taken another's place ignores a press, so a person presses it again."""
        def is_taken():
            self.browser.enter(f"button[aria-label^='{label}']")
            return self.browser.texts("dialog") or self.newest_outcome() != before
        before = self.newest_outcome()
        until(label, is_taken)

    def newest_outcome(self):
        return self.browser.evaluate("document.querySelector('.outcome')?.dataset.number")

    def await_outcome(self, pattern):
        return self.browser.await_text(".outcome:first-child", pattern)

    def await_commit(self, pattern):
        """A change of leader may abort an order. The console says so, and the person sends it again."""
        def is_committed():
            if self.await_outcome(rf"{pattern}|(?P<again>(aborted|refused).* (failover|unreachable|deadline))")["again"] is None:
                return True
            self.browser.enter("[data-offer]")
            self.browser.keys(ENTER)
        until(pattern, is_committed)

    def await_line(self, pattern):
        until(f"a line like {pattern}", lambda: re.search(pattern, self.browser.evaluate(
            "(document.querySelector('trend-chart').plot?.data[1] ?? []).map(value => `${value},`).join('')")))

    def choose_dates(self):
        self.browser.type("[data-param=from]", self.began.strftime("%m%d%Y"))
        until("the date to be taken", lambda: self.browser.texts(f"[data-param=from][value='{self.began}']"))

    def export(self, *command):
        """The rows of the page's file. A command, run afterwards, must print the same bytes before anything newer."""
        self.press("Export CSV")
        self.await_outcome("saved")
        text = self.browser.take_download()
        if command:
            self.assertEqual(self.run_rouse(*command, "--csv").stdout[:len(text)], text)
        return list(csv.DictReader(text.removeprefix("\ufeff").splitlines()))

    def resize(self, width):
        self.width = width
        self.browser.emulate("setDeviceMetricsOverride", width=width, height=844, deviceScaleFactor=1, mobile=False)
        self.browser.evaluate("new Promise(drawn => requestAnimationFrame(() => requestAnimationFrame(drawn)))")

    def look(self, step):
        """At both widths, no user's text has become markup, nothing scrolls sideways, and no value is squeezed."""
        self.assertEqual(self.browser.texts("#page b b, #outcomes b b, td.wide b"), [])
        for width in PHONE + DESK - self.width, self.width:
            self.resize(width)
            if folder := os.environ.get("SCREENSHOTS"):
                self.browser.screenshot(Path(folder) / f"{width}-{step}.png")
            spill = self.browser.evaluate("[...document.querySelectorAll('html, section, dialog')].map(e => e.scrollWidth - e.clientWidth)")
            squeezed = self.browser.evaluate("[...document.querySelectorAll('td.value')].filter(e => e.clientWidth < 60).length")
            self.assertEqual((step, width, max(spill), squeezed), (step, width, 0, 0))
