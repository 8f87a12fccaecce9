"""A rule that takes a press only in clear air, and discards those that come early. Both devices print to one file, which gives the true order."""

import itertools

from .wing import wing_of

BUTTON, SMOKE = "w/hall/button", "w/hall/smoke"


def no_early_events(history):
    """A press fires the rule only if the air was clear from the press to the reading that the firing has. Each other press is recorded."""
    wing = wing_of(history)
    presses = {line["tuple"][1]: line["index"] for line in wing.printed(BUTTON, "sample")}
    samples = wing.printed(SMOKE, "sample")
    readings = {line["tuple"][1]: line["index"] for line in samples}
    clearings = [following["index"] for line, following in itertools.pairwise(samples) if line["tuple"][1] > 0]
    attempts = [each for each in wing.decisions if each["rule"] == "rearm"]
    for firing in (each for each in attempts if each.commands):
        press, level = (op["tuple"][1] for op in firing["ops"][:2])
        pressed = presses.pop(press, None)
        if pressed is None or level > 0 or level not in readings or any(pressed < cleared <= readings[level] for cleared in clearings):
            yield f"{firing} served a press that came in smoke, or before some"
    discards = " ".join(each["detail"] for each in attempts if each["reason"] == "discarded")
    yield from (f"the press {press} neither fired the rule nor was recorded as discarded" for press in presses if str(press) not in discards)
