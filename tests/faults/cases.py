"""All directed cases, by name."""

from . import audited, counted, degraded, gathered, later, missing, queued, replacing, retried, scenarios

SCENARIOS = scenarios.SCENARIOS | degraded.CASES | counted.CASES | gathered.CASES | retried.CASES
SCENARIOS |= queued.CASES | audited.CASES | missing.CASES | replacing.CASES | later.CASES
# Nodes and machines, for those that need more than four.
CLUSTERS = {name: (26, 13) for name in SCENARIOS if name.endswith("_wide")}
CLUSTERS |= retried.CLUSTERS | audited.CLUSTERS | replacing.CLUSTERS | later.CLUSTERS
