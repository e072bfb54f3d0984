import os
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from ordering import SECONDS

from cases.admission import Admission, save_cores
from cases.runner import all_cases, is_stress, run_case

CORES = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))
PARTS = sorted({name.partition("/")[0] for name in all_cases()})


def room_for_cases():
    """On average a case takes 0.7 GB of disk, most of which etcd sets aside."""
    free_gib = shutil.disk_usage(tempfile.gettempdir()).free >> 30
    return max(3, min(2 * CORES, free_gib - 8))


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave each case's trigger out")
    parser.addoption("--variant", action="append", default=[], help="set this argument of the case's `show`")
    parser.addoption("--at-once", type=int, default=room_for_cases(), help="how many cases run side by side")
    parser.addoption("--part", choices=PARTS, help="run only the cases in this folder")
    parser.addoption("--within", type=int, help="leave out the cases that usually take more seconds")


def pytest_collection_modifyitems(config, items):
    # These are known only if this folder was named on the command line.
    part, most = config.getoption("part", None), config.getoption("within", None)

    def is_wanted(item):
        is_quick = most is None or SECONDS.get(item.nodeid, 0) <= most
        return is_quick and (part is None or f"::test_case[{part}/" in item.nodeid)

    config.hook.pytest_deselected(items=[item for item in items if not is_wanted(item)])
    items[:] = filter(is_wanted, items)


@pytest.fixture(scope="session")
def outcome_of(request):
    """Most cases mostly wait, so all that were chosen start ahead of their tests. Stress cases go last."""
    control, variants, at_once = map(request.config.getoption, ("--control", "--variant", "--at-once"))
    if "PYTEST_XDIST_WORKER" in os.environ:  # which cannot know its share of the tests
        yield lambda name: run_case(name, control, variants)
        return
    chosen = [item for item in request.session.items if item.get_closest_marker("case")]
    names = [item.callspec.params["name"] for item in chosen]
    light, heavy = ThreadPoolExecutor(at_once), ThreadPoolExecutor(max(1, min(at_once, CORES, 24) // 8))
    admission = Admission(0.75 * CORES)  # a case's need is its mean, so the rest is for bursts

    def run_when_admitted(name):
        with admission.of(name):
            return run_case(name, control, variants)

    others = {name: light.submit(run_when_admitted, name) for name in names if not is_stress(name)}

    def run_after_the_others(name):
        wait(others.values())
        return run_case(name, control, variants)

    futures = others | {name: heavy.submit(run_after_the_others, name) for name in names if is_stress(name)}
    yield lambda name: futures[name].result()
    for future in futures.values():
        future.cancel()
    light.shutdown()
    heavy.shutdown()
    if request.config.getoption("--save-seconds"):
        save_cores({name: future.result() for name, future in futures.items() if not future.cancelled()})
