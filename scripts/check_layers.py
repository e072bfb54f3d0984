#!/usr/bin/env python3
"""Checks that each folder of src/ includes only the folders that docs/architecture.md lists before it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

PAGE = "docs/architecture.md"
SECTION = "Source layout"
INCLUDE = re.compile(r'\s*(?:#\s*include|import)\s*["<](?:\.\./)?(\w+)/')


def listed_folders(page: str) -> list[str]:
    """The names in the first column of the section's table, in reading order."""
    section = page.partition(f"# {SECTION}\n")[2].partition("\n#")[0]
    cells = re.findall(r"^\| *(`[^|]*)\|", section, re.MULTILINE)
    return [name for cell in cells for name in re.findall(r"`(\w+)`", cell)]


def violations(root: Path) -> Iterator[str]:
    order = listed_folders((root / PAGE).read_text())
    for folder in sorted(path for path in (root / "src").iterdir() if path.is_dir()):
        if folder.name not in order:
            yield f'src/{folder.name} is missing from the table under "{SECTION}" in {PAGE}'
            continue
        later = order[order.index(folder.name) + 1 :]
        for path in sorted(path for path in folder.rglob("*") if path.suffix in (".cpp", ".h", ".proto")):
            for number, line in enumerate(path.read_text().splitlines(), 1):
                if (found := INCLUDE.match(line)) and found[1] in later:
                    place = f"{path.relative_to(root)}:{number}"
                    yield f"{place}: {folder.name} includes {found[1]}, which {PAGE} lists after it"


if __name__ == "__main__":
    sys.exit("\n".join(violations(Path(__file__).resolve().parent.parent)) or 0)
