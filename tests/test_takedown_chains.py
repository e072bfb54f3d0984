"""Chains of `submit`, `merge`, takedowns, `lift` and `rollback`, against a model of the stored keys."""

import random

import pytest
from http_client import Api
from placed_input import report_of
from sorted_keys import as_lines, distinguishing_prefix_sum, job_of, read
from test_sifted_nights import StayingNights, links

FILE_SOURCES = ["local", "shared", "client", "dataset"]
SOURCES = [*FILE_SOURCES, "pipe", "http"]


def host(number):
    return b"org,example,host%d)" % number


class Chain:
    """Each step changes a table and its model, and compares them. Merged files join the nightly input."""

    def __init__(self, cluster, name, source, keys=10_000, seed=0):
        self.cluster, self.name, self.source = cluster, name, source
        self.rng = random.Random(seed)
        self.files = StayingNights(cluster, name)
        self.input = {}  # keys, by the stem of their files
        self.stored = {}  # keys, by version
        self.current = 0
        self.in_force = {}  # a prefix and some keys, by id
        self.add_files(links(keys))
        self.submit("--keep=100")

    def add_files(self, keys, stem=None):
        stem = stem or f"day{len(self.input)}"
        self.files.write(stem, keys)
        self.input[stem] = keys
        return stem

    def new_keys(self, count, **where):
        return links(count, self.rng.getrandbits(32), **where)

    def shown(self, keys):
        for prefix, listed in self.in_force.values():
            keys = [key for key in keys if key not in listed and not key.startswith(prefix)]
        return keys

    def check_reads(self):
        other = self.rng.choice(list(self.stored))
        for name, version in (self.name, self.current), (f"{self.name}@{other}", other):
            same = read(self.cluster, name) == self.shown(self.stored[version])
            assert same, f"{name} shows other keys than the model"

    def run_job(self, verb, source, stem, options):
        text = as_lines(self.input.get(stem, []))
        if source == "http":
            return Api(self.cluster).run_job("POST", f"/v1/tables/{self.name}/merge", text)["job"]
        if source == "dataset":
            self.cluster.run("load", f"{self.name}-{verb}", *self.files.words("client", stem))
            words = ["--dataset", f"{self.name}-{verb}"]
        else:
            words = [] if source == "pipe" else self.files.words(source, stem)
        return job_of(self.cluster.run(verb, self.name, *words, *options, stdin=text if not words else b""))

    def commit(self, job, keys, input_keys):
        self.cluster.run("job", "wait", job, "--mirrored")
        report = report_of(self.cluster, job)
        assert (report["keys"], report["input_keys"]) == (len(keys), input_keys)
        assert report["dropped"]["removed"] == input_keys - len(keys)
        assert report["distinguishing_prefix_sum"] == distinguishing_prefix_sum(keys)
        assert report["bytes"]["sort"] <= report["sort_bound"]
        self.current = report["version"]
        self.stored[self.current] = sorted(keys)
        self.check_reads()
        return report

    def submit(self, *options):
        keys = [key for keys in self.input.values() for key in keys]
        options += ("--undo-removals",)
        return self.commit(self.run_job("submit", self.source, "*", options), self.shown(keys), len(keys))

    def rewrite(self):
        self.add_files(self.input["day0"][50:] + self.new_keys(100), "day0")
        return self.submit()

    def merge(self, added, *options, source=None, removes=lambda key: False):
        job = self.run_job("merge", source or self.source, self.add_files(added), options)
        keys = self.stored[self.current] + added
        return self.commit(job, [key for key in keys if not removes(key)], len(keys))

    def merge_without_prefix(self, prefix):
        options = "--remove-prefix", prefix.decode()
        self.merge(self.new_keys(300), *options, removes=lambda key: key.startswith(prefix))

    def merge_without_keys(self, count):
        added = self.new_keys(300)
        listed = set(self.rng.sample(self.stored[self.current], count) + added[:100])
        (path := self.files.folder / "list").write_bytes(as_lines(listed))
        assert self.merge(added, "--remove", path, removes=listed.__contains__)["listed"]["unmatched"] == 0

    def take_down(self, prefix):
        listed = set(self.rng.sample(self.stored[self.current], self.rng.choice([1, 400])))
        words = "takedown", "add", self.name, "--prefix", prefix.decode(), "--keys=-"
        self.in_force[int(self.cluster.run(*words, stdin=as_lines(listed)).stdout)] = prefix, listed
        self.check_reads()

    def lift(self):
        if self.in_force:
            takedown = self.rng.choice(list(self.in_force))
            self.cluster.run("takedown", "lift", self.name, takedown)
            del self.in_force[takedown]
            self.check_reads()

    def rollback(self):
        self.current = self.rng.choice(list(self.stored)[-3:])
        self.cluster.run("rollback", self.name, self.current)
        self.check_reads()


@pytest.mark.parametrize("seed", range(8))
def test_any_chain_matches_the_model(shared_cluster, tmp_path, seed):
    chain = Chain(shared_cluster, tmp_path.name, FILE_SOURCES[seed % 4], seed=seed)
    rng = chain.rng
    steps = [
        (3, lambda: chain.take_down(host(rng.randint(1, 4)))),
        (2, chain.lift),
        (1, chain.rollback),
        (3, chain.submit),
        (1, chain.rewrite),
        (2, lambda: chain.merge(chain.new_keys(300))),
        (1, lambda: chain.merge(chain.new_keys(8000, host=rng.randint(1, 4)), source=rng.choice(SOURCES))),
        (1, lambda: chain.merge_without_prefix(host(rng.randint(1, 4)))),
        (1, lambda: chain.merge_without_keys(rng.choice([100, 1500]))),
    ]
    weights, actions = zip(*steps)
    for action in rng.choices(actions, weights, k=20):
        action()
    while chain.in_force:
        chain.lift()


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("added", [300, 40_000], ids=["in_place", "sorted_anew"])
def test_a_merge_keeps_the_hidden_keys_of_its_base_and_its_input(shared_cluster, tmp_path, source, added):
    chain = Chain(shared_cluster, tmp_path.name, "local")
    chain.take_down(host(1))
    chain.merge(chain.new_keys(added) + chain.new_keys(10, host=1), source=source)
    chain.lift()


@pytest.mark.parametrize("source", FILE_SOURCES)
def test_a_submit_drops_hidden_keys_from_the_files_that_it_reuses(shared_cluster, tmp_path, source):
    chain = Chain(shared_cluster, tmp_path.name, source)
    chain.take_down(host(1))
    for files in 8, 12:
        chain.merge(chain.new_keys(300) + chain.new_keys(10, host=1))
        # The nightly dataset does not include the merged one's load.
        assert chain.submit()["files_reused"] == (0 if source == "dataset" else files)


def test_a_merge_remembers_which_takedowns_its_base_has_lost_keys_to(shared_cluster, tmp_path):
    chain = Chain(shared_cluster, tmp_path.name, "local")
    chain.take_down(host(1))
    chain.submit()
    chain.merge(chain.new_keys(300))
    chain.lift()
    assert "lifted takedown" in chain.submit()["files_unused"]


def test_nights_are_sifted_again_once_a_merges_hidden_keys_are_dropped(shared_cluster, tmp_path):
    chain = Chain(shared_cluster, tmp_path.name, "local", keys=40_000)
    chain.take_down(host(1))
    chain.rewrite()
    chain.merge(chain.new_keys(300) + chain.new_keys(10, host=1))
    assert chain.rewrite()["hashes_unused"] == ""  # the holders drop them, so the hashes outnumber the table
    assert "not every node had the hashes" in chain.rewrite()["hashes_unused"]
    assert chain.rewrite()["hashes_unused"] == ""
