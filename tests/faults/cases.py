"""All directed cases, by name."""

from . import (
    appended,
    audited,
    backed_up,
    clerks,
    counted,
    crawled,
    crowded,
    cuts,
    degraded,
    differed,
    granted,
    later,
    leased,
    listed,
    missing,
    modelled,
    moving,
    one_machine,
    overlapped,
    queued,
    racks,
    replacing,
    retried,
    scenarios,
    sifted,
    stalls,
    takedowns,
    tended,
    tiered,
    unlike,
    unsynced,
    viewed,
    waiting,
)

SCENARIOS = scenarios.SCENARIOS | degraded.CASES | counted.CASES | waiting.CASES | retried.CASES
SCENARIOS |= queued.CASES | audited.CASES | missing.CASES | replacing.CASES | later.CASES | moving.CASES
SCENARIOS |= crowded.CASES | racks.CASES | one_machine.CASES | takedowns.CASES | listed.CASES
# Nodes and machines, for those that need more than four.
CLUSTERS = {name: (26, 13) for name in SCENARIOS if name.endswith("_wide")}
# These lose two machines at once, which the catalogue outlives by itself only among six.
TWO_LOST = ("origin_destroyed", "origin_falls", "owner_vanishes", "lost_copies", "night_holder_down")
CLUSTERS |= {name: (6, 6) for name in SCENARIOS if name.startswith(TWO_LOST)}
# On four, the second loss is likelier to take a last copy.
SCENARIOS |= {f"{name}_on_four": play for name, play in SCENARIOS.items() if name.startswith(TWO_LOST)}
CLUSTERS |= retried.CLUSTERS | audited.CLUSTERS | replacing.CLUSTERS | {"drained_keeper_hands_over": (7, 7)}
CLUSTERS |= crowded.CLUSTERS | racks.CLUSTERS
SCENARIOS |= cuts.CASES | tended.CASES | stalls.CASES | sifted.CASES | unlike.CASES | unsynced.CASES
CLUSTERS |= cuts.CLUSTERS | tended.CLUSTERS | stalls.CLUSTERS | sifted.CLUSTERS
SCENARIOS |= granted.CASES | viewed.CASES
SCENARIOS |= modelled.CASES | appended.CASES | leased.CASES | overlapped.CASES
CLUSTERS |= modelled.CLUSTERS | leased.CLUSTERS | overlapped.CLUSTERS
SCENARIOS |= tiered.CASES | backed_up.CASES | crawled.CASES | differed.CASES
CLUSTERS |= tiered.CLUSTERS | backed_up.CLUSTERS | crawled.CLUSTERS
SCENARIOS |= clerks.CASES
CLUSTERS |= clerks.CLUSTERS
RACKS = dict.fromkeys(racks.CASES, racks.RACKS)
