"""Requests and faults whose right answers the documentation spells out, played in buildings of their own beside the load."""
