"""The wing's equipment and rules. Each value is used once, so it tells who gave it."""

NAME = "w"
GATEWAY = "w/gw"
RULED_LABS, ASKED_LABS = ("w/lab-1", "w/lab-2"), ("w/room-1", "w/room-2")
DAMPERS = ("w/ward/damper-1", "w/ward/damper-2", "w/ward/damper-3")
PUMP, VALVE = "w/skid/pump", "w/skid/valve"
FAILING, FORGETFUL = (DAMPERS[1], DAMPERS[2], VALVE), DAMPERS[2]  # Each has a process of its own.
PANEL, BUTTON, SMOKE, LAMP = "w/ward/panel", "w/hall/button", "w/hall/smoke", "w/hall/lamp"
LOG = "w/log"
RULE_PROOF_MS = 1500


def flush(lab, value, within_ms):
    """The lines of a transaction with a proof. Each course leaves a mark that nothing supersedes."""
    return [
        f'put {lab}/fan ("position", {value})',
        f'then when rd {lab}/airflow ("flow", > 0) within {within_ms}ms',
        f'put {lab}/damper ("position", {value})',
        f'put {LOG} ("proven", {value})',
        "else",
        f'put {lab}/bypass ("position", {value})',
        f'put {LOG} ("failed", {value})',
    ]


RULES = "\n".join(["rule flush for lab in w/lab-*", "when", 'get {lab}/call ("press", ?id)', "do", *flush("{lab}", "?id", RULE_PROOF_MS), "end"]) + f"""

rule isolate
  priority safety
when
  get {PANEL} ("trip", ?id)
do
  hold w/ward/damper-* ("position", ?id) as isolate if able
end

rule restore
  priority safety
when
  get {PANEL} ("clear", _)
do
  release w/ward/damper-* ("position") as isolate if able
end

rule rearm
  discard early events
when
  get {BUTTON} ("press", ?id)
  rd {SMOKE} ("level", <= 0)
do
  put {LAMP} ("position", ?id)
end

never wing-pump-against-valve
  {PUMP} ("position", > 0)
  {VALVE} ("position", < 10)
end
"""


def tables(backup):
    """Its rows of each table, by column."""
    labs = RULED_LABS + ASKED_LABS
    actuators = [*(f"{lab}/{name}" for lab in labs for name in ("fan", "damper", "bypass")), *DAMPERS, PUMP, VALVE, LAMP]
    sensors = [*((f"{lab}/airflow", "flow") for lab in labs), (SMOKE, "level")]
    events = [*((f"{lab}/call", "press") for lab in RULED_LABS), (PANEL, "trip"), (PANEL, "clear"), (BUTTON, "press")]
    points = [
        *({"device": name, "point": "position", "role": "actuator", "initial": 0} for name in actuators),
        *({"device": name, "point": point, "role": "sensor", "initial": 0} for name, point in sensors),
        *({"device": name, "point": point, "role": "event", "expires_s": "never"} for name, point in events),
    ]
    return {
        "gateways.csv": [{"gateway": GATEWAY, "backup": backup}],
        "devices.csv": [
            {"device": name, "gateway": GATEWAY, "wake_period_s": 2, "on_demand": "yes", "mains": "yes"}
            for name in dict.fromkeys(point["device"] for point in points)
        ],
        "points.csv": [{**point, "type": "number"} for point in points],
    }
