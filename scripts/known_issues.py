#!/usr/bin/python3
"""Rewrites the lists of known issues from the marks of open cases. Run it after adding or deleting one."""

from collections.abc import Callable
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BEGIN = "<!-- Written by scripts/known_issues.py. -->\n"
END = "<!-- End of the written list. -->\n"
# Both are in order, the worst first.
KINDS = {
    "loss": "Lost data",
    "crash": "Crashes",
    "security": "Security",
    "wrong": "Wrong answers",
    "outage": "Outages",
    "promise": "Other broken promises",
    "no fix": "No fix is possible",
}
TRIGGERS = ["plain use", "one fault", "several faults"]


def is_prominent(kind: str, trigger: str) -> bool:
    return kind in ("loss", "wrong") or (trigger == "plain use" and kind != "no fix")


def written_list(level: str, is_listed: Callable[[str, str], bool]) -> str:
    issues: dict[str, set[tuple[int, str]]] = {kind: set() for kind in KINDS}
    for mark in ROOT.glob("tests/cases/open/*"):
        issue, rank, *_ = mark.read_text().splitlines()
        kind, trigger = rank.split(", ")
        if is_listed(kind, trigger):
            issues[kind].add((TRIGGERS.index(trigger), issue))
    text = ""
    for kind, heading in KINDS.items():
        if issues[kind]:
            text += f"\n{level} {heading}\n\n" + "".join(f"- {issue}\n" for _, issue in sorted(issues[kind]))
    return BEGIN + text + "\n" + END


def written_lists() -> dict[Path, str]:
    """The marks' links start from the repository's root."""
    return {
        ROOT / "README.md": written_list("###", is_prominent),
        ROOT / "docs/known-issues.md": written_list("##", lambda *_: True).replace("](docs/", "]("),
    }


def main() -> None:
    for page, text in written_lists().items():
        before, rest = page.read_text().split(BEGIN)
        _, after = rest.split(END)
        page.write_text(before + text + after)


if __name__ == "__main__":
    main()
