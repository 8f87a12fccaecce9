"""An inspection from the command line: the audit and the trends of a small site in New York."""

import csv
import io
import json
import re
import functools
import threading
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, HTTPServer
from zoneinfo import ZoneInfo

import test_edits
from by_hand import type_in
from campus import until

ZONE = ZoneInfo("America/New_York")
WHY = '=1+1 Größe, "100%" + more\nsecond line'


def alarm_id(test, word):
    """The id of the alarm whose line has this word. It is not always the first, since a slow start raises others."""
    return next(found[0] for line in test.run_rouse("alarms").stdout.splitlines() if word in line and (found := re.search(r"h:\d+", line)))


class AuditTest(test_edits.SmallSite):
    def write_site(self):
        super().write_site(rules={"smoke": 'when; rd h/smoke ("alarm", true); do; put h/vav ("damper", 0); alarm "smoke"'})
        (self.folder / "site/site.yaml").write_text("time_zone: America/New_York\nkeep_audit: 7y\n")

    def table(self, *words):
        return list(csv.DictReader(io.StringIO(self.run_rouse(*words, "--csv").stdout.lstrip("\ufeff"))))

    def test_an_override_a_safety_firing_and_an_alarm_are_exported_by_local_date_with_their_trends(self):
        today = datetime.now(ZONE).date().isoformat()
        hold = self.rouse("txn", "--wait", "--priority", "manual", "--why", WHY, 'hold h/fan ("speed", 37.5) for 37m')
        type_in(self.devices, "h/smoke alarm true")
        until("the alarm", lambda: ("raised", "smoke") in self.alarms())
        self.rouse("alarms", "--acknowledge", alarm_id(self, "raised"), "--why", "toast")
        self.rouse("txn", "--key", "by-hand", 'rd h/frost ("alarm", false)')
        self.rouse("token", "create", "surveyor", "--why", "the inspection")

        rows = self.table("audit", "--since", today, "--until", datetime.now(ZONE).date().isoformat())
        told = [(row["kind"], row["by"], row["what"], row["why"]) for row in rows if ":c" not in row["id"]]
        self.assertEqual(told[-6:], [("transaction", "admin", "committed", "'" + WHY), ("firing", "", "committed", ""), ("alarm", "", "raised", ""),
                                     ("action", "admin", "acknowledge", "toast"), ("transaction", "admin", "committed", ""),
                                     ("action", "admin", "create-token", "the inspection")])
        (row,) = self.table("audit", "h/fan", "--kind", "transaction")
        local = datetime.fromisoformat(hold["decided"][:19]).replace(tzinfo=timezone.utc).astimezone(ZONE)
        self.assertEqual(row["time"][:19] + row["zone"][3:], local.isoformat(" "))

        self.assertEqual([row["value"] for row in self.table("trend", "h/smoke.alarm")][-2:], ["false", "true"])
        self.assertEqual(self.table("trend", "h/fan.speed")[-1]["value"], "37.5")
        week = self.table("trend", "h/fan.speed", "--since", "7d", "--every", "1m")
        self.assertEqual((week[0]["note"], week[0]["mean"], week[-1]["last"]), ("gap", "", "37.5"))
        self.assertEqual(len(week), len({row["time"] + row["zone"] for row in week}))
        self.assertGreater(len(week), 7 * 24 * 60)
        self.assertIn("the device has speed and health", self.run_rouse("trend", "h/fan.sped").stderr)
        rules = self.folder / "site/rules/a.rules"
        rules.write_text(rules.read_text().replace('"damper", 0', '"damper", 5'))
        self.assertRegex(self.run_rouse("replay", "site").stdout, r"output +h/vav.damper .* 5 instead of 0 from")
        self.assertIn("is not a time", self.run_rouse("audit", "--since", "01/05/2027").stderr)


class Pager(BaseHTTPRequestHandler):
    def do_POST(self):
        news = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.heard += [(self.headers["Authorization"], change, alarm["subject"]) for change, alarms in news.items() for alarm in alarms]
        self.send_response(204)
        self.end_headers()

    def log_message(self, *unused):
        pass


class LimitAlarmTest(test_edits.SmallSite):
    def write_site(self):
        super().write_site()
        (self.folder / "site/alarms.csv").write_text("alarm,for,point,equals,severity,route,escalate_after,escalate_to\n"
                                                     "smoky,h/smoke,alarm,true,critical,porters,1s,on-call\n")

    def test_a_limit_alarm_escalates_to_a_webhook_that_authenticates_and_is_shelved_returns_and_clears(self):
        pager = HTTPServer(("127.0.0.1", 0), Pager)
        pager.heard = []
        threading.Thread(target=pager.serve_forever, daemon=True).start()
        self.addCleanup(pager.server_close)
        self.addCleanup(pager.shutdown)
        (self.folder / "headers").write_text("Authorization: Bearer sesame\r\n")
        self.start("webhook", self.launcher, "alarms", "--route", "on-call", "--webhook", f"http://127.0.0.1:{pager.server_port}/", "--webhook-headers", "headers")

        alarm = functools.cache(lambda: alarm_id(self, "smoky"))
        steps = [("opened", lambda: type_in(self.devices, "h/smoke alarm true")),
                 ("shelved", lambda: self.rouse("alarms", "--shelve", alarm(), "--for", "8h", "--why", "a drill")),
                 ("opened", lambda: self.rouse("alarms", "--unshelve", alarm())),
                 ("returned", lambda: type_in(self.devices, "h/smoke alarm false")),
                 ("cleared", lambda: self.rouse("alarms", "--acknowledge", alarm()))]
        for count, (change, step) in enumerate(steps):
            step()
            until(change, lambda: len(pager.heard) > count)
        self.assertEqual(pager.heard, [("Bearer sesame", change, "smoky:h/smoke") for change, _ in steps])
        self.assertIn("the site has default, on-call, porters", self.run_rouse("alarms", "--route", "oncall").stderr)
