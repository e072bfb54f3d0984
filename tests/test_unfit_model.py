"""A model is learnt from one node's lines. Other lines must cost little more than with no model at all."""

import random

import pytest
from cluster_fixture import run
from placed_input import place, random_bytes, report_of
from sorted_keys import as_lines, job_of

# For each kind: how a line is made, and the most that a copy may take of the size of such lines.
UNFIT = {
    "shared": (lambda dice, stem: b"org,a)/ 20240101000000 %s%d" % (stem, dice.randrange(10**9)), 0.1),
    "random": (lambda dice, _: b"%x 20240101 %s" % (dice.getrandbits(24), random_bytes(dice, 2000)), 1.02),
}


@pytest.mark.parametrize("kind", UNFIT)
def test_tails_that_the_model_does_not_fit_still_make_a_small_copy(cluster, kind):
    dice, (make, share) = random.Random(1), UNFIT[kind]
    stem, usual = dice.randbytes(1000).hex().encode(), run("gen", "captures", "--size", "9M").stdout
    others = [[make(dice, stem) for _ in range(3000)] for _ in range(3)]
    shares = [usual.split(b"\n")[:-1], *others]
    job = job_of(cluster.run("submit", "t", "--local", place(cluster, "t", shares)))
    cluster.run("job", "wait", job, "--mirrored")
    assert cluster.run("cat", "t").stdout == as_lines(sorted(key for keys in shares for key in keys))

    sent = report_of(cluster, job)["bytes"]
    most_bytes = 0.3 * len(usual) + share * sum(len(as_lines(keys)) for keys in others)
    assert max(sent["replication"], sent["mirror"]) <= most_bytes, sent
