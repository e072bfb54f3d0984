"""One test for each case. README.md tells how to run them, and how to add one."""

import os
import subprocess

import pytest
from faults.network import isolated

from cases.runner import MARKS, all_cases, is_stress, mark_of
from scripts.known_issues import written_lists


class BugShowed(Exception):
    """The only failure that a mark excuses."""


@pytest.fixture(scope="session")
def namespaces():
    """Under CI a machine without namespaces fails, so that these tests never drop out unseen."""
    if "CI" not in os.environ and subprocess.run(isolated("true"), check=False).returncode != 0:
        pytest.skip("needs root or user namespaces")


@pytest.mark.case
@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=[pytest.mark.stress] * is_stress(name)) for name in all_cases()]
)
def test_case(namespaces, outcome_of, request, name):
    if (mark := mark_of(name)) and not request.config.getoption("--control"):
        request.applymarker(pytest.mark.xfail(reason=mark.issue, raises=BugShowed, strict=not mark.can_miss))
    outcome = outcome_of(name)
    request.node.user_properties.append(("seconds", outcome.seconds))
    took = f"{outcome.seconds:.0f} s, with {outcome.cpu_seconds:.0f} s of CPU"
    print(f"{outcome.log}{outcome.verdict} after {took}: {outcome.saw}")
    if outcome.verdict == "skipped" and "CI" not in os.environ:
        pytest.skip(outcome.saw)
    if outcome.verdict == "bug":
        raise BugShowed(f"{outcome.saw} (in {outcome.folder})")
    assert outcome.verdict == "held", f"could not run: {outcome.saw} (in {outcome.folder})"


def test_each_mark_names_one_case():
    names = [name.partition("/")[2] for name in all_cases()]
    assert [mark.name for mark in MARKS.glob("*") if names.count(mark.name) != 1] == []


def test_the_known_issues_list_each_open_case():
    for page, text in written_lists().items():
        assert text in page.read_text(), "run scripts/known_issues.py"
