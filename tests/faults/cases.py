"""All directed cases, by name."""

from . import counted, degraded, scenarios

SCENARIOS = scenarios.SCENARIOS | degraded.CASES | counted.CASES
# Nodes and machines, for those that need more than four.
CLUSTERS = {name: (26, 13) for name in SCENARIOS if name.endswith("_wide")}
