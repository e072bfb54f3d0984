import contextlib
import itertools
import shutil

import pytest
from cluster_fixture import Cluster, Hosts

pytest_plugins = ["ordering"]


@pytest.fixture
def tmp_path(tmp_path, request):
    """Pytest's own, but kept only after a failure: a cluster leaves 370 MB, and a whole run 17 GB."""
    failures = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failures:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)  # keeps its name taken, since tables are named after it


@pytest.fixture(scope="session", autouse=True)
def shared_folders(tmp_path_factory, request):
    """Likewise for the folders that several tests use."""

    def remove():
        if request.session.testsfailed == 0:
            shutil.rmtree(tmp_path_factory.getbasetemp(), ignore_errors=True)

    # Later than any fixture's end, since a cluster needs its folder to stop.
    request.config.add_cleanup(remove)


@pytest.fixture
def make_cluster(tmp_path):
    """Starts a cluster with the options of `Cluster`. It is stopped when the test ends."""
    numbers = itertools.count()
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(Cluster(tmp_path / f"c{next(numbers)}", **options))


@pytest.fixture
def cluster(make_cluster):
    """Four nodes of this test's own, which it may break."""
    return make_cluster()


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """Four nodes for all tests that break nothing. Each must use table names of its own."""
    with Cluster(tmp_path_factory.mktemp("shared")) as started:
        yield started


@pytest.fixture
def make_hosts(tmp_path):
    """Starts a cluster with the options of `Hosts`."""
    with contextlib.ExitStack() as stack:

        def make(machines, **options):
            hosts = stack.enter_context(Hosts(tmp_path, machines, **options))
            hosts.start(*range(machines))
            hosts.await_healthy()
            return hosts

        yield make
