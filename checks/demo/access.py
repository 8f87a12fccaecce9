"""Who may see or do what, as docs/guide/people.md has it. A role is written as in `operator@b03`."""

RANKS = ["viewer", "operator", "admin"]


def is_in(name, zone):
    return not zone or name.split("/")[:zone.count("/") + 1] == zone.split("/")


class Access:
    def __init__(self, roles):
        self.roles = [role.partition("@")[::2] for role in roles]

    def has(self, needed, name):
        return any(RANKS.index(role) >= RANKS.index(needed) and is_in(name, zone) for role, zone in self.roles)

    def sees(self, name):
        return self.has("viewer", name)

    def knows_of(self, zone):
        return self.sees(zone) or any(is_in(own, zone) for _, own in self.roles)

    def sees_record(self, home, names, audit):
        """Only the audit is searched in buildings of which the scope has no part."""
        return self.sees(home) or (any(map(self.sees, names)) and (audit or self.knows_of(home)))

    def may_run(self, lines):
        """Each line is a verb and a bag, which may be a glob."""
        home = lines[0][1].split("/")[0]
        return (any(role != "viewer" and (is_in(home, zone) or is_in(zone, home)) for role, zone in self.roles)
                and all(self.has("viewer" if verb in ("rd", "none") else "operator", bag) for verb, bag in lines))
