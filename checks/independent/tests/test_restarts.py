"""What must follow a restart, on the same release or the next."""

from .histories import Case


class ClusterVersion(Case):
    def versions(self, *seen):
        for t, (version, old) in enumerate(seen):
            self.story.note("cluster version", t, version=version, old=old)

    def test_the_version_rises_after_the_last_upgrade(self):
        self.versions((2, ["c1", "c2"]), (2, ["c2"]), (3, []))
        self.breaks()

    def test_the_version_rises_too_soon(self):
        self.versions((2, ["c1", "c2"]), (3, ["c2"]))
        self.breaks("version-waits-for-all")

    def test_the_version_never_rises(self):
        self.versions((2, ["c1", "c2"]), (2, []))
        self.breaks("version-waits-for-all")


class Rejoining(Case):
    def test_within_5_s_of_each_start(self):
        for since in (10, 20):
            self.story.note("rejoining", since + 5, node="c1", serving_since=since, sent=since + 4.9)
        self.breaks()

    def test_later(self):
        self.story.note("rejoining", 16, node="c1", serving_since=10, sent=15.1)
        self.breaks("rejoins-in-time")
