#!/usr/bin/env python3
"""Counts the lines, tuning constants and assertions of src/ at a commit. Tests are counted apart."""

import argparse
import io
import re
import subprocess
import tarfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

NUMBER = r"(?:u?int\d+_t|size_t|unsigned|int|long|double|float|auto)"
DURATION = r"(?:std::chrono::)?(?:\w*seconds|minutes|hours)"
# Any named number counts, since no pattern can tell a tuned value from one that a format fixes.
CONSTANT = re.compile(rf"\bconstexpr (?:{NUMBER}|({DURATION})) (k[A-Z]\w*) *[={{]")
TIME_UNIT = re.compile(r"(?:Ms|Us|Ns|Seconds)$")
ASSERTION = re.compile(r"(?<!void )\binvariant\(")
COLUMNS = ("files", "lines", "constants", "durations", "files with durations", "assertions", "test lines")


def sources(commit: str) -> Iterator[tuple[Path, str]]:
    archive = subprocess.check_output(["git", "archive", commit, "src"], cwd=Path(__file__).parent.parent)
    with tarfile.open(fileobj=io.BytesIO(archive)) as tar:
        for member in tar:
            if member.name.endswith((".cpp", ".h", ".proto")) and (file := tar.extractfile(member)):
                yield Path(member.name), file.read().decode()


def count(path: Path, text: str) -> dict[str, int]:
    if path.stem.endswith("_test") or path.stem.startswith("test_"):
        return {"test lines": text.count("\n")}
    constants = CONSTANT.findall(text)
    durations = sum(bool(duration_type or TIME_UNIT.search(name)) for duration_type, name in constants)
    return {
        "files": 1,
        "lines": text.count("\n"),
        "constants": len(constants),
        "durations": durations,
        "files with durations": int(durations > 0),
        "assertions": len(ASSERTION.findall(text)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commit", nargs="?", default="HEAD")
    folders: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for path, text in sources(parser.parse_args().commit):
        folders[path.parts[1]].update(count(path, text))
    print("| Folder |", " | ".join(map(str.capitalize, COLUMNS)), "|")
    print("|---" * (1 + len(COLUMNS)) + "|")
    for name, counts in [*sorted(folders.items()), ("All", sum(folders.values(), Counter[str]()))]:
        print(f"| {name} |", " | ".join(f"{counts[column]:,}" for column in COLUMNS), "|")


if __name__ == "__main__":
    main()
