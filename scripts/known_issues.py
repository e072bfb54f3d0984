#!/usr/bin/python3
"""Rewrites the manual's list of open cases from their marks. Run it after adding or deleting one."""

from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BEGIN = "<!-- Written by scripts/known_issues.py. -->\n"
END = "<!-- End of the written list. -->\n"


def main() -> None:
    page = ROOT / "docs/known-issues.md"
    before, rest = page.read_text().split(BEGIN)
    _, after = rest.split(END)
    issues = {mark.read_text().splitlines()[0] for mark in ROOT.glob("tests/cases/open/*")}
    page.write_text(before + BEGIN + "".join(f"- {issue}\n" for issue in sorted(issues)) + END + after)


if __name__ == "__main__":
    main()
