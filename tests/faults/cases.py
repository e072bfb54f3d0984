"""All directed cases, by name."""

from . import counted, degraded, gathered, scenarios

SCENARIOS = scenarios.SCENARIOS | degraded.CASES | counted.CASES | gathered.CASES
# Nodes and machines, for those that need more than four.
CLUSTERS = {name: (26, 13) for name in SCENARIOS if name.endswith("_wide")}
