#!/usr/bin/python3
"""Rewrites the README's list of open cases from their marks. Run it after adding or deleting one."""

from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BEGIN = "<!-- Written by scripts/known_issues.py. -->\n"
END = "<!-- End of the written list. -->\n"


def main() -> None:
    readme = ROOT / "README.md"
    before, rest = readme.read_text().split(BEGIN)
    _, after = rest.split(END)
    issues = {mark.read_text().splitlines()[0] for mark in ROOT.glob("tests/cases/open/*")}
    readme.write_text(before + BEGIN + "".join(f"- {issue}\n" for issue in sorted(issues)) + END + after)


if __name__ == "__main__":
    main()
