"""A pytest plugin that starts the longest tests first, so that a run does not end on one of them alone.

A *batch* goes to one worker: a long test, or all the other tests of a file, which may share fixtures."""

import json
from collections import Counter
from pathlib import Path

from xdist.scheduler import LoadScopeScheduling

PATH = Path(__file__).with_name("seconds.json")
SECONDS = json.loads(PATH.read_text())
LONG_SECONDS = 10


def file_of(test):
    return test.partition("::")[0]


def is_case(test):
    return "::test_case[" in test


def batch_of(test):
    return test if test in SECONDS or is_case(test) else file_of(test)


class BatchScheduling(LoadScopeScheduling):
    def _split_scope(self, nodeid):
        return batch_of(nodeid)


class Stopwatch:
    def __init__(self):
        self.seconds: Counter[str] = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration
        # A case runs ahead of its test, so it tells its own time.
        if own := dict(report.user_properties).get("seconds"):
            self.seconds[report.nodeid] = own

    def pytest_sessionfinish(self):
        batches: Counter[str] = Counter()
        for test, seconds in self.seconds.items():
            batches[test if seconds >= LONG_SECONDS or is_case(test) else file_of(test)] += seconds
        saved = {batch: seconds for batch, seconds in SECONDS.items() if batch not in self.seconds}
        saved |= {batch: round(seconds) for batch, seconds in batches.items()}
        PATH.write_text(json.dumps(saved, indent=0, sort_keys=True) + "\n")


def pytest_addoption(parser):
    parser.addoption("--save-seconds", action="store_true", help="note each test's time in seconds.json")


def pytest_configure(config):
    if config.getoption("--save-seconds") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Stopwatch())


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: -SECONDS.get(batch_of(item.nodeid), float("inf")))


def pytest_xdist_make_scheduler(config, log):
    return BatchScheduling(config, log)
