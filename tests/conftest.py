import contextlib
import itertools

import pytest
from cluster_fixture import Cluster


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
