#!/usr/bin/python3
"""Rewrites the README's known issues from the marks of open cases. Run it after adding or deleting one."""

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


def written_list() -> str:
    issues: dict[str, set[tuple[int, str]]] = {kind: set() for kind in KINDS}
    for mark in ROOT.glob("tests/cases/open/*"):
        issue, rank, *_ = mark.read_text().splitlines()
        kind, trigger = rank.split(", ")
        issues[kind].add((TRIGGERS.index(trigger), issue))
    text = ""
    for kind, heading in KINDS.items():
        if issues[kind]:
            text += f"\n### {heading}\n\n" + "".join(f"- {issue}\n" for _, issue in sorted(issues[kind]))
    return BEGIN + text + "\n" + END


def main() -> None:
    page = ROOT / "README.md"
    before, rest = page.read_text().split(BEGIN)
    _, after = rest.split(END)
    page.write_text(before + written_list() + after)


if __name__ == "__main__":
    main()
