"""The documented ways back from a loss, on real processes, with a lost node returning in the middle."""

import shutil

from by_hand import ClusterCase, kill
from campus import until

SITE = {
    "gateways.csv": "gateway,backup\nh/gw,\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\nh/lamp,h/gw,1,yes\n",
    "points.csv": "device,point,role,type,initial\nh/lamp,level,actuator,number,0\n",
    "rules/a.rules": "bag h/notes\n",
}


class RecoveryTest(ClusterCase):
    def found(self, coordinators):
        self.write_site(SITE)
        self.issue(coordinators)
        self.nodes = {number: self.start_coordinator(number) for number in self.apis}
        self.rouse("apply", "site")

    def start_with(self, number, *options):
        self.nodes[number] = self.start_node(*self.layout.coordinator(number, f"data/{number}"), *options)

    def wipe(self, number):
        kill(self.nodes[number])
        shutil.rmtree(self.folder / f"data/{number}")

    def note(self, text):
        """One that a change of leader aborts is tried again."""
        until(f"{text} to commit", lambda: self.rouse("put", "h/notes", f'("{text}")')["outcome"] == "committed")

    def await_spare(self, failures):
        until(f"{failures} failures to spare", lambda: self.rouse("status")["failures_to_spare"] == failures)

    def recorded(self):
        decisions = self.rouse("history")["decisions"]
        return sum(decision["outcome"] == "committed" for decision in decisions)

    def test_a_node_of_the_lost_cluster_stands_apart_from_the_restored_one_until_it_is_emptied(self):
        self.found(5)
        self.await_spare(2)
        self.note("saved")
        self.rouse("backup", "saved.backup")
        self.note("lost")
        kill(self.nodes[5])
        for number in 1, 2, 3, 4:
            self.wipe(number)
        for number in 1, 2, 3, 4:
            self.start_with(number)
        self.rouse("restore", "saved.backup")

        self.start_with(5)
        self.nodes[5].printed("has the disk of another cluster")
        self.rouse("resume", "--yes")
        self.note("new")
        self.wipe(5)
        self.start_with(5)
        self.await_spare(2)

        self.assertEqual(self.tuples("h/notes"), [["saved"], ["new"]])

    def test_members_that_return_after_a_forcing_take_the_survivors_past(self):
        self.found(3)
        self.note("kept")
        self.await_spare(1)
        self.nodes[1].stop()
        self.note("lost")
        kill(self.nodes[2])
        kill(self.nodes[3])
        self.start_with(1, "--force-recovery")
        self.nodes[1].printed(r"forced .*\bh\b")

        self.start_with(2)
        self.rouse("resume", "--yes")
        self.note("new")
        self.start_with(3)
        self.await_spare(1)

        self.assertEqual(self.tuples("h/notes"), [["kept"], ["new"]])
        self.assertEqual(self.recorded(), 2)

    def test_a_lone_node_restarts_without_options_and_shows_what_a_renamed_building_did(self):
        self.found(1)
        self.rouse("txn", 'put h/notes ("warm")', 'alarm "the freezer is warm"')
        self.write_site({name: text.replace("h/lamp", "k/lamp").replace("h/notes", "k/notes") for name, text in SITE.items()})
        self.rouse("apply", "site", "--drop-tuples", "h/notes")
        kill(self.nodes[1])

        self.start_with(1)

        self.assertEqual(self.recorded(), 1)
        self.assertIn("the freezer is warm", self.run_rouse("alarms").stdout)
