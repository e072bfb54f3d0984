"""Which of the product's paths a run has reached, by its nodes' logs."""

import re
from collections import Counter

from .testbed import Testbed

# A loss that a job declares, only for the bytes that it would cost, is no sign of a fault.
DECLARED = r'"unix_ms":(\d+),"event":"node_lost","message":"(\w+) is declared lost: job (\w+) has too few'
LOSS = r'"unix_ms":(\d+),"event":"(?:node_lost|stepped_down)"(?!.*has too few sorting bytes)'
# What the checker is told of the logs, besides declared losses.
LOGGED = {
    "loss": LOSS,
    "election": r'"unix_ms":(\d+),"event":"elected"',
    "damage": r'"unix_ms":(\d+),"event":"file_damaged"',
}

SIGNS = {
    "ranges": r"range_done",
    "ranges of whole keys": r"; (\d+) of \1 slices came whole",
    "ranges of whole keys and heads": r"; ([1-9]\d*) of (?!\1 )\d+ slices came whole",
    "ranges folded": r"CDX lines were folded",
    "ranges that asked again": r"slice_asked_again",
    "copies repacked": r"copy_repacked",
    "losses declared for their bytes": DECLARED,
}


def count_paths(bed: Testbed) -> Counter[str]:
    logs = "".join(map(bed.log, bed.nodes))
    return Counter({path: len(re.findall(sign, logs)) for path, sign in SIGNS.items()})
