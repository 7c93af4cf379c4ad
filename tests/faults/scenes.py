"""The conditions that the quick tests hardly reach, each with its load and its faults. ordeal.py plays them."""

import math
from dataclasses import dataclass, field

from harness import ROOT

from . import blows, upkeep
from .blows import catalog_spoilt, cut, frozen, killed, slow_worker
from .network import LARGE
from .power_cuts import dropped_from_the_list, old_catalog_behind, power_cut, without_the_dead
from .trial import HERE
from .upkeep import drained, upgraded

WITNESS, OVERFLOWING, ARRIVING = (HERE / f"{name}.yaml" for name in ("witness", "overflowing", "arriving"))
SHORT_S, LONG_S = 3, 22


def examples(*names):
    return [next(ROOT.glob(f"[eb]*/**/{name}.yaml")) for name in names]


@dataclass
class Scene:
    workers: int
    analysts: int
    workflows: list
    faults: list
    """(kind, blow, seconds)"""
    shows: list
    """What must be seen to have happened, or the scene has tested nothing: see `Ordeal.evidence`."""
    claims: int = 100_000
    threads: int = 2
    machines: int | None = None
    """If the workers share so many, no run is given a width, so a brief one is kept to one machine."""
    standing: list = field(default_factory=list)
    """Each has an analyst to itself. Its run lasts, so it keeps shards from moving, and a small memory from others."""
    recorders: list = field(default_factory=list)
    """Those that run beside record.py."""
    comeback_s: float = math.inf
    """How long after an outage a run may still wait for its next saved version."""
    secured: bool = False
    s3: bool = False
    small_disks: bool = False
    options: list = field(default_factory=list)
    variables: dict = field(default_factory=dict)


KILLS = [
    ("kill: a coordinator", killed(), SHORT_S),
    ("pause: a coordinator", frozen(), SHORT_S),
    ("kill, one after another: 3 workers", blows.killed_in_turn, SHORT_S),
    ("empty disk: a coordinator", killed(disk="empty"), SHORT_S),
    ("pause: 1 worker", frozen(1, coordinator=False), SHORT_S),
    ("damaged disk: a coordinator", killed(disk="damaged"), SHORT_S),
    ("kill: a coordinator and 2 workers", killed(2), SHORT_S),
]
EVERYONE = ("kill: every node", blows.everyone_killed("members"), SHORT_S)
HALVES = ("long partition: half the workers from the rest", cut(blows.halves), LONG_S)
TWO_FROM_TWO = ("long partition: 2 workers from 2 others", cut(blows.two_from_two), LONG_S)
ALL_FROM_ONE = ("long partition, one way: all from a worker", cut(blows.all_from_one, one_way=True), LONG_S)
MINORITY = ("long partition: half the workers and a member from the rest", cut(blows.minority), LONG_S)
BACKED_UP = ("power cut", blows.everyone_killed("nodes"), 1)
AWAY = ("one machine is still away", without_the_dead, SHORT_S)
BESIDE = ["record_orders.py", "record_experiments.py", "record_inputs.py", "record_backups.py"]
RESTARTS = ("upgrade: one at a time, with no drains", upgraded(1, drains=False), 0)
RETURN = ("the drained machines are still away", without_the_dead, 1)


def with_one_spare_machine(*faults):
    workflows = [WITNESS, OVERFLOWING, *examples("rings", "daily")]
    return Scene(6, 2, workflows, [BACKED_UP, *faults], shows=[], recorders=BESIDE, comeback_s=30)


SCENES = {
    "brief": Scene(
        workers=5,
        analysts=1,
        workflows=[WITNESS],
        faults=[
            BACKED_UP,
            KILLS[3],
            ("power cut: an old catalog, 1 dead, 1 old", power_cut("old", dead=1, old=1), 1),
            AWAY,
        ],
        shows=[],
        recorders=BESIDE,
        comeback_s=30,
    ),
    "power": with_one_spare_machine(
        ("power cut: 1 dead", power_cut(dead=1), 1),
        AWAY,
        ("power cut: an old catalog, 1 dead, 1 old", power_cut("old", dead=1, old=1), 1),
        AWAY,
        ("power cut: an empty catalog, 1 dead, 1 old", power_cut("empty", dead=1, old=1), 1),
        AWAY,
        ("power cut: an old catalog, 1 old, 1 empty", power_cut("old", old=1, empty=1), 1),
        ("4 power cuts in a row: an old catalog, 1 dead in each", power_cut("old", dead=1, flickers=3), 1),
        AWAY,
    ),
    "stragglers": with_one_spare_machine(
        ("an old catalog, behind a frozen coordinator", old_catalog_behind("frozen"), 1),
        AWAY,
        ("an old catalog, cut off from a coordinator", old_catalog_behind("cut off"), 1),
        AWAY,
        ("kill, for long: a coordinator and 1 worker", dropped_from_the_list, 40),
        ("power cut: an old catalog, 1 dead, 1 old", power_cut("old", dead=1, old=1), 1),
        AWAY,
        ("a storm", blows.storm, 0),
    ),
    "experiments": Scene(
        workers=5,
        analysts=1,
        workflows=[WITNESS],
        faults=[*KILLS, EVERYONE, ("a storm", blows.storm, 0), ALL_FROM_ONE],
        shows=[],
        recorders=BESIDE,
        comeback_s=30,
    ),
    "endless": Scene(
        workers=5,
        analysts=1,
        workflows=[WITNESS],
        faults=[
            *KILLS[:3],
            BACKED_UP,
            *KILLS[3:],
            ("power cut: an old catalog, 1 dead, 1 old", power_cut("old", dead=1, old=1), 1),
            AWAY,
            ("empty disk: a coordinator and 1 worker", killed(1, disk="empty"), SHORT_S),
            ("a storm", blows.storm, 0),
            ALL_FROM_ONE,
        ],
        shows=[],
        recorders=["record_endless.py", "record_backups.py"],
        comeback_s=30,
    ),
    "secured": Scene(
        workers=7,
        analysts=2,
        workflows=[WITNESS, OVERFLOWING, *examples("bursts", "reach", "rings", "quantiles", "upcoding", "daily")],
        faults=[
            *KILLS,
            EVERYONE,
            HALVES,
            TWO_FROM_TWO,
            ("old disk: 3 catalog members", catalog_spoilt("old"), SHORT_S),
            MINORITY,
            ("long partition, one way: half the workers from the rest", cut(blows.halves, one_way=True), LONG_S),
            ("empty disk: 3 catalog members", catalog_spoilt("empty"), SHORT_S),
            ("long partition: every worker from the others", cut(blows.every_worker, outage=True), LONG_S),
            ALL_FROM_ONE,
            (
                "long partition, for large packets: a coordinator from all",
                cut(blows.coordinator_from_all, only=LARGE),
                2 * LONG_S,
            ),
        ],
        shows=["spilled bytes"],
        secured=True,
        options=["--memory", "4MiB"],
        variables={"BATON_ROUTING": "grid", "BATON_STRATEGY": "shuffle"},
    ),
    "spilling": Scene(
        workers=5,
        analysts=2,
        workflows=[
            WITNESS,
            *examples("ledger", "percentile", "twins", "velocity", "keywords", "sprees", "triage", "clearinghouse"),
        ],
        faults=[
            ("damaged spill files: every worker", blows.spill_damaged, 0),
            ("full disk: a coordinator", blows.disks_full(0), LONG_S),
            ("a storm", blows.storm, 0),
            ("damaged spill files: every worker", blows.spill_damaged, 0),
            ("full disk: every worker", blows.disks_full(4), 10),
            ("stalled disk: a coordinator", blows.disks_stalled(0), LONG_S),
            ("stalled disk: all workers but one", blows.disks_stalled(3, outage=True), LONG_S),
            ("a storm", blows.storm, 0),
            ("kill, one after another: 3 workers", blows.killed_in_turn, SHORT_S),
        ],
        shows=["spilled bytes"],
        small_disks=True,
        options=["--memory", "2MiB"],
    ),
    "s3": Scene(
        workers=5,
        analysts=2,
        workflows=[WITNESS, OVERFLOWING, *examples("calibrate", "clearinghouse", "rings")],
        faults=[
            *KILLS,
            ("long partition: a coordinator from S3", cut(blows.coordinator_from_bucket), 4 * LONG_S),
            EVERYONE,
            ("long partition: every worker from S3", cut(blows.workers_from_bucket), LONG_S),
            ("S3 refuses the credentials", blows.credentials_refused, 10),
            ("kill: a coordinator", killed(), SHORT_S),
        ],
        shows=[],
        standing=[ARRIVING],
        secured=True,
        s3=True,
    ),
    "wide": Scene(
        workers=56,
        analysts=1,
        workflows=[WITNESS, *examples("rings", "bursts"), OVERFLOWING],
        faults=[
            *KILLS,
            ("kill: a coordinator and 9 workers", killed(9), SHORT_S),
            ("pause: 5 workers", frozen(5, coordinator=False), SHORT_S),
            TWO_FROM_TWO,
            HALVES,
            ALL_FROM_ONE,
            MINORITY,
            EVERYONE,
        ],
        shows=["wide worker groups"],
        standing=[ARRIVING],
    ),
    "drains": Scene(
        workers=9,
        analysts=2,
        workflows=[WITNESS, OVERFLOWING, *examples("rings", "daily")],
        faults=[
            BACKED_UP,
            ("upgrade: every other worker", upkeep.half_upgraded, 0),
            ("drain: 6 workers", drained(6), 0),
            RETURN,
            ("drain: 5 workers, and another dies", drained(5, upkeep.a_stayer_dies), 0),
            RETURN,
            ("drain: 4 workers, one of which restarts", drained(4, upkeep.a_leaver_restarts), 0),
            RETURN,
            ("drain: 4 workers, and another freezes", drained(4, upkeep.a_stayer_freezes), 0),
            RETURN,
            ("drain: 4 workers, and the catalog goes back", drained(4, upkeep.the_catalog_goes_back), 0),
            RETURN,
            ("drain: every worker", drained(9), 0),
            RETURN,
            RESTARTS,
        ],
        shows=[],
        standing=[ARRIVING],
        recorders=BESIDE,
        comeback_s=30,
    ),
    "upgrade": Scene(
        workers=24,
        analysts=2,
        workflows=examples("rings", "calibrate", "bursts", "logistic"),
        faults=[
            ("upgrade: 6 workers at a time", upgraded(6, drains=True), 0),
            ("drain: 16 workers, and another dies", drained(16, upkeep.a_stayer_dies), 0),
            RETURN,
            ("upgrade: 2 workers at a time", upgraded(2, drains=True), 0),
            RESTARTS,
        ],
        shows=[],
        claims=1_000_000,
        threads=1,
        standing=[HERE / "heavy.yaml"],
        recorders=["record_orders.py", "record_experiments.py"],
        # So every run loads its tables, and does so again in each epoch.
        variables={"BATON_CACHE_DISK": "0", "BATON_CACHE_MEMORY": "0"},
    ),
    "machines": Scene(
        workers=18,
        machines=6,
        analysts=3,
        workflows=[WITNESS, OVERFLOWING, *examples("rings", "logistic")],
        faults=[
            ("kill, for long: a machine", killed(2), LONG_S),
            ("pause, for long: a machine", frozen(2), LONG_S),
            ("empty disk: a machine", killed(2, disk="empty"), SHORT_S),
            ("long partition: a machine from all", cut(blows.coordinator_from_all), LONG_S),
            ("drain: a machine", drained(3), 0),
            RETURN,
            EVERYONE,
            RESTARTS,
        ],
        shows=[],
        threads=1,
        recorders=["record_orders.py"],
        comeback_s=30,
    ),
    "replanning": Scene(
        workers=5,
        analysts=3,
        workflows=[
            WITNESS,
            OVERFLOWING,
            *examples("reach", "sprees", "backlog", "rings", "daily", "ledger", "bursts", "export", "zscore"),
        ],
        faults=[
            ("restart at once: 12 times, amid new plans", blows.restarted_amid_new_plans, 0),
            EVERYONE,
            ("empty disk: a coordinator and 2 workers", killed(2, disk="empty"), SHORT_S),
            ("restart at once: 12 times, amid new plans", blows.restarted_amid_new_plans, 0),
            ("old disk: 3 catalog members", catalog_spoilt("old"), SHORT_S),
            ("a storm", blows.storm, 0),
            ("pause: a coordinator", frozen(), SHORT_S),
        ],
        shows=["new plans"],
        variables={"BATON_REPLAN": "eagerly", "BATON_STRATEGY": "3"},
    ),
    "slow": Scene(
        workers=4,
        analysts=1,
        workflows=[HERE / "heavy.yaml"],
        faults=[
            ("slow: 1 worker", slow_worker(), 10),
            ("slow: 1 worker, which is killed 3 times", slow_worker("it"), 3),
            ("slow: 1 worker, and another is killed 3 times", slow_worker("another"), 3),
        ]
        * 3,
        shows=["moves of shards"],
        claims=1_000_000,
        threads=4,
        variables={"BATON_STRATEGY": "shuffle", "BATON_PACE_MS": "100"},
    ),
}
