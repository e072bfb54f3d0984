"""Which of the product's paths a run has reached, by its nodes' logs and files."""

import re
from collections import Counter

from .stored_model import form_of
from .testbed import Testbed

LOSS = r'"unix_ms":(\d+),"event":"(?:node_lost|stepped_down)"'
DAMAGE = r'"unix_ms":(\d+),"event":"file_damaged","message":"(.*)"'

SIGNS = {
    "ranges": r"range_done",
    "ranges of whole keys": r"; (\d+) of \1 slices came whole",
    "ranges of whole keys and heads": r"; ([1-9]\d*) of (?!\1 )\d+ slices came whole",
    "ranges folded": r"CDX lines were folded",
    "ranges that asked again": r"slice_asked_again",
}


def count_paths(bed: Testbed) -> Counter[str]:
    logs = "".join(map(bed.log, bed.nodes))
    files = [path for node in bed.nodes for path in node.disk.files() if path.name.startswith("segment")]
    forms = Counter(f"segments left with {form_of(path.read_bytes())}" for path in files)
    return forms + Counter({path: len(re.findall(sign, logs)) for path, sign in SIGNS.items()})
